#!/usr/bin/env python3
"""P134: an interrupted `join` goes on when it is run again. strace kills it as it writes record.json.
Control: it is killed as it writes the vault."""
from lib import *


def test():
    w = World()
    w.define([w.operator(name) for name in ("alice", "bob", "carol", "dave")])
    join = ("splitkey", "join", invite(), "--no-run", "--dir", path("erin"), "--name", "erin", "--beacon", w.url,
            "--address", f"127.0.0.1:{free_port()}")
    file = path("erin", "keys.vault.tmp" if CONTROL else "record.json.tmp")
    killed = run("strace", "-f", "-o", os.devnull, "-P", file, "-e", "inject=write:signal=KILL", *join)
    need(killed.returncode == -signal.SIGKILL, "it was not killed: " + killed.stderr)
    return all(show(run(*join)).returncode != 0 for _ in range(2))


main(test)
