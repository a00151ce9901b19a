"""Restored witnesses have lost the revocation of a hot key. After the migration, its thief tries each command that needs no guardian."""
from lib import *
def check(w):
    w.found(OLD, FIRST)
    keys = w.create(OLD, FIRST, 1)
    w.take_images(OLD, FIRST)
    w.copy("pool", "second")
    shutil.copy(w.path("pool-guardian.vault"), w.path("second-guardian.vault"))
    w.pool(OLD, "hot-key", dir="second")
    w.copy("pool", "thief")
    w.stop(FIRST)
    w.restore(FIRST)
    w.start(NEW, FIRST)
    w.migrate()
    w.wait_epochs(2)
    entries = w.log("alice").count("has a new entry")
    for command in ["payer"], ["resume"], ["plan", "--validators", "1"], ["create"], ["discard"], ["refresh", "--all"], ["exit", keys[0], "--yes"]:
        w.pool(NEW, *command, dir="thief", guardian=False, must=False)
    w.await_votes(keys)
    return int(w.log("alice").count("has a new entry") != entries)
main(check)
