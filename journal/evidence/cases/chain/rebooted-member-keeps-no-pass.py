#!/usr/bin/env python3
"""A refresh is overdue, since finality is lost. Alice reboots while all others are healthy, and signs again. Later Dave dies, and the
other three sign on. Alice then runs `splitkey restart`. The bug shows if that proven start stops the validators.

--control: Alice does not reboot.
--upgrade: all begin on v0.3.0 ($SPLITKEY_OLD_BIN), and upgrade one at a time. Nobody dies. Two of them then run `splitkey restart`.
With both, the upgrade comes before the refresh.
"""
from lib import *

UPGRADE = "--upgrade" in sys.argv


def check(w):
    node, release = Node(w), OLD if UPGRADE else NEW
    w.found(release, FIRST, flags=["--beacon", node.url])
    w.await_votes(keys := w.create(release, FIRST, 4))

    def reboot(names):
        for n in names:
            w.stop([n]), w.start(NEW, [n], "--beacon", node.url), w.wait_epochs(3)

    def missed(epochs):
        first = w.now() + 1
        w.wait_epochs(epochs + 1)
        count = sum(len(node.missed(w.index(k), first, first + epochs - 1)) for k in keys)
        say(count, "of", epochs * len(keys), "attestations are missed")
        return count

    reboot(FIRST * (UPGRADE and CONTROL))
    command = w.begin_pool(release, "refresh", "refresh", "--all")
    need(lambda: w.log("alice").count("the switches of") == 2, "the switch is in a block")
    node.lose_finality(1000), w.end(command), w.wait_epochs(5)
    reboot([] if CONTROL else FIRST if UPGRADE else ["alice"])
    if not UPGRADE:
        w.kill(["dave"]), say("dave has died")
    need(lambda: not missed(3), "all validators attest", 0)
    for r in each(lambda n: w.run(NEW, "splitkey", "restart", "--dir", n), FIRST[:1 + UPGRADE]):
        say("splitkey restart:", r.stdout)
    count = missed(6)
    say(w.status("alice"))
    return int(count > 0)


main(check)
