#!/usr/bin/env bash
# Repeats the one-machine figures of docs/performance.md, in under two hours. Each part prints as it goes, and leaves
# its figures in runs/bench. A part that fails does not stop the others, but makes the exit status 1.
set -uo pipefail
cd "$(dirname "$0")/.."
for program in jq gnuplot; do
	command -v "$program" >/dev/null || { echo "install $program, which the benchmark needs" >&2; exit 2; }
done

out=$PWD/runs/bench
mkdir -p "$out"
failed=0
# part SCRIPT FILE HEADING
part() {
	printf '\n%s\n' "$3"
	OUT=$out/$1 "bench/$1.sh" | tee "$out/$2" || failed=1
}

part run run.txt "The four main scenarios: 55 minutes"
part restart restart.txt "The whale's restart: 7 minutes"
# A slot's work is over within a second, and only latency is read here, so half of the idle time can go.
SLOT_MS=6000 part busiest busiest.txt "The busiest operator: 25 minutes"
part proposals proposals.txt "A thousand proposals: 9 minutes"
part ceremony ceremony.txt "The ceremony of a leanXMSS key: 2 minutes"
part sizes sizes.csv "More and more validators: 11 minutes"

cp "$out/run/latency.csv" "$out" && bench/plots.sh "$out" || failed=1
exit $failed
