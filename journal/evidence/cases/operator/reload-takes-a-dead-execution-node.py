#!/usr/bin/env python3
"""P137: a reload changes nothing if it would leave no working node. Alice mistypes the port of her only execution node,
Dave is dead, and Bob then runs `splitkey restart`. Control: Alice names another working node."""
from lib import *


def test():
    w = World()
    alice, bob, carol, dave = w.found()
    dave.kill()
    alice.set("execution", Proxy(w.port).url if CONTROL else f"http://127.0.0.1:{free_port()}")
    reload = show(alice.cli("reload"))
    time.sleep(16)
    say("Alice:", alice.concerns())
    bob.cli("restart", check=True)
    time.sleep(8)
    landed, owed = w.measure(16)
    say(f"after Bob's restart, {landed} of {owed} attestations land")
    return reload.returncode == 0 and landed < owed / 2


main(test)
