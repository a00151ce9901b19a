#!/usr/bin/env python3
"""A leanXMSS key is lost with its tables. The pool plans again, as the guide says, so that validator becomes a source, and is exited
at the fork. Well after that, a member asks --can-stop. --control: no key is lost.
The one validator proposes in every slot here, so the script goes by the reasons, and not by the exit code."""
from lib import *


def script(n):
    n.chain(50)
    n.found(FOUR)
    n.create(2)
    n.make_keys()
    if not CONTROL:
        for folder in FOUR + ["tidewell"]:
            os.remove(*tables(folder))
        n.make_keys()
    n.register()
    n.await_epoch(n.izar + 12)
    need(n.pool("status", show=True).returncode == 0 and n.attests(), "the pool has not crossed")
    n.run("splitkey", "status", "--dir", "bob", show=True)
    ask = lambda **how: "cannot be counted on" not in n.run("splitkey", "status", "--dir", "alice", "--can-stop", "--for", "1m", **how).text
    if not within(20, ask) and not ask(show=True):
        return "no member counts as sound, because of the key of a validator that has exited"


main(script)
