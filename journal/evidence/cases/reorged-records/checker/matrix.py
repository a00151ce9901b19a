#!/usr/bin/env python3
"""matrix.py OUT REGEX [WAYS]: gives each order, and drops its nth transaction from the chain.
own: under the command.   repeat: the command is killed, and the reorg comes under its repeat.   late: as own, and no block takes it for 17 epochs.
back: as repeat, and the nodes keep the transaction.  After exit 0, a further run must have nothing to send. After a failure, a repeat must succeed."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib import *

w = World(sys.argv[1], slot=1, slots_per_epoch=3, reorgs=True, chain_flags=("--withdrawal-epochs", "2"))
n = 0
def address(): return "0x%040d" % random.randrange(10 ** 39, 10 ** 40)
def G(*a, **k): return w.pool(*a, guardian=True, **k)
def records(): return w.pool("log")["doc"]["records"]
def imported():
    file, key = w.new_keystore(); w.ask("/lab/validators", [key])
    return file, key
def c_policy(): return ["policy", "--fee-recipient", address()]
def c_own(): return ["policy", keys[0], "--fee-recipient", address()]
def c_labels(): return ["labels", "alice", f"zone=z{n}"]
def c_delay(): return ["delay", f"{n + 3}s"]
def c_address(): return ["withdrawal-address", address()]
def c_delegate(): return ["delegate", "--validators", n + 5, "--exits", 3]
def c_revoke(): must(G(*c_delegate())); return ["revoke", "--all"]
def c_hotkey(): return ["hot-key", "--replace", w.pool("status", "--read-only")["doc"]["log"]["hot_key"]]
def c_topup(): return ["top-up", keys[0], "--amount", n]
def c_create(): must(w.pool("plan", "--validators", 1, "--batch", f"b{n}")); return ["create", "--batch", f"b{n}"]
def c_refresh(): return ["refresh", keys[0], "--up-to-record", records()]
def c_import(): return ["import", imported()[0], *KEYSTORE, "--no-history"]
def c_stop():
    must(G(*(args := c_import())))
    return ["stop", args[1], *KEYSTORE, "--export", f"h{n}.json", "--yes"]
def c_free():
    key = keys.pop(); w.ask("/lab/departures", dict(pubkey=key, caller=WITHDRAWAL)); until(lambda: "withdrawal_done" in w.on_chain()[key]["status"], 60); w.await_epoch(w.epoch() + 5)
    return ["free", key, "--one-node"]
def c_rule(): return ["auto-replace", "--spares", "erin", "--after", f"{n + 1}h"]
CASES = dict(policy=[1], own=[1], labels=[1], address=[1, 2], delegate=[1], revoke=[1], hotkey=[1], topup=[1], rule=[1], free=[1], create=[1, 2], refresh=[1, 2], import_=[1, 2, 3], stop=[1, 2, 3])

def tell(r): return f"{r['code']} {r['t'] - r['began']:.0f}s " + (r["doc"]["error"]["message"][:400] if r["error"] else "")
try:
    w.found(5); keys = w.create(6)
    for name, steps in CASES.items():
        for step in steps if re.search(sys.argv[2], name) else ():
            for way in (sys.argv[3:] or ["own", "repeat"]):
                n += 1
                args = globals()["c_" + name.strip("_")](); await_final(w)
                def reorg(p, hold=0):
                    time.sleep(0.7); w.ledger(reorg=100, drop=way != "back", stall=False, hold=bool(hold))
                    if hold: until(lambda: p.poll() is not None, hold); w.ledger(hold=False)
                if way in ("own", "late"):
                    r = G(*args, meddle=at_block(w, step, lambda p: reorg(p, 52 * (way == "late"))))
                else:
                    r = G(*args, meddle=at_block(w, step, lambda p: (w.ledger(stall=True), send(p, signal.SIGKILL))))
                    r = G(*args, meddle=lambda p, did: (time.sleep(random.uniform(2, 4)), did.append("reorg"), reorg(p)))
                    time.sleep(max(0, r["began"] + 5 - time.time()))
                line = f"{name} {step} {way} {r['meddled']}: {tell(r)}"
                if r["code"]:
                    line += " || again: " + tell(r := G(*args))
                before = sent(w); last = G(*args)
                print("BREACH" if r["code"] or last["code"] or sent(w) > before else "ok", line, f"|| last: {tell(last)} sent {sent(w) - before}", flush=True)
    print("void:", [(e["summary"], e["void"]) for e in w.pool("log")["doc"]["entries"] if e.get("void")]); print(w.pool("status")["err"][-1500:]); print("END")
finally:
    w.close()
