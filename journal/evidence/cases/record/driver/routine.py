#!/usr/bin/env python3
"""routine.py NAME FOLDER: tours of a delegated key's limits, of operators that ask to stop at one moment, and of a vault that is damaged in use."""
from fleet import *


def delegation(w):
    w.found(5)
    older = w.create(1)
    records = lambda: must(w.pool("log"))["records"]

    def refused(text, *args):
        before, c = records(), w.pool(*args)
        claim(w, "P86", c["error"] == "needs_guardian" and records() == before, f"{text}: {c['error']}")
    must(w.pool("delegate", "--validators", 3, "--exits", 1, "--operators", "alice,bob,carol,dave", guardian=True))
    w.pool("revoke", "--all", "--draft", "revocation.json"), must(w.pool("sign", "revocation.json", "--yes", guardian=True))
    must(w.pool("plan", "--validators", 2, "--batch", "a", "--committee", "alice,bob,carol,dave"))
    first, again = (must(w.pool("create", "--batch", "a"))["deposits"] for _ in range(2))
    claim(w, "P82 N18", [d["novelty"] for d in first + again] == ["first", "repeat"] and first[0]["file"] == again[0]["file"], f"{first}, then {again}")
    keys = w.deposit(json.load(open(w.path(first[0]["file"]))))
    must(w.pool("delegate", "--validators", 3, "--exits", 1, "--operators", "alice,bob,carol,dave", guardian=True))  # a repeat must not refill it
    for text, count, committee in ("over its count", 2, "alice,bob,carol,dave"), ("with another operator", 1, "alice,bob,carol,erin"):
        must(w.pool("plan", "--validators", count, "--committee", committee)), refused(text, "create"), w.pool("discard", guardian=True)
    refused("a resharing", "refresh", keys[0]), refused("a fee recipient", "policy", "--fee-recipient", "0x" + "66" * 20)
    need(w.attest(keys, 60), "no votes"), refused("two exits", "exit", *keys, "--save", "two.json")
    works(w, "P86", w.pool("exit", keys[0], "--save", "one.json")), refused("a second exit", "exit", keys[1], "--save", "second.json")
    key = must(w.pool("delegations"))["delegations"][0]["key"]
    works(w, "P87", w.pool("apply", "revocation.json"))
    must(w.pool("plan", "--validators", 1, "--committee", "alice,bob,carol,dave")), refused("after the revocation", "create")
    listed = str(must(w.pool("delegations", key)))
    claim(w, "P88", keys[0] in listed and older[0] not in listed, "the revoked key's exit is listed")


def absences(w):
    """Four operators have nearly all validators, so that a block seldom keeps one of the other six from a yes."""
    others = w.found(10)[4:]
    committees = [{o.name for o in others[i:i + 4]} for i in (0, 2)] + [{o.name for o in others[:2] + others[4:]}]
    w.create(120, "--committee", "alice,bob,carol,dave")
    keys = [key for members in committees for key in w.create(1, "--committee", ",".join(members))]
    need(w.attest(keys, 90), "no votes")
    waves = [{o["name"] for o in wave["operators"]} for wave in must(w.pool("waves", "--read-only"))["waves"]]
    claim(w, "N15", sum(map(len, waves)) == 10 and all(len(wave & c) <= 1 for wave in waves for c in committees), f"{len(waves)} waves")
    ask = lambda o, *flags: o.cli("status", "--can-stop", "--for", "5m", *flags)["code"] == 0
    rounds = []
    for _ in range(30):
        with ThreadPoolExecutor(len(others)) as pool:
            rounds.append([o for o, yes in zip(others, pool.map(ask, others)) if yes])
        each(lambda o: o.cli("status", "--cancel-stop"), rounds[-1]), time.sleep(1)
    claim(w, "P140 N8", max(map(len, rounds)) == 1, f"of six fellows that ask at once, so many hear yes: {[len(r) for r in rounds]}")
    holder, *fellows = others
    need(until(lambda: ask(holder), 40, 1), "no yes"), holder.kill(), holder.start(), w.await_epoch(w.epoch() + 3)
    claim(w, "P140 N8", not until(lambda: any(ask(o, "--dry-run") for o in fellows), 10), "a reservation outlasts a kill")
    holder.stop(), holder.start()
    claim(w, "P140 N8", until(lambda: any(ask(o, "--dry-run") for o in fellows), 40), "and ends with the stop")


def vaults(w):
    alice, bob, *_ = w.found(4)
    keys, vault = w.create(6), w.path("alice/keys.vault")
    need(w.attest(keys, 60), "no votes")
    works(w, "P141 N16", alice.cli("doctor"))

    def flip():
        data = bytearray(open(vault, "rb").read())
        data[len(data) // 2] ^= 1
        open(vault, "r+b").write(data)
    for text, damage in ("removed", lambda: os.remove(vault)), ("cut", lambda: os.truncate(vault, os.path.getsize(vault) // 2)), ("changed in one bit", flip):
        damage()
        is_mended = until(lambda: len((c := alice.cli("validators"))["doc"] or ()) == len(keys) and c["code"] == 0, 90, 2)
        alice.kill(), alice.start(), w.await_epoch(w.epoch() + 2), bob.kill()
        claim(w, "B17 N17", is_mended and w.attest(keys, 30), f"a vault that is {text} is mended, and signs after a kill"), bob.start(), w.await_epoch(w.epoch() + 2)
    unslashed(w, "B7")


if __name__ == "__main__":
    tour(globals(), dict(delegation=dict(slot=1), vaults=dict(slot=1, slots_per_epoch=3)))
