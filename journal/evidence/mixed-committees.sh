#!/usr/bin/env bash
# One run of mixed-committees.md, from the project's root. It prints the blocks that landed and the share of the income.
#
#     journal/evidence/mixed-committees.sh OUT EARLIER_BIN KIND SEED 1,3    # 1,2,3,4 is the control, and 0 names nobody
set -euo pipefail
out=$1 earlier=$2 kind=$3 seed=$4 operators=$5
keys='builder_share: 0.9
listed_builders: 2
bid_spread: 0.02'
case $kind in
slow-beside-dead) events='{at: 0, who: {ids: [4]}, do: kill}, {at: 0, who: {ids: [1]}, do: slow, delay_ms: 650}' ;;
two-slow) events='{at: 0, who: {ids: [1, 2]}, do: slow, delay_ms: 650}' ;;
lagging) events='{at: 1, who: {ids: [1, 2]}, do: late_block, lag_ms: 30000}' ;;
slow-nodes) events='{at: 0, who: all, do: slow_node, delay_ms: 600}' ;;
frozen) events='{at: 2, who: {ids: [1, 2]}, do: frozen_node, freeze_ms: 3500}' ;;
fees) events='{at: 0, who: {ids: [4]}, do: lie, how: take_fees}' ;;
self-built) events='{at: 0, who: {ids: [4]}, do: lie, how: withhold}' keys= ;;
izar)
	keys+=$'\nizar_epoch: 0'
	events='{at: 1.5, for: 0.3, who: {ids: [1]}, do: kill}, {at: 5.5, for: 0.3, who: {ids: [2]}, do: kill}, {at: 10.5, who: {ids: [3]}, do: kill}'
	;;
*) echo "no such kind: $kind" >&2 && exit 2 ;;
esac
run=$out/$kind-$seed-$operators
mkdir -p "$out"
cat >"$run.yaml" <<END
name: $kind
seed: $seed
validators: 32
operators: 4
committee_sizes: {4: 1}
slots: 14
slots_per_epoch: 8
ethereum_times: true
gloas_epoch: 0
heze_epoch: 0
own_blocks: true
orphan_old_parents: true
import_spread_ms: 400
block_kb: 100
blobs: 6
build_ms: 1000
$keys
dialects: [lighthouse, prysm, teku, nimbus]
network: {rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]], jitter_ms: 5}
events: [$events]
END
status=0
bench/mixed.sh "$run.yaml" "$run" "$earlier" "$operators" >"$run.log" 2>&1 || status=$?
jq -r --arg run "$kind $seed $operators exit $status" \
	'.income | "\($run): \(.blocks.pool.landed) blocks, \(.pool_share * 1000 | round / 10)%"' "$run/report.json"
