#!/usr/bin/env bash
# Runs lossy.yaml with its loss and without, one run after another, and compares the stressed p99 of each seed.
# Takes 40 minutes, and needs Linux and root. SEEDS and OUT are as for run.sh.
# Exits 1 unless every run kept the promises, and the loss raised no p99 by more than 15%.
set -euo pipefail
root=$(dirname "$0")/..
export OUT=${OUT:-$root/runs/bench}
mkdir -p "$OUT"
sed 's/loss_percent: .*/loss_percent: 0/' "$root/scenarios/lossy.yaml" >"$OUT/lossless.yaml"

failed=0
"$root/bench/run.sh" lossy "$OUT/lossless.yaml" || failed=1
for seed in ${SEEDS:-1 2 3}; do
	jq -rs --arg seed "$seed" '
		map(.stressed_latency_ms.p99) as [$lossy, $lossless]
		| "seed \($seed): \($lossy) ms with loss, and \($lossless) ms without"
		| if $lossy and $lossless and $lossy <= 1.15 * $lossless then . else . + ": missed\n" | halt_error(1) end
	' "$OUT/lossy-$seed/report.json" "$OUT/lossless-$seed/report.json" || failed=1
done
exit $failed
