#!/usr/bin/env python3
"""P137: a reload changes nothing if it would leave no working node. Dave is dead. Alice replaces her only beacon node by one
that has lost its execution client, says so, and has a head that is four epochs old. Control: the new node is healthy."""
from lib import *


def test():
    w = World()
    alice, _, _, dave = w.found()
    dave.kill()
    node, head = Proxy(w.port), get(w.url + "/eth/v1/node/syncing")["data"]["head_slot"]
    vote = get(f"{w.url}/eth/v1/validator/attestation_data?slot={head}&committee_index=0")["data"]

    def stuck(target, answer):
        if "/node/syncing" in target:
            changes = {"el_offline": True, "head_slot": head, "sync_distance": str(int(w.slot()) - int(head))}
        elif "/attestation_data" in target:
            changes = {"source": vote["source"], "beacon_block_root": vote["beacon_block_root"]}
        else:
            return b"" if "/events" in target else answer
        return json.dumps({"data": json.loads(answer)["data"] | changes}).encode()
    node.edit = None if CONTROL else stuck
    time.sleep(16)
    alice.set("beacon", node.url)
    reload = show(alice.cli("reload"))
    time.sleep(10)
    landed, owed = w.measure(16)
    say(f"{landed} of {owed} attestations land. Alice:", alice.concerns())
    return reload.returncode == 0 and landed < owed / 2


main(test)
