#!/usr/bin/env python3
"""migration.py STEP WAY: a pool of v0.2.0 with two made and two imported keys migrates, and a reorg drops its STEPth transaction.
WAY is own, kill (the command dies too, and is repeated), repeat (the reorg comes under the repeat) or reboot (all operators restart after the reorg)."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib import *


def check(w):
    step, way = int(sys.argv[1]), sys.argv[2]
    ops = w.found(4); keys = w.create(2)
    files, more = zip(*(w.new_keystore() for _ in range(2))); keys += more
    for file, key in zip(files, more):
        json.dump(json.load(open(w.path(file))) | dict(pubkey=key[2:]), open(w.path(file), "w"))
    w.ask("/lab/validators", more); must(w.pool("import", *files, *KEYSTORE, "--no-history", guardian=True))
    need(w.attest(keys, 90), "no votes on v0.2.0")
    w.bin = BIN; must(w.pool("payer"))
    def start(o):
        o.bin, o.process = BIN, w.spawn(o.name, BIN + "/splitkey", "run", "--dir", o.name, "--accept-downtime"); until(lambda: o.get("/healthz")[0] == 200, 60)
    each(lambda o: (o.stop(), start(o)), ops); w.await_epoch(w.epoch() + 2)
    migrate = lambda **k: show(w.pool("migrate", "--stopped", "none", guardian=True, **k))
    def reorg(p):
        w.ledger(stall=True); time.sleep(5); print(w.ledger(reorg=100, drop=True, stall=False, hold=way == "reboot"))
        if way == "reboot": each(lambda o: (o.kill(), start(o)), ops); w.ledger(hold=False)
    if way in ("own", "reboot"):
        r = migrate(meddle=at_block(w, step, reorg))
    else:
        migrate(meddle=at_block(w, step, lambda p: (time.sleep(1), send(p, signal.SIGKILL), way == "kill" and reorg(p))))
        time.sleep(6 * (way == "kill")); r = migrate(meddle=(lambda p, _: reorg(p)) if way == "repeat" else None)
    for _ in range(2):
        r = r if r["code"] == 0 else migrate()
    before = sent(w); last = migrate()
    votes = w.attest(keys, 60); status = w.pool("status")
    print("RESULT", step, way, r["code"], last["code"], "sent again", sent(w) - before, "votes", votes, status["code"], [f["cause"] for f in status["doc"]["findings"]], [(e["summary"], e.get("void")) for e in w.pool("log")["doc"]["entries"]], show(w.pool("policy", "--graffiti", "x", guardian=True))["code"])
    return r["code"] or not votes or any(v["slashed"] for v in w.on_chain().values())


script(check, slot=1, slots_per_epoch=4, reorgs=True, bin=OLD_BIN)
