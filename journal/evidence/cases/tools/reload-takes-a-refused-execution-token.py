#!/usr/bin/env python3
"""The only execution node wants a token, which is in a file of headers. The file gets a wrong token, and the operator reloads.
That should change nothing. --control writes a token that the node takes."""
from nodes import *


def check(w):
    node = Faulty(w)
    node.rules = [("Bearer (first|second) ", None), ("", 401)]
    def write(token): open(w.path("headers"), "w").write(f"Authorization: Bearer {token}\n")
    write("first")
    w.found(NEW, FIRST, flags=["--execution", w.url])
    w.stop(["alice"])
    w.start(NEW, ["alice"], "--execution", f"{node.url}#headers={w.path('headers')}")
    w.wait_epochs(3)
    before = len(w.log("alice"))
    need(lambda: node.seen and all(mode is None for *_, mode in node.seen), "alice reads the log", 0)
    write("second" if CONTROL else "secnod")
    reload = w.run(NEW, "splitkey", "reload", "--dir", "alice", must=False)
    say("reload: exit", reload.returncode, reload.stdout)
    w.wait_epochs(3)
    say(w.log("alice")[before:], w.status("alice"))
    return int("we cannot read the pool's log" in w.log("alice")[before:])


main(check)
