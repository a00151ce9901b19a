#!/usr/bin/env python3
"""absence.py LEAD WAKE KEEPER: three workers hang LEAD seconds before an epoch. Copies start 2.05 s later, vote in the first epoch that they own,
and are killed. The attesters are drawn again. WAKE: cont or kill. KEEPER: new, or old (v0.3.1 and then `splitkey restart`; dave stays old)."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../leads-keeper")
from lib import *
LEAD, WAKE, KEEPER = float(sys.argv[1]), sys.argv[2], sys.argv[3]
HUNG = FIRST[:3]
def proofs(w, n): return re.findall(r"started in slot \d+|start is proven", w.log(n))
def check(w):
    node = Node(w)
    first = NEW
    if KEEPER == "old":
        first = w.path("bin"); shutil.copytree(OLD, first)
    w.found(first, FIRST, flags=("--beacon", node.url))
    keys = w.create(first, FIRST, 12)
    w.await_votes(keys)
    if KEEPER == "old":
        os.remove(first + "/splitkey"); shutil.copy(NEW + "/splitkey", first)
        for n in HUNG:
            w.run(NEW, "splitkey", "restart", "--dir", n); time.sleep(2); say(n, proofs(w, n))
        w.await_votes(keys)
    addresses = {n: f"{HOST}:{free_port()}" for n in HUNG}
    def prepare(n):
        w.copy(n, n + "-copy"); shutil.rmtree(w.path(n + "-copy", "run"))
        w.run(NEW, "splitkey", "record", "--dir", n + "-copy", "--address", addresses[n])
    each(prepare, HUNG)
    genesis = int(json.load(urllib.request.urlopen(w.url + "/eth/v1/beacon/genesis"))["data"]["genesis_time"])
    length = w.slot * w.slots
    time.sleep((genesis - LEAD - time.time()) % length)
    workers = [w.worker(n) for n in HUNG]
    for pid in workers: os.kill(pid, signal.SIGSTOP)
    time.sleep(2.05)
    started = int((time.time() - genesis) // length)
    each(lambda n: w.start(NEW, [n + "-copy"], "--listen", addresses[n]), HUNG)
    need(lambda: w.voted_after(started), "the copies vote")
    w.kill([n + "-copy" for n in HUNG])
    node.reshuffled = w.epoch()
    say("the copies have voted in epoch", node.reshuffled, "and started in", started)
    for pid in workers: os.kill(pid, signal.SIGCONT if WAKE == "cont" else signal.SIGKILL)
    w.wait_epochs(1); say(proofs(w, "alice"))
    w.await_votes(keys, node.reshuffled)
    return w.verdict(0)
main(check, slot=2, slots=8)
