#!/usr/bin/env python3
"""`listen` of a running operator is changed to a port in use. Doctor must fail, as the next start does. --control: it is stopped first."""
from lib import *


def check(w):
    alice = w.found(4)[0]
    config = open(w.path("alice/config.yaml")).read()
    open(w.path("alice/config.yaml"), "w").write(config.replace(f":{alice.port}", f":{w.chain_port}"))
    time.sleep(3 * w.slot)
    show(alice.cli("reload"))
    if CONTROL:
        alice.stop()
    doctor = alice.cli("doctor", "--quick")
    print("doctor exits", doctor["code"], [(f["verdict"], f["found"], f.get("fix")) for f in doctor["doc"] if f["check"] in ("configuration", "operator")])
    alice.stop()
    need(not alice.start(), "the next start has succeeded")
    print("the next start:", alice.log().splitlines()[-1])
    return doctor["code"] == 0


script(check)
