#!/usr/bin/env python3
"""Under Izar: operators leave v0.3.0 in turn, each once the last has its leaves. A refresh comes halfway, and a move at the end."""
from lib import *


def script(n):
    names, found = FOUR + ["erin"], n.found
    n.found = lambda names: found(names, released=names)
    n.cross(names, leaves=2048, after=44, wait=False)
    members = [name for name in names if tables(name)]
    n.await_epoch(n.izar + 2)
    first = n.epoch()
    for i, name in enumerate(members + [name for name in names if name not in members]):
        say(n.epoch(), "upgrade", name)
        n.procs[name].terminate(), n.procs[name].wait(), n.start(name)
        time.sleep(2)
        within(50, lambda: not {"izar_leaves_awaited", "uncleared"} & set(n.concerns(name)))
        if i == 1:
            say(n.epoch()), n.pool("refresh", "--all", *G, show=True), say(n.epoch())
            n.await_epoch(n.epoch() + 4)
    to = [name for name in names if name != members[0]]
    say(n.epoch()), n.pool("move", n.keys[0], "--to", ",".join(to), *G, show=True)
    for _ in range(12):
        say(n.epoch(), {name: n.concerns(name) for name in to}), time.sleep(2)
    n.pool("resume", *G, show=True)
    say(n.picture(first, n.epoch()))
    if twice := leaves_used_twice():
        return f"leaves with two uses: {twice}"


main(script)
