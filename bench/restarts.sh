#!/usr/bin/env bash
# Runs a scenario in three forms side by side, as real processes, and prints each one's possible duties.
#
#   bench/restarts.sh SCENARIO OUT [FLAG of devnet run...]
#
#   machine   as it is: each kill ends keeper and worker
#   worker    each kill spares the keeper, unless it changes the disk, moves the operator or is a stop
#   tpm       as it is, and every operator has a TPM. Where some move, set a lower TPM_SHARE
set -euo pipefail
scenario=$1 out=$2
shift 2
mkdir -p "$out"
cp "$scenario" "$out/machine.yaml"
sed -E '/disk:|move:|graceful:/! s/do: kill/&, only: worker/' "$scenario" >"$out/worker.yaml"
{ cat "$scenario"; echo "tpm_share: ${TPM_SHARE:-1}"; } >"$out/tpm.yaml"

declare -A runs
for form in machine worker tpm; do
	"${DEVNET:-bin/devnet}" run "$out/$form.yaml" --out "$out/$form" "$@" >"$out/$form.log" 2>&1 &
	runs[$form]=$!
done
status=0
for form in machine worker tpm; do
	wait "${runs[$form]}" || status=1
	grep -E '^(Possible|Safety|Verdict|devnet:|swtpm)' "$out/$form.log" | sed "s/^/$form: /"
done
exit $status
