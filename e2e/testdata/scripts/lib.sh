# What these scripts share: a simulated chain, operators and a pool, as in docs/pool.md.
# e2e/scripts_test.go runs them, with our programs on PATH and free ports in PORTS.
# Exit 0: the product behaved. 1: it did not. 2: the set-up failed. KEEP=1 keeps the script's folder.
set -u
umask 077
folder=$(mktemp -d) && cd "$folder" || exit 2
trap 'exec 2> /dev/null; kill -9 $(jobs -p); wait; [ -n "${KEEP:-}" ] && echo "kept $folder" || rm -rf "$folder"' EXIT

ports=($PORTS)
taken=0
chain=127.0.0.1:${ports[0]}
beacon=http://$chain
fees=0x2222222222222222222222222222222222222222
guardian='--guardian guardian.vault --guardian-password-file guardian.password'
export SPLITKEY_PASSWORD_FILE=password
declare -A pids
failures=0

must() { "$@" > last.out 2>&1 || { echo "SET-UP FAILED: $*"; cat last.out; exit 2; }; }
fail() { echo "FAIL: $*"; failures=$((failures + 1)); }
finish() { [ $failures = 0 ] && echo PASS; exit $((failures > 0)); }
show() { echo "\$ $*" | sed "s/ $guardian//"; "$@" > last.out 2>&1; code=$?; sed 's/^/    /' last.out; echo "    (exit $code)"; return $code; }
within() { local end=$((SECONDS + $1)); until "${@:2}"; do [ $SECONDS -lt $end ] || return 1; sleep 1; done; }

pool() { splitkey pool "$@" --dir "${dir:-tidewell}"; }
status_says() { pool status --read-only 2>&1 | grep "$1" > /dev/null; }
attest() { must devnet validators --chain $chain --wait 1m; }

operator() { must splitkey init --dir $1 --name $1 --address 127.0.0.1:${ports[++taken]} --beacon $beacon --capacity 100; }
start() {
  must splitkey serve --dir $1 tidewell/definition.json
  splitkey run --dir $1 > $1.log 2>&1 &
  pids[$1]=$!
  must within 30 grep -s started $1.log
}
crash() { for who; do kill -9 ${pids[$who]}; wait ${pids[$who]} 2>/dev/null; done; }

# found NAME... makes a pool of these operators, and starts them.
found() {
  for who; do operator $who; done
  must pool init --name tidewell --beacon http://$chain --delay ${delay:-2s} $guardian --fee-recipient $fees \
    --withdrawal-address 0x1111111111111111111111111111111111111111 $(printf '%s/record.json ' "$@")
  for who; do start $who; done
}

# create COUNT [FLAG...] makes validators, and sends their deposits.
create() {
  must pool plan --validators "$@"
  must pool create $guardian
  must devnet deposit --chain $chain $(grep -o -m1 'tidewell/deposits/[0-9]*/deposit_data.json' last.out)
}

head -c 24 /dev/urandom | base64 > password
head -c 24 /dev/urandom | base64 > guardian.password
devnet chain --listen $chain ${chain_flags:-} > chain.log 2>&1 &
must within 20 grep -s 'Chain spec' chain.log
export SPLITKEY_CHAIN_SPEC=$(awk '/^Chain spec/ {print $3}' chain.log)
