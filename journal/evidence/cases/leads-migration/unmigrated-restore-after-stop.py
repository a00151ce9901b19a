"""v0.2.0 stops a key (and a takeover drops that). Before the migration, three members come back from old disks."""
from lib import *
TAKEOVER = "takeover" in sys.argv[0]
def check(w):
    w.found(OLD, SECOND if TAKEOVER else FIRST)
    if TAKEOVER: w.admit(OLD, FIRST)
    keys = w.keystores("keys", 1)
    w.deposit(*keys)
    w.insist(OLD, *w.importing("keys", FIRST))
    w.await_votes(keys)
    w.take_images(OLD, FIRST)
    height = re.search(r"ends with entry (\d+)", w.pool(OLD, "status", guardian=False, must=False).stdout)[1]
    w.insist(OLD, "stop", "keys/keystore-0.json", "--keystore-password-file", "keystore.password", "--export", "stopped.json", "--yes")
    if TAKEOVER: w.insist(OLD, "takeover", "--yes", "--witnesses", ",".join(SECOND), "--keep", height)
    w.upgrade(list(w.running))
    w.wait_epochs(3)
    w.stop(FIRST)
    w.restore(FIRST[:3])
    since = w.epoch()
    w.start(NEW, FIRST[:3])
    w.wait_epochs(8)
    return int(bool(w.voted_after(since)))
main(check)
