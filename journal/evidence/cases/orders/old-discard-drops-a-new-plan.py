#!/usr/bin/env python3
"""An offline guardian discards a failed batch, which is then planned anew. The discard's file is applied once more.
That must change nothing. --control leaves the second `pool apply` out."""
from lib import *


def test(w):
    w.found(5)
    w.pool("delegate", "--validators", 20, *GUARDIAN)
    w.pool("plan", "--validators", 1, "--batch", "a", "--committee", "alice,bob,carol,dave")
    w.stop(w.operators["dave"])
    say(w.pool("create", "--batch", "a", "--timeout", "2s", check=False).get("error"))
    say(w.pool("plan", "--validators", 1, "--batch", "b", check=False).get("error"))
    say(w.pool("discard", "--draft", "discard.json", check=False).get("error"))
    w.run("splitkey", "pool", "sign", "discard.json", "--yes", *GUARDIAN)
    w.pool("apply", "discard.json")
    w.pool("plan", "--validators", 1, "--batch", "b", "--leave-out", "dave")
    if not CONTROL:
        w.pool("apply", "discard.json")
    return w.pool("create", "--batch", "b", "--timeout", "3s", check=False).get("error")


main(test)
