#!/usr/bin/env python3
"""Three workers hang under their keepers, and copies of their folders are started elsewhere. The copies vote, and are
stopped. Then the hung workers wake by themselves. A reorg has moved that epoch's duties.
No two workers of one operator ever run at once.

--control: the keepers are killed too, and started again.
"""
from lib import *

HUNG, COPIES = FIRST[:3], [name + "-copy" for name in FIRST[:3]]


def check(w):
    node = Node(w)
    w.found(NEW, FIRST, flags=("--beacon", node.url))
    keys = w.create(NEW, FIRST, 12)
    w.await_votes(keys)
    hung_at, workers = time.time(), [w.worker(name) for name in HUNG]
    for pid in workers:
        os.kill(pid, signal.SIGSTOP)

    def fail_over(name):
        address = f"{HOST}:{free_port()}"
        w.copy(name, name + "-copy")
        shutil.rmtree(w.path(name + "-copy", "run"))
        w.run(NEW, "splitkey", "record", "--dir", name + "-copy", "--address", address)
        w.start(NEW, [name + "-copy"], "--listen", address)
    each(fail_over, HUNG)
    started = w.epoch()
    need(lambda: w.voted_after(started), "the copies vote")
    w.kill(COPIES)
    node.reshuffled = w.epoch()
    say(f"the copies have voted in epoch {node.reshuffled}, and are off. The workers have hung for {time.time() - hung_at:.0f} s")
    if time.time() - hung_at > 55:
        raise SetUp("the hang was too long")
    if CONTROL:
        w.kill(HUNG)
        w.start(NEW, HUNG, "--beacon", node.url)
    else:
        for pid in workers:
            os.kill(pid, signal.SIGCONT)
    return w.verdict(2)


main(check, slot=2, slots=8)
