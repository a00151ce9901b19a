#!/usr/bin/env python3
"""Alice's beacon node is away for a moment, and her execution node is healthy. She mistypes its port, and reloads.
That must be refused. --control: the beacon node stays up."""
from nodes import *


def check(w):
    beacon = Faulty(w)
    w.init(NEW, FIRST)
    file = w.path("alice", "config.yaml")
    rest = re.sub(r"(?m)^(beacon|execution):.*\n(\s+- .*\n)*", "", open(file).read())
    def configure(execution): open(file, "w").write(f"{rest}beacon: {json.dumps([beacon.url])}\nexecution: {json.dumps([execution])}\n")
    w.pool(NEW, "init", "--name", "pool", "--beacon", w.url, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in FIRST))
    configure(w.url)
    w.serve(NEW, FIRST)
    w.start(NEW, FIRST)
    w.await_votes(w.create(NEW, FIRST, 2))
    beacon.rules = [("", "down")] * (not CONTROL)
    configure(f"http://{HOST}:{free_port()}")
    result = w.run(NEW, "splitkey", "reload", "--dir", "alice", must=False)
    beacon.rules = []
    w.wait_epochs(4)
    say("reload exits", result.returncode, result.stdout, w.status("alice"))
    return int(result.returncode == 0)


main(check, slot=1)
