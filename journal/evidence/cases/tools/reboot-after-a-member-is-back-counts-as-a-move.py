#!/usr/bin/env python3
"""Alice moves her folder while Dave is down, and sits out her 90 seconds. Later Dave is back, Carol dies, and Alice reboots.
She should attest at once. --control leaves the move out. --late has Dave back 95 seconds before the reboot."""
from lib import *


def check(w):
    w.found(NEW, FIRST)
    w.await_votes(keys := w.create(NEW, FIRST, 4))
    alice = "alice" if CONTROL else "moved"
    w.stop(["dave"]), w.stop(["alice"]), os.rename(w.path("alice"), w.path(alice)), w.start(NEW, [alice])
    time.sleep(100)
    w.await_votes(keys)
    w.start(NEW, ["dave"])
    time.sleep(95 if "--late" in sys.argv else 12)
    w.kill(["carol"])
    w.await_votes(keys)
    w.upgrade([alice])
    began, epoch = time.time(), w.epoch()
    if not until(lambda: w.voted_after(epoch), 30):
        say(w.status(alice)[:900])
    until(lambda: w.voted_after(epoch), 120)
    say(f"the first vote comes {(seconds := time.time() - began):.0f} s after the reboot")
    return int(seconds > 30)


main(check)
