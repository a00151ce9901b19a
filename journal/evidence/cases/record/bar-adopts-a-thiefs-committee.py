#!/usr/bin/env python3
"""A copy of the folder orders a key for its own committee, and leaves the order open. The owner bars one of those members.
It then replaces the hot key, and creates one validator of its own. --control: no bar.
--cheat: no bar either; that member cheats in the owner's DKG, and the owner only repeats `pool create`."""
from lib import *
import wallet

CHEAT = "--cheat" in sys.argv


def check(w):
    dave = w.found(6)[3]
    must(w.pool("delegate", "--validators", 10, guardian=True))
    shutil.copytree(w.path("pool"), w.path("thief"))
    if CHEAT:
        must(w.pool("plan", "--validators", 12))
    must(w.pool("plan", "--validators", 1, "--committee", "alice,bob,carol,dave", "--compounding", "--amount", 2048, dir="thief"))
    need(w.pool("create", "--transactions", "order.json", dir="thief")["error"] == "needs_wallet", "no transaction")
    w.ask("/", dict(jsonrpc="2.0", id=1, method="eth_sendRawTransaction", params=[wallet.sign_transaction(json.load(open(w.path("order.json")))[0], 0)]))
    need(until(lambda: any(e["kind"] == "create" and e["final"] for e in must(w.pool("log"))["entries"]), 60, 2), "the thief's order is not in the log")
    if CHEAT:
        dave.liar = liar_bin()
        dave.stop(), open(w.path("dave.lies"), "w").write("" if CONTROL else "equivocate"), dave.start(), time.sleep(4)
        show(w.pool("create", guardian=True))
    else:
        if not CONTROL:
            must(show(w.pool("bar", "dave", guardian=True)))
        must(w.pool("hot-key", guardian=True)), show(w.pool("plan", "--validators", 1))
    must(show(w.pool("create", guardian=True)))
    view, foreign = w.status(), []
    for file in sorted(glob.glob(w.path("pool/deposits/*/deposit_data.json"))):
        print("splitkey verify exits", w.run("splitkey", "verify", "pool/cluster.json", "--deposits", file)["code"], "for:")
        for d in json.load(open(file)):
            print(f"  {d['amount'] // 10 ** 9} ETH, for the members {[NAMES[m['id'] - 1] for m in view['0x' + d['pubkey']]['members']]}")
            foreign += [d] * (d["amount"] > 32 * 10 ** 9)
    return foreign


script(check, slot=1)
