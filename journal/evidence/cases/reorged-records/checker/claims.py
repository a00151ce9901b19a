#!/usr/bin/env python3
"""claims.py NAME: tours of two pools and one key, on the mock chain. flip, uncertified, history, overdue, spares"""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib import *


def run(w, *a, **k): return show(w.pool(*a, guardian=True, **k))
def other(w, file, *a, **k): return run(w, a[0], "b/" + file, *KEYSTORE, *a[1:], dir="second", **k)
def holders(w, key): return [d for d in ("pool", "second") if w.status(dir=d).get(key, {}).get("signing") in ("safe", "brink")]
def findings(w, dir="pool"): r = w.pool("status", dir=dir); print(dir, r["code"], [(f["cause"], f["title"]) for f in r["doc"]["findings"]], [(v["signing"], v["from_epoch"]) for v in r["doc"]["validators"] or ()], "epoch", w.epoch(), flush=True)


def flip(w):
    """Both pools import at once. The first claim is dropped, and its command is paused meanwhile."""
    second_pool(w); file, key = shared_key(w); results = {}
    t = threading.Thread(target=lambda: results.update(b=other(w, file, "import", "--no-history")))
    def act(p):
        send(p, signal.SIGSTOP); w.ledger(stall=True); w.ledger(reorg=1, drop=True); t.start(); time.sleep(6); w.ledger(stall=False); send(p, signal.SIGCONT)
    run(w, "import", file, *KEYSTORE, "--no-history", meddle=at_block(w, 2, act)); t.join()
    findings(w), findings(w, "second"); run(w, "resume"); run(w, "discard"); findings(w)
    print(w.attest([key], 60), holders(w, key))
    print(run(w, "stop", file, *KEYSTORE, "--export", "a.json", "--yes")["doc"])
    other(w, file, "stop", "--export", "b.json", "--yes", meddle=at_block(w, 3, lambda p: w.ledger(reorg=100, drop=True), "fallback"))
    run(w, "import", file, *KEYSTORE, "--history", "b.json"); findings(w), findings(w, "second")
    return w.on_chain()[key]["slashed"]


def uncertified(w):
    second_pool(w); file, key = shared_key(w)
    run(w, "import", file, *KEYSTORE, "--no-history"); need(w.attest([key], 90), "no vote")
    two = [w.operators[n] for n in NAMES[:2]]
    stop = lambda **k: run(w, "stop", file, *KEYSTORE, "--export", "a.json", "--yes", "--timeout", "3s", **k)
    print(stop(meddle=at_block(w, 2, lambda p: ([o.kill() for o in two], w.ledger(reorg=100))))["doc"], os.path.exists(w.path("a.json"))); findings(w)
    other(w, file, "import", "--no-history"); run(w, "discard"); run(w, "free", key, "--one-node"); run(w, "import", file, *KEYSTORE, "--no-history")
    each(lambda o: o.start(), two)
    stop(meddle=at_block(w, 1, lambda p: (send(p, signal.SIGKILL), w.ledger(reorg=100, drop=True)))); findings(w)
    other(w, file, "import", "--history", "a.json"); stop(); other(w, file, "import", "--history", "a.json")
    print(w.attest([key], 90), holders(w, key)); stop(); findings(w)
    w.ask("/lab/departures", dict(pubkey=key, caller="0xba" + "00" * 18 + "4e")); w.await_epoch(w.epoch() + 14); print(w.on_chain()[key]["status"])
    run(w, "free", key, "--one-node", dir="second", meddle=at_block(w, 1, lambda p: w.ledger(reorg=100, drop=True), "fallback"))
    other(w, file, "stop", "--export", "b.json", "--yes"); other(w, file, "import", "--no-history"); findings(w, "second"); print(stop()["doc"])
    return w.on_chain()[key]["slashed"]


def history(w):
    """A second import's switch, with a history that is far ahead, is dropped and discarded."""
    w.found(4); file, key = w.new_keystore(); w.ask("/lab/validators", [key])
    run(w, "import", file, *KEYSTORE, "--no-history"); need(w.attest([key], 90), "no vote")
    run(w, "import", file, *KEYSTORE, "--no-history", "--first-epoch", w.epoch() + 500, meddle=at_block(w, 2, lambda p: (send(p, signal.SIGINT), time.sleep(2), w.ledger(reorg=100, drop=True))))
    run(w, "discard"); await_final(w); print([e["summary"] for e in w.pool("log")["doc"]["entries"]])
    votes = w.attest([key], 25); print("votes:", votes); findings(w); print(w.operators["alice"].cli("status")["err"], w.operators["alice"].cli("validators")["doc"])
    run(w, "refresh", key); print("votes:", w.attest([key], 25)); findings(w)
    print(run(w, "stop", file, *KEYSTORE, "--export", "a.json", "--yes")["doc"])
    return not votes


def overdue(w):
    """A move's switch lies in a block that stays unfinal, its members restart, some from old disks, and a deep reorg then drops it or puts it later."""
    ops = w.found(8); keys = w.create(3, "--committee", "alice,bob,carol,dave"); need(w.attest(keys, 60), "no vote"); old = ops[:4]
    for o in old: subprocess.run(["cp", "-a", o.name, o.name + ".image"], cwd=w.root)
    def restore(o): o.kill(); subprocess.run(f"rm -r {o.name}; cp -a {o.name}.image {o.name}", shell=True, cwd=w.root); o.start()
    for drop in True, False:
        run(w, "move", *keys, "--to", "erin,frank,grace,heidi", meddle=at_block(w, 2, lambda p: (w.ledger(stall=True), send(p, signal.SIGKILL))))
        w.await_epoch(w.epoch() + 4); each(lambda o: (o.kill(), o.start()), old[:2]); each(restore, old[2:])
        print("votes beside the overdue switch:", bool(w.attest(keys, 10))); print(w.ledger(reorg=1000, drop=drop))
        print("votes after the reorg, with no finality:", bool(w.attest(keys, 20))); findings(w); w.ledger(stall=False)
        print("votes with finality:", votes := bool(w.attest(keys, 40))); findings(w); time.sleep(15)
        if not votes: return True
    each(restore, old); time.sleep(15); findings(w); print(run(w, "resume")["code"], [(e["summary"], e.get("void")) for e in w.pool("log")["doc"]["entries"]])
    return any(v["slashed"] for v in w.on_chain().values()) or not w.attest(keys, 30)


def spares(w):
    """Auto-replace beside two deaths, while each of its records is dropped once."""
    ops = w.found(7); keys = w.create(3, "--committee", "alice,bob,carol,dave"); need(w.attest(keys, 60), "no vote")
    run(w, "auto-replace", "--spares", "erin,frank,grace", "--after", "8s", "--pause", "20s"); w.start_server("--auto-replace", "--timeout", "3s"); ops[0].kill()
    class Alive: poll = lambda self: None
    for step in 1, 2, 2:
        meddle = threading.Thread(target=at_block(w, step, lambda p: print(w.ledger(reorg=100, drop=True))), args=(Alive(), []), daemon=True); meddle.start(); meddle.join(45)
    seats = lambda: {k[:8]: [m["id"] for m in v["members"]] for k, v in w.status().items()}
    print(until(lambda: all(1 not in m for m in seats().values()), 60, 2), seats()); time.sleep(20); ops[1].kill(); time.sleep(45); print(seats(), w.attest(keys, 20)); findings(w)
    print([(e["summary"], e.get("void")) for e in w.pool("log")["doc"]["entries"]], open(w.path("serve.log")).read()[-2500:])
    return any(len(set(m) & {5, 6, 7}) != 1 for m in seats().values())


script(globals()[sys.argv[1]], slot=1, slots_per_epoch=3, reorgs=True, chain_flags=("--withdrawal-epochs", "2"))
