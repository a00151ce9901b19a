#!/usr/bin/env python3
"""A key is refused as live elsewhere, and is imported again while its old client still runs. The chain loses finality for three
epochs, so the handover comes late. The old client votes in the first epoch of the new doppelganger check, and is then away for
a while. The bug shows if the check passes, and the validator is slashed when that client returns.

--old-source: the old client stops for good before the check begins. The nodes then name the handover's source, as after a reorg.
--control: the chain keeps finalising until the handover.
Needs Go, and the project's root as the working folder.
"""
from client import *

OLD_SOURCE = "--old-source" in sys.argv


def check(w):
    node = Node(w)
    node.late = True
    w.init(NEW, FIRST)
    w.pool(NEW, "init", "--name", "pool", "--beacon", node.url, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in FIRST))
    w.serve(NEW, FIRST), w.start(NEW, FIRST, "--beacon", node.url)
    key, = w.keystores("keys", 1)
    w.deposit(key), w.deposit(*w.keystores("strangers", 8))  # a lone validator would always vote in an epoch's first slot
    client = Client(w, key)
    client.on = True
    need(lambda: client.votes, "the old client votes")
    sightings = lambda: sum(w.log(n).count("DOPPELGANGER DETECTED") for n in FIRST)
    w.pool(NEW, *w.importing("keys", FIRST, client.export("history.json")))
    need(lambda: sightings() == 4, "all members refuse the key")

    entries = lambda: w.log("alice").count("has a new entry")
    before = entries()
    command = w.begin_pool(NEW, "import", *w.importing("keys", FIRST, client.export("history.json")))
    need(lambda: entries() >= before + 2, "the mandate and the switch are in blocks")
    if not CONTROL:
        node.lose_finality(3)
    need(lambda: command.wait(120) == 0, "the second import succeeds", 0)
    handover = max(int(e) for n in FIRST for e in re.findall(r"we hand a validator over.*epoch=(\d+)", w.log(n)))
    say(w.log("import"), f"the handover is for epoch {handover}, so the check begins with epoch {handover + 1}")
    source = w.api("/eth/v1/beacon/states/head/finality_checkpoints")["data"]
    source = next(c for c in source.values() if int(c["epoch"]) == handover - 2)

    last = handover if OLD_SOURCE else handover + 1
    need(lambda: int(client.votes[-1]["target_epoch"]) == last, "the old client casts its last vote", 30)
    client.on = False
    say("the old client's last vote:", client.votes[-1])
    if OLD_SOURCE:
        node.old_source = source
    until(lambda: node.votes or w.now() > handover + 7, 120)
    say(sightings() - 4, "members have refused the second import; the pool's votes:", sorted({v[1:3] for v in node.votes}))
    client.on = not OLD_SOURCE
    return w.verdict(2 if OLD_SOURCE else 6)


main(check, slots=3)
