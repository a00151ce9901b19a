#!/usr/bin/env python3
"""A bad upgrade leaves three keepers with no program to start. Copies of their folders run elsewhere for under a minute, and
are stopped. Then the program file is put right, and the keepers start workers. A reorg has moved that epoch's duties.
No two workers of one operator ever run at once.

--control: the keepers are killed too, and started again.
"""
from lib import *

DOWN, COPIES = FIRST[:3], [name + "-copy" for name in FIRST[:3]]


def check(w):
    node, installed = Node(w), w.path("installed")
    os.mkdir(installed)
    os.symlink(NEW + "/splitkey", installed + "/splitkey")
    w.found(NEW, FIRST)
    w.kill(FIRST)
    w.start(installed, FIRST, "--beacon", node.url)
    keys = w.create(NEW, FIRST, 16)
    w.await_votes(keys, 0)
    os.remove(installed + "/splitkey")
    for name in DOWN:
        os.kill(w.worker(name), signal.SIGKILL)
    down_at = time.time()

    def fail_over(name):
        address = f"{HOST}:{free_port()}"
        w.copy(name, name + "-copy")
        shutil.rmtree(w.path(name + "-copy", "run"))
        w.run(NEW, "splitkey", "record", "--dir", name + "-copy", "--address", address)
        w.start(NEW, [name + "-copy"], "--listen", address)
    need(lambda: not any(os.path.exists(w.path(name, "run", "worker.pid")) for name in DOWN), "the workers are gone")
    each(fail_over, DOWN)
    started = w.epoch()
    need(lambda: w.voted_after(started), "the copies vote")
    w.kill(COPIES)
    node.reshuffled = w.epoch()
    say(f"the copies have voted in epoch {node.reshuffled}, and are off. The keepers had no worker for {time.time() - down_at:.0f} s")
    if CONTROL:
        w.kill(DOWN)
        w.start(NEW, DOWN, "--beacon", node.url)
    else:
        os.symlink(NEW + "/splitkey", installed + "/splitkey")
    return w.verdict(2)


main(check, slot=2, slots=8)
