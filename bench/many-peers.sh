#!/usr/bin/env bash
# Links one operator to 10,000 peers, and prints when those that its first duties need are linked, and when all are.
# The peers share its process and a network in memory. No duty is run.
set -euo pipefail
cd "$(dirname "$0")/.."
go test ./internal/base/p2p -run '^$' -bench TenThousandPeers -benchtime 1x -count "${RUNS:-3}" -cpu 2
