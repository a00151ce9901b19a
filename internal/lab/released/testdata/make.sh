#!/usr/bin/env bash
# Makes a fixture with the programs of one commit, in real time: about two minutes.
#
#   make.sh COMMIT[+LATER]
#
# Five operators and a pool generate three keys and import one. Erin then takes Dave's seat by a resharing of all four,
# and one more key is generated. Every key signs. All stop in order, and their folders go into COMMIT.zip.
# With a later commit, the operators first upgrade to that one by one, and it migrates the pool.
set -euo pipefail
commit=${1%+*} later=${1#*+}
cd "$(dirname "$0")"
out=$PWD/$1.zip
work=$(mktemp -d)
trap 'kill $(jobs -pr) 2>/dev/null; wait; rm -rf "$work"' EXIT

mkdir "$work/folders"
for release in $(printf '%s\n' "$commit" "$later" | uniq); do
  mkdir "$work/$release"
  git -C "$(git rev-parse --show-toplevel)" archive "$release" | tar -xC "$work/$release"
  go build -C "$work/$release" -trimpath -o "$work/$release/bin/" ./cmd/...
done
PATH=$work/$commit/bin:$PATH
cd "$work/folders"
umask 077

chain=127.0.0.1:${PORT:=29100}
await() { until grep -qs "$1" "$2"; do kill -0 $! || { cat "$2"; return 1; }; sleep 1; done; }
devnet() { "$work/$later/bin/devnet" "$@"; }
each_attests() { devnet validators --chain $chain --wait 3m; }

"$work/$later/bin/devnet" chain --listen $chain >../chain.log 2>&1 &
await 'Chain spec' ../chain.log
SPLITKEY_CHAIN_SPEC=$(awk '/^Chain spec/ {print $3}' ../chain.log)
export SPLITKEY_CHAIN_SPEC SPLITKEY_PASSWORD_FILE=password
echo 'not for real stake, only for tests' >password
echo 'nor is this guardian for real stake' >guardian.password
guardian=(--guardian guardian/guardian.vault --guardian-password-file guardian.password)
pool() { splitkey pool "$1" --dir pool "${@:2}"; }

names=(alice bob carol dave erin)
for i in "${!names[@]}"; do
  who=${names[i]}
  splitkey init --dir "$who" --name "$who" --address 127.0.0.1:$((PORT + 1 + i)) --beacon http://$chain --capacity 100 --label provider="$who"
done
pool init --name tidewell --beacon http://$chain --delay 5s "${guardian[@]}" {alice,bob,carol,dave}/record.json \
  --withdrawal-address 0x1111111111111111111111111111111111111111 --fee-recipient 0x2222222222222222222222222222222222222222
operators=()
for who in "${names[@]}"; do
  splitkey serve --dir "$who" pool/definition.json
  splitkey run --dir "$who" >"../$who.log" 2>&1 &
  operators+=($!)
  await started "../$who.log"
done

pool plan --validators 3
pool create "${guardian[@]}"
devnet deposit --chain $chain pool/deposits/1/deposit_data.json

key=0xb897429f73140f5d85eee315fafe56c48c35b8c77fa843c96eb7586ca7ae98f8cbf1abdc56afe6ff069c80b821bf0889
mkdir owner
echo not-for-real-stake >owner/keystore.password
cat >owner/keystore.json <<END
{"version": 4, "crypto": {
  "kdf": {"function": "pbkdf2", "params": {"dklen": 32, "c": 1024, "prf": "hmac-sha256", "salt": "1602b77cab3ebedd"}},
  "checksum": {"function": "sha256", "message": "72524d3bec13e570bdea1fb3e4a723d968bd82af71a16de79e09986c5a0820fc"},
  "cipher": {"function": "aes-128-ctr", "params": {"iv": "32e01bf148ada0a2619c70d08cde21fc"},
    "message": "0e0cf11680366f87bb67396a342e6c743c9a32e8411326b1043411752c836790"}}}
END
cat >owner/history.json <<END
{"metadata": {$(grep -m1 genesis_validators_root pool/definition.json) "interchange_format_version": "5"},
 "data": [{"pubkey": "$key", "signed_blocks": [], "signed_attestations": [{"source_epoch": "998", "target_epoch": "999"}]}]}
END
devnet deposit --chain $chain $key --wait
pool import owner/keystore.json --keystore-password-file owner/keystore.password --history owner/history.json "${guardian[@]}"
each_attests

pool add erin/record.json "${guardian[@]}"
pool replace dave "${guardian[@]}"
pool plan --validators 1
pool create "${guardian[@]}"
devnet deposit --chain $chain pool/deposits/2/deposit_data.json
until pool status >../status.txt && ! grep -q 'not confirmed' ../status.txt; do sleep 4; done
each_attests
if [ "$later" != "$commit" ]; then
  PATH=$work/$later/bin:$PATH
  for i in "${!names[@]}"; do
    kill "${operators[i]}"
    wait "${operators[i]}"
    splitkey run --dir "${names[i]}" >"../${names[i]}.later.log" 2>&1 &
    operators[i]=$!
    await started "../${names[i]}.later.log"
  done
  each_attests
  pool migrate "${guardian[@]}"
  pool resume
fi
each_attests

kill "${operators[@]}"
wait "${operators[@]}"
mkdir seen
curl -sf http://$chain/lab/start >seen/start.json
devnet validators --chain $chain --json >seen/validators.json
for who in alice bob carol erin; do splitkey slashing export --dir $who seen/$who.history.json; done
rm -f "$out"
python3 -m zipfile -c "$out" ./*
