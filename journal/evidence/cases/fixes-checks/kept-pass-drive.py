#!/usr/bin/env python3
"""A move is overdue, since finality is lost. The old members upgrade from v0.3.0 ($SPLITKEY_OLD_BIN) in turn, and so pass by their peers'
plans. Beside a dead member, all then restart, crash and pause. Finality returns, and they hand over. Last, they get their old vaults
and logs back under the same keepers, with a stuck execution node. Exits 1 if the keys stop before the handover, or are slashed after it.

--store: the slashing stores go back too, to just before the handover.
"""
from lib import *

THREE = FIRST[:3]


def check(w):
    node, theirs = Node(w), Node(w)
    w.found(OLD, FIRST + SECOND, flags=["--beacon", theirs.url])
    w.await_votes(keys := w.create(OLD, FIRST, 4))
    command = w.begin_pool(NEW, "move", "move", *keys, "--to", ",".join(SECOND))
    need(lambda: w.log("alice").count("the switches of") == 2, "the switch is in a block")
    node.lose_finality(1000), w.end(command)
    theirs.stall = node.stall
    w.wait_epochs(5)
    for n in THREE:
        w.stop([n]), w.start(NEW, [n], "--beacon", node.url), w.wait_epochs(3)
    w.kill(["dave"])
    signal_all = lambda how: [os.kill(w.worker(n), how) for n in THREE]
    missed = 0
    for name, fault in [("restart", lambda: each(lambda n: w.run(NEW, "splitkey", "restart", "--dir", n), THREE)),
                        ("crash", lambda: (signal_all(signal.SIGKILL), time.sleep(5))),
                        ("pause", lambda: (signal_all(signal.SIGSTOP), time.sleep(3), signal_all(signal.SIGCONT)))]:
        fault()
        first = w.now() + 1
        w.wait_epochs(3)
        missed += (count := sum(len(node.missed(w.index(k), first + 1, first + 1)) for k in keys))
        say(f"after the {name}, {count} of 4 keys have stopped")
    for n in THREE:
        w.copy(n, n + ".image")
    stuck = {"finalized": node.stall["block"], "latest": w.block("latest")["number"]}
    node.stall["until"] = w.now() + 1
    need(lambda: all("we hand a validator over" in w.log(n) for n in THREE), "they hand over")
    time.sleep(1)
    node.stuck, node.late = stuck, True
    for n in THREE:
        os.kill(w.worker(n), signal.SIGSTOP)
        for part in ["keys.vault", "pools"] + ["data"] * ("--store" in sys.argv):
            sh("cp", "-a", w.path(n + ".image", part), w.path(n))
        os.kill(w.worker(n), signal.SIGKILL)
    since = w.now()
    w.wait_epochs(5)
    say("old members' late votes:", {v[2] for v in node.votes if v[2] > since + 1}, "keys that attest:", len(w.voted_after(since + 2)), w.status("alice"))
    return w.verdict(1) or int(missed > 0)


main(check)
