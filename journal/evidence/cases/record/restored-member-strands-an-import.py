#!/usr/bin/env python3
"""One member is restored from its newest backup while an import waits for finality. --control only kills and starts it."""
from lib import *


def check(w):
    dave = w.found(4)[3]
    file, key = w.new_keystore()
    w.ask("/lab/validators", [key]), must(dave.cli("backup", "dave.backup"))
    order = lambda: show(w.pool("import", file, *KEYSTORE, "--no-history", guardian=True))
    (first := threading.Thread(target=order)).start()
    need(until(lambda: any(e["kind"] == "switches" for e in (w.pool("log")["doc"] or {}).get("entries") or ()), 90, 0.5), "no switch")
    dave.kill()
    if not CONTROL:
        shutil.rmtree(w.path("dave")), must(dave.cli("restore", "dave.backup"))
    need(dave.start(), "dave did not start"), first.join(), need(w.attest([key], 90), "the key does not attest")
    print("All four members answer, and the key attests.")
    codes = [order()["code"] for _ in range(3)]
    print("After a refresh, which no message has named:"), show(w.pool("refresh", key, guardian=True)), order()
    return all(codes)


script(check, slot=1, slots_per_epoch=3)
