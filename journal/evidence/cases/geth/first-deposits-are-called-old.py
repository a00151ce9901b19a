#!/usr/bin/env python3
"""With --transactions, the run that first writes a file of deposits or top-ups reports it with "new": false.
In the control the folder's account pays. Add --text to see the words for a person."""
from lib import *


def to_its_end(w, *command):
    while True:
        calls = "calls-%d.json" % w.count
        before = set(glob.glob(w.path("pool/*/*/deposit_data.json")))
        flags = [] if CONTROL else ["--transactions", calls]
        c = (w.start("splitkey", "pool", *command, *flags, "--dir", "pool") if "--text" in sys.argv else w.pool(*command, *flags)).wait()
        if not os.path.exists(w.path(calls)):
            need(c.rc == 0, c)
            (written,) = set(glob.glob(w.path("pool/*/*/deposit_data.json"))) - before
            say("this run has written", os.path.relpath(written, w.dir), "and says:", c.doc["deposits"] if c.doc else c.out + c.err[-500:])
            return written, c.doc["deposits"][0]["new"] if c.doc else "earlier" not in (c.out + c.err).lower()
        w.wallet(calls)


def test(w):
    w.found(epoch=3)
    w.plan(1, "--compounding")
    file, first = to_its_end(w, "create", *GUARDIAN)
    w.deposit(file)
    _, further = to_its_end(w, "top-up", "0x" + w.load(file)[0]["pubkey"], "--amount", 5, *GUARDIAN)
    return not (first and further)


main(test)
