#!/usr/bin/env bash
# Rehearses a run on several machines: the hub and each host have a network namespace, behind one slow tunnel each.
# It gives the commands of a real run, and then prints what each tunnel has carried. It needs root, `make build` and jq.
#
#   bench/machines.sh SCENARIO [HOSTS]    4 hosts unless given
#
# MBIT (default 20) and HUB_MBIT (100) are the tunnels' rates, each way. OUT (default runs/machines) is emptied first.
# KEYS=dkg has the operators make the keys.
set -euo pipefail
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --net "$0" "$@"
root=$(dirname "$0")/..
devnet=$root/bin/devnet scenario=$1 hosts=${2:-4} out=${OUT:-$root/runs/machines} hub=10.8.0.100
[[ ! -e $out || -e $out/.machines ]] || { echo "$out is no earlier rehearsal's: choose another OUT" >&2; exit 2; }
rm -rf "$out" && mkdir -p "$out" && touch "$out/.machines"
trap 'kill $(jobs -p) 2>/dev/null' EXIT

declare -A namespace
on() { nsenter --net -t "${namespace[$1]}" "${@:2}"; }
ip link add name switch type bridge
ip link set switch up
add_machine() { # its address, and the rate of its tunnel
	unshare --net sleep infinity &
	namespace[$1]=$!
	while [[ $(readlink /proc/$!/ns/net) == "$(readlink /proc/$$/ns/net)" ]]; do sleep 0.01; done
	local port=port${1##*.} limit=(root tbf rate "${2}mbit" burst 64k latency 200ms)
	ip link add name "$port" type veth peer name tunnel netns $!
	ip link set "$port" master switch up
	tc qdisc add dev "$port" "${limit[@]}"
	on "$1" tc qdisc add dev tunnel "${limit[@]}"
	on "$1" ip address add "$1/24" dev tunnel
	on "$1" ip link set tunnel up
	on "$1" ip link set lo up
}
add_machine $hub "${HUB_MBIT:-100}"
mapfile -t machines < <(seq -f '10.8.0.%g' "$hosts")
for machine in "${machines[@]}"; do add_machine "$machine" "${MBIT:-20}"; done

on $hub "$devnet" path --listen :8998 --for 15s &
sleep 1
on "${machines[0]}" "$devnet" path $hub:8998 --most 64

"$devnet" prepare "$scenario" --out "$out/run" --chain $hub:8997 --spread "$(IFS=, && echo "${machines[*]}")" --no-partials --seed "${SEED:-1}" \
	--keys "${KEYS:-dealer}"
on $hub "$devnet" depot "$out/run" --listen :8999 >"$out/depot.log" &
parts=($!)
{ [[ ${KEYS:-} != dkg ]] || on $hub "$devnet" keys "$out/run" && on $hub "$devnet" chain "$out/run"; } >"$out/chain.log" &
parts+=($!)
until [[ -s $out/depot.log ]]; do kill -0 "${parts[0]}" && sleep 0.1 || exit 2; done
for machine in "${machines[@]}"; do
	on "$machine" "$devnet" host "$out/$machine/run" --machine "$machine" --depot $hub:8999 \
		--data "$out/$machine/data" --record "$out/$machine/record" >"$out/$machine.log" 2>&1 &
	parts+=($!)
done
# Each second: the time, a port of the switch, and its bytes and packets from the machine and to it.
while sleep 1; do awk -v now="$EPOCHSECONDS" '/port/ {print now, $1, $2, $3, $10, $11}' /proc/net/dev; done >"$out/traffic" &
for part in "${parts[@]}"; do wait "$part"; done

zero=$(jq '.zero_ms / 1000 | floor' "$out/run/chain.json")
awk -v zero="$zero" '
	$2 in bytes && $1 > at[$2] {
		sent = $3 - bytes[$2]; got = $5 - back[$2]; phase = $1 < zero ? "before" : "after"
		all[$2, phase] += sent + got; if (phase == "after" && (rate = (sent > got ? sent : got) / ($1 - at[$2])) > peak[$2]) peak[$2] = rate
	}
	{ bytes[$2] = $3; back[$2] = $5; at[$2] = $1 }
	END { for (port in bytes) printf "%s %.0f MB before slot 0, and %.0f MB after; %.1f Mbit/s in its busiest second after\n",
		port, all[port, "before"] / 1e6, all[port, "after"] / 1e6, 8 * peak[port] / 1e6 }' "$out/traffic" | sort
"$devnet" gather "$out/run" "$out/run" "$out"/run/records/*
"$devnet" audit "$out/run"
