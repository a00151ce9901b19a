"""`pool stop` in a second pool exports a history for a key that an unclaimed import of v0.2.0 still signs."""
from lib import *
def check(w):
    w.found(OLD, FIRST)
    keys = w.keystores("keys", 1)
    w.copy("keys", "owners-keys")
    w.deposit(*keys)
    w.insist(OLD, *w.importing("keys", FIRST))
    w.await_votes(keys)
    w.upgrade(FIRST)
    w.migrate()
    w.use_home("owner")
    w.found(NEW, SECOND, dir="other")
    say(w.pool(NEW, *w.importing("owners-keys", SECOND), dir="other", must=False).stdout)
    r = w.pool(NEW, "stop", "owners-keys/keystore-0.json", "--keystore-password-file", "keystore.password", "--export", "stopped.json", "--yes", dir="other", must=False)
    say(r.stdout)
    w.await_votes(keys)
    return int(r.returncode == 0 and os.path.exists(w.path("stopped.json")) and keys[0] in open(w.path("stopped.json")).read())
main(check)
