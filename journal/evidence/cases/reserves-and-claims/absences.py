#!/usr/bin/env python3
"""absences.py: `status --can-stop` over crashes, damage and restarts, beside one member of v0.3.1 ($SPLITKEY_OLD_BIN). Exits 1 on a wrong answer."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../leads-keeper")
from lib import *


def check(w):
    wrong = []

    def ask(name, *flags, release=NEW):
        return w.run(release, "splitkey", "status", "--dir", name, "--can-stop", *flags, must=False)

    def expect(what, name, yes, *flags, release=NEW):
        """A yes may take a while. A no must hold all the time."""
        if yes:
            right = until(lambda: ask(name, *flags, release=release).returncode == 0, 25)
        else:
            right = not until(lambda: ask(name, *flags, release=release).returncode == 0, 5)
        say(f"{what}: {name} must hear", "yes:" if yes else "no:", "right" if right else "WRONG\n" + ask(name, *flags, release=release).stdout)
        wrong.append(not right)

    def others_wait(what):
        expect(what, "bob", False, "--dry-run"), expect(what, "dave", False, release=OLD)

    node = Node(w)
    node.no_blocks, w.url = True, node.url  # a coming block is a no
    w.found(OLD, FIRST)
    w.await_votes(w.create(OLD, FIRST))
    for name in FIRST[:3]:
        w.upgrade([name])
        w.wait_epochs(1)
    expect("at first", "alice", True, "--for", "10m")
    others_wait("reserved")
    os.kill(w.worker("alice"), signal.SIGKILL)
    others_wait("its worker was killed")
    w.kill(["alice"]), w.start(NEW, ["alice"])
    w.wait_epochs(2)
    others_wait("its keeper was killed too")
    w.stop(["alice"]), w.start(NEW, ["alice"])
    expect("after its stop", "bob", True, "--dry-run"), expect("after its stop", "dave", True, release=OLD)
    expect("once more", "alice", True, "--for", "10m")
    w.kill(["alice"])
    open(w.path("alice", "run", "reservation"), "r+b").truncate(5)
    w.start(NEW, ["alice"])
    expect("with a damaged file", "bob", True, "--dry-run")
    say("alice's log:", *re.findall(r".*reserved.*", w.log("alice"))[-1:])
    return int(any(wrong)) | w.verdict(0)


main(check, slot=2, slots=2)
