#!/usr/bin/env python3
"""A running operator's data/ becomes a link to a disk that is not mounted. Its owner runs `splitkey restart`.

--control: nothing is changed.
"""
from lib import *


def check(w):
    w.found(NEW, FIRST)
    w.await_votes(w.create(NEW, FIRST, 2))
    if not CONTROL:
        os.rename(w.path("alice", "data"), w.path("moved"))
        os.symlink(w.path("unmounted", "data"), w.path("alice", "data"))
    seen = len(w.log("alice"))
    r = w.run(NEW, "splitkey", "restart", "--dir", "alice", "--wait", "15s", must=False)
    say(r.stdout, w.log("alice")[seen:][-500:], w.status("alice")[:500])
    return int(r.returncode != 0 and "nothing was changed" not in r.stdout)


main(check)
