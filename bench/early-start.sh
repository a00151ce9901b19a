#!/usr/bin/env bash
# Starts 20 operators of a pool of 2,000 on one core, long before the others, on a private network. Prints what they do
# in each five seconds, and how many of them end up taking their open ports for shut. It needs root, `make build` and jq.
#
#   bench/early-start.sh [BIN]    the programs' folder, bin/ unless given
#
# OUT (default runs/early-start) takes 3 GB, and keeps the dealt keys for the next run.
set -euo pipefail
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --net "$0" "$@"
root=$(dirname "$0")/..
bin=${1:-$root/bin} out=${OUT:-$root/runs/early-start}
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
ip link set lo up
ip address add 10.8.0.1/24 dev lo

mkdir -p "$out"
sed 's/^validators:.*/validators: 60000/' "$root/scenarios/bench/tenfold.yaml" >"$out/scenario.yaml"
[[ -e $out/run/lab/setup.json ]] || "$bin/devnet" prepare "$out/scenario.yaml" --out "$out/run" --no-partials --seed 1 \
	--chain 10.8.0.100:8997 --host 10.8.0.1=1-600,10.8.0.2=601-620,10.8.0.3=621-2000
rm -rf "$out/data" "$out/record"
core=$(taskset -cp $$ | sed 's/.*: //; s/[-,].*//')
taskset -c "$core" "$bin/devnet" host "$out/run" --operators 601-620 --data "$out/data" --record "$out/record" >"$out/host.log" 2>&1 &

counts() { awk '/^Tcp: [0-9]/ {printf "%s ", $6}' /proc/net/snmp && awk -v cpu="cpu$core" '$1 == cpu {print $5}' /proc/stat; }
for second in $(seq 5 5 40); do
	read -r calls idle < <(counts)
	sleep 5
	read -r calls_now idle_now < <(counts)
	echo "$second s: $(((calls_now - calls) / 5)) calls a second; the core was $(((idle_now - idle) / 5))% idle"
done
for operator in "$out"/data/operators/*; do "$bin/splitkey" status --dir "$operator" --json || true; done 2>/dev/null |
	jq -rs '[.[] | .. | objects | select(has("asked"))] | "\(length) of 20 answer, and \(map(select(.asked > 0 and .callers < .asked - 1)) | length) of those take their ports for shut"'
