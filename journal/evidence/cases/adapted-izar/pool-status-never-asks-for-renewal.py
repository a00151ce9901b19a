#!/usr/bin/env python3
"""Members leave two seats of a leanXMSS key. `pool status` must ask for renewal, as the members do. --control: one seat."""
from lib import *


def script(n):
    n.chain(300)
    n.found(FOUR + ["erin", "frank"])
    key, = n.create(1, "--committee", ",".join(FOUR))
    n.pool("izar", "create", key, "--leaves", 512, "--width", 1, *G, must=True)
    n.pool("replace", "dave", "--with", "erin", *G, must=True)
    if not CONTROL:
        n.pool("replace", "carol", "--with", "frank", *G, must=True)
    due = within(10, lambda: "izar_key_renewal" in n.operator_status("alice"))
    need(due != CONTROL, "the member's own status is not as expected")
    if due and not within(20, lambda: "renew" in (n.pool("status").text + n.pool("status", "--json").text).lower(), 4):
        n.pool("status", show=True)
        return "alice's status asks for renewal, and pool status has no word of it"


main(script)
