#!/usr/bin/env python3
"""Auto-replace unseats Dave. He returns, gets a new seat, and is unseated again after the pause. Carol then dies, and must
keep her seat for a whole pause. --control: Dave dies only the second time."""
from lib import *

PAUSE = 70


def check(w):
    _, _, carol, dave, *_ = w.found(6)
    must(w.pool("rule", "--spares", "erin,frank", "--after", "5s", "--pause", f"{PAUSE}s", guardian=True))
    need(w.start_server("--mend", "--timeout", "3s"), "no service")
    replacements = lambda: [e for e in must(w.pool("log"))["entries"] if e["kind"] != "switches" and not e.get("signed_by") and not e.get("void")]

    def seat(committee):
        need(until(lambda: w.pool("resume")["code"] == 0, 60, 2), "the folder stays busy")
        return w.create(1, "--committee", committee)

    def unseat(operator):
        """Returns the second of the replacement's record, or None."""
        before = len(replacements())
        operator.kill()
        new = until(lambda: replacements()[before:], 35, 1)
        print(operator.name, [(e["time"], e["summary"]) for e in new] or "keeps the seat")
        time.sleep(12), operator.start()
        return new[0]["epoch"] * w.slot * w.per_epoch if new else None
    first = 0
    if not CONTROL:
        need(w.attest(seat("alice,bob,carol,dave"), 60), "no votes")
        first = need(unseat(dave), "Dave was not replaced")
    need(w.attest(seat("alice,bob,dave,erin") + seat("alice,bob,carol,erin"), 60), "no votes")
    time.sleep(max(0, w.genesis + first + PAUSE - time.time()))
    second, third = need(unseat(dave), "Dave was not replaced"), unseat(carol)
    if third:
        print(f"two operators were replaced {third - second} s apart, under a pause of {PAUSE} s")
    return third and third - second < PAUSE - 4


script(check, slot=1)
