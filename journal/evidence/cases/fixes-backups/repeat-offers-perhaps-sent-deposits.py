#!/usr/bin/env python3
"""The pool's folder goes back to a backup from before two keys, whose deposits a customer has. The next `pool create --json` sets
those apart as perhaps sent. Its answer is lost, and a script repeats it. --control: the folder does not go back."""
from orderlib import *


def test(w):
    w.found()
    shutil.copytree(w.path("pool"), w.path("backup"))
    w.create(2, deposit=False)
    if not CONTROL:
        shutil.rmtree(w.path("pool")), os.rename(w.path("backup"), w.path("pool"))
    w.pool("plan", "--validators", 1)
    lost, repeat = (w.pool("create", *GUARDIAN) for _ in range(2))
    for answer in lost, repeat:
        say(re.sub("(0x[0-9a-f]{6})[0-9a-f]+", r"\1", json.dumps(answer)))
    if set(repeat["validators"]) != set(lost["validators"]):
        return "the first answer has %d validators to deposit, and its repeat %d" % (len(lost["validators"]), len(repeat["validators"]))


main(test)
