#!/usr/bin/env python3
"""The migration sees imported keys vote, and says that --accept halts them. The guardian pauses their client, as it is told
too, and accepts them. Exits 1 if the pool then signs with them.

--control: the client goes on voting.
"""
from lib import *


def check(w):
    keys = stop_after_images(w)
    elsewhere(w, keys)
    w.start(NEW, FIRST, ACCEPT)
    need(lambda: "it votes" in order(w, NEW, "migrate", "--stopped", "none").stdout, "the migration sees the votes", 0)
    if not CONTROL:
        elsewhere(w, keys, "--stop")
    r = order(w, NEW, "migrate", "--stopped", "none", *(f"--accept={key}" for key in keys))
    elsewhere(w, keys, "--stop")
    w.wait_epochs(3)
    return int(attest(w, keys) > 0)


main(check)
