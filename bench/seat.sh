#!/usr/bin/env bash
# Runs a scenario, and prints what a seat costs operator 1, from the scenario's third slot on.
#
#   bench/seat.sh SCENARIO SEED [FLAG...]
#
# The flags go to `devnet run`, and are `--keys dealer` by default. BIN is the folder of the programs, to compare two builds.
set -euo pipefail
scenario=$1 seed=$2
shift 2
(($#)) || set -- --keys dealer
run=$(mktemp -d)
trap 'rm -r "$run"' EXIT

"${BIN:-$(dirname "$0")/../bin}/devnet" run "$scenario" --out "$run/record" --seed "$seed" --no-partials "$@" >"$run/log" 2>&1 &
devnet=$!

# ticks_after prints the worker's CPU time, as soon as the devnet has printed a slot's line.
ticks_after() {
	until grep -qE "^slot +$1 " "$run/log"; do
		kill -0 $devnet 2>/dev/null || { cat "$run/log" >&2 && exit 2; }
		sleep 0.05
	done
	awk '{ print $14 + $15 }' "/proc/$(cat "$run"/record/operators/1/run/worker.pid)/stat"
}
setting() { awk -v key="$1:" '$1 == key { print $2 }' "$run/record/scenario.yaml"; }

first=$(ticks_after 1)
last_slot=$(($(setting slots) - 2)) # the operators stop with the last slot's line
last=$(ticks_after $last_slot)
wait $devnet || true # the report has the verdict

seats=$(grep -oE 'validators=[0-9]+|more of our validators" count=[0-9]+' "$run/record/logs/1.log" | awk -F= '{ sum += $2 } END { print sum }')
jq -r --argjson ms $(((last - first) * 1000 / $(getconf CLK_TCK))) --argjson slots $((last_slot - 1)) \
	--argjson seats "$seats" --argjson epoch "$(setting slots_per_epoch)" '
	"\($seats) seats; \($ms / $slots | round) ms a slot; \($ms * 1000 * $epoch / $slots / $seats | round) µs for the duty of a seat; " +
	"\(.verdict), \(.landed_possible) of \(.possible); p99 \(.latency_ms.p99) ms; \(.honest_operator_rss_mb_max | round) MiB"' "$run/record/report.json"
