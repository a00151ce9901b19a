#!/usr/bin/env python3
"""Alice and bob are upgraded; carol and dave still run v0.3.1. Alice, bob and carol lose their network: no peer, and no node.
A failover starts copies of alice and bob, which vote beside dave and are stopped. Then the network returns, after a reorg.
It needs root and nft, and runs in a network namespace of its own.

--control: all four are upgraded.  --v040: carol and dave run v0.4.0.
"""
from lib import *

own_network()
CUT, GUARDED = FIRST[:3], FIRST[:2]
COPIES = [name + "-copy" for name in GUARDED]
EARLIER = os.environ.get("SPLITKEY_V040_BIN", "bin-v0.4.0") if "--v040" in sys.argv else PREVIOUS


def check(w):
    node = Node(w)
    nft(f"table inet marks {{ chain out {{ type filter hook output priority -10\nmeta skgid {GROUP} ct mark set 7\n}}\n}}\n")
    w.groups = dict.fromkeys(CUT, GROUP)
    w.found(EARLIER, FIRST, flags=("--beacon", node.url))
    keys = w.create(EARLIER, FIRST, 24)
    w.await_votes(keys)
    for name in FIRST if CONTROL else GUARDED:
        w.stop([name])
        w.start(NEW, [name], "--beacon", node.url)
        time.sleep(3)
    w.await_votes(keys)
    epoch = w.epoch() + 2
    sleep_to(w.start_of(epoch) - 11.3 * w.slot)
    port = node.url.rsplit(":", 1)[1]
    nft("table inet cut { chain out { type filter hook output priority 0\n"
        f"ct mark 7 tcp sport {port} tcp flags rst accept\nct mark 7 tcp dport {port} reject with tcp reset\nct mark 7 drop\n}}\n}}\n")
    say("cut off:", *CUT)
    sleep_to(w.start_of(epoch) - 8 * w.slot)
    each(lambda name: w.start_copy(name, "--beacon", node.url), GUARDED)
    sleep_to(w.start_of(epoch) + 3.9 * w.slot)
    w.kill(COPIES)
    if not (votes := len({v for v in node.votes if v[3] == epoch})):
        raise SetUp("the copies have not voted")
    say(votes, "votes were made in epoch", epoch, "; the copies are off")
    node.reshuffled = epoch
    reconnect()
    code = w.verdict(1)
    for name in GUARDED:
        say(name, "noticed:", re.findall(r"for \S+ we had no peer", w.log(name)) or "nothing")
    return code


main(check, slot=1, slots=16)
