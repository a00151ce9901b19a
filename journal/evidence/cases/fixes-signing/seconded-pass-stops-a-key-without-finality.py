#!/usr/bin/env python3
"""Keys are imported at three members of this release and Dave, on v0.3.0. Bob is down during the check. Dave upgrades.
The chain stops justifying, and Bob returns. Then Dave dies. Exits 1 if the three healthy members cast no vote.

--control: Dave runs this release from the start. --finality: the chain goes on justifying.
"""
from lib import *


def check(w):
    old = [] if CONTROL else ["dave"]
    groups = (NEW, [n for n in FIRST if n not in old]), (PREVIOUS, old)
    node = Node(w)
    for release, names in groups:
        w.init(release, names)
    w.pool(NEW, "init", "--name", "pool", "--beacon", w.url, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in FIRST))
    for release, names in groups:
        w.serve(release, names), w.start(release, names, "--beacon", node.url)
    keys = w.keystores("keys", 2)
    w.deposit(*keys)
    w.insist(NEW, *w.importing("keys", FIRST))
    w.kill(["bob"])
    need(lambda: "passed its doppelganger check" not in w.log("bob"), "Bob is still in the check", 0)
    w.await_votes(keys)
    w.upgrade(["dave"], "--beacon", node.url)
    w.await_votes(keys, w.epoch() + 1)
    if "--finality" not in sys.argv:
        now = w.epoch()
        need(lambda: w.epoch() > now, "an epoch begins")
        time.sleep(0.5)
        node.checkpoints = json.load(urllib.request.urlopen(w.url + "/eth/v1/beacon/states/head/finality_checkpoints"))["data"]
        node.justified = node.checkpoints["current_justified"]
        say("in epoch", w.epoch(), "justification stops at", node.justified["epoch"])
    w.await_votes(keys, w.epoch() + 5)
    w.start(NEW, ["bob"], "--beacon", node.url)
    w.await_votes(keys, w.epoch() + 3)
    say(w.status("bob"))
    w.kill(["dave"])
    since = w.epoch() + 1
    until(lambda: set(keys) <= w.voted_after(since) or w.epoch() > since + 8, 300)
    if set(keys) <= w.voted_after(since):
        say("the keys attest without Dave")
        return w.verdict(1)
    say("no vote for 8 epochs\n" + w.status("bob"), *w.log("bob").splitlines(True)[-8:])
    w.vouch("bob")
    w.wait_epochs(3)
    say(len(w.voted_after(since)), "keys attest after a vouch")
    node.justified = None
    w.wait_epochs(3)
    say(len(w.voted_after(since)), "keys attest once the chain justifies")
    return 1


main(check)
