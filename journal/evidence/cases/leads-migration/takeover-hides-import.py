"""A takeover drops an import of v0.2.0, and the keys go to other members. The first ones return, and the pool migrates."""
from lib import *
THIRD = ["ivan", "judy", "karl", "lena"]
def check(w):
    w.found(OLD, FIRST)
    w.admit(OLD, THIRD)
    keys = w.keystores("keys", 4)
    w.copy("keys", "again")
    w.deposit(*keys)
    w.take_images(OLD, THIRD)
    w.copy("pool", "pool.image")
    w.insist(OLD, *w.importing("keys", FIRST))
    w.await_votes(keys)
    w.stop(FIRST)
    w.stop(THIRD)
    w.restore(THIRD + ["pool"])
    w.start(OLD, THIRD)
    w.insist(OLD, "takeover", "--yes", "--witnesses", ",".join(THIRD))
    w.use_home("owner")
    r = w.pool(OLD, *w.importing("again", THIRD), must=False)
    if r.returncode:
        say(r.stdout)
        open(w.path("risked"), "w").write("\n".join(keys) + "\n")
        w.insist(OLD, *w.importing("again", THIRD), "--risk-slashing", "risked")
    w.await_votes(keys)
    w.upgrade(THIRD)
    node = Node(w)
    node.late = True
    w.start(NEW, FIRST, "--beacon", node.url)
    w.wait_epochs(5)
    say(w.migrate(*(word for key in keys for word in ("--accept", key))).stdout)
    return w.verdict()
main(check)
