#!/usr/bin/env python3
"""Alice is upgraded; bob and carol still run v0.4.0; dave is dead. Alice's node is down for four slots, over an epoch's start.
Nobody is cut off. The rest of that epoch must land, as it does if all run either release.

--control: bob and carol are upgraded too.  --v040: nobody is.  --v031: the earlier release is v0.3.1.
"""
from lib import *

EARLIER = PREVIOUS if "--v031" in sys.argv else os.environ.get("SPLITKEY_V040_BIN", "bin-v0.4.0")


def check(w):
    node = Node(w)
    w.found(EARLIER, FIRST)
    keys = w.create(EARLIER, FIRST, 24)
    w.await_votes(keys)
    for name in FIRST[:3] if CONTROL else FIRST[:1]:
        w.stop([name])
        w.start(EARLIER if "--v040" in sys.argv else NEW, [name], *["--beacon", node.url] * (name == "alice"))
        time.sleep(3)
    w.await_votes(keys)
    w.kill(["dave"])
    epoch = w.epoch() + 2
    sleep_to(w.start_of(epoch) - 3.5 * w.slot)
    node.cut = True
    sleep_to(w.start_of(epoch) + 0.5 * w.slot)
    node.cut = False
    sleep_to(w.start_of(epoch + 2) + w.slot)
    votes = [len(w.voted_in(e)) for e in (epoch - 1, epoch, epoch + 1)]
    say("votes of 24 in the epochs before, of and after the outage's end:", votes)
    blocks = {int(s["message"]["slot"]) - epoch * w.slots for s in map(json.loads, open(w.path("chain", "submissions.jsonl"))) if s["kind"] == "proposal"}
    say("slots with our block, from that epoch's first:", [s for s in sorted(blocks) if -8 <= s < 8])
    say("alice:", re.findall(r"for \S+ we had no peer", w.log("alice")))
    say("bob's warnings:", {l.split("msg=")[1][:90] for l in w.log("bob").splitlines() if re.search("WARN|ERROR", l) and "slot " not in l})
    return int(votes[1] < 8)


main(check, slot=1, slots=8)
