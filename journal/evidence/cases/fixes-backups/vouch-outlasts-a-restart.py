#!/usr/bin/env python3
"""Three members reboot with no execution node beside a stopped one, and a person vouches at each with --despite-switch.
`splitkey restart` should end that word.

--control: they reboot again instead.
"""
from oldlib import *


def check(w):
    node = Node(w)
    node.cut = True
    w.found(NEW, FIRST)
    keys = w.create(NEW, FIRST)
    w.await_votes(keys)
    w.stop(FIRST)
    w.start(NEW, FIRST[:3], "--execution", node.url)
    w.wait_epochs(2)
    for name in FIRST[:3]:
        say(w.run(NEW, "splitkey", "vouch", "--dir", name, "--despite-switch", stdin="my disk is current\n").stdout)
    w.await_votes(keys)
    if CONTROL:
        w.stop(FIRST[:3])
        w.start(NEW, FIRST[:3], "--execution", node.url)
    else:
        each(lambda name: w.run(NEW, "splitkey", "restart", "--dir", name), FIRST[:3])
    restarted = w.epoch()
    w.wait_epochs(6)
    say(len(signing := w.voted_after(restarted + 2)), "keys attest over two epochs after the start")
    return int(bool(signing))


main(check)
