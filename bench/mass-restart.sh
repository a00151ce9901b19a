#!/usr/bin/env bash
# Restarts every operator in mid-epoch, in pools of more and more operators with 300 seats each. Prints how many possible
# duties landed, and what the restart cost each operator: its CPU, less that of the same run with no restart.
#
#   bench/mass-restart.sh [OPERATORS...]    50, 100 and 200, unless others are named
#
# SEED (default 1) is that of every run, and OUT is as for run.sh. Exits 1 unless every possible duty landed.
set -euo pipefail
root=$(dirname "$0")/..
out=${OUT:-$root/runs/bench}
(($#)) || set -- 50 100 200

mkdir -p "$out"
failed=0
for operators; do
	name=$out/mass-restart-$operators
	sed "s/^operators:.*/operators: $operators/; s/^validators:.*/validators: $((operators * 6656 / 100))/" \
		"$root/scenarios/bench/mass-restart.yaml" >"$name.yaml"
	sed '/^events:/,$d' "$name.yaml" >"$name-control.yaml"
	OUT=$out SEEDS=${SEED:-1} "$root/bench/run.sh" "$name.yaml" "$name-control.yaml" >"$name.txt" || failed=1
	jq -rs --argjson operators "$operators" '.[0] as $r
		| "\($operators) operators: \($r.landed_possible) of \($r.possible) possible duties landed,"
			+ " and the restart cost each \(1000 * ($r.operator_cpu_s - .[1].operator_cpu_s) / $operators | round) ms of CPU",
		if $r.landed_possible == $r.possible then empty else "possible duties were missed\n" | halt_error(1) end' \
		"$name"{,-control}-"${SEED:-1}/report.json" || failed=1
done
exit $failed
