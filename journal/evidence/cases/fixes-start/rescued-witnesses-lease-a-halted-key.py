#!/usr/bin/env python3
"""The four witnesses, which have upgraded and hold keys, are cut off from the pool and its other operators. They keep their
beacon and execution nodes. The guardian migrates without them, which halts their keys.

--control: the others are the witnesses, so the migration replaces none. --no-node: those cut off lose their execution node too.
"""
from lib import *


def check(w):
    net, execution = Partition(w, FIRST + SECOND, FIRST), Node(w)
    witnesses, others = (SECOND, FIRST) if CONTROL else (FIRST, SECOND)
    w.found(OLD, witnesses)
    w.admit(OLD, others)
    keys = w.create(OLD, FIRST, 2)
    everything = w.create(OLD, SECOND, 2)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    w.await_votes(everything)
    for pair in zip(FIRST, SECOND):
        w.stop(pair)
        w.start(NEW, pair[:1], "--execution", execution.url)
        w.start(NEW, pair[1:])
        w.wait_epochs(2)
    w.await_votes(everything)
    net.cut, execution.cut = FIRST, "--no-node" in sys.argv
    w.wait_epochs(2)
    flags = [word for key in keys for word in ("--accept", key)] + [word for name in FIRST for word in ("--gone", name)]
    if w.insist(NEW, "migrate", "--timeout", "5s", *flags).stdout.count("is HALTED") != len(keys):
        raise SetUp("the keys are not halted")
    halted = w.epoch()
    w.wait_epochs(9)
    signing = set(keys) & w.voted_after(halted + 6)
    say(f"{len(signing)} of {len(keys)} halted keys attest over 6 epochs after the migration")
    say(w.status("alice"))
    return int(bool(signing))


main(check)
