#!/usr/bin/env python3
"""mixed.py: alice is new, bob and carol run v0.3.1, and dave is dead, so each vote needs alice and both old peers' clocks.
After each fault, counts the keys that vote in each epoch. With SPLITKEY_BIN set to the old programs it is the control."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../leads-keeper")
from lib import *
def check(w):
    w.found(OLD, FIRST); keys = w.create(OLD, FIRST, 16); w.await_votes(keys)
    w.upgrade(["alice"]); w.await_votes(keys); w.kill(["dave"])
    genesis, length = int(json.load(urllib.request.urlopen(w.url + "/eth/v1/beacon/genesis"))["data"]["genesis_time"]), w.slot * w.slots
    def before(lead): time.sleep((genesis - lead - time.time()) % length)
    def cold(names):
        w.kill(names); each(lambda n: w.start(NEW if n == "alice" else OLD, [n]), names)
    def hang(seconds):
        pid = w.worker("alice"); os.kill(pid, signal.SIGSTOP); time.sleep(seconds); os.kill(pid, signal.SIGCONT)
    for name, lead, fault in [("worker killed", .5, lambda: os.kill(w.worker("alice"), signal.SIGKILL)), ("hang of 3 s", .7, lambda: hang(3)),
            ("hang of 5 s", 3.5, lambda: hang(5)), ("alice reboots", 7, lambda: cold(["alice"])), ("all reboot", 9, lambda: cold(FIRST[:3]))]:
        before(lead); epoch = int((time.time() - genesis) // length); fault(); counts = []
        for e in epoch + 1, epoch + 2:
            time.sleep(max(0, genesis + (e + 1) * length + .1 - time.time())); counts.append(len(w.voted_after(e - 1)))
        say(f"{name}, {lead} s before an epoch: {counts} of {len(keys)} vote in it and the next")
    return w.verdict(0)
main(check, slot=2, slots=6)
