#!/usr/bin/env python3
"""Two pools import one key. The first has the claim in a block, and its command is killed; the second waits for that claim to be final.
The first pool's owner gives up with `pool stop`. A reorg then drops that claim, and the second pool gets the key.
The stop must not list the key as one that may run elsewhere. --control: the reorg comes before the stop begins."""
from lib import *


def check(w):
    second_pool(w)
    file, key = shared_key(w)
    results = {}
    rival = threading.Thread(target=lambda: results.update(second=show(w.pool("import", "b/" + file, *KEYSTORE, "--no-history", dir="second", guardian=True))))
    w.set_node("fallback", "slow_tx"), rival.start()  # the second pool's transactions take 5 s to a block
    w.pool("import", file, *KEYSTORE, "--no-history", guardian=True, meddle=at_block(w, 2, lambda p: send(p, signal.SIGKILL)))
    claimed_in = int(w.rpc("eth_getTransactionReceipt", [s["hash"] for s in w.submitted() if s["kind"] == "transaction" and s["who"] == "pool"][-1])["blockNumber"], 16)

    def drop_claim():
        head = w.block()
        until(lambda: w.block() > head, 10, 0.02)
        need(w.block("finalized") < claimed_in, "the claim is final"), print("reorg:", w.ledger(reorg=w.block() - claimed_in + 1, drop=True))
    until(lambda: sent(w, "fallback") >= 1, 20), w.set_node("fallback", None), time.sleep(3)
    need(rival.is_alive(), "the second import has ended too soon")
    if CONTROL:
        drop_claim(), time.sleep(8)

    def reorg(process):  # the first pool's node passes nothing on for a moment, so the second pool's claim comes first
        w.set_node("pool", "drop_tx"), drop_claim(), time.sleep(2), w.set_node("pool", None)
    stop = lambda **more: show(w.pool("stop", file, *KEYSTORE, "--export", "history.json", "--yes", guardian=True, **more))
    result = stop(meddle=None if CONTROL else at_block(w, 1, reorg))
    rival.join()
    print("the stop's JSON:", result["doc"])
    return key in (result["doc"].get("stopped") or ()) and results["second"]["code"] == 0 and (print("the second pool votes:", votes := bool(w.attest([key], 90))) or votes)


script(check, slot=1, slots_per_epoch=10, reorgs=True)
