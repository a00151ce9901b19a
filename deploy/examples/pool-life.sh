#!/usr/bin/env bash
# A pool's life on a simulated chain, by JSON and the HTTP API alone. The guardian's key is used only at the start.
# It needs splitkey, splitkey-pool, devnet, curl and jq on PATH. It works in a temporary folder, which KEEP=1 keeps.
set -euo pipefail
umask 077
read -ra ports <<< "${PORTS:-19500 19501 19502 19503 19504 19505 19506}"
chain=127.0.0.1:${ports[0]}
url=http://127.0.0.1:${ports[1]}
operators=(alice bob carol dave erin)
declare -A pids

folder=$(mktemp -d)
cd "$folder"
finish() {
  local status=$?
  [ $status = 0 ] || tail -n 20 commands.log serve.log >&2 || true
  # shellcheck disable=SC2046
  kill $(jobs -p) 2> /dev/null || true
  wait
  if [ -n "${KEEP:-}" ]; then echo "Kept $folder."; else rm -rf "$folder"; fi
}
trap finish EXIT

# json COMMAND... prints a command's result. What it says to a person goes to a file.
json() { "$@" --json 2>> commands.log; }
pool() { json splitkey pool "$@" --dir pool; }
# api PATH [CURL OPTION...] reads the token from a file, since other users can see a command line.
api() { curl --silent --show-error --fail-with-body --noproxy '*' --header @authorization "$url$1" "${@:2}"; }
# order PATH IDEMPOTENCY_KEY BODY prints the job's id.
order() { api "$1" --header "Idempotency-Key: $2" --header 'Content-Type: application/json' --data "$3" | jq -r .id; }
# holds TEST COMMAND... applies a test of jq's to what a command prints.
holds() { "${@:2}" | tee last.json | jq -e "$1" > /dev/null; }
expect() { holds "$@" || { echo "Not true: $*: $(cat last.json)" >&2 && return 1; }; }
await() {
  local end=$((SECONDS + 120))
  until holds "$@" 2> /dev/null || [ $SECONDS -ge $end ]; do sleep 0.5; done
  [ $SECONDS -lt $end ] || expect "$@"
}
await_job() {
  await '.ended' api "/v1/jobs/$1"
  expect '.state == "done"' api "/v1/jobs/$1"
}
serve() {
  splitkey pool serve --dir pool --listen "${url#http://}" --api-token-file token --auto-replace --json > serve.json 2>> serve.log &
  pids[serve]=$!
  await '.[0].here' api /v1/delegations
}

echo "1. A chain, five operators and a pool."
for secret in password guardian.password token; do head -c 24 /dev/urandom | base64 > $secret; done
echo "Authorization: Bearer $(cat token)" > authorization
export SPLITKEY_PASSWORD_FILE=password
# On a public network, your own nodes take the place of the next four lines, and you fund `splitkey pool payer`.
devnet chain --listen "$chain" > chain.log 2>&1 &
await 'test("Chain spec")' jq -Rs . chain.log
SPLITKEY_CHAIN_SPEC=$(awk '/^Chain spec/ {print $3}' chain.log)
export SPLITKEY_CHAIN_SPEC

for i in "${!operators[@]}"; do
  json splitkey init --dir "${operators[i]}" --name "${operators[i]}" --address "127.0.0.1:${ports[i + 2]}" \
    --beacon "http://$chain" --capacity 100 > /dev/null
done
guardian=(--guardian guardian.vault --guardian-password-file guardian.password)
pool init --name tidewell --beacon "http://$chain" "${guardian[@]}" "${operators[@]/%//record.json}" \
  --withdrawal-address 0x1111111111111111111111111111111111111111 \
  --fee-recipient 0x2222222222222222222222222222222222222222 > /dev/null
for name in "${operators[@]}"; do
  json splitkey serve --dir "$name" pool/definition.json > /dev/null
  splitkey run --dir "$name" > "$name.log" 2>&1 &
  pids[$name]=$!
done

echo "2. The guardian delegates, names a spare operator, signs a revocation for later, and leaves."
expect '.validators == 3' pool delegate --validators 3 --exits 3 --operators alice,bob,carol,dave "${guardian[@]}"
pool auto-replace --spares erin --after 10s --pause 1h "${guardian[@]}" > /dev/null
pool revoke --all --draft revocation.json > draft.json || expect '.error.code == "needs_guardian"' cat draft.json
pool sign revocation.json --yes "${guardian[@]}" > /dev/null
rm guardian.vault guardian.password # yours go into a safe

echo "3. A customer orders two validators. The service crashes, and the order is repeated."
serve
validators='{"count": 2, "customer": "acme", "graffiti": "acme"}'
job=$(order /v1/validators order-1 "$validators")
await '.step // "" | test("final")' api "/v1/jobs/$job"
kill -9 "${pids[serve]}"
wait "${pids[serve]}" 2> /dev/null || true
serve
[ "$(order /v1/validators order-1 "$validators")" = "$job" ]
await_job "$job"
keys=$(api "/v1/jobs/$job" | jq -c .pubkeys)

echo "4. Their deposits are checked and sent."
api "/v1/jobs/$job/deposits" > deposits.json
json splitkey verify pool/cluster.json --deposits deposits.json > /dev/null
devnet deposit --chain "$chain" deposits.json >> commands.log # in place of the launchpad
await '.matches == 2 and all(.validators[]; .signing == "safe")' api '/v1/validators?status=active'
expect '.matches == 2' api /v1/validators

echo "5. An order beyond the delegation fails."
await '.error.code == "not_delegated"' api "/v1/jobs/$(order /v1/validators order-2 '{"count": 2}')"

echo "6. An operator goes for good, and the spare takes its seats."
kill "${pids[dave]}"
await 'all(.validators[]; .generation == 1 and .signing == "safe")' api /v1/validators

echo "7. The customer gets signed exits to keep. Later the pool sends them."
job=$(order /v1/exits keep-1 "{\"pubkeys\": $keys}")
await_job "$job"
expect 'length == 2 and all(.signature)' api "/v1/jobs/$job/exits"
await_job "$(order /v1/exits send-1 "{\"pubkeys\": $keys, \"send\": true}")"
await '.matches == 2' api '/v1/validators?status=exited'

echo "8. The accounts are read, and the delegation is revoked."
expect 'any(.rows[]; .customer == "acme")' pool report --by customer
expect '.delegations[0] | .created == 2 and .exited == 2' pool delegations
pool apply revocation.json > /dev/null
expect '.delegations == []' pool delegations
echo Done.
