#!/usr/bin/env python3
"""deep-reorgs.py EPOCHS drop|delay COMMAND...: each command's switch lands, finality is lost for EPOCHS, three of seven members restart,
and a reorg then undoes all those execution blocks. COMMAND is import, move or stop, and the first must be import."""
from reorgs import *

EPOCHS, DROP, NAMES = int(sys.argv[1]), sys.argv[2] == "drop", [f"op{i}" for i in range(8)]


def check(w):
    chain, node, bad = Reorgs(w, 5), Node(w), []
    answer = chain.answer

    def stalled(call):
        if node.stall and w.now() <= node.stall["until"]:
            call = json.loads(json.dumps(call).replace('"finalized"', f'"{node.stall["block"]}"'))
        return answer(call)
    chain.answer, nodes = stalled, ["--beacon", node.url, "--execution", chain.url]
    w.init(NEW, NAMES)
    w.pool(NEW, "init", "--name", "pool", *nodes, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in NAMES))
    w.serve(NEW, NAMES), w.start(NEW, NAMES, *nodes)
    w.await_votes(keys := w.create(NEW, NAMES[:7], 2))
    (key,), first = w.keystores("keys", 1), w.now()
    w.deposit(key)
    commands = {"import": (3, w.importing("keys", NAMES[:7])), "move": (2, ["move", *keys, key, "--to", ",".join(NAMES[1:])]),
                "stop": (2, ["stop", "keys/keystore-0.json", "--keystore-password-file", "keystore.password", "--export", "stopped.json", "--yes"])}
    for switch, args in (commands[c] for c in sys.argv[3:] if c in commands):
        sent = []
        chain.on_send = lambda: (sent.append(1), len(sent) == switch and (chain.doom(), node.lose_finality(EPOCHS + 2)))
        command = w.begin_pool(NEW, args[0], *args)
        need(lambda: chain.doomed, "the switch is sent")
        end = w.now() + EPOCHS
        w.wait_epochs(4)
        for n in NAMES[1:4]:
            w.run(NEW, "splitkey", "restart", "--dir", n)
        until(lambda: w.now() >= end, 200)
        need(lambda: w.now() < node.stall["until"], "the reorg comes before finality", 0)
        chain.reorg(DROP)
        say("exit", command.wait(200), w.log(args[0])[-900:])
        if command.returncode:
            w.insist(NEW, *args)
        w.await_votes(keys + [key] * (args[0] != "stop"))
    for k in keys:
        say("missed", node.missed(w.index(k), first, w.now() - 1))
    say(w.pool(NEW, "status", guardian=False, must=False).stdout)
    return int(bool(node.conflicts() or w.slashed()))


main(check)
