#!/usr/bin/env python3
"""P148: a restored operator counts later shares as `lacking_shares`. Alice is restored from a backup that is older than
her second pool. Control: the backup is from just after `serve`, and lacks the same shares."""
from lib import *


def test():
    w = World()
    alice = w.found()[0]
    alice.cli("backup", "old.vault", check=True)
    w.define(w.operators, "second", "reef", "33")
    for o in w.operators:
        o.cli("serve", "second/definition.json", check=True)
    if CONTROL:
        alice.cli("backup", "old.vault", check=True)
    w.create(4, "second")
    alice.kill()
    shutil.rmtree(path("alice"))
    show(alice.cli("restore", "old.vault", check=True))
    alice.up()
    warned = until(lambda: "lacking_shares" in alice.concerns(), 60, 1)
    say("Alice has 4 of her 8 shares. Her verdict:", alice.status()["verdict"], alice.concerns())
    show(alice.cli("doctor", "--quick"), 200)
    show(alice.cli("backup", "new.vault"))
    show(alice.cli("slashing", "export", "history.json"))
    return not warned


main(test)
