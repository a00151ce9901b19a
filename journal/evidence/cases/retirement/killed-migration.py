#!/usr/bin/env python3
"""The pool's node is stuck, and then cut off, while a stopped key votes elsewhere. Then the migration is killed again and again,
and so are the operators. Exits 1 if a bad node lets it pass, the named key signs, or the others do not."""
from lib import *


def check(w):
    w.found(OLD, FIRST)
    keys, imported = w.create(OLD, FIRST, 3), w.keystores("keys", 1)
    w.insist(OLD, *w.importing("keys", FIRST))
    w.deposit(*imported)
    w.await_votes(keys + imported)
    w.upgrade(FIRST, ACCEPT)
    elsewhere(w, imported)
    for fault in "stuck", "cut":
        node = Node(w)
        threading.Timer(4, node.stick if fault == "stuck" else lambda: setattr(node, "cut", True)).start()
        if order(w, NEW, "migrate", "--stopped", "none", "--beacon", node.url, "--execution", w.url).returncode == 0:
            return 1
    elsewhere(w, imported, "--stop")
    line = ["pool", "migrate", "--dir", "pool", "--stopped", imported[0], *w.guardian("pool")]
    for seconds in 5, 10, 13, 15, 6, 6:
        command = w.spawn(NEW, "migrate", "splitkey", *line)
        if until(lambda: command.poll() is not None, seconds) is False:
            os.killpg(command.pid, signal.SIGKILL)
        w.kill(names := random.sample(FIRST, 2))
        time.sleep(1)
        w.start(NEW, names)
    say(w.log("migrate"))
    r = show(w, NEW, *line)
    w.wait_epochs(3)
    return int(r.returncode or attest(w, keys) < 3 or attest(w, imported, 3) > 0) | w.verdict(1)


main(check)
