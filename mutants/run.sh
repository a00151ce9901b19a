#!/usr/bin/env bash
# Plants bugs one at a time, and shows that the simulation catches each.
#
#   mutants/run.sh [NAME...]     all of mutants/*.mutant, or those named
#
# A mutant says which text (old) of which file to replace (new), and which check must then fail. It may
# name the first seed to try (from). One that names a scenario must also get a validator slashed in it. The source tree is never changed: the
# mutated file reaches the compiler through `go build -overlay`.
# SEEDS is how many seeds a mutant may survive, and CORES how many cores to use.
set -euo pipefail
cd "$(dirname "$0")/.."

seeds=${SEEDS:-2000}
cores=${CORES:-$(getconf _NPROCESSORS_ONLN)}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

fail() {
	echo "FAIL: $*" >&2
	exit 1
}

# expect CODE WHAT COMMAND... runs a command with its output in $work/log, and insists on its exit code.
expect() {
	local want=$1 what=$2 got=0
	shift 2
	"$@" >"$work/log" 2>&1 || got=$?
	if [ "$got" != "$want" ]; then
		tail -n 30 "$work/log" >&2
		fail "$what (exit $got, not $want)"
	fi
}

# build_mutant builds both programs into $work/mutant.
build_mutant() {
	local source
	source=$(<"$file")
	[[ $source == *"$old"* ]] || fail "$name no longer applies: $file lacks the text to replace"
	[[ ${source#*"$old"} != *"$old"* ]] || fail "$name no longer applies: $file has the text more than once"
	printf '%s\n' "${source%%"$old"*}$new${source#*"$old"}" >"$work/mutated.go"
	printf '{"Replace": {"%s": "%s"}}\n' "$PWD/$file" "$work/mutated.go" >"$work/overlay.json"
	expect 0 "$name does not build" go build -overlay "$work/overlay.json" -o "$work/mutant/" ./cmd/...
}

catch_in_simulation() {
	local finding seed
	expect 1 "$name survived $seeds seeds" "$work/mutant/devnet" soak --from "$from" --seeds "$seeds" --cores "$cores" --check "$check"
	finding=$(grep -m 1 "^seed [0-9]*: $check:" "$work/log") || fail "$name ended the simulation, but not by the check $check"
	echo "  caught: $finding"
	seed=${finding#seed }
	seed=${seed%%:*}
	expect 0 "the unmutated build fails one of seeds $from to $seed" "$work/unmutated/devnet" soak --from "$from" --seeds $((seed - from + 1)) --cores "$cores"
	echo "  the unmutated build passes seeds $from to $seed"
}

catch_in_devnet() {
	local slashed
	expect 1 "$name survived $scenario" "$work/mutant/devnet" run "$scenario" --keys dealer --out "$work/$name-mutant"
	slashed=$(sed -n 's/.*"slashed_on_chain": *\([0-9]*\).*/\1/p' "$work/$name-mutant/report.json")
	[ "${slashed:-0}" -gt 0 ] || fail "$name fails $scenario, but the chain slashed nobody"
	echo "  caught: $scenario exits 1, with $slashed validators slashed on the chain"
	expect 0 "the unmutated build fails $scenario" "$work/unmutated/devnet" run "$scenario" --keys dealer --out "$work/$name-unmutated"
	echo "  the unmutated build passes it"
}

[ $# -gt 0 ] || set -- mutants/*.mutant
expect 0 "the unmutated source does not build" go build -o "$work/unmutated/" ./cmd/...
for name in "$@"; do
	name=$(basename "$name" .mutant)
	description=mutants/$name.mutant
	[ -f "$description" ] || fail "there is no $description"
	unset file old new check scenario
	from=1
	# shellcheck source=/dev/null
	. "$description"
	echo "$name: $(sed -n '1s/^# //p' "$description")"
	build_mutant
	catch_in_simulation
	[ -z "${scenario:-}" ] || catch_in_devnet
done
echo "All $# planted bugs were caught."
