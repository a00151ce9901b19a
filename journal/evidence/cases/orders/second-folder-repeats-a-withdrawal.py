#!/usr/bin/env python3
"""Two folders share a store. The answer to `pool request withdraw` is lost, and the other folder repeats it.
That must not be called new. --control repeats it in the same folder."""
from lib import *


def test(w):
    w.found()
    w.write("pool/pool.yaml", w.read("pool/pool.yaml") + "\nstore: %s\n" % w.postgres("staking")[0])
    w.second_folder("pool.vault")
    [key] = w.create(1, "--compounding", "--amount", 40)
    withdraw = ["request", "withdraw", key, "--amount", 2]
    say(until("the request", lambda: "error" not in (r := w.pool(*withdraw, check=False)) and r, 60, 3))
    say(again := w.pool(*withdraw, check=False, folder="pool" if CONTROL else "second"))
    return again.get("new") and "the same withdrawal is new twice"


main(test)
