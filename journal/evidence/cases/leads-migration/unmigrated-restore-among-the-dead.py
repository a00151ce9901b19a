"""unmigrated-restore, where the old disks know the new members, but most operators are dead."""
from lib import *
DEAD = [f"dead{i}" for i in range(8)]
def check(w):
    w.found(OLD, FIRST)
    keys = w.create(OLD, FIRST)
    w.admit(OLD, SECOND + DEAD)
    w.stop(DEAD)
    w.await_votes(keys)
    w.take_images(OLD, FIRST)
    w.move(OLD, keys, SECOND)
    w.upgrade(FIRST + SECOND)
    w.await_votes(keys)
    w.stop(FIRST)
    w.restore(FIRST[:3])
    node = Node(w)
    node.late = True
    w.start(NEW, FIRST[:3], "--beacon", node.url)
    return w.verdict()
main(check)
