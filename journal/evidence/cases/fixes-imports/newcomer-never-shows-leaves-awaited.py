#!/usr/bin/env python3
"""Under Izar a key moves to one new member. In the new shares' first epoch no status shows `izar_leaves_awaited`, so a member
that stays restarts, as the manual allows. --control: it restarts two epochs later."""
from lib import *


def script(n):
    n.cross(FOUR + ["erin"], after=30)
    leaver, *stayers = [name for name in n.procs if tables(name)]
    [newcomer] = set(FOUR + ["erin"]) - {leaver, *stayers}
    period = n.next_period()
    within(60, lambda: (n.epoch() - period) % 8 in (2, 3), 0.2)  # the handover comes seven or eight epochs later
    n.spawn("move", "splitkey", "pool", "move", n.keys[0], "--to", ",".join([newcomer, *stayers]), *G, "--dir", "tidewell")
    first = int(need(within(90, lambda: re.search(r"we hand a validator over.* epoch=(\d+)", open(stayers[0] + ".log").read()), 0.1), "no handover")[1])
    end = first + 8 - (first - period) % 8
    say(f"the new shares sign from epoch {first}, and the next period begins in {end}; this is slot {n.slot():.1f}")
    need(5 <= end - first < 8, "the handover is at a period's edge")
    n.sleep_to(first + 2 * CONTROL, 0.6)
    said = {name: n.concerns(name) for name in [newcomer, *stayers]}
    say("the newcomer is", newcomer, said)
    n.cli(stayers[0], "status", "--can-stop", show=True)
    n.sleep_to(first + 2 * CONTROL, 1.3)
    say(f"{stayers[0]} restarts in slot {n.slot():.1f}")
    n.kill(stayers[0]), n.start(stayers[0])
    n.sleep_to(first + 4)
    say("later:", {name: n.concerns(name) for name in [newcomer, *stayers]})
    say(n.picture(first - 2, end + 3))
    slots = {int(e["signed"]["message"]["proposal_slot"]) for e in lines("extras") if e["kind"] == "proposer_preferences" and e["verdict"] == "accepted"}
    lacking = [s for s in range(first * n.slots, (end + 2) * n.slots) if s not in slots]
    say("slots with no preferences:", lacking)
    if len(lacking) > 3 * n.slots and not any("izar_leaves_awaited" in c for c in said.values()):
        return "no status warned, all four members run, and no preferences were signed until the next period"


main(script)
