#!/usr/bin/env python3
"""A withdrawal was paid long ago. A top-up is written, then another with the right amount, and the first is moved away. The second is
unsent, so `pool exit` must refuse. --control has no withdrawal."""
from lib import *


def test(w):
    w.found(chain=["--withdrawal-epochs", 2])
    [key] = w.create(1, "--compounding", "--amount", 1000)
    if not CONTROL:
        w.send(w.pool("request", "withdraw", key, "--amount", 500))
        until("the withdrawal", lambda: ether(w, key) < 501, 60)
    wrong, right = top_up(w, key, 30), top_up(w, key, 300)
    shutil.move(os.path.dirname(wrong), w.path("never-sent"))
    if not w.show("exit", key, "--yes", *GUARDIAN).returncode:
        return "the exit was sent with exit 0, while a top-up of 300 ETH waits for the multisig"


main(test)
