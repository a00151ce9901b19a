#!/usr/bin/env python3
"""Batches and a job beside a member with no execution node, through a revocation, a new hot key or a discard. Prints each answer."""
from orderlib import *


def test(w):
    def brief(r):
        return re.sub("(0x[0-9a-f]{4})[0-9a-f]+", r"\1", json.dumps({k: v for k, v in r.items() if v and k not in ("failures", "faults", "request", "assessment", "placement", "blamed", "operators")}))[:330]

    def do(*args):
        say(*[a for a in args if a not in GUARDIAN], "->", brief(w.pool(*args, "--timeout", "2s", check=False)))

    def job(name):
        w.serve_api("--timeout", "2s")
        say("job", name, brief(w.ended(w.api("/v1/validators", {"count": 1}, name))))
        w.stop(w.service)
    delegate = lambda: do("delegate", "--validators", 20, *GUARDIAN)
    w.bin = os.environ["SPLITKEY_V3_BIN"]  # the operators stay on v0.3.0
    w.found()
    if "--old-orders" not in sys.argv:
        w.bin = BIN
    delegate()
    w.stop(w.operators["dave"])
    blind = w.start("dave", "splitkey", "run", "--dir", "dave", "--execution", "http://127.0.0.1:%d" % free_port())
    time.sleep(5)
    job("j"), do("plan", "--validators", 2, "--batch", "a"), do("create", "--batch", "a"), do("plan", "--validators", 3), do("create")
    w.stop(blind)
    w.start_operator("dave")
    w.bin = BIN
    if "--hot-key" in sys.argv:
        do("hot-key", *GUARDIAN)
    elif "--renew" in sys.argv:
        do("delegate", "--validators", 20, "--renew", *GUARDIAN)
    elif "--open" not in sys.argv:
        do("revoke", "--all", *GUARDIAN)
    if "--draft" in sys.argv:
        do("discard", "--draft", "draft")
        say(w.run("splitkey", "pool", "sign", "draft", "--yes", *GUARDIAN, check=False))
        do("apply", "draft"), do("apply", "draft")
    if "--discard" in sys.argv:
        do("discard", *GUARDIAN), do("discard", *GUARDIAN)
    delegate()
    do("create", "--batch", "a"), do("create"), do("plan", "--validators", 2, "--batch", "a"), do("create", "--batch", "a"), job("j"), job("k")
    do("discard", *GUARDIAN), do("create", "--batch", "a"), do("resume")
    say({f[-22:]: len(json.load(open(f))) for f in glob.glob(w.path("pool/deposits/*/*.json"))})
    say(w.run("splitkey", "pool", "status", "--dir", "pool", check=False).stdout[-700:])


main(test)
