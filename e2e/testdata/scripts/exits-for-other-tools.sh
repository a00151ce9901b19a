#!/bin/bash
# Exits are saved as Lido's ejector reads them, and signed before the deposit as StakeWise needs. The chain takes both.
# An early exit with a wrong index ends nobody. A repeat needs no guardian, and replaces no file.
source "$(dirname "$0")/lib.sh"
says() { grep -q "$1" last.out || fail "it did not say: $1"; }
refuses() { show "${@:2}" && fail "it succeeded"; says "$1"; }
states() { "$@" --json 2> /dev/null | python3 -c 'import json, sys; print(*sorted(e["state"] for e in json.load(sys.stdin)["exits"]))'; }
expect() { local got; got=$("${@:2}"); [ "$got" = "$1" ] || fail "${*:2} gives '$got', and not '$1'"; }
active() { devnet validators --chain $chain | grep -c active_ongoing; }
has_active() { [ $(active) = $1 ]; }

found alice bob carol dave
create 2
attest
must pool plan --validators 2
must pool create $guardian
deposits=$(grep -o -m1 'tidewell/deposits/[0-9]*/deposit_data.json' last.out)
keys=($(python3 -c 'import json, sys; print(*(d["pubkey"] for d in json.load(open(sys.argv[1]))))' $deposits))

echo "--- a file for each validator"
expect 'pending pending saved saved' states pool exit --all --save-each messages $guardian
python3 - messages/* <<'END' || fail "the ejector would refuse a file"
import json, sys
assert len(sys.argv) == 3
for name in sys.argv[1:]:
    exit = json.load(open(name))
    assert name.endswith(".json") and "crypto" not in exit and len(bytes.fromhex(exit["signature"][2:])) == 96
    assert exit["message"]["epoch"].isdigit() and exit["message"]["validator_index"].isdigit()
END
expect 'pending pending saved saved' states pool exit --all --save-each messages
files=($(ls messages | sort -n))
next=$((${files[1]%%-*} + 1))
cp -r messages mixed; cp messages/${files[0]} mixed/${files[1]}
refuses 'lacks the exit' pool exit --all --save-each mixed $guardian
refuses 'empty' pool exit --all --yes --save-each '' $guardian

echo "--- before the deposit"
refuses 'has the index' pool exit ${keys[@]} --first-index $((next - 1)) --save early.json $guardian
refuses 'and not at' pool exit $(basename ${files[0]#*-} .json) --first-index $next --save early.json $guardian
refuses 'named twice' pool exit ${keys[0]} ${keys[0]} --first-index $next --save early.json $guardian
refuses 'needs the keys' pool exit --all --first-index $next --save early.json $guardian
refuses 'pool sign' pool exit ${keys[1]} ${keys[0]} --first-index $next --save swapped.json --draft mandate.json
must splitkey pool sign mandate.json --yes $guardian
expect 'saved saved' states pool apply mandate.json --first-index $next --save swapped.json
expect 'saved saved' states pool exit ${keys[@]} --first-index $next --save early.json $guardian
expect 'saved saved' states pool exit ${keys[@]} --first-index $next --save early.json
refuses 'exists already' pool exit ${keys[@]} --first-index $next --save swapped.json $guardian
expect 2 grep -c '"epoch": "0"' early.json

echo "--- the chain judges them"
must devnet deposit --chain $chain $deposits
attest
expect 'refused refused' states pool broadcast swapped.json --yes
expect 'sent sent sent sent' states pool broadcast early.json messages --yes
within 30 has_active 0 || fail "$(active) validators are still active"
show pool broadcast early.json messages --yes || fail "a repeat fails"
finish
