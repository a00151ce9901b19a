#!/usr/bin/env python3
"""A signing key is imported again with a mistyped --first-epoch, and the owner ends the command with Ctrl-C. A reorg drops its mandate
and its switch, so the log never has that import. The key must go on signing, or the statuses must say that it does not.
--control: the reorg comes one step sooner, and drops the mandate alone."""
from lib import *


def check(w):
    w.found(4)
    file, key = w.new_keystore()
    w.ask("/lab/validators", [key])
    importing = "import", file, *KEYSTORE, "--no-history"
    must(w.pool(*importing, guardian=True))
    need(w.attest([key], 90), "the key never voted")

    def interrupt(process):
        send(process, signal.SIGINT), process.wait()
        if not CONTROL:
            w.ledger(stall=True)  # so that a slow machine cannot make the block final first
            until(lambda: all(o.log().count("the switches of") == 2 for o in w.operators.values()), 10), time.sleep(5)  # the members copy it
        w.ledger(reorg=100, drop=True, stall=False)
    result = w.pool(*importing, "--first-epoch", w.epoch() + 500, guardian=True, meddle=at_block(w, 1 if CONTROL else 2, interrupt))
    need(result["meddled"] and result["code"], "the import was not interrupted"), time.sleep(6)
    await_final(w)
    print("the log:", log := [e["summary"] for e in w.pool("log")["doc"]["entries"]])
    need(len(log) == 2, "the second import must be gone")
    votes = w.attest([key], 25)
    status, member = w.pool("status"), w.operators["alice"].cli("status")
    (v,) = status["doc"]["validators"]
    print(f"epoch {w.epoch()}; last vote in epoch {w.on_chain()[key]['last_attested_epoch']}; `pool status` exits {status['code']}: {v['signing']} from epoch {v['from_epoch']}",
          [f["cause"] for f in status["doc"]["findings"]], f"; alice's status exits {member['code']}:", member["doc"].get("verdict"), [c["name"] for c in member["doc"].get("problems") or ()], [c["name"] for c in member["doc"].get("warnings") or ()])
    return not votes and v["from_epoch"] <= w.epoch()


script(check, slot=1, slots_per_epoch=4, reorgs=True)
