#!/usr/bin/env bash
# Runs scenarios/bench/overload.yaml with BURNERS busy loops on the core of its busiest operator, in slots 1 to 5.
# So that operator gets one part in BURNERS + 1 of the core, and the last two slots show whether it recovers.
#
#   bench/overload.sh BURNERS [SEED]
#
# The promises are not expected to hold. Read the line of each slot. BIN and OUT are the programs' and the record's folders.
set -euo pipefail
root=$(dirname "$0")/..
burners=${1:?usage: bench/overload.sh BURNERS [SEED]}
seed=${2:-1}
dir=${OUT:-$root/runs/bench}/overload-$burners-$seed

"${BIN:-$root/bin}/devnet" run "$root/scenarios/bench/overload.yaml" --seed "$seed" --keys dealer --no-partials --out "$dir" |
	while IFS= read -r line; do
		echo "$line"
		if [[ $line == "slot   0 "* ]]; then
			core=$(taskset -cp "$(<"$dir/operators/1/pid")" | sed 's/.*: //')
			for ((i = 0; i < burners; i++)); do
				timeout 60 taskset -c "$core" sh -c 'while :; do :; done' &
			done
		fi
	done || (($? == 1))
