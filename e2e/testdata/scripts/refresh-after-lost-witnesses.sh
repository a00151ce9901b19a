#!/usr/bin/env bash
# Two of four witnesses are lost. Two members of a validator that has no deposit restart, so they look like old disks.
# After the takeover a refresh is refused, until it is given the file of keys that the refusal has written.
. "$(dirname "$0")/lib.sh"

found alice bob carol dave erin frank
must pool witnesses alice bob carol dave $guardian
must pool plan --validators 1 --committee alice,bob,erin,frank
must pool create $guardian
crash carol dave erin frank
rm erin.log frank.log
start erin
start frank
must pool takeover --yes --witnesses alice,bob,erin,frank $guardian
grep -q 'The log goes on' last.out || fail "the takeover still waits"

show pool refresh --all $guardian && fail "the refresh went through"
keys=$(grep -o -m1 'tidewell/mandates/keys-[0-9a-f]*\.txt' last.out) || fail "the refusal names no file"
show pool refresh --all --risk-slashing tidewell/definition.json $guardian && fail "any file will do"
show pool refresh --all --risk-slashing "$keys" $guardian || fail "the keys cannot be risked"
finish
