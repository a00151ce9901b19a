"""old-program-after-migration, where v0.3.0 has migrated the pool, and this build has run `pool migrate` again."""
from lib import *
V3 = "/tmp/splitkey-9dc43b6c-bin"
def check(w):
    w.found(OLD, FIRST)
    keys = w.create(OLD, FIRST)
    w.admit(OLD, SECOND)
    w.await_votes(keys)
    w.stop(FIRST + SECOND)
    for name in FIRST: w.copy(name, name + ".image")
    w.start(V3, FIRST + SECOND)
    w.insist(V3, "migrate")
    w.move(V3, keys, SECOND)
    w.upgrade(FIRST + SECOND[:3])
    say(w.pool(NEW, "migrate").stdout, w.pool(NEW, "log", guardian=False).stdout[-600:])
    w.stop(FIRST)
    w.restore(FIRST)
    node = Node(w)
    node.late = True
    w.start(OLD, FIRST, "--beacon", node.url)
    w.await_votes(keys)
    return w.verdict()
main(check)
