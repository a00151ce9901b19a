#!/usr/bin/env python3
"""Dave runs v0.3.0 ($SPLITKEY_OLD_BIN), and is healthy. Alice stops, moves her folder, and starts. Three epochs later Bob does the same.
The bug shows if the validators then stop, although all four members run and are linked.

--control: Dave runs this release too.
"""
from lib import *


def check(w):
    w.found(OLD, FIRST)
    w.upgrade(FIRST if CONTROL else FIRST[:3])
    w.await_votes(keys := w.create(NEW, FIRST, 4))
    for n in FIRST[:2]:
        r = w.run(NEW, "splitkey", "status", "--can-stop", "--dir", n, must=False)
        say(f"status --can-stop at {n}: exit {r.returncode}:", r.stdout)
        w.stop([n]), os.rename(w.path(n), w.path(n + "-moved")), w.start(NEW, [n + "-moved"])
        w.wait_epochs(3)
    since = w.epoch()
    w.wait_epochs(6)
    count = len(w.voted_after(since))
    say(count, "of", len(keys), "keys have attested in five epochs\n", w.status("alice-moved")[:1200])
    w.await_votes(keys)
    return int(count == 0)


main(check)
