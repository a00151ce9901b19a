#!/usr/bin/env python3
"""On v0.3.0 a delegated batch loses keys to a replacement. The owner discards the rest, and the batch counts as done.
After the upgrade, a repeat must name the same deposits. --control stays on v0.3.0, which SPLITKEY_OLD_BIN names."""
from lib import *


def test(w):
    w.bin = OLD
    w.found(5)
    w.pool("delegate", "--validators", 20, *GUARDIAN)
    w.pool("plan", "--validators", 5, "--batch", "order-17")
    proxy = Proxy(w.port, lambda _, body: "eth_sendRawTransaction" in json.dumps(body) and w.stop(w.operators["dave"], signal.SIGKILL))
    create = ["create", "--batch", "order-17", "--timeout", "4s"]
    say("first:", w.pool(*create, "--execution", proxy.url, check=False)["error"])
    w.pool("replace", "dave", "--timeout", "4s", *GUARDIAN)
    w.pool("discard", *GUARDIAN)
    before = w.pool(*create)
    say("v0.3.0:", len(before["validators"]), before["deposits"])
    if not CONTROL:
        w.bin = BIN
    after = w.pool(*create, check=False)
    say("the repeat:", len(after["validators"]), after["deposits"], after.get("error", ""))
    if any(d["new"] for d in after["deposits"]):
        return "the repeat has made %d more validators, with new deposits" % (len(after["validators"]) - len(before["validators"]))


main(test)
