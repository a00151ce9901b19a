#!/usr/bin/env python3
"""A key is refreshed while its deposit waits. Two members are rebuilt from older backups, and their execution nodes are not up yet.
The other two back up to their usual files, as their status asks. Then three old backups should bring the key back.
--released: the two have execution nodes, and run v0.3.0 (SPLITKEY_V3_BIN). --control: they have execution nodes, and run this build."""
from lib import *

OLD = "--released" in sys.argv and not CONTROL


def script(n):
    n.chain(0)
    n.found(FOUR, released=FOUR[:2] if OLD else ())
    n.pool("plan", "--validators", 1, must=True)
    n.pool("create", *G, must=True)
    key = "0x" + json.load(open("tidewell/deposits/1/deposit_data.json"))[0]["pubkey"]
    for name in FOUR:
        n.cli(name, "backup", name + ".backup", must=True, bin=RELEASED if OLD and name in FOUR[:2] else BIN)
    n.pool("refresh", "--all", *G, must=True)
    need(within(90, lambda: all("erased the shares" in open(name + ".log").read() for name in FOUR)), "no erasure")
    for name in FOUR[:2]:
        n.restore(name, bin=RELEASED if OLD else BIN, flags=() if CONTROL or OLD else ("--execution", f"http://{HOST}:{n.port()}"))
    n.await_epoch(n.epoch() + 8)
    n.cli("dave", "status", show=True)
    for name in FOUR[2:]:
        n.cli(name, "backup", name + ".backup", show=True)
    for name in "alice", "bob", "dave":
        n.restore(name)
    n.await_epoch(n.epoch() + 6)
    n.pool("resume", *G, show=True)
    if n.pool("exit", key, "--first-index", 0, "--save", "exits.json", *G, show=True).returncode:
        return "the key is lost"


main(script)
