#!/usr/bin/env python3
"""On v0.2.0, keys are created and then moved. Restored witnesses go on from before both, and migrate.
The former members are restored to between the two.

--control: the former members are not restored.
"""
from lib import *


def check(w):
    w.found(OLD, FIRST)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    w.admit(OLD, SECOND)
    w.admit(OLD, THIRD)
    w.take_images(OLD, FIRST)
    machine = ["pool", "home"] + [os.path.basename(f) for f in glob.glob(w.path("pool-guardian.vault*"))]
    for name in machine:
        w.copy(name, name + ".image")
    keys = w.create(OLD, SECOND)
    w.await_votes(keys)
    w.take_images(OLD, SECOND)
    w.move(OLD, keys, THIRD)
    w.upgrade(THIRD)
    w.await_votes(keys, w.epoch() + 1)
    w.stop(FIRST + SECOND)
    for name in THIRD:  # so that nobody tells the witnesses what they have lost
        os.killpg(w.running[name].pid, signal.SIGSTOP)
    w.restore(FIRST + machine + ([] if CONTROL else SECOND))
    w.start(OLD, FIRST)
    for _ in range(2):  # the log grows past the height that the former members have seen
        w.create(OLD, FIRST, 1)
    w.upgrade(FIRST)
    say(w.insist(NEW, "migrate").stdout)
    for name in THIRD:
        os.killpg(w.running[name].pid, signal.SIGCONT)
    w.wait_epochs(4)
    for name in THIRD:  # true, since their disks are current
        w.vouch(name, "--despite-switch")
    w.await_votes(keys)
    node = Node(w)
    node.late = True
    w.start(NEW, SECOND, "--beacon", node.url)
    w.wait_epochs(4)
    say(w.status("erin"))
    say(len(set(keys) & w.voted_after(w.epoch() - 2)), "of the keys attest")
    return w.verdict(6)


main(check)
