#!/usr/bin/env python3
"""The beacon node that alice, bob and carol share answers every submitted attestation with status 500. Each of the three says
NOT READY. Dave asks --can-stop, and stops if he may. --control: the node takes attestations. --one: only alice's refuses."""
from lib import *
from node import Node


def script(n):
    n.chain(0, "--slots-per-epoch", 4, slot="1500ms")
    node = Node(n)
    n.found(FOUR + ["erin", "frank", "grace", "heidi"], {m: [node.url] for m in FOUR[:1 if "--one" in sys.argv else 3]})
    ours = n.create(4, "--committee", ",".join(FOUR), wait=False)
    n.create(40, "--committee", "erin,frank,grace,heidi")  # these make most blocks, so that no proposal forbids the stop

    def landed(epochs):
        def count():
            mine = [v for v in json.load(urllib.request.urlopen(n.beacon + "/lab/validators"))["validators"] if v["pubkey"] in ours]
            return [sum(v["attestations"][k] for v in mine) for k in ("landed", "owed")]
        before = count()
        n.await_epoch(n.epoch() + epochs)
        got = [a - b for a, b in zip(count(), before)]
        say("%d of %d attestations landed" % tuple(got))
        return got[0] / got[1]
    n.await_epoch(n.epoch() + 2)
    node.set("" if CONTROL else "refuses")
    before = landed(8)
    say(*n.run("splitkey", "status", "--dir", "alice").text.splitlines()[:2])
    ask = lambda **how: n.run("splitkey", "status", "--dir", "dave", "--can-stop", "--for", "1m", **how).returncode == 0
    if not within(60, lambda: ask() and ask(show=True), 0.5):
        need(not CONTROL, "dave may never stop")
        return
    n.procs["dave"].terminate()
    n.procs["dave"].wait()
    if (after := landed(8)) < before - 0.1:
        return f"--can-stop allowed a stop that took the share of landed attestations from {before:.0%} to {after:.0%}"


main(script)
