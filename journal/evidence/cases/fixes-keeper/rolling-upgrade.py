#!/usr/bin/env python3
"""Four operators upgrade from v0.3.0 ($SPLITKEY_V030_BIN) one by one, by the manual. Exits 1 if an attestation is missed."""
from lib import *

PREVIOUS = os.environ["SPLITKEY_V030_BIN"]


def check(w):
    w.init(PREVIOUS, FIRST)
    w.pool(PREVIOUS, "init", "--name", "pool", "--beacon", w.url, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in FIRST))
    w.serve(PREVIOUS, FIRST)
    for n in FIRST:
        shutil.copytree(PREVIOUS, w.path(n + ".bin"))
        w.start(w.path(n + ".bin"), [n])
    keys = w.create(PREVIOUS, FIRST, 64)
    need(lambda: set(keys) <= w.voted_after(0), "every key attests", 400)
    w.wait_epochs(1)
    first = w.epoch()
    for n in FIRST:
        own = w.path(n + ".bin")
        w.run(own, "splitkey", "backup", "--dir", n, n + ".backup")
        for program in os.listdir(NEW):
            shutil.copy(os.path.join(NEW, program), own + "/next")
            os.rename(own + "/next", os.path.join(own, program))
        if n == "alice":
            say(w.run(own, "splitkey", "doctor", "--dir", n, must=False).stdout)
        say(n, w.overview().get("slot"), w.run(own, "splitkey", "restart", "--dir", n).stdout)
        need(lambda: (r := w.run(own, "splitkey", "status", "--dir", n, must=False)).returncode == 0 and "uncleared" not in r.stdout, "it is well")
    w.wait_epochs(2)
    last = w.epoch()
    say(w.status("alice"))
    w.chain.send_signal(signal.SIGINT)
    w.chain.wait(30)
    def rows(name): return [r for r in map(json.loads, open(w.path("chain", name))) if r["kind"] == "attestation"]
    owed = {(r["validator"], r["slot"]) for r in rows("duties.jsonl") if first <= r["slot"] // w.slots < last}
    landed = {(r["validator"], int(r["message"]["slot"])) for r in rows("submissions.jsonl") if r["verdict"] == "accepted"}
    say(f"{len(owed - landed)} of {len(owed)} attestations are missed", sorted({slot for _, slot in owed - landed}))
    return int(bool(owed - landed))


main(check, slot=int(os.environ.get("SLOT", 4)), slots=4)
