#!/usr/bin/env python3
"""A move fails, and its mandate stays open. Later the owner applies a signed change of graffiti. --control: gives it with the guardian."""
from lib import *


def check(w):
    w.found(5)
    key, = w.create(1, "--committee", "alice,bob,carol,dave")
    need(w.attest([key], 60), "no votes")
    w.set_node("erin", "no_el")
    need(show(w.pool("move", key, "--to", "alice,bob,carol,erin", "--timeout", "3s", guardian=True))["code"] == 1, "the move has not failed")

    def set_graffiti(text):
        if CONTROL:
            return show(w.pool("policy", "--graffiti", text, guardian=True))
        need(w.pool("policy", "--graffiti", text, "--draft", text + ".json")["error"] == "needs_guardian", "no draft")
        must(w.pool("sign", text + ".json", "--yes", guardian=True))
        return show(w.pool("apply", text + ".json", "--timeout", "3s"))
    first = set_graffiti("one")
    need(must(w.pool("policy"))["pool"][-1].get("graffiti") == "one", "the log lacks the policy")
    w.set_node("erin", None), time.sleep(4)
    set_graffiti("two")
    members = [NAMES[m["id"] - 1] for m in w.status()[key]["members"]]
    print(f"the first change counts, and exited {first['code']}; after the second the members are {members}")
    return first["code"] or "erin" in members


script(check, slot=1)
