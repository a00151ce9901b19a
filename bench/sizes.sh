#!/usr/bin/env bash
# Runs calm's shape with more and more validators, and prints a line of CSV for each run.
#
#   bench/sizes.sh [VALIDATORS...]
#
# SLOTS (default 3) is the length of a run. SEEDS (default 1) and OUT are as for run.sh. A size that is too much for the
# machine shows in its line, and is no error. Only the reports are kept, since a large record takes gigabytes.
set -euo pipefail
root=$(dirname "$0")/..
export OUT=${OUT:-$root/runs/bench}
slots=${SLOTS:-3}
(($#)) || set -- 40000 200000 560000 680000 740000

mkdir -p "$OUT"
echo validators,seed,landed_percent,p50_ms,p99_ms,cpu_ms_per_duty,units_per_duty,rss_mb_max,unit_ms,chain_cpu_ms_per_duty,chain_cores,setup_s
for validators; do
	name=size-$validators
	printf 'name: %s\nvalidators: %d\nslots: %d\n' "$name" "$validators" "$slots" >"$OUT/$name.yaml"
	for seed in ${SEEDS:-1}; do
		dir=$OUT/$name-$seed
		SEEDS=$seed "$root/bench/run.sh" "$OUT/$name.yaml" >/dev/null || true
		[[ -f $dir/report.json ]] || { echo "$validators validators could not run: see $dir.log" >&2; exit 2; }
		jq -r -L "$root/bench" --arg run "$validators,$seed" --argjson seconds $((slots * 12)) \
			'include "table"; $run + "," + size($seconds)' "$dir/report.json"
		mv "$dir/report.json" "$dir.json"
		rm -r "$dir"
	done
done
