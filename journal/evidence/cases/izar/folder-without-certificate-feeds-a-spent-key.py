#!/usr/bin/env python3
"""Under Izar, one of two leanXMSS keys has run out. A copy of the pool's folder from before the ceremonies consolidates the
sound validator into it. --control: the folder that made the keys does."""
from lib import *


def script(n):
    n.chain(66, "--withdrawal-epochs", 1)
    n.found(FOUR)
    spent, sound = n.create(2)
    shutil.copytree("tidewell", "copy")
    width = (255 // ((n.izar + 3 - n.epoch()) // 8 + 1) - 8) // 4
    n.pool("izar", "create", spent, "--leaves", 256, "--width", width, *G, must=True)
    end = n.epoch() + 1 + 255 // (8 + 4 * width) * 8
    n.pool("izar", "create", sound, "--leaves", 256, "--width", 1, *G, must=True)
    n.register()
    n.await_epoch(end + 2)
    folder = "tidewell" if CONTROL else "copy"
    n.pool("status", dir=folder, show=True)
    r = n.pool("request", "consolidate", sound, "--into", spent, dir=folder, show=True)
    if r.returncode:
        return
    n.send(r)
    n.await_epoch(n.epoch() + 10)
    say([(a["status"], int(a["balance"]) // ETH) for a in map(n.account, range(2))])
    if not n.attests(10):
        return f"the sound validator has left, and {int(n.account(0)['balance']) // ETH} ETH lie under a key that has run out"


main(script)
