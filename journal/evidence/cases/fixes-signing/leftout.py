"""The set-up of the two cases of a left-out import."""
from lib import *


def migrate_without_import(w, refresh=False):
    """SECOND, whom the log lists, import keys on v0.2.0 and upgrade. They are off while restored witnesses migrate."""
    w.found(OLD, FIRST)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    keys = w.keystores("keys", 3)
    w.admit(OLD, SECOND)
    w.take_images(OLD, FIRST)
    w.machine = ["pool", "home"] + [os.path.basename(f) for f in glob.glob(w.path("pool-guardian.vault*"))]
    for name in w.machine:
        w.copy(name, name + ".image")
    w.insist(OLD, *w.importing("keys", SECOND))
    w.deposit(*keys)
    w.await_votes(keys)
    if refresh:
        w.insist(OLD, "refresh", *keys)
        w.wait_epochs(4)
    w.upgrade(SECOND)
    w.await_votes(keys, w.epoch() + 1)
    w.stop(SECOND)
    os.remove(w.path("pool-guardian.vault.dealt-imports.json"))  # the image of that machine lacks it
    w.migrate_from_images()
    w.start(NEW, SECOND)
    w.wait_epochs(3)
    return keys


def attest(w, keys, epochs=10):
    since = w.epoch()
    until(lambda: set(keys) <= w.voted_after(since) or w.epoch() > since + epochs, 300)
    say("the keys attest" if (result := set(keys) <= w.voted_after(since)) else f"no vote for {epochs} epochs")
    return result
