#!/usr/bin/env python3
"""A dead member is replaced by one that cannot store the table, and then runs again. While it keeps its part of the leanXMSS
key, `pool status` must not say that all old shares are erased. --control: the newcomer's disk is sound."""
from lib import *


def script(n):
    n.chain(300)
    n.found(FOUR + ["erin"])
    key, = n.create(1, "--committee", ",".join(FOUR))
    n.pool("izar", "create", key, "--leaves", 512, "--width", 1, *G, must=True)
    table, = tables("dave")
    if not CONTROL:  # stands in for a full disk
        os.makedirs(table.replace("dave", "erin", 1) + ".fetched/full")
    n.kill("dave")
    n.pool("replace", "dave", "--with", "erin", *G, show=True)
    n.start("dave")
    if within(40, lambda: not tables("dave")):  # it deletes the table when it has erased its secrets
        return None
    status = n.pool("status", show=True).stdout
    if re.search(r"all have confirmed.*erased", status) and "dave" not in status:
        return "the status says that all old shares are erased and never names dave, who still holds its part"


main(script)
