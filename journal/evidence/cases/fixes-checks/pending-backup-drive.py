#!/usr/bin/env python3
"""A key moves from four members to seven. Grace, a newcomer, goes down just after the dealing. While she is away, the key is
dealt once more. She returns, and backs up four times to one file, with no change in between. The bug shows if a repeat
fails, or leaves another copy of her shares.

--control: she goes down only after the first handover.
"""
from lib import *

SEVEN = FIRST + SECOND[:3]


def check(w):
    w.found(NEW, FIRST + SECOND)
    w.await_votes(keys := w.create(NEW, FIRST, 2))
    command = w.begin_pool(NEW, "move", "move", *keys, "--to", ",".join(SEVEN))
    need(lambda: w.log("alice").count("the switches of") == 2, "the switch is in a block")
    if CONTROL:
        command.wait(120), w.wait_epochs(2)
    w.stop(["grace"])
    command.wait(120), say(w.log("move"))
    w.stop(["frank"])
    say(w.insist(NEW, "replace", "frank").stdout)
    w.start(NEW, ["grace"]), w.wait_epochs(4)
    codes = []
    for _ in range(4):
        r = w.run(NEW, "splitkey", "backup", "--dir", "grace", "grace.backup", must=False)
        codes.append(r.returncode), say("backup: exit", r.returncode, r.stdout)
    say(files := sorted(map(os.path.basename, glob.glob(w.path("grace.backup*")))))
    return int(any(codes) or len(files) > 1)


main(check)
