"""Alice's TPM stops answering while she runs. Her status says that she goes on under plans that others confirm. Dave then dies, so each block
needs her; a block needs no plan. --control: the TPM fails just the same, but she is restarted after that."""
from lib import *


def check(w):
    alice, bob, carol, dave = w.found(4, prepare=lambda o: o.name == "alice" and o.give_tpm())
    keys = w.create(8)
    w.end(alice.tpm)
    w.await_epoch(w.epoch() + 1, 2)
    if CONTROL:
        alice.cli("restart").must()
    w.await_epoch(w.epoch() + 2, 1)
    alice.cli("status").show()
    concerns = alice.concerns()
    need("tpm_unreachable" in concerns, "her TPM answers")
    dave.kill()
    time.sleep(2)
    *_, landed, owed = w.tally(keys, 3)
    say("her concerns:", concerns)
    need(owed, "no block was owed")
    return landed < owed / 2


script(check, slot=1, slots_per_epoch=4)
