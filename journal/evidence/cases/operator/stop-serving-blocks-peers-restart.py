#!/usr/bin/env python3
"""P135, P33: Alice stops serving the pool and never restarts. Dave dies, and Bob runs `splitkey restart`.
Control: Alice goes on serving."""
from lib import *


def test():
    w = World()
    alice, bob, carol, dave = w.found()
    if not CONTROL:
        show(alice.cli("serve", "--stop", "tidewell", check=True))
    time.sleep(8)
    say("Alice:", alice.concerns(), "Bob:", bob.concerns())
    dave.kill()
    time.sleep(6)
    landed, owed = w.measure(12)
    need(landed > owed / 2, "three members do not attest")
    show(bob.cli("restart", check=True))
    time.sleep(12)
    landed, owed = w.measure(32)
    say(f"after Bob's restart, {landed} of {owed} attestations land. Bob:", bob.concerns())
    return landed < owed / 2


main(test)
