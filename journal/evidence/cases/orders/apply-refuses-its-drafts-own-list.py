#!/usr/bin/env python3
"""A list of saved exits is extended through an offline guardian. `pool apply` gets the same --save as `pool exit` did.
--control gives it no flag."""
from lib import *


def test(w):
    w.found()
    keys = w.create(2)
    w.pool("exit", keys[0], "--save", "exits.json", *GUARDIAN)
    w.pool("exit", "--all", "--save", "exits.json", "--draft", "draft.json", check=False)
    w.run("splitkey", "pool", "sign", "draft.json", "--yes", *GUARDIAN)
    r = w.pool("apply", "draft.json", *([] if CONTROL else ["--save", "exits.json"]), check=False)
    return len(json.loads(w.read("exits.json"))) != 2 and r["error"]


main(test)
