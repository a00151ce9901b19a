#!/usr/bin/env python3
"""P49: `verify --deposits` checks that each deposit pays its validator's address. The file is one deposit of another pool,
with this pool's deposits under an extra field "data". Control: it has no such field."""
from lib import *


def test():
    w = World()
    w.found(1)
    w.define(w.operators, "second", "reef", "66")
    for o in w.operators:
        o.cli("serve", "second/definition.json", check=True)
    pool("plan", "--validators", "1", folder="second", check=True)
    pool("create", folder="second", signed=True, check=True)
    ours, theirs = (json.loads(read(folder, "deposits/1/deposit_data.json")) for folder in ("pool", "second"))
    files = [theirs[0], {"data": theirs}] if CONTROL else [theirs[0] | {"data": ours}, {"data": theirs, "Data": ours}]
    passed = 0
    for contents in files:
        json.dump(contents, open(path("deposit.json"), "w"))
        passed += show(run("splitkey", "verify", "pool/cluster.json", "--deposits", "deposit.json"), 250).returncode == 0
    return passed


main(test)
