#!/usr/bin/env python3
"""An operator stops serving a pool, backs up, and is restored while another member is dead. It should go on with its validators' duties.
--control leaves `serve --stop` out. --image restores a copy of the folder less data/, and not the backup."""
from nodes import *


def check(w):
    w.found(NEW, FIRST)
    keys = w.create(NEW, FIRST, 4)
    w.await_votes(keys)
    def alice(*args): return w.run(NEW, "splitkey", *args, "--dir", "alice", must=False)
    if not CONTROL:
        say(alice("serve", "--stop", "pool").stdout)
    say(alice("backup", "alice.backup").stdout)
    w.kill(["dave"])
    w.wait_epochs(3)
    w.await_votes(keys)
    w.kill(["alice"])
    say("the lost disk had", os.listdir(w.path("alice", "pools")))
    if "--image" in sys.argv:
        shutil.rmtree(w.path("alice", "data"))
    else:
        shutil.rmtree(w.path("alice"))
        say(alice("restore", "alice.backup").stdout)
    w.start(NEW, ["alice"])
    w.wait_epochs(4)
    say(w.status("alice"))
    epoch = w.epoch()
    w.wait_epochs(6)
    voted = w.voted_after(epoch)
    say(f"with dave dead, {len(voted)} of {len(keys)} validators attest in 6 epochs")
    say(alice("doctor").stdout)
    return int(len(voted) < len(keys))


main(check)
