#!/usr/bin/env python3
"""Alice's first beacon node is healthy, and takes a thirtieth of a slot (400 ms of 12 s) over attestation data. Her fallback has
lost its execution client, says so, and has an old head. Dave is dead. Every attestation should land.
--control lists no fallback. --sound-fallback keeps the fallback healthy. --all gives all four such nodes, and kills nobody.
--first-slot has the node slow only in each epoch's first slot."""
from nodes import *


def check(w):
    first, fallback = Faulty(w), Faulty(w)
    names = FIRST if "--all" in sys.argv else ["alice"]
    w.found(NEW, FIRST)
    w.stop(names)
    w.start(NEW, names, "--beacon", first.url, *([] if CONTROL else ["--beacon", fallback.url]), "--execution", w.url)
    keys = w.create(NEW, FIRST, 8)
    need(lambda: set(keys) <= w.voted_after(0), "every key attests", 400)
    if "--sound-fallback" not in sys.argv:
        stick_beacon(w, fallback, el_offline=True)
    if "--all" not in sys.argv:
        w.kill(["dave"])
    w.wait_epochs(1)
    quick = w.epoch()
    w.wait_epochs(3)
    slow = w.epoch()
    say(w.status("alice"))
    slots = "|".join(str(e * w.slots) for e in range(slow, slow + 9)) if "--first-slot" in sys.argv else r"\d+"
    first.rules = [(rf"attestation_data\?slot=({slots})&", w.slot / 30)]
    w.wait_epochs(5)
    last = w.epoch()
    say(w.status("alice"))
    for what, span in ("at once", (quick, slow)), (f"in {w.slot / 30:.2f} s", (slow + 1, last)):
        owed, missed = attestations(w, *span)
        say(f"the first node answers {what}: {len(missed)} of {len(owed)} attestations are missed")
    return int(bool(missed))


main(check, slot=int(os.environ.get("SLOT", 4)), slots=int(os.environ.get("SLOTS", 2)))
