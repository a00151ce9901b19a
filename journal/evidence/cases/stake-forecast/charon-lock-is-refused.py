#!/usr/bin/env python3
"""Charon's cluster-lock.json has node_signatures, of 65 bytes each, from v1.7 on. --outside must read it, as v0.4.0 does.
--control leaves that field out, as v1.6 does."""
from lib import *


def test(w):
    w.found()
    keys, noise = w.outsiders(1, 2), lambda size: "0x" + os.urandom(size).hex()
    [target] = w.create(1, "--compounding")
    lock = {"cluster_definition": {"name": "old", "version": "v1.8.0"}, "signature_aggregate": noise(96), "lock_hash": noise(32),
            "distributed_validators": [{"distributed_public_key": k, "public_shares": [noise(48) for _ in range(4)]} for k in keys]}
    w.write("cluster-lock.json", json.dumps(lock | ({} if CONTROL else {"node_signatures": [noise(65) for _ in range(4)]})))
    if w.show("request", "consolidate", "--outside", "cluster-lock.json", "--into", target).returncode:
        return "Charon's file is refused"


main(test)
