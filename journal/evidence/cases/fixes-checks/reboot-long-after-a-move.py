#!/usr/bin/env python3
"""Alice moves her folder. Over 90 seconds later Bob restarts, Dave dies, and Alice reboots. She should attest at once (M1722).

--control: Bob does not restart.
"""
from lib import *


def check(w):
    w.found(NEW, FIRST)
    w.await_votes(keys := w.create(NEW, FIRST, 4))
    w.stop(["alice"]), os.rename(w.path("alice"), w.path("alice-moved")), w.start(NEW, ["alice-moved"])
    time.sleep(100)
    if not CONTROL:
        w.stop(["bob"]), w.start(NEW, ["bob"])
    w.wait_epochs(3)
    w.kill(["dave"]), w.stop(["alice-moved"]), w.start(NEW, ["alice-moved"])
    w.wait_epochs(3)
    since = w.epoch()
    w.wait_epochs(5)
    say(count := len(w.voted_after(since)), "of", len(keys), "keys have attested\n", w.status("alice-moved")[:600])
    return int(count < len(keys))


main(check)
