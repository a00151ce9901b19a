#!/usr/bin/env python3
"""P145: `backup` replaces an earlier backup. A pool exits and frees its validators, and Alice erases their shares.
She stops serving the pool, and then renews her backup, as the manual says. Control: she still serves it."""
from lib import *


def test():
    alice = World(flags=("--withdrawal-epochs", "2")).found(2)[0]
    alice.cli("backup", "backup.vault", check=True)
    pool("exit", "--all", "--yes", signed=True, check=True)

    def erased():
        pool("free", "--all", "--one-node", signed=True)
        return "erased the shares" in alice.log()
    need(until(erased, 180, 8), "the shares are not erased")
    say("Alice has erased her shares. Her concerns:", alice.concerns())
    if not CONTROL:
        alice.cli("serve", "--stop", "tidewell", check=True)
    return show(alice.cli("backup", "backup.vault")).returncode != 0


main(test)
