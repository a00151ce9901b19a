#!/usr/bin/env bash
# Four operators make a leanXMSS key of LEAVES leaves on an offline guardian's mandate, while their validator attests.
# Half way, the pool's command is killed, and a member comes back from a crash. The folders end up in RESULT.
. "$(dirname "$0")/lib.sh"
found alice bob carol dave
create 1
attest
key=0x$(grep -o -m1 '[0-9a-f]\{96\}' tidewell/deposits/*/deposit_data.json | head -1)

show pool izar create $key --leaves 1000 $guardian && fail "a size that is no power of two is taken"
show pool izar create $key --leaves $LEAVES --width 1 --draft draft.json && fail "the hot key alone has ordered a key"
show pool sign draft.json --yes $guardian || fail "the draft cannot be signed"
grep -q "$key" last.out || fail "the guardian is not shown the validator"
splitkey pool apply draft.json --dir tidewell > apply.log 2>&1 &
pids[pool]=$!

# snapshot has the test copy each operator's memory and disk.
snapshot() {
  for who in alice bob carol dave; do echo "$PWD/$who:" ${pids[$who]} $(cat $who/run/worker.pid); done > ask
  mv ask "$RESULT/ask"
  while [ -e "$RESULT/ask" ]; do sleep 0.05; done
}
made() { splitkey status --dir bob | awk '/^Ceremony/ && $4 == "of" {made = $3} END {print made + 0}'; }
until [ "$(made)" -ge $((LEAVES / 4)) ]; do
  kill -0 ${pids[pool]} 2> /dev/null || { cat apply.log; fail "no status has shown the ceremony"; finish; }
  sleep 0.1
done
snapshot
crash pool bob
start bob
show pool izar create $key --leaves $LEAVES || fail "the ceremony was not finished with no guardian"
snapshot
attest
[ -z "$(find ./*/izar/ceremonies -mindepth 1)" ] || fail "a member has kept the ceremony's files"
splitkey status --dir alice | grep '^Duties\|^p50'

crash alice bob carol dave
mv alice bob carol dave tidewell password "$RESULT"
finish
