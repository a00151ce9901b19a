#!/usr/bin/env bash
# Runs drawn histories, each in a process of its own, and counts their cases.
#
#   sweep.sh FIRST COUNT PART     the seeds from FIRST; PART is 1/1 for all of them, or 3/20 for the third of 20 parts
#
# OUT gets the tally of each part, and the story of each history that fails. CORES is how many cores to use.
# With LEAVING=true, the histories are those in which validators are stopped and freed.
# After a sweep in parts, put all tallies in one OUT, and name the part "total".
set -euo pipefail
cd "$(dirname "$0")/../../.."

first=$1
count=$2
part=$3
export OUT=${OUT:-runs/histories}
mkdir -p "$OUT"
LEAVING=${LEAVING:-false}
export kind=TestHistories
[ "$LEAVING" = false ] || kind=TestHistoriesOfLeaving
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export program=$work/histories.test
go test -c -o "$program" ./internal/lab/histories

total() {
	"$program" -test.run '^TestTally$' -tally <(cat "$@") -expect "$count" -of-leaving="$LEAVING"
}

one() {
	local story=$OUT/seed-$1.txt
	if GOMAXPROCS=1 GOGC=400 "$program" -test.run "^$kind\$" -test.timeout 20m -histories 1 -seed "$1" \
		-tally "$tally" >"$story" 2>&1; then
		rm "$story"
		[ $(($1 % 500)) != 0 ] || echo "The sweep has reached seed $1."
	else
		echo "FAIL: $story $(grep -m 1 -o 'seed [0-9]*: .*\|^panic: .*' "$story")"
		return 1
	fi
}
export -f one

if [ "$part" = total ]; then
	total "$OUT"/tally-*.jsonl
	exit
fi
export tally=$OUT/tally-${part/\//-of-}.jsonl
rm -f "$tally"
# The histories sync thousands of small files, which is far quicker in memory.
[ ! -w /dev/shm ] || export TMPDIR=/dev/shm
status=0
seq $((first + ${part%/*} - 1)) "${part#*/}" $((first + count - 1)) |
	xargs -P "${CORES:-$(getconf _NPROCESSORS_ONLN)}" -n 1 bash -c 'one "$0"' || status=1
[ "$part" != 1/1 ] || total "$tally"
exit $status
