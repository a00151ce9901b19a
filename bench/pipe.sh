#!/usr/bin/env bash
# Puts 30 operators behind one narrow pipe, with a round trip of 90 ms, and 100 before it. All start at once, and each sits
# with everybody on the other side. They run real links, and no duty. It needs root.
#
#   bench/pipe.sh                                           how soon are all 3,000 links up?
#   MBIT=2 NEEDS=1 bench/pipe.sh                            how many are up when first needed? NEEDS is a seed
#   MBIT=1000 LOSS=0 NEEDS=1 CUT=190:195 SECS=235 bench/pipe.sh    does a cut end idle links? Then there are more dials
#
# MBIT (default 1) and LOSS (1, in percent) are for each way. SECS (160), BEHIND, BEFORE and TIMEOUT (2s) are the rest.
set -euo pipefail
if [[ -z ${WORK:-} ]]; then
	WORK=$(mktemp -d)
	trap 'rm -r "$WORK"' EXIT
	(cd "$(dirname "$0")/.." && go build -o "$WORK" ./bench/pipe)
	WORK=$WORK unshare --net "$0"
	exit
fi
seconds=${SECS:-160} cut=${CUT:-0:0} behind=${BEHIND:-30} before=${BEFORE:-100}
ip link set lo up
unshare --net sleep $((seconds + 10)) &
far=$!
trap 'kill $far' EXIT
there() { nsenter --net -t $far "$@"; }

GOMAXPROCS=1 "$WORK/pipe" wire -mbit "${MBIT:-1}" -loss "${LOSS:-1}" -for $((seconds + 3))s \
	-cut-from "${cut%:*}s" -cut-to "${cut#*:}s" >"$WORK/bytes" &
wire=$!
until ip link show far0 &>/dev/null; do kill -0 $wire && sleep 0.1 || exit 2; done
ip link set far0 netns $far
ip address add 10.9.0.1/24 dev near0
ip link set near0 txqueuelen 10000 up
there ip address add 10.9.0.2/24 dev far0
there ip link set far0 txqueuelen 10000 up

side=("$WORK/pipe" side -behind "$behind" -before "$before" -for "${seconds}s" -needs "${NEEDS:-0}" -timeout "${TIMEOUT:-2s}")
there "${side[@]}" -far >"$WORK/before" &
other=$!
"${side[@]}" >"$WORK/behind"
wait $other $wire
resent=$({ cat /proc/net/snmp && there cat /proc/net/snmp; } | awk '/^Tcp: [0-9]/ {sent += $12; again += $13} END {print int(100 * again / (sent + again))}')
paste "$WORK/behind" "$WORK/before" | awk -v links=$((behind * before)) -v cut="${cut%:*}" -v resent="$resent" -v bytes="$(<"$WORK/bytes")" '
	{ linked = $2 < $7 ? $2 : $7; dials = $3 + $8 }
	!half && linked >= links / 2 { half = $1 " s" }
	!all && linked == links { all = $1 " s" }
	$1 < cut - 2 { beforeCut = dials }
	END {
		printf "half linked after %s, all after %s; %d of %d at the end\n", half ? half : "-", all ? all : "-", linked, links
		printf "%.2f dials a link; %d%% of packets resent; %s MB\n", dials / links, resent, bytes
		if ($5) printf "%d of %d were up when first needed: %.1f%%\n", $4, $5, 100 * $4 / $5
		if (cut) printf "%d dials since the cut\n", dials - beforeCut
	}'
