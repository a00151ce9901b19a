#!/usr/bin/env python3
"""A key is imported while its old client still runs. After the switch's block the chain loses finality for six epochs, and includes
none of that client's votes. It then includes two in a row, and the client is away for a while. Exits 1 if the doppelganger check
passes, and the validator is slashed when that client returns.

Carol and Dave run v0.3.0 ($SPLITKEY_OLD_BIN).
--control: they run this release too.
Needs Go, and the project's root as the working folder.
"""
import copy
from client import *


def check(w):
    node, clients_node = Node(w), Node(w)
    node.late = True
    old = [] if CONTROL else FIRST[2:]
    new = [n for n in FIRST if n not in old]
    w.init(NEW, new), w.init(OLD, old)
    w.pool(NEW, "init", "--name", "pool", "--beacon", node.url, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in FIRST))
    for release, names in (NEW, new), (OLD, old):
        w.serve(release, names), w.start(release, names, "--beacon", node.url)
    key, = w.keystores("keys", 1)
    w.deposit(key), w.deposit(*w.keystores("strangers", 8))  # a lone validator would always vote in an epoch's first slot
    client = Client(copy.copy(w), key)
    client.w.url, client.on = clients_node.url, True
    need(lambda: client.votes, "the old client votes")

    command = w.begin_pool(NEW, "import", *w.importing("keys", FIRST, client.export("history.json")))
    need(lambda: "the switches of" in w.log("alice"), "the switch is in a block")
    node.lose_finality(6)
    clients_node.stall, last = node.stall, node.stall["until"] + 1
    need(lambda: int(client.votes[-1]["target_epoch"]) == last, "the old client casts its last vote")
    client.on = False
    say("the old client has voted in", [v["target_epoch"] for v in client.votes])
    need(lambda: command.wait(60) == 0, "the import succeeds", 0)
    until(lambda: node.votes or w.now() > last + 7, 120)
    say("refused by", [n for n in FIRST if "DOPPELGANGER DETECTED" in w.log(n)], "; the pool's votes:", sorted({v[1:3] for v in node.votes}))
    client.on = True
    return w.verdict(6 if node.votes else 1)


main(check, slots=3)
