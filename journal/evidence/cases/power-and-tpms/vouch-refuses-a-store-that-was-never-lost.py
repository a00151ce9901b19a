"""Four members run `splitkey restart` while new keys are dealt and await finality. Later the chain stops justifying, those validators
become active, and all members reboot over an epoch's start. No store was ever lost, so a vouch must free all validators.
--control: nobody restarts during the creation."""
from lib import *


def check(w):
    ops = w.found(4, prepare=w.give_node)
    w.create(4)
    made, saved = [], lambda: [os.path.getmtime(o.path("keys.vault")) for o in ops]
    making, before = threading.Thread(target=lambda: made.extend(w.make(4))), saved()
    making.start()
    until(lambda: all(a != b for a, b in zip(saved(), before)), 60, 0.05)
    time.sleep(2)
    if not CONTROL:
        each(lambda o: o.cli("restart").must(), ops)
    making.join()
    need(made, "no keys were made")
    w.stand()
    need(w.voted(w.epoch() + 1) >= 3, "they do not attest without finality")
    w.await_epoch(w.epoch() + 1, 1)
    w.deposit(made)
    time.sleep(3)
    each(Operator.kill, ops)
    w.await_epoch(w.epoch() + 1, 0.2)
    each(Operator.start, ops)
    need(w.voted(w.epoch() + 2) == 0, "they are not locked out")
    refused = [o.name for o in ops if o.vouch().show(1).code]
    if refused:
        w.pool("vouch", "--yes", guardian=True).show(4)
    after = max(w.voted(w.epoch() + 2), w.voted(w.epoch()))
    say("refused by", refused)
    return refused or after < 8


script(check, slot=1, slots_per_epoch=4)
