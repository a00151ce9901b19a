#!/usr/bin/env bash
# Times the ceremony of four members over TLS, three times: two minutes of four cores.
# With no arguments each member has 1 Gbit/s and 35 ms, and the exit status is 1 if a run makes under 80 leaves a second.
# Arguments go to the benchmark: -leaves N, -mbit N, -round-trip 100ms, and as root -packets and -loss PERCENT.
set -euo pipefail
cd "$(dirname "$0")/.."
go test ./internal/keys/ceremony -run '^$' -bench Ceremony -benchtime 1x -count 3 -timeout 0 "$@" |
	awk -v least=$(($# == 0 ? 80 : 0)) '
		{ print }
		{ for (i = 2; i <= NF; i++) if ($i == "leaves/s" && $(i - 1) < least) slow = 1 }
		END { exit slow }'
