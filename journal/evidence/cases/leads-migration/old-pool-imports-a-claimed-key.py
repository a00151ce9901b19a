"""A pool on v0.2.0 imports keys that a pool on this release has claimed, while that pool's members are down. In the control they run."""
from lib import *
def check(w):
    w.found(NEW, FIRST)
    keys = w.keystores("keys", 4)
    w.copy("keys", "again")
    w.deposit(*keys)
    w.insist(NEW, *w.importing("keys", FIRST))
    w.await_votes(keys)
    away = [] if CONTROL else FIRST
    w.stop(away)
    w.use_home("owner")
    node = Node(w)
    w.found(OLD, SECOND, dir="other", flags=("--beacon", node.url))
    say(w.pool(OLD, *w.importing("again", SECOND), dir="other", must=False).stdout)
    w.wait_epochs(10)
    node.late = True
    w.start(NEW, away)
    return w.verdict(8)
main(check)
