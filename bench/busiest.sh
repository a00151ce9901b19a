#!/usr/bin/env bash
# Runs the busiest operator healthy (busiest-sound.yaml), stopped, slow and lying, in turn on each seed.
# Prints the p99 in its committees, how far that moved, and how many attestations went past their first round.
# The settings are those of run.sh.
set -euo pipefail
root=$(dirname "$0")/..
export OUT=${OUT:-$root/runs/bench}

failed=0
for seed in ${SEEDS:-1 2 3}; do
	SEEDS=$seed "$root/bench/run.sh" busiest-{sound,stopped,slow,lying} >/dev/null || failed=1
	for how in sound stopped slow lying; do
		jq -rs --arg title "busiest-$how $seed" 'map(.busiest_latency_ms.p99 // infinite) as [$healthy, $p99] | .[1]
			| "\($title): \(.verdict), p99 \($p99) ms (\(100 * $p99 / $healthy - 100 | round)%), \(.attestation_round_changes) round changes"' \
			"$OUT/busiest-"{sound,"$how"}"-$seed/report.json"
	done
done
exit $failed
