#!/usr/bin/env bash
# Runs drawn upgrades, and counts their cases and their failures.
#
#   sweep.sh FIRST COUNT
#
# OUT gets the output of each batch of seeds. CORES is how many cores to use.
set -euo pipefail
cd "$(dirname "$0")/../../.."

export OUT=${OUT:-runs/upgrade-histories} last=$(($1 + $2 - 1)) batch=20
mkdir -p "$OUT"
rm -f "$OUT"/seeds-*.txt
go test -c -o "$OUT/upgrades.test" ./internal/lab/released

some() {
	GOMAXPROCS=1 GOGC=400 "$OUT/upgrades.test" -test.run '^TestDrawnUpgrades$' -test.v -test.timeout 20m \
		-seed "$1" -upgrades $((last - $1 < batch ? last - $1 + 1 : batch)) >"$OUT/seeds-$1.txt" 2>&1 || return 1
}
export -f some

# The histories sync thousands of small files, which is far quicker in memory.
[ ! -w /dev/shm ] || export TMPDIR=/dev/shm
status=0
seq "$1" $batch $last | xargs -P "${CORES:-$(getconf _NPROCESSORS_ONLN)}" -n 1 bash -c 'some "$0"' || status=1
grep -ho 'case: .*\|    --- PASS\|    --- FAIL' "$OUT"/seeds-*.txt | sort | uniq -c
grep -e '    --- FAIL' -e '^panic:' "$OUT"/seeds-*.txt || true
exit $status
