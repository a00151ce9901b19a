#!/usr/bin/env python3
"""P140: `status --can-stop` exits 1 if the operator is someone's only forwarder. Alice has no seat, and forwards for four
operators behind NAT. She leaves the pool with `serve --stop`, asks, and stops. Control: she asks while she still serves it."""
from lib import *


def test():
    w = World()
    hidden = "bob", "carol", "dave", "erin"
    alice = w.found(hidden=hidden, names=("alice", *hidden), committee=hidden)[0]
    if not CONTROL:
        alice.cli("serve", "--stop", "tidewell", check=True)
    time.sleep(12)
    landed, owed = w.measure(12)
    say(f"{landed} of {owed} attestations land, through", w.operators[1].status()["reach"].get("relays"))
    if show(alice.cli("status", "--can-stop", "--for", "1h")).returncode:
        return False
    alice.stop()
    time.sleep(8)
    landed, owed = w.measure(16)
    say(f"without Alice, {landed} of {owed} attestations land")
    return landed < owed / 2


main(test)
