"""Old witnesses that missed a takeover, on their current disks, answer restored members before the migration."""
from lib import *
THIRD = ["ivan", "judy", "karl", "lena"]
def check(w):
    w.found(OLD, THIRD)
    w.admit(OLD, FIRST + SECOND)
    keys = w.create(OLD, FIRST)
    w.await_votes(keys)
    w.take_images(OLD, FIRST)
    w.stop(THIRD)
    w.insist(OLD, "takeover", "--yes", "--witnesses", ",".join(SECOND))
    w.move(OLD, keys, SECOND)
    w.upgrade(FIRST + SECOND)
    w.await_votes(keys)
    w.stop(FIRST)
    w.restore(FIRST[:3])
    node = Node(w)
    node.late = True
    w.start(NEW, THIRD + FIRST[:3], "--beacon", node.url)
    return w.verdict()
main(check)
