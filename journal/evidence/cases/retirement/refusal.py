#!/usr/bin/env python3
"""Operators of v0.3.1 serve an unmigrated pool and a sound one, and try each way to the new release. Prints what happens."""
from lib import *


def check(w):
    w.found(OLD, FIRST)
    keys = w.create(OLD, FIRST, 2)
    w.await_votes(keys)
    w.pool(LAST, "init", "--name", "second", "--beacon", w.url, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in FIRST), dir="second")
    for name in FIRST:
        w.stop([name])
        w.serve(LAST, [name], "second")
        start_installed(w, LAST, [name])
        w.wait_epochs(1)
    w.await_votes(keys)
    alice = install(w, NEW, "alice")
    for release in alice, LAST:
        show(w, release, "restart", "--dir", "alice")
    for command in ["doctor"], ["status"], ["backup", "alice.backup"], ["serve", "second/definition.json"]:
        show(w, alice, *command, "--dir", "alice")
    ask(w, NEW, "status")
    ask(w, NEW, "resume")
    order(w, NEW, "migrate")
    os.kill(w.worker("alice"), signal.SIGKILL)
    time.sleep(8)
    say("after a crash, the keeper's exit code is", w.running["alice"].poll(), w.log("alice")[-1500:])
    install(w, LAST, "alice")
    time.sleep(8)
    show(w, LAST, "status", "--dir", "alice")
    if w.running["alice"].poll() is not None:
        w.start(alice, ["alice"])
    w.kill(["bob"])
    attest(w, keys)
    say("bob moves to another machine, with the new programs")
    show(w, LAST, "backup", "bob.backup", "--dir", "bob")
    os.rename(w.path("bob"), w.path("bob.lost"))
    show(w, NEW, "restore", "bob.backup", "--dir", "bob")
    try:
        w.start(NEW, ["bob"])
        w.wait_epochs(2)
        show(w, NEW, "status", "--dir", "bob")
        w.stop(["bob"])
    except SetUp as e:
        say(e)
    w.start(install(w, LAST, "bob"), ["bob"])
    say("bob is back on v0.3.1, dave accepts the downtime, and v0.3.1 migrates")
    show(w, install(w, NEW, "dave"), "restart", ACCEPT, "--dir", "dave")
    if order(w, LAST, "migrate").returncode:
        order(w, LAST, "migrate", "--gone", "dave")
    w.wait_epochs(2)
    show(w, install(w, NEW, "alice"), "restart", "--dir", "alice")
    w.kill(["carol"])
    return int(attest(w, keys) < len(keys)) | w.verdict(1)


main(check)
