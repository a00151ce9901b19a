#!/usr/bin/env python3
"""An operator on v0.3.0 ($SPLITKEY_V030_BIN) has lost its pool's definition, and signs on. It upgrades with `splitkey restart`,
which should be refused, or else leave it signing. --control keeps the definition."""
from nodes import *


def check(w):
    own = w.path("alice.bin")
    shutil.copytree(PREVIOUS, own)
    w.found(own, FIRST)
    keys = w.create(PREVIOUS, FIRST, 4)
    w.await_votes(keys)
    if not CONTROL:
        os.remove(w.path("alice", "pools", "pool.json"))
    w.kill(["dave"])
    w.wait_epochs(4)
    w.await_votes(keys)
    shutil.copy(os.path.join(NEW, "splitkey"), own + "/next")
    os.rename(own + "/next", own + "/splitkey")
    restart = w.run(own, "splitkey", "restart", "--dir", "alice", must=False)
    say("restart: exit", restart.returncode, restart.stdout)
    w.wait_epochs(3)
    epoch = w.epoch()
    w.wait_epochs(6)
    voted = w.voted_after(epoch)
    say(f"{len(voted)} of {len(keys)} validators attest in 6 epochs")
    say(w.status("alice"))
    return int(len(voted) < len(keys))


main(check)
