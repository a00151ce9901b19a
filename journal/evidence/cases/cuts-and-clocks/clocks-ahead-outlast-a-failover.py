#!/usr/bin/env python3
"""Two members' machines, with their nodes, are 3.5 s ahead. Their workers hang 5 s before an epoch. A failover waits 2.6 s, as the
manual asks, and starts copies on machines with right clocks. Those vote in the epoch's first slots, and are stopped. Then the hung
workers are killed, and their keepers replace them. A reorg has moved the epoch's duties. No two workers of one operator run at once.
It needs root, nft and gcc, and runs in a network namespace of its own.

--control: the same, with right clocks.
--far: with Ethereum's slots and a lead of 7.3 s. The workers hang once their own clocks are in the epoch, so CopyDelay plays no part.
"""
from lib import *
from clocks import Machine

own_network()
AHEAD, COPIES = FIRST[:2], [name + "-copy" for name in FIRST[:2]]
FAR = "--far" in sys.argv
LEAD, HANG, DELAY, COPIES_END = (7.3, 7.0, 5.3, 10) if FAR else (3.5, 5, 2.6, 13.5)


def check(w):
    theirs, daves, plain = (Machine(w.root, name, w.address, w.genesis, w.slot, w.slots) for name in ("theirs", "daves", "plain"))
    w.groups = {"dave": GROUP}
    w.found(NEW, FIRST)
    keys = w.create(NEW, FIRST, 16)
    w.stop(AHEAD + ["dave"])
    w.start(NEW, ["dave"], "--beacon", daves.url)
    addresses = {name: f"{HOST}:{free_port()}" for name in AHEAD}
    for name in AHEAD:  # the standby's disk
        w.copy(name, name + "-copy")
        shutil.rmtree(w.path(name + "-copy", "run"), ignore_errors=True)
        w.run(NEW, "splitkey", "record", "--dir", name + "-copy", "--address", addresses[name])
    theirs.set(0 if CONTROL else -LEAD)
    env = dict(w.env)
    w.env |= theirs.env
    w.start(NEW, AHEAD, "--beacon", theirs.url)
    w.env = env
    need(lambda: w.voted_after(0), "a key attests", 400)
    epoch = w.epoch() + 2
    daves.reshuffled, began = epoch, w.start_of(epoch)
    workers = [w.worker(name) for name in AHEAD]
    sleep_to(began - HANG)
    for pid in workers:
        os.kill(pid, signal.SIGSTOP)
    cut_off()  # dave, so that he adopts no plan
    time.sleep(DELAY)
    each(lambda name: w.start(NEW, [name + "-copy"], "--listen", addresses[name], "--beacon", plain.url), AHEAD)
    slots = [need(lambda: re.search(r"started in slot (\d+)", w.log(c)), c + " is placed")[1] for c in COPIES]
    say("the copies have started in slots", *slots, "and the epoch begins with", epoch * w.slots)
    sleep_to(began + COPIES_END)
    w.kill(COPIES)
    if not (first := w.voted_in(epoch)):
        raise SetUp("the copies have not voted")
    say(len(first), "votes were made; the copies are off")
    theirs.reshuffled, seen = epoch, len(w.log("alice"))
    for pid in workers:
        os.kill(pid, signal.SIGKILL)
    reconnect()
    sleep_to(w.start_of(epoch + 1))
    for line in re.findall(r'msg="(.*(?:started in slot|is proven|after a restart).*?)"', w.log("alice")[seen:]):
        say("alice:", line)
    return w.verdict(0)


main(check, slot=12 if FAR else 8, slots=3 if FAR else 4)
