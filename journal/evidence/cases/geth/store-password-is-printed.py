#!/usr/bin/env python3
"""A store's URL has a password with an unescaped slash. Errors then print a part of it. The control escapes it.
The role is named localhost, since the misread URL takes it for the host."""
from lib import *
from urllib.parse import quote

SECRET_PART = "Zk3vQ9xLm27TtbWq"


def test(w):
    w.found(run=False)
    w.env["PGPORT"] = "1"  # no server is ever reached
    settings, shown = open(w.path("pool/pool.yaml")).read(), False
    for password in "/" + SECRET_PART, "1/" + SECRET_PART, "ab/" + SECRET_PART:
        url = "postgres://localhost:%s@127.0.0.1:1/staking" % (quote(password, safe="") if CONTROL else password)
        open(w.path("pool/pool.yaml"), "w").write(settings + "store: " + url + "\n")
        c = w.pool("resume").wait()
        say(password, "->", c.error["message"][:220])
        shown |= SECRET_PART in c.out + c.err
    return shown


main(test)
