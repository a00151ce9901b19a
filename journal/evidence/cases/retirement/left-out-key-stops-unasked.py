#!/usr/bin/env python3
"""v0.3.1 migrates from images that lack a generated key, which signs on. Its members upgrade by a restart of the service.
Exits 1 if they start with no question, and the key stops. --control: they use `splitkey restart`."""
from lib import *


def check(w):
    w.found(OLD, FIRST)
    w.take_images(OLD, FIRST)
    w.image_machine()
    w.admit(OLD, SECOND)
    keys = w.create(OLD, SECOND, 2)
    w.await_votes(keys)
    for name in SECOND:
        w.stop([name])
        start_installed(w, LAST, [name])
        w.wait_epochs(1)
    w.stop(FIRST)
    w.restore(FIRST + w.machine)
    w.start(LAST, FIRST)
    w.insist(LAST, "migrate")
    w.wait_epochs(2)
    w.await_votes(keys)
    show(w, install(w, NEW, "erin"), "restart", "--dir", "erin")
    if not CONTROL:
        try:
            w.upgrade(SECOND)
        except SetUp as e:
            return say(e) or 0
    w.wait_epochs(2)
    show(w, NEW, "status", "--dir", "erin")
    if stopped := attest(w, keys) < len(keys):
        w.stop(SECOND)
        w.start(LAST, SECOND)
        say("back on v0.3.1")
        attest(w, keys)
    return int(stopped)


main(check)
