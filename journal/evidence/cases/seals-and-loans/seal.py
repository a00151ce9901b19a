#!/usr/bin/env python3
"""seal.py after|before|never|new: other images of the former members run inside a sealed epoch, while a handover is due.

The pool is upgraded before the switch (after), once that is logged (before), or never; or this release has made it (new).
In each round the members' node names an old source as the epoch begins. Then another image runs, with a node that allows
the handover. Then the first disks return, in the same epoch, and the node names the old source again.
$SPLITKEY_OLD_BIN has v0.3.1. Exits 1 if two votes clash, or the former members vote in an epoch that they have handed over.
"""
import itertools, os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../leads-keeper")
from lib import *

MODE = sys.argv[1]


def check(w):
    first = NEW if MODE == "new" else OLD
    w.found(first, FIRST + SECOND)
    keys = w.create(first, FIRST)
    w.stop(FIRST + SECOND)
    for n in FIRST:
        w.copy(n, n + ".first")
    node = Node(w)
    behind = "--beacon", node.url, "--execution", w.url
    w.start(NEW, SECOND), w.start(NEW, FIRST, *behind)
    if MODE == "after":
        w.insist(NEW, "upgrade")
    w.await_votes(keys)
    w.kill(FIRST)
    for n in FIRST:
        w.copy(n, n + ".early")
    w.start(NEW, FIRST, *behind)

    get = lambda path: json.load(urllib.request.urlopen(w.url + path))["data"]
    genesis, length = int(get("/eth/v1/beacon/genesis")["genesis_time"]), w.slot * w.slots
    epoch = lambda: int((time.time() - genesis) // length)
    def at(e, seconds): time.sleep(max(0, genesis + e * length + seconds - time.time()))
    def votes(): return [s for s in map(json.loads, open(w.path("chain", "submissions.jsonl"))) if s["kind"] == "attestation"]
    def handovers(): return sum(w.log(n).count("we hand a validator over") for n in FIRST)
    def run(release, image):
        w.kill(FIRST)
        for n in FIRST:
            w.copy(f"{n}.{image}", n)
        w.start(release, FIRST, *behind)

    w.wait_epochs(1)
    move = w.spawn(NEW, "move", "splitkey", "pool", "move", *keys, "--to", ",".join(SECOND), "--dir", "pool", *w.guardian("pool"))
    need(lambda: re.search(SWITCHED, w.log("move")), "the switch is logged", 200)
    node.source = old = get(f"/eth/v1/validator/attestation_data?committee_index=0&slot={int(time.time() - genesis) // w.slot}")["source"]
    say("the source stands at", old["epoch"], "in epoch", epoch())
    due = epoch() + 4
    if MODE == "before":
        at(epoch() + 1, 1)
        move.send_signal(signal.SIGINT), move.wait()
        w.insist(NEW, "upgrade")
    overruns, rounds = 0, [(NEW, "sealed"), (NEW, "early"), (NEW, "storeless"), (first, "first")]
    for release, image in rounds[-1:] if MODE in ("before", "never") else rounds:
        e, before = max(due, epoch() + 2), handovers()
        at(e, 1.5)
        w.kill(FIRST)
        for n in FIRST:
            w.copy(n, n + ".sealed"), w.copy(n, n + ".storeless"), os.remove(w.path(n + ".storeless", "data", "slashing.log"))
            w.copy(f"{n}.{image}", n)
        node.source = None
        w.start(release, FIRST, *behind)
        at(e, length - 5)
        node.source = old
        w.kill(SECOND)  # or they would show the restored disks the certificate
        run(NEW, "sealed")
        in_time = epoch() == e
        at(e + 1, 3)
        verdict = re.findall(r"passed by [\w' ]+|ended by [\w ]+|awaits [\w ]+", w.status("alice"))
        at(e + 2, 0)
        signed = sum(int(s["message"]["target"]["epoch"]) == e + 1 and s["message"]["source"] == old for s in votes())
        say(f"ROUND {image} in epoch {e}: {handovers() - before} handovers; back in time: {in_time}; {verdict}; {signed} old votes in the next")
        overruns += handovers() > before and signed > 0
        w.start(NEW, SECOND)
    node.source, e = None, epoch()
    moved = until(lambda: set(keys) <= w.voted_after(e) and handovers(), 6 * length)
    say(f"with the true source from epoch {e}: {handovers()} handovers in all, and every key votes by epoch {epoch()}: {bool(moved)}")
    w.wait_epochs(2)
    w.verdict(0)
    spans = {(s["validator"], int(m["source"]["epoch"]), int(m["target"]["epoch"]), json.dumps(m)) for s in votes() for m in [s["message"]]}
    clashes = sum(v == w_ and (t == u or s < r and u < t or r < s and t < u) for (v, s, t, _), (w_, r, u, _) in itertools.combinations(spans, 2))
    say(f"{len(spans)} votes, {clashes} CLASH" if clashes else f"{len(spans)} votes, and none clash")
    return int(bool(clashes or overruns))


SWITCHED = "waiting for finality|waiting for the handover"
main(check, slot=2, slots=8)
