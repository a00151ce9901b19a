#!/usr/bin/env python3
"""Of seven members one is dead and one away during a replacement. `pool resume` should give the latter a share, once."""
from lib import *


def script(n):
    names = FOUR + ["erin", "frank", "grace", "heidi"]
    n.chain(0)
    n.found(names)
    keys = n.create(3, "--committee", ",".join(names[:7]))
    need(n.votes(keys[0], 90), "no votes")
    n.kill("alice", "bob")
    n.pool("replace", "alice", "--with", "heidi", *G, show=True)
    n.pool("exit", keys[2], "--yes", *G, show=True)
    n.await_epoch(n.epoch() + 6)
    codes = [n.pool("resume", *G, show=True).returncode]
    n.start("bob")
    for _ in range(3):
        codes.append(n.pool("resume", *G, show=True).returncode)
        n.await_epoch(n.epoch() + 2)
    n.pool("status", show=True)
    n.kill("carol", "dave")
    if any(codes[1:]) or not n.votes(keys[0]):
        return f"exit codes {codes}, or no votes"


main(script)
