#!/usr/bin/env bash
# Has a pool refresh all of its keys again and again, while somebody cuts the power of its operators' machines. Needs jq.
#
#   refresh-under-cuts.sh hub DIR HUB MACHINE=IDS...    on HUB, which keeps its power. Exits 1 if a share was lost
#   refresh-under-cuts.sh host DIR HUB IDS DATA         on each other machine, and there again after each cut
#
# IDS is a range such as 1-2, of the scenario's 8 operators. A cut may harm DATA, but not DIR.
# Cut between the hub's lines "cuts may begin" and "cuts must end", which are three minutes apart.
# BIN is the folder with the programs, SCENARIO another scenario, and PORT (default 9000) the chain's. Its neighbours are used too.
set -euo pipefail
source "$(dirname "$0")/steering.sh"
(($# >= 4)) || fail "give hub or host, and their arguments: see the top of this file"
role=$1 dir=$2 hub=$3 port=${PORT:-9000}
shift 3

refresh() { (pool refresh refresh --all --guardian "$dir/pool/guardian.vault" --guardian-password-file "$dir/pool/password"); }

steer() {
	local end whole=0 cut=0
	await_second_slot
	end=$(jq '(.genesis_ms + (.first_slot + .slots * 0.6) * .slot_ms) / 1000 | floor' "$dir/cluster.json")
	echo "cuts may begin, until $(date -d "@$end" +%T)"
	(sleep $((end - $(date +%s))) && echo "cuts must end") &
	while (($(date +%s) < end + 10)); do
		if refresh >>"$dir/pool/refreshes.log" 2>&1; then whole=$((whole + 1)); else cut=$((cut + 1)) && sleep 1; fi
	done
	echo "$whole refreshes ended well, and $cut were cut short"
	refresh
}

# An operator says so when a final switch names a share that its vault lacks.
judge() {
	local logs=("$dir"/records/*/logs/*) starts
	starts=$(cat "${logs[@]}" | grep -c 'we sign from the next one on') || fail "the operators' logs are missing"
	! grep 'for which we have no share\|it is damaged' "${logs[@]}" || fail "a share was lost"
	echo "No share was lost in $starts starts. $(cat "${logs[@]}" | grep -c 'the last save of the keys' || true) found a save that was cut."
}

case $role in
hub)
	"$bin/devnet" prepare "${SCENARIO:-$(dirname "$0")/../scenarios/bench/refresh-under-cuts.yaml}" --keys dkg --no-partials \
		--out "$dir" --chain "$hub:$port" --base-port "$port" "${@/#/--host=}"
	trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
	"$bin/devnet" depot "$dir" --listen ":$((port - 1))" >"$dir.depot.log" 2>&1 &
	"$bin/devnet" keys "$dir"
	"$bin/devnet" chain "$dir" >"$dir.chain.log" 2>&1 &
	steer
	wait
	"$bin/devnet" gather "$dir" "$dir" "$dir"/records/*
	judge
	"$bin/devnet" audit "$dir"
	;;
host)
	until (: >"/dev/tcp/$hub/$((port - 1))") 2>/dev/null; do sleep 1; done
	exec "$bin/devnet" host "$dir" --operators "$1" --data "$2" --record "$dir.record" --depot "$hub:$((port - 1))"
	;;
*) fail "give hub or host: see the top of this file" ;;
esac
