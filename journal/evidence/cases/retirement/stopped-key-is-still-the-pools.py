#!/usr/bin/env python3
"""The guardian names stopped keys, which their next client runs. Exits 1 if the accounts book that client's work, or if
`pool exit --all` signs their exits."""
from lib import *


def check(w):
    keys = stop_after_images(w)
    elsewhere(w, keys)
    w.start(NEW, FIRST, ACCEPT)
    need(lambda: order(w, NEW, "migrate", *(f"--stopped={key}" for key in keys)).returncode == 0, "the pool migrates", 0)
    first = w.epoch()
    w.wait_epochs(6)
    ask(w, NEW, "status")
    is_booked = any(line.count(",") > 9 and keys[0] in line
                    for line in ask(w, NEW, "report", "--by", "validator", "--from", str(first)).stdout.splitlines())
    order(w, NEW, "exit", "--all", "--save", "exits.json")
    return int(is_booked or os.path.exists(w.path("exits.json")))


main(check)
