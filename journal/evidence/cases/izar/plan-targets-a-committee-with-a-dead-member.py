#!/usr/bin/env python3
"""Dave is dead, and sits on one of three validators' committees. A ceremony needs all four members, so the plan must choose
another target. --control: dave runs."""
from lib import *


def script(n):
    n.chain(150)
    n.found(FOUR + ["erin"])
    n.create(1, "--committee", ",".join(FOUR), wait=False)
    n.create(2, "--committee", "alice,bob,carol,erin")
    if not CONTROL:
        n.kill("dave")
    n.await_epoch(n.epoch() + 3)
    n.pool("izar", "plan", show=True)
    if all(n.pool("izar", "create", "--planned", "--leaves", 256, "--width", 1, *G, show=True).returncode for _ in range(2)):
        return "the plan insists on the one validator whose key cannot be made"


main(script)
