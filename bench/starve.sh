#!/usr/bin/env bash
# Runs the first 7 slots of storm.yaml on a machine that is short of processors. Slots 1 to 3 have LOOPS busy loops for each
# core, and all operators stand still for 1.5 s at the deadline of slot 1. The last three show whether the pool recovers.
#
#   bench/starve.sh LOOPS [SEED]
#
# OPERATORS (default 600) scales the faults too, and VALIDATORS is 40000. BIN and OUT are the programs' and the record's
# folders. The promises are not expected to hold. Read the line of each slot, and the CPU of a duty.
set -euo pipefail
root=$(dirname "$0")/..
loops=${1:?usage: bench/starve.sh LOOPS [SEED]}
seed=${2:-1}
operators=${OPERATORS:-600}
dir=${OUT:-$root/runs/bench}/starve-$loops-$seed

mkdir -p "$(dirname "$dir")"
awk -v operators="$operators" -v validators="${VALIDATORS:-40000}" '
	/^slots:/ { printf "slots: 7\noperators: %d\nvalidators: %d\n", operators, validators; next }
	match($0, /count: [0-9]+/) { sub(/count: [0-9]+/, "count: " int((substr($0, RSTART + 7, RLENGTH - 7) * operators + 599) / 600)) }
	{ print }
	END { print "  - {at: 1.325, for: 0.125, who: {share: 1}, do: pause}" }' "$root/scenarios/storm.yaml" >"$dir.yaml"

# A slot's line comes at its deadline, 8 s before the next slot.
burn() { timeout 42 sh -c "sleep 6; for _ in \$(seq $((loops * $(nproc)))); do while :; do :; done & done; wait"; }

"${BIN:-$root/bin}/devnet" run "$dir.yaml" --seed "$seed" --keys dealer --no-partials --out "$dir" |
	while IFS= read -r line; do
		case $line in
		"slot   0 "*) burn & ;;&
		"slot "*) echo "$line" ;;
		esac
	done || (($? == 1))
jq -r '"missed \(.duties - .landed) of \(.duties) duties, at \(.cpu_ms_per_duty * 10 | round / 10) ms of CPU a duty"' "$dir/report.json"
