#!/usr/bin/env python3
"""A running operator's keys.vault is cut to 2,048 bytes, and `splitkey restart` follows.
--sectors overwrites the two sectors around the end of its first page instead. --control cuts it to half its size, which is mended."""
from lib import *


def check(w):
    dave = w.found(4)[3]
    w.create(2), time.sleep(3)
    with open(path := w.path("dave/keys.vault"), "r+b") as vault:
        if "--sectors" in sys.argv:
            vault.seek(4096 - 512), vault.write(b"\xff" * 1024)
        else:
            vault.truncate(os.path.getsize(path) // 2 if CONTROL else 2048)
    show(dave.cli("restart", meddle=lambda p, did: (time.sleep(30), send(p, signal.SIGINT))))
    is_up, listed = dave.get("/healthz")[0] == 200, show(dave.cli("validators"))
    print("It runs:", is_up, "\n" + dave.log()[-700:])
    return not is_up and listed["code"] != 0


script(check, slot=1, slots_per_epoch=2)
