#!/bin/bash
# Each command of docs/post-quantum.md must do what that page says: before Izar, and after it.
chain_flags='--slot 1s --withdrawal-epochs 1 --izar-after 100'
source "$(dirname "$0")/lib.sh"

says() { local text=$1; shift; show "$@"; grep -q -- "$text" last.out || fail "it does not say: $text"; }
refuses() { says "$@"; [ $code != 0 ] || fail "it succeeded"; }
send() { show pool "$@" || fail "it failed"; must devnet send --chain $chain $(grep -o 'tidewell/requests/.*/transactions.json' last.out); }
quietly() { "$@" > /dev/null 2>&1; }
chain_has() { devnet validators --chain $chain --json | grep -q "$1"; }

found alice bob carol dave
create 4
attest
keys=($(devnet validators --chain $chain --json | grep -o '0x[0-9a-f]\{96\}'))

refuses 'not of type 0x02' pool request consolidate ${keys[3]} --into ${keys[0]}
send request compound ${keys[0]}
within 20 quietly pool request consolidate ${keys[3]} --into ${keys[0]} || fail "the validator never compounds"
send request consolidate ${keys[3]} --into ${keys[0]}
within 30 chain_has '"balance_gwei":64000000000' || fail "the stake never arrives"
refuses 'only 32 ETH above' pool request withdraw ${keys[0]} --amount 32.5
refuses 'above zero' pool request withdraw ${keys[0]} --amount 0
refuses 'with a point' pool request withdraw ${keys[0]} --amount 1,5

says 'it would exit 3 validators' pool status
refuses '3 validators would be exited' pool izar check
says 'create --planned` makes 1 key' pool izar plan
refuses 'must wait for 1 key' pool izar register
must pool izar create --planned --leaves 256 --width 2 $guardian
send izar register
lacks_backups() { pool izar check --read-only 2>&1 | grep -q 'fewer than three members have a backup'; }
within 30 lacks_backups || fail "the check does not ask for backups"
for who in alice bob; do must splitkey backup --dir $who $who.backup; done
refuses 'v0.3.1: carol, dave' pool izar check
must splitkey backup --dir carol carol.backup
within 30 quietly pool izar check --read-only || fail "the registrations never become final"
says 'lacks nothing' pool izar register
says 'it would exit 0 validators' pool status
refuses 'another balance cap' pool izar check --cap 4096

within 230 chain_has '"balance_gwei":128000000000' || fail "Izar did not consolidate"
attest
says '1 active, 3 exited' pool status
refuses 'registration is over' pool izar register
says '"novelty":"first_in_this_store"' pool request withdraw ${keys[0]} --amount 0.5 --json
says '"novelty":"repeat"' pool request withdraw ${keys[0]} --amount 0.5 --json
send request withdraw ${keys[0]} --amount 0.25
within 30 chain_has '"balance_gwei":127750000000' || fail "nothing was withdrawn under Izar"
refuses 'pool request exit' pool exit ${keys[0]} --yes $guardian
send request exit --all
within 20 status_says '4 exited' || fail "the validator did not exit under Izar"
finish
