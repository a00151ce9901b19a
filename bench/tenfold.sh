#!/usr/bin/env bash
# Runs tenfold.yaml on one machine, cut to so many operators with 100 validators for each. With 21 operators a core, each
# core has the links and the duties that it has when 192 run the whole. Prints the figures, and the slots that lost duties.
#
#   bench/tenfold.sh [OPERATORS]    667 unless given, which is for 32 cores
#
# SLOTS (default 32) and RESTART (default 20) give the run's length, and the slot in which everybody restarts.
# SEEDS and OUT are as for run.sh. Exits 1 unless every run kept the promises.
set -euo pipefail
root=$(dirname "$0")/..
out=${OUT:-$root/runs/bench} operators=${1:-667} restart=${RESTART:-20}
name=$out/tenfold-$operators-$restart

mkdir -p "$out"
sed "s/^operators:.*/operators: $operators/; s/^validators:.*/validators: $(((operators * 66667 + 333) / 667))/
	s/count: 20}/count: $(((operators * 20 + 333) / 667))}/; s/at: 20.08/at: $restart.08/" "$root/scenarios/bench/tenfold.yaml" >"$name.yaml"
failed=0
OUT=$out "$root/bench/run.sh" "$name.yaml" || failed=1
for seed in ${SEEDS:-1 2 3}; do
	dir=$name-$seed
	[[ -f $dir/report.json ]] || continue
	jq -r --arg seed "$seed" '"seed \($seed): \(.landed_possible) of \(.possible) possible duties"' "$dir/report.json"
	jq -rn --slurpfile cluster "$dir/cluster.json" --slurpfile duties "$dir/duties.jsonl" '
		$cluster[0] as $c
		| (reduce (inputs | select(.kind == "attestation" and .verdict == "accepted")) as $s ({};
			if $s.at_ms <= $c.genesis_ms + ($s.message.slot | tonumber) * $c.slot_ms + $c.forks[0].deadline_ms
			then .[$s.message.slot | tostring] += 1 else . end)) as $landed
		| [$duties | map(select(.kind == "attestation")) | group_by(.slot)[]
			| "\(.[0].slot - $c.first_slot): \(100 * ($landed[.[0].slot | tostring] // 0) / length | floor)%"
			| select(endswith(" 100%") | not)]
		| "  attestations landed, by slot, of all that were owed: \(join(", "))"' "$dir/submissions.jsonl"
done
exit $failed
