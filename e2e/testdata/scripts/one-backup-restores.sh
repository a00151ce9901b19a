#!/bin/bash
# The backup of a running operator, and its password, are all that it takes to bring the operator back.
# The restored start is not proven, and the operator signs: with another member down, no attestation lands without it.
source "$(dirname "$0")/lib.sh"
status_has() { splitkey status --dir $1 --json 2> /dev/null | tr -d ' \t\n' | grep -q "$2"; }
checked() { status_has $1 '"ready":true' && ! status_has $1 '"name":"uncleared"'; }

found alice bob carol dave
create 2
attest
must splitkey backup --dir alice alice.backup
cp alice/config.yaml config.yaml
show splitkey restore alice.backup --dir alice && grep -q 'Nothing was changed' last.out || fail "a running folder was touched"

crash alice
rm -r alice
show splitkey restore alice.backup --dir alice && grep -q 'shares of 2 validators' last.out || fail "the restore fails"
cmp config.yaml alice/config.yaml || fail "the settings differ"
splitkey run --dir alice > alice.log 2>&1 &
must within 30 grep -s 'started in slot' alice.log
grep 'started in slot' alice.log
status_has alice '"proven_by"' && fail "the restored start is proven"
within 60 grep -qs 'caught up' alice.log || fail "alice does not catch up"
within 60 checked alice || fail "alice's start check does not pass"
status_has alice '"needs_backup":false' || fail "alice asks for a backup, and has just come from one"

crash bob
attest # may count one that bob has helped with
show devnet validators --chain $chain --wait 1m || fail "the validators do not attest"
finish
