#!/usr/bin/env python3
"""P135: after `serve --stop` an operator goes on with its duties. Carol and Dave are behind NAT, Carol stops serving
the pool, and then Alice dies. Control: Carol goes on serving."""
from lib import *


def test():
    w = World()
    alice, bob, carol, dave = w.found(hidden=("carol", "dave"))
    need(until(lambda: carol.status()["links"]["linked"] == 3, 30), "Carol lacks a link")
    if not CONTROL:
        show(carol.cli("serve", "--stop", "tidewell", check=True))
    time.sleep(12)
    say("Carol has", carol.status()["links"]["linked"], "of 3 links:", carol.concerns())
    alice.kill()
    time.sleep(12)
    landed, owed = w.measure(24)
    say(f"with one member dead, {landed} of {owed} attestations land")
    return landed < owed / 2


main(test)
