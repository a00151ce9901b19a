#!/usr/bin/env python3
"""The first 8 KiB of a running operator's vault turn to zeros. Its owner looks at the status, and runs `splitkey restart`.

--empty: the file is cut to no bytes.
--linked: four bytes are damaged, and the file has a second name, as after `cp -al`.
--control: 8 KiB further on turn to zeros.
"""
from lib import *


def check(w):
    w.found(NEW, FIRST)
    w.await_votes(w.create(NEW, FIRST, 4))
    vault = w.path("alice", "keys.vault")
    with open(vault, "r+b") as f:
        if CONTROL:
            os.pwrite(f.fileno(), bytes(8192), 8192)
        elif "--empty" in sys.argv:
            f.truncate(0)
        elif "--linked" in sys.argv:
            os.link(vault, w.path("second-name"))
            os.pwrite(f.fileno(), bytes(4), 8300)
        else:
            os.pwrite(f.fileno(), bytes(8192), 0)
    mended = until(lambda: "the vault was damaged" in w.log("alice"), 30)
    say("the vault is mended" if mended else "the log says nothing", "\n" + w.status("alice")[:400])
    seen = len(w.log("alice"))
    restart = w.spawn(NEW, "restart", "splitkey", "restart", "--dir", "alice")
    until(lambda: restart.poll() is not None, 30)
    say(w.log("restart"), w.log("alice")[seen:][-500:])
    r = w.run(NEW, "splitkey", "backup", "--dir", "alice", "alice.backup", must=False)
    say("backup:", r.stdout)
    return int(restart.poll() != 0 and r.returncode != 0)


main(check)
