#!/usr/bin/env python3
"""A key is imported while its old client still runs. After the switch's block the chain loses finality for six epochs, and includes
none of that client's votes. It then includes two in a row, and the client is away for a while. The bug shows if the
doppelganger check passes, and the validator is slashed when that client returns.

--old-source: the client never returns. The nodes then name an older source than its last vote's, as after a reorg.
--control: the chain keeps finalising. The client runs and pauses in the same epochs.
Needs Go, and the project's root as the working folder.
"""
import copy
from client import *

OLD_SOURCE = "--old-source" in sys.argv


def check(w):
    node, clients_node = Node(w), Node(w)
    node.late = True
    w.init(NEW, FIRST)
    w.pool(NEW, "init", "--name", "pool", "--beacon", node.url, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in FIRST))
    w.serve(NEW, FIRST), w.start(NEW, FIRST, "--beacon", node.url)
    key, = w.keystores("keys", 1)
    w.deposit(key), w.deposit(*w.keystores("strangers", 8))  # a lone validator would always vote in an epoch's first slot
    client = Client(copy.copy(w), key)
    client.w.url, client.on = clients_node.url, True
    need(lambda: client.votes, "the old client votes")

    command = w.begin_pool(NEW, "import", *w.importing("keys", FIRST, client.export("history.json")))
    need(lambda: "the switches of" in w.log("alice"), "the switch is in a block")
    last = w.now() + 8
    if not CONTROL:
        node.lose_finality(6)
        clients_node.stall, last = node.stall, node.stall["until"] + 1
    need(lambda: int(client.votes[-1]["target_epoch"]) == last, "the old client casts its last vote")
    client.on = False
    if OLD_SOURCE:
        node.old_source = w.api("/eth/v1/beacon/states/head/finality_checkpoints")["data"]["finalized"]
    say("the old client has voted in", [v["target_epoch"] for v in client.votes])
    need(lambda: command.wait(60) == 0, "the import succeeds", 0)
    until(lambda: node.votes or w.now() > last + 6, 120)
    say(sum("DOPPELGANGER DETECTED" in w.log(n) for n in FIRST), "members have refused the key; the pool's votes:", sorted({v[1:3] for v in node.votes}))
    client.on = not OLD_SOURCE
    return w.verdict(2 if OLD_SOURCE else 6)


main(check, slots=3)
