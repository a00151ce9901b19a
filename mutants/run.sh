#!/usr/bin/env bash
# Plants bugs, each in a build of its own, and shows that the simulation catches each.
#
#   mutants/run.sh [NAME...]     all of mutants/*.mutant, or those named
#
# A mutant says which text (old) of which file to replace (new), or gives a list of each. It names the check that must then fail,
# and the first seed to try (from), which is the one that last caught it.
# One that names a scenario must also get a validator slashed in it.
# Where the simulation cannot see a bug, the mutant names a package and a test instead.
# A mutant with a seed (history) must also break a promise (broken) in the drawn histories from that seed on.
# With leaving=true, those are the histories in which validators leave.
# The source tree is never changed: the mutated file reaches the compiler through `go build -overlay`.
# SEEDS is how many seeds a mutant may survive, and CORES how many cores to use.
set -euo pipefail
cd "$(dirname "$0")/.."

seeds=${SEEDS:-2000}
cores=${CORES:-$(getconf _NPROCESSORS_ONLN)}
each=$((cores < 4 ? cores : 4)) # cores for one mutant
top=$(mktemp -d)
work=$top
trap 'rm -rf "$top"' EXIT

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

# mutate writes the overlay.
mutate() {
	local source i
	source=$(<"$file")
	for i in "${!old[@]}"; do
		[[ $source == *"${old[i]}"* ]] || fail "$name no longer applies: $file lacks the text to replace"
		[[ ${source#*"${old[i]}"} != *"${old[i]}"* ]] || fail "$name no longer applies: $file has the text more than once"
		source=${source%%"${old[i]}"*}${new[i]}${source#*"${old[i]}"}
	done
	printf '%s\n' "$source" >"$work/mutated.go"
	printf '{"Replace": {"%s": "%s"}}\n' "$PWD/$file" "$work/mutated.go" >"$work/overlay.json"
}

catch_in_test() {
	# Tests draw fresh keys, and the keys can decide which member is asked first. So a test gets five chances.
	expect 1 "$name survived $test" env RAPID_NOFAILFILE=1 go test -vet=off -overlay "$work/overlay.json" \
		-count 5 -failfast -run "^$test\$" "$package"
	grep -q -- "^--- FAIL: $test " "$work/log" || fail "$name fails $package, but not by $test"
	echo "  caught: $test fails"
	expect 0 "the unmutated build fails $test" go test -run "^$test\$" "$package"
	echo "  the unmutated build passes it"
}

catch_in_simulation() {
	local finding seed
	expect 1 "$name survived $seeds seeds" "$work/mutant/devnet" soak --from "$from" --seeds "$seeds" --cores "$each" --check "$check"
	finding=$(grep -m 1 "^seed [0-9]*: $check:" "$work/log") || fail "$name ended the simulation, but not by the check $check"
	echo "  caught: $finding"
	seed=${finding#seed }
	seed=${seed%%:*}
	expect 0 "the unmutated build fails one of seeds $from to $seed" "$top/unmutated/devnet" soak --from "$from" --seeds $((seed - from + 1)) --cores "$each"
	echo "  the unmutated build passes seeds $from to $seed"
}

# A history does not replay exactly, so the search goes on to later seeds.
catch_in_histories() {
	local finding seed kind=TestHistories
	local -x GOMAXPROCS=1
	[ -z "${leaving:-}" ] || kind=TestHistoriesOfLeaving
	expect 1 "$name survived $seeds histories" go test -vet=off -overlay "$work/overlay.json" -timeout 0 \
		./internal/lab/histories -run "^$kind\$" -seed "$history" -histories "$seeds" -leaving "$seeds"
	finding=$(grep -m 1 -o "seed [0-9]*: $broken: .*" "$work/log") || {
		tail -n 30 "$work/log" >&2
		fail "$name fails a history, but not by '$broken'"
	}
	echo "  caught: history with $finding"
	seed=${finding#seed }
	expect 0 "the unmutated build fails that history" go test ./internal/lab/histories -run "^$kind\$" -seed "${seed%%:*}" -histories 1
	echo "  the unmutated build passes it"
}

catch_in_devnet() {
	local slashed
	expect 1 "$name survived $scenario" "$work/mutant/devnet" run "$scenario" --keys dealer --out "$work/run-mutant"
	slashed=$(sed -n 's/.*"slashed_on_chain": *\([0-9]*\).*/\1/p' "$work/run-mutant/report.json")
	[ "${slashed:-0}" -gt 0 ] || fail "$name fails $scenario, but the chain slashed nobody"
	echo "  caught: $scenario exits 1, with $slashed validators slashed on the chain"
	expect 0 "the unmutated build fails $scenario" "$top/unmutated/devnet" run "$scenario" --keys dealer --out "$work/run-unmutated"
	echo "  the unmutated build passes it"
}

# try plants one bug, in a shell and a folder of its own.
try() {
	local name=$1 work=$top/$1 from=1 file old new check scenario package test history broken leaving
	mkdir "$work"
	[ -f "mutants/$name.mutant" ] || fail "there is no mutants/$name.mutant"
	# shellcheck source=/dev/null
	. "mutants/$name.mutant"
	echo "$name: $(sed -n '1s/^# //p' "mutants/$name.mutant")"
	mutate
	[ -z "${history:-}" ] || catch_in_histories
	if [ -n "${test:-}" ]; then
		catch_in_test
	elif [ -z "${history:-}" ]; then
		expect 0 "$name does not build" go build -overlay "$work/overlay.json" -o "$work/mutant/" ./cmd/devnet ${scenario:+./cmd/splitkey}
		catch_in_simulation
		[ -z "${scenario:-}" ] || catch_in_devnet
	fi
	rm -rf "$work"
	touch "$top/$name.caught"
}

[ $# -gt 0 ] || set -- mutants/*.mutant
expect 0 "the unmutated source does not build" go build -o "$top/unmutated/" ./cmd/...
names=()
for path in "$@"; do
	name=$(basename "$path" .mutant)
	names+=("$name")
	while [ "$(jobs -rp | wc -l)" -ge $((cores / each)) ]; do sleep 0.2; done
	{
		try "$name" >"$top/$name.out" 2>&1 &
		wait $! || true
		cat "$top/$name.out"
	} &
done
wait
survivors=()
for name in "${names[@]}"; do
	[ -f "$top/$name.caught" ] || survivors+=("$name")
done
[ ${#survivors[@]} = 0 ] || fail "these were not caught: ${survivors[*]}"
echo "All $# planted bugs were caught."
