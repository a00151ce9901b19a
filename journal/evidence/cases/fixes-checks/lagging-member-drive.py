#!/usr/bin/env python3
"""A key that runs nowhere else is imported. Dave is held up from the switch's block until the other three have signed for some epochs.
He recovers, and later alice dies. Exits 1 if the key then stops.

By default dave's execution node is stuck. --cut: both of his nodes are down. --pause: his processes are paused.
--down: he is stopped. --control: he is healthy.
"""
from lib import *

has = lambda flag: "--" + flag in sys.argv


def check(w):
    node = Node(w)
    w.found(NEW, FIRST)
    w.stop(["dave"]), w.start(NEW, ["dave"], "--beacon", node.url)
    keys = w.keystores("keys", 2)
    w.deposit(*keys)
    command = w.begin_pool(NEW, "import", *w.importing("keys", FIRST))
    need(lambda: "the switches of" in w.log("alice"), "the switch is in a block")
    if has("cut"):
        node.cut = True
    elif has("pause"):
        os.kill(w.worker("dave"), signal.SIGSTOP)
    elif has("down"):
        w.stop(["dave"])
    elif not CONTROL:
        node.stick()
    w.await_votes(keys), w.wait_epochs(3)
    node.cut, node.stuck = False, None
    if has("down"):
        w.start(NEW, ["dave"])
    os.kill(w.worker("dave"), signal.SIGCONT)
    w.wait_epochs(6)
    w.kill(["alice"])
    since = w.epoch()
    w.wait_epochs(5)
    say(w.log("import"), *[l for l in w.log("dave").splitlines(True) if "imported key" in l], w.status("dave"))
    say(len(w.voted_after(since)), "of", len(keys), "keys attest")
    return int(not set(keys) <= w.voted_after(since))


main(check)
