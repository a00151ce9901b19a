#!/usr/bin/env bash
# Runs scenarios/bench/whale-restart.yaml, and counts the whale's partials that the other operators received in each slot.
# Exits 1 unless it signed all that it may from the second slot after the one that it started in. It may where 2f + 1 healthy
# members answer its catch-up. In a committee of four with the Byzantine operator they cannot, and the fence rightly holds until the next epoch.
# SEEDS and OUT are as for run.sh.
set -euo pipefail
root=$(dirname "$0")/..
out=${OUT:-$root/runs/bench}

mkdir -p "$out"
failed=0
for seed in ${SEEDS:-1 2 3}; do
	dir=$out/whale-restart-$seed
	"$root/bin/devnet" run "$root/scenarios/bench/whale-restart.yaml" --out "$dir" --seed "$seed" --keys dealer >"$dir.log" 2>&1 || failed=1
	jq -rn --arg seed "$seed" --slurpfile cluster "$dir/cluster.json" --slurpfile report "$dir/report.json" \
		--slurpfile faults "$dir/faults.jsonl" --slurpfile duties "$dir/duties.jsonl" '
		$cluster[0] as $c | ($faults[] | select(.do == "kill")) as $kill
		| (($kill.to_ms - $c.genesis_ms) / $c.slot_ms | floor) as $started
		| [$faults[] | select(.do == "lie") | .operator] as $byzantine
		| INDEX($c.validators[] | select(.operators | index($kill.operator))
			| {index, may: (.operators | ((. - $byzantine | length) - 1) > (length - 1) / 3 * 2)}; .index) as $seats
		| INDEX(inputs | select(.from == $kill.operator and .kind == "attestation") | "\(.message.slot) \(.validator)"; .) as $signed
		| [$duties[] | select(.kind == "attestation" and $seats["\(.validator)"])] | group_by(.slot)
		| map({slot: .[0].slot, all: length, may: map(select($seats["\(.validator)"].may))})
		| map(. + {owed: (.may | length), signed: (.may | map(select($signed["\(.slot) \(.validator)"])) | length)})
		| all(.slot < $started + 2 or .signed == .owed) as $back
		| "whale-restart \($seed): \($report[0].verdict), \($report[0].busiest_operator_rss_mb | round) MiB, started in slot \($started - $c.first_slot),"
			+ " signed \(map("\(.signed)/\(.owed)") | join(" ")) of some \(map(.all) | add / length | round) a slot",
		if $back then empty else "the whale was not back in time\n" | halt_error(1) end' "$dir"/partials/*.jsonl || failed=1
done
exit $failed
