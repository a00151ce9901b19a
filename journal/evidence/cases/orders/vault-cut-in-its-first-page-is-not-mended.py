#!/usr/bin/env python3
"""A running operator's vault keeps its first sector, and loses the next fifteen. With --cut it ends after that sector.
`splitkey restart` must mend it from memory, or refuse. --control zeroes the first sector too."""
from lib import *


def test(w):
    w.found()
    w.create(1)
    with open(w.path("dave/keys.vault"), "r+b") as vault:
        start = vault.seek(0 if CONTROL else 512)
        vault.truncate() if "--cut" in sys.argv else vault.write(bytes(8192 - start))
    r = w.run("splitkey", "restart", "--wait", "25s", "--dir", "dave", check=False)
    say("restart: exit", r.returncode, r.stdout, r.stderr, w.read("dave.log")[-500:])
    backup = w.run("splitkey", "backup", "backup.vault", "--dir", "dave", check=False)
    if backup.returncode and "nothing was changed" not in r.stderr:
        return "the only good copy of the share is gone: " + backup.stderr


main(test)
