#!/usr/bin/env python3
"""A key is imported at three members of this release and one of v0.3.0, which `pool import` allows. Bob backs up as soon as
he has the share. The key attests, and Dave upgrades. Later Alice's machine dies, and Bob restores his backup.
Exits 1 if the three healthy members never attest again, and Alice cannot be replaced.

--control: Dave runs this release from the start.
--all-old: all four run v0.3.0 during the import, and upgrade afterwards.
--down: Bob has no restore. He is down during the check, and returns just after Alice has died.
"""
from lib import *

DOWN = "--down" in sys.argv


def check(w):
    old = [] if CONTROL else FIRST if "--all-old" in sys.argv else ["dave"]
    command = PREVIOUS if old == FIRST else NEW
    groups = (NEW, [n for n in FIRST + ["erin"] if n not in old]), (PREVIOUS, old)
    for release, names in groups:
        w.init(release, names)
    w.pool(command, "init", "--name", "pool", "--beacon", w.url, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in FIRST + ["erin"]))
    for release, names in groups:
        w.serve(release, names), w.start(release, names)
    keys = w.keystores("keys", 2)
    w.deposit(*keys)
    w.insist(command, *w.importing("keys", FIRST))
    if DOWN:
        w.kill(["bob"])
    else:
        w.run(command, "splitkey", "backup", "--dir", "bob", "bob.backup")
    need(lambda: "passed its doppelganger check" not in w.log("bob"), "Bob is still in the check", 0)
    w.await_votes(keys)
    for name in old:
        if name in w.running:
            w.upgrade([name])
        w.await_votes(keys)
    w.wait_epochs(2)
    w.kill(["alice"])
    if not DOWN:
        w.await_votes(keys)
        say(w.status("bob"))
        w.kill(["bob"])
        shutil.rmtree(w.path("bob"))
        say(w.run(NEW, "splitkey", "restore", "bob.backup", "--dir", "bob").stdout)
    w.start(NEW, ["bob"])
    since = w.epoch()
    until(lambda: set(keys) <= w.voted_after(since) or w.epoch() > since + 15, 300)
    if set(keys) <= w.voted_after(since):
        say("the keys attest again after", w.epoch() - since, "epochs")
        return w.verdict(1)
    say("no vote for 15 epochs\n" + w.status("bob"), w.pool(NEW, "status", guardian=False, must=False).stdout)
    say(*[l for l in w.log("bob").splitlines() if "still waits" in l][:1])
    moved = w.pool(NEW, "move", *keys, "--to", "bob,carol,dave,erin", must=False)
    say(moved.stdout)
    return int(not until(lambda: set(keys) <= w.voted_after(since), 24))


main(check)
