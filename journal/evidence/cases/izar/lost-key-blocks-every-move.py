#!/usr/bin/env python3
"""Under Heze, a validator's leanXMSS key is lost with its tables, before it is registered. The validator needs only its BLS key,
and would be a source. The pool replaces dave. --control: the tables stay.
--vaults: the key is lost since alice and bob are restored from backups that predate it."""
from lib import *


def script(n):
    n.chain(170)
    n.found(FOUR + ["erin"])
    key, = n.create(1, "--committee", ",".join(FOUR))
    for name in FOUR[:2]:
        n.run("splitkey", "backup", name + ".backup", "--dir", name, must=True)
    n.make_keys()
    if "--vaults" in sys.argv:
        for name in FOUR[:2]:
            n.kill(name)
            shutil.rmtree(name)
            n.run("splitkey", "restore", name + ".backup", "--dir", name, must=True)
        n.start(*FOUR[:2])
    elif not CONTROL:
        for folder in FOUR + ["tidewell"]:
            os.remove(*tables(folder))
    need(n.attests(), "the validator does not attest before the move")
    for _ in range(3):
        if n.pool("replace", "dave", *G, show=True).returncode == 0:
            return
        n.await_epoch(n.epoch() + 3)
    n.pool("discard", *G, show=True)
    refreshed = n.pool("refresh", key, *G, show=True).returncode == 0
    n.pool("status", show=True)
    return "every `pool replace` fails for a key that nobody needs" + ("" if refreshed else ", and so does `pool refresh`")


main(script)
