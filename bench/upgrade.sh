#!/usr/bin/env bash
# Upgrades a pool's operators wave by wave while its validators work, with the manual's commands. Needs jq.
# It exits 1 unless that takes four waves, every operator ends on the new program, and no duty is missed.
#
#   upgrade.sh DIR OPERATORS VALIDATORS [OLD]
#
# OLD is the folder with the splitkey and devnet that the operators begin on. By default this release upgrades to itself.
# BIN is the folder with this release's programs. SLOT_MS and SLOTS_PER_EPOCH are Ethereum's, unless they are set.
# The run lasts EPOCHS, or ten.
set -euo pipefail
source "$(dirname "$0")/steering.sh"
[ $# -ge 3 ] || fail "give DIR, OPERATORS and VALIDATORS: see the top of this file"
out=$1 operators=$2 validators=$3 old=${4:-$bin}
slot_ms=${SLOT_MS:-12000} slots_per_epoch=${SLOTS_PER_EPOCH:-32}
dir=$out/record installed=$out/installed
mkdir "$out" "$installed" "$out/steps"

# A wave hears yes once it has seen the last one attest, which takes two epochs at most. It then has to pass an epoch's edge.
# The pool chooses the committees only in a scenario with joiners, so one more operator runs, and is never admitted.
cat >"$out/upgrade.yaml" <<END
name: upgrade
operators: $((operators + 1))
joiners: 1
validators: $validators
slots: $((${EPOCHS:-10} * slots_per_epoch))
slot_ms: $slot_ms
slots_per_epoch: $slots_per_epoch
deadline_ms: $((slot_ms < 6000 ? slot_ms * 2 / 3 : 4000))
proposal_share: $(jq -n "[1, $operators / 600] | min")
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
  jitter_ms: 5
END

install_programs() {
	for program in splitkey devnet; do
		cp "$1/$program" "$installed/next" && mv "$installed/next" "$installed/$program"
	done
}

slot() { echo $((($(date +%s%3N) - zero_ms) / slot_ms)); }

# upgrade ID does what the manual tells an operator. The release that runs is the one to ask.
upgrade() {
	local folder=$dir/operators/$1 asked=1
	until "$old/splitkey" status --dir "$folder" --can-stop --for "${slot_ms}ms"; do
		kill -0 "$devnet" || return 1
		asked=$((asked + 1))
		sleep "$(jq -n "$slot_ms / 1000")"
	done
	echo "yes in slot $(slot), to question $asked"
	"$installed/splitkey" restart --dir "$folder" --password-file "$folder/password"
	[ "/proc/$(cat "$folder/run/worker.pid")/exe" -ef "$installed/devnet" ]
}

install_programs "$old"
"$bin/devnet" run "$out/upgrade.yaml" --out "$dir" --operators-from "$installed" &
devnet=$!
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
until [ -s "$dir/cluster.json" ]; do
	kill -0 $devnet || fail "the devnet has ended"
	sleep 1
done
await_second_slot
zero_ms=$(jq '.genesis_ms + .first_slot * .slot_ms' "$dir/cluster.json")

pool before waves
"$bin/splitkey" pool waves --json --read-only --dir "$dir/pool" --beacon "$beacon" >"$out/waves.json"
waves=$(jq '.waves | length' "$out/waves.json")
[ "$waves" -eq 4 ] || fail "the pool has $waves waves"
install_programs "$bin"
for ((wave = 0; wave < waves; wave++)); do
	declare -A upgrades=()
	began=$(slot)
	for id in $(jq ".waves[$wave].operators[].id" "$out/waves.json"); do
		upgrade "$id" >"$out/steps/$id.log" 2>&1 &
		upgrades[$id]=$!
	done
	for id in "${!upgrades[@]}"; do
		wait "${upgrades[$id]}" || fail "operator $id did not upgrade: $(tail -n 5 "$out/steps/$id.log")"
	done
	echo "wave $((wave + 1)): ${#upgrades[@]} operators, called in slot $began, back in slot $(slot)"
done
ended=$(slot)
pool after waves

wait $devnet
jq -r --argjson ended "$ended" --argjson epoch "$slots_per_epoch" --argjson slots "$(scenario slots)" '
	"\(.landed) of \(.duties) duties landed. The last wave was back in slot \($ended) of \($slots). Verdict: \(.verdict)",
	if .landed < .duties then "duties were missed\n" | halt_error(1)
	elif $ended + $epoch > $slots then "the upgraded pool did not work a whole epoch: raise EPOCHS\n" | halt_error(1)
	else empty end' "$dir/report.json"
