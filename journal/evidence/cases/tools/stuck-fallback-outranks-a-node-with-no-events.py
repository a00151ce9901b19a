#!/usr/bin/env python3
"""Alice's first beacon node is in sync and answers at once, but its proxy refuses the event stream. Her fallback has lost its
execution client, says so, and has an old head. Dave is dead. Every attestation should land.
--control lists no fallback. --sound-fallback keeps the fallback healthy. --cut has the proxy end each stream after one slot instead."""
from nodes import *


def check(w):
    first, fallback = Faulty(w), Faulty(w)
    w.found(NEW, FIRST)
    w.stop(["alice"])
    w.start(NEW, ["alice"], "--beacon", first.url, *([] if CONTROL else ["--beacon", fallback.url]), "--execution", w.url)
    w.await_votes(w.create(NEW, FIRST, 8))
    if "--sound-fallback" not in sys.argv:
        stick_beacon(w, fallback, el_offline=True)
    w.kill(["dave"])
    w.wait_epochs(2)
    begin = w.epoch()
    first.rules = [("events", 404)]
    while w.epoch() < begin + 7:
        if "--cut" in sys.argv:
            opened = lambda: max(at for at, what, _ in first.seen if "events" in what)
            first.rules = [("events", "down")] * (time.time() - opened() > w.slot)
        time.sleep(0.02)
    say(w.status("alice"))
    w.wait_epochs(1)
    owed, missed = attestations(w, begin + 1, begin + 7)
    say(f"{len(missed)} of {len(owed)} attestations are missed")
    return int(len(missed) > len(owed) / 10)


main(check, slot=3)
