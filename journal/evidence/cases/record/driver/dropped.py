#!/usr/bin/env python3
"""dropped.py FOLDER: an import is cut off between its shares and its switch, and stopped. A second pool then gives the key to the same members."""
from tours import *

DROPPED = "dropped the pending shares"


def tour(w):
    alice, bob, carol, dave = members = w.found(4)
    guardian = "--guardian", "other.vault", "--guardian-password-file", "guardian.password"
    other = lambda *args: w.pool(*args, *guardian, dir="other")
    must(other("init", "--name", "other", "--beacon", w.node("fallback"), "--delay", "3s", "--withdrawal-address", WITHDRAWAL, "--fee-recipient", FEES,
               *(o.name + "/record.json" for o in members)))
    each(lambda o: must(o.cli("serve", "other/definition.json")), members)
    file, key = w.new_keystore()
    w.ask("/lab/validators", [key])

    def cut(process, did):
        until(lambda: re.search("new entry.*import", alice.log()), 60, 0.05), w.set_node("pool", "drop_tx")
        w.await_epoch(w.epoch() + 4), send(process, signal.SIGKILL)
    w.pool("import", file, *KEYSTORE, "--no-history", guardian=True, meddle=cut)
    dealt = w.epoch()
    w.set_node("pool", None), must(bob.cli("backup", "bob.backup")), w.await_epoch(dealt + 3)
    claim(w, "P53 B17", not any(DROPPED in o.log() for o in members), "no share goes before the stop")
    dave.kill()
    works(w, "P55", w.pool("stop", file, *KEYSTORE, "--export", "history.json", "--yes", guardian=True))
    claim(w, "P56", until(lambda: all(DROPPED in o.log() for o in members[:3]), 20) and w.epoch() < dealt + 15, f"three members have dropped theirs after {w.epoch() - dealt} epochs")
    bob.kill(), shutil.rmtree(w.path("bob")), must(bob.cli("restore", "bob.backup")), bob.start(), dave.start()
    claim(w, "P56 P148", until(lambda: bob.log().count(DROPPED) == 2 and DROPPED in dave.log(), 30), "so do one that was dead, and one that is restored")
    claim(w, "P53", not [s for s in w.submitted() if s["kind"] == "attestations"], "the first pool has never voted")
    works(w, "P54", other("import", file, *KEYSTORE, "--no-history"))
    need(w.attest([key], 90), "no votes"), alice.kill()
    claim(w, "P54", w.attest([key], 30), "the second pool votes, with those two"), unslashed(w, "P54 P72")


world = World(sys.argv[1], slot=1, slots_per_epoch=4)
try:
    tour(world)
finally:
    world.close()
