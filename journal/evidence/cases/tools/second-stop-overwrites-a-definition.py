#!/usr/bin/env python3
"""Alice holds shares of a pool. She is offered a second pool with the same name, stops the first as `serve` tells her to, serves the
second, and later stops that too. The first pool's validators should go on. --control gives the second pool another name."""
from nodes import *


def check(w):
    def alice(*args):
        result = w.run(NEW, "splitkey", *args, "--dir", "alice", must=False)
        say(*args, "exits", result.returncode, result.stdout[:500])
    w.found(NEW, FIRST)
    w.await_votes(keys := w.create(NEW, FIRST, 4))
    name = "other" if CONTROL else "pool"
    w.pool(NEW, "init", "--name", name, "--beacon", w.url, "--delay", "1s", "--withdrawal-address", "0x" + "33" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in FIRST), dir="second")
    if not CONTROL:
        alice("serve", "second/definition.json")
    alice("serve", "--stop", "pool")
    alice("serve", "second/definition.json")
    w.kill(["dave"])
    w.wait_epochs(3)
    w.await_votes(keys)
    alice("serve", "--stop", name)
    say(os.listdir(w.path("alice", "pools")))
    if "--no-reboot" not in sys.argv:
        w.upgrade(["alice"])
    w.wait_epochs(6)
    epoch = w.epoch()
    w.wait_epochs(5)
    say(f"with dave dead, {len(voted := w.voted_after(epoch))} of {len(keys)} validators attest", w.status("alice"))
    return int(len(voted) < len(keys))


main(check)
