#!/usr/bin/env bash
# Times scenarios, one run after another, and prints each run, then the median and the worst of each figure.
#
#   bench/run.sh [SCENARIO...]    files, or names in scenarios/ and scenarios/bench/
#
# SEEDS (default "1 2 3") are the runs of each, and OUT (default runs/bench) gets their records and output.
# SLOTS and SLOT_MS shorten the runs. Their distributions of latency go to latency.csv in OUT.
# Run `make build` first. Exits 1 unless every run kept the promises.
set -euo pipefail
root=$(dirname "$0")/..
out=${OUT:-$root/runs/bench}
(($#)) || set -- calm storm clusters whale
command -v jq >/dev/null || { echo "install jq, which reads the reports" >&2; exit 2; }

files=()
for name; do
	for file in "$name" "$root"/scenarios{,/bench}/"$name.yaml" ""; do
		[[ -f $file ]] && break
	done
	[[ $file ]] || { echo "there is no scenario $name: see scenarios/ and scenarios/bench/" >&2; exit 2; }
	files+=("$file")
done

table() { jq -rs -L "$root/bench" "include \"table\"; $1" "${@:2}"; }

mkdir -p "$out"
failed=0
echo scenario,version,seed,per_mille,ms >"$out/latency.csv"
table heading /dev/null
for file in "${files[@]}"; do
	name=$(basename "$file" .yaml)
	reports=()
	for seed in ${SEEDS:-1 2 3}; do
		dir=$out/$name-$seed
		rm -f "$dir/report.json"
		# A copy for each seed, since proposals.sh runs several at once.
		{
			grep -v "^\(${SLOTS:+slots}\|${SLOT_MS:+slot_ms}\):" "$file"
			printf '%s\n' ${SLOTS:+"slots: $SLOTS"} ${SLOT_MS:+"slot_ms: $SLOT_MS"}
		} >"$dir.yaml"
		"$root/bin/devnet" run "$dir.yaml" --out "$dir" --seed "$seed" --keys dealer --no-partials >"$dir.log" 2>&1 || failed=1
		if [[ -f $dir/report.json ]]; then
			reports+=("$dir/report.json")
			table '.[0] | run($title)' --arg title "$name $seed" "$dir/report.json"
			table '.[0] | curve($run)' --arg run "$name,now,$seed" "$dir/report.json" >>"$out/latency.csv"
		else
			echo "$name $seed could not run: see $dir.log"
		fi
	done
	((${#reports[@]} == 0)) || table 'summary($title)' --arg title "$name" "${reports[@]}"
done
exit $failed
