#!/usr/bin/env python3
"""P150: `slashing import` asks first if the history reaches into the future. The members' node names one source for ever,
as on a chain that does not finalise. Alice exports her history and imports it, as the manual shows. Later Dave dies.
Control: she only exports it."""
from lib import *


def test():
    w = World()
    node, source, sent = Proxy(w.port), {}, []
    w.beacon = node.url
    alice, _, _, dave = w.found()

    def stall(target, answer):
        if "/pool/attestations" in target:
            sent.append(target)
        if "/attestation_data" not in target or b'"source"' not in answer:
            return answer
        doc = json.loads(answer)
        doc["data"]["source"] = source.setdefault("last", doc["data"]["source"])
        return json.dumps(doc).encode()
    node.edit = stall
    time.sleep(12)
    alice.stop()
    alice.cli("slashing", "export", "history.json", check=True)
    if not CONTROL and show(alice.cli("slashing", "import", "history.json")).returncode:
        return False
    say("the chain's source is", source["last"]["epoch"], "and the file has", json.loads(read("history.json"))["data"][0]["signed_attestations"])
    alice.up()
    time.sleep(16)
    dave.kill()
    time.sleep(6)
    sent.clear()
    time.sleep(24)
    show(alice.cli("status"), 4000)
    say("in six epochs, the members sent attestations", len(sent), "times")
    return not sent


main(test)
