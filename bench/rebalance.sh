#!/usr/bin/env bash
# Has a pool place its validators, admit a scenario's joiners and rebalance, while the validators work. Needs jq.
#
#   rebalance.sh run SCENARIO DIR    all of it, on this machine
#   rebalance.sh steer DIR           the pool's commands, beside a chain that runs or is about to
#   rebalance.sh judge DIR           after the audit: exits 1 unless the pool was rebalanced and all misses are within 0.1% of two epochs' duties
#
# BIN is the folder with the programs.
set -euo pipefail
source "$(dirname "$0")/steering.sh"

steer() {
	local id joiners=() operators validators
	local guardian=(--guardian "$dir/pool/guardian.vault" --guardian-password-file "$dir/pool/password")
	await_second_slot

	operators=$(scenario operators)
	for ((id = operators - $(scenario joiners) + 1; id <= operators; id++)); do
		joiners+=("$dir/operators/$id/record.json")
	done
	pool add add "${joiners[@]}" "${guardian[@]}"
	pool rebalance rebalance "${guardian[@]}"
	pool again rebalance --dry-run
	pool labels labels --read-only

	# The devnet made the first plan. This times the command itself, for as many validators again, under load.
	validators=$(scenario validators)
	pool plan plan --validators "$((validators - validators / 6)),$((validators / 6))" --size 4,7
	[ "$took" -lt 60 ] || fail "the plan took $took s"
	pool discard discard
}

judge() {
	grep -q 'A rebalance would reshare 0 validators' "$dir/pool/again.log" || fail "the pool is not balanced"
	! grep -q 'Passed over' "$dir/pool/again.log" || fail "the rebalance passed over some validators"
	! grep -q '^provider=' "$dir/pool/labels.log" || fail "more than f members of a committee share a provider"
	jq -rn --slurpfile cluster "$dir/cluster.json" --slurpfile report "$dir/report.json" \
		--slurpfile successors "$dir/heirs.jsonl" --argjson operators "$(scenario operators)" '
		$cluster[0] as $c | $report[0] as $r
		| (INDEX($c.validators[]; .index) + INDEX($successors[]; .index)) as $final
		| ([$final[].operators[]] | group_by(.) | map(length)) as $seats
		| ($successors | map(.from_epoch) | max) as $last
		| "\($successors | length) of \($c.validators | length) validators moved, the last from slot"
			+ " \($last * $c.slots_per_epoch - $c.first_slot) of \($c.slots). \($seats | length) operators have"
			+ " \($seats | min) to \($seats | max) seats. \($r.landed) of \($r.duties) duties landed. Verdict: \($r.verdict)",
		if ($seats | length) < $operators then "an operator has no seat\n" | halt_error(1)
		elif ($last + 1) * $c.slots_per_epoch > $c.first_slot + $c.slots then "the new members did not work a whole epoch\n" | halt_error(1)
		elif $r.duties - $r.landed > 0.001 * $r.duties * 2 * $c.slots_per_epoch / $c.slots
		then "it missed more than 0.1% of the duties of two epochs\n" | halt_error(1)
		else empty end'
}

case ${1:-} in
run)
	dir=$3
	rm -f "$dir/cluster.json" # of an earlier run
	"$bin/devnet" run "$2" --out "$dir" --keys dkg &
	devnet=$!
	trap 'kill $devnet 2>/dev/null || true' EXIT
	until [ -s "$dir/cluster.json" ]; do
		kill -0 $devnet || fail "the devnet has ended"
		sleep 1
	done
	steer
	wait $devnet
	judge
	;;
steer | judge)
	dir=$2
	$1
	;;
*) fail "give run, steer or judge: see the top of this file" ;;
esac
