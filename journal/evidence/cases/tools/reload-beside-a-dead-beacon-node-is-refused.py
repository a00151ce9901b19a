#!/usr/bin/env python3
"""Alice's only beacon node dies, and her execution node lives on. She lists a healthy beacon node and a healthy execution node as
fallbacks, and reloads. That should be taken. --control leaves the first beacon node alive. --restart uses `splitkey restart`.
--beacon-only adds no execution node."""
from nodes import *


def check(w):
    beacon, execution = Faulty(w), Faulty(w)
    w.init(NEW, FIRST)
    file = w.path("alice", "config.yaml")
    rest = re.sub(r"(?m)^(beacon|execution):.*\n(\s+- .*\n)*", "", open(file).read())
    def configure(beacons, executions): open(file, "w").write(f"{rest}beacon: {json.dumps(beacons)}\nexecution: {json.dumps(executions)}\n")
    w.pool(NEW, "init", "--name", "pool", "--beacon", w.url, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in FIRST))
    configure([beacon.url], [execution.url])
    w.serve(NEW, FIRST)
    w.start(NEW, FIRST)
    w.await_votes(keys := w.create(NEW, FIRST, 4))
    w.kill(["dave"])
    if not CONTROL:
        beacon.rules = [("", "down")]
    w.wait_epochs(2)
    configure([beacon.url, w.url], [execution.url] + [w.url] * ("--beacon-only" not in sys.argv))
    verb = "restart" if "--restart" in sys.argv else "reload"
    for _ in range(2):
        result = w.run(NEW, "splitkey", verb, "--dir", "alice", must=False)
        say(verb, "exits", result.returncode, result.stdout)
        w.wait_epochs(3)
    epoch = w.epoch()
    w.wait_epochs(4)
    say(f"{len(w.voted_after(epoch))} of {len(keys)} validators attest")
    return int(result.returncode != 0)


main(check)
