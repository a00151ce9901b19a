"""Draws the scenarios under Izar. Each play returns its scenario, and what its runner needs beside that."""
import json, random, re, time

ALL = [1, 2, 3, 4]


class Play:
    def __init__(self, name, seed, reaches, width=0, liar=True, **keys):
        self.name, self.r, self.reaches, self.honest = name, random.Random(f"{name} {seed}"), reaches, ALL[:4 - liar]
        self.env, self.release, self.first_start, self.breaks, self.meddle = dict(IZAR_WIDTH=str(width)), {}, {}, None, None
        self.tricks = {}
        self.scenario = dict(name=name, seed=seed, validators=2, operators=4, committee_sizes={4: 1}, slots=120, slot_ms=2000, slots_per_epoch=2,
                             deadline_ms=1900, block_kb=8, own_blocks=True, proposal_share=0.5, builder_share=0.5, listed_builders=1,
                             gloas_epoch=0, heze_epoch=0, izar_epoch=0, events=[]) | keys
        for how in ("false_words", "false_history") * liar:
            self.event(0, 0, [4], "lie", how=how)

    def event(self, at, length, who, do, **more):
        self.scenario["events"].append({"at": round(at, 3), "do": do} | ({"who": {"ids": who}} if who else {}) | ({"for": round(length, 3)} if length else {}) | more)

    def has_tricks(self, who, *names):
        """Those of ../liar.go.txt."""
        self.release[who], self.tricks[who] = ["faulty"], names

    def restore(self, at, who):
        """v0.3.1 reads no store of this release, so it comes back with an empty one."""
        for o in who:
            disk = self.r.choice([dict(disk="stale", stale_slots=self.r.choice([1, 3, 9, 25])), dict(disk="stale", stale_slots=12), dict(disk="empty"),
                                  dict(disk="empty"), dict(disk="corrupt"), dict(disk="power_loss")])
            disk = dict(disk="empty") if self.release.get(o, [])[-2:] == ["new", "old"] else disk
            self.event(at + self.r.uniform(0, 0.1), self.r.uniform(0.15, 0.4), [o], "kill", **disk)

    def turns(self, first, length):
        """Each turn's slot, and the honest members in a new order."""
        return ((slot, self.r.sample(self.honest, 3)) for slot in range(first, self.scenario["slots"] - length, length))

    def one_of(self, *acts): self.r.choice(acts)()


class Meddler:
    """Acts on the folders while the scenario runs, and writes what it sees to seen.json. Its judge returns what leaves.judge does."""

    def __init__(self, play, record): self.p, self.record, self.c, self.seen = play, record, json.load(open(record + "/cluster.json")), {}

    def now(self): return (time.time() * 1000 - self.c["genesis_ms"]) / self.c["slot_ms"] - self.c["first_slot"]

    def at(self, slot): time.sleep(max(0, slot - self.now()) * self.c["slot_ms"] / 1000)

    def of(self, who, name=""): return f"{self.record}/operators/{who}{name}"

    def setting(self, who, name): return re.search(f"(?m)^{name}: (.*)", open(self.of(who, "/config.yaml")).read())[1]

    def run(self):
        self.act()
        json.dump(self.seen, open(self.record + "/seen.json", "w"))


def forgetting(p, pairs_from, come_back=lambda turn, who: who):
    """Two members sign beside the liar while the third is cut off. Then one or both forget it."""
    for turn, (slot, (a, b, c)) in enumerate(p.turns(3, 11)):
        p.event(slot, 3, [c], "isolate")
        p.restore(slot + 3 + p.r.random(), come_back(turn, p.r.choice([[a, b], [a, b], [a]]) if slot > pairs_from else [a]))
        p.one_of(lambda: p.event(slot + 4, 2, ALL, "bait", **{"with": p.r.choice(["proposal", "double", "surround"])}),
                 lambda: p.event(slot + 3, 4, [p.r.choice([b, c])], "slow", delay_ms=p.r.choice([300, 900, 2500])),
                 lambda: p.event(slot + 8.3, p.r.uniform(0.6, 1.5), [p.r.choice([a, c])], "pause"),
                 lambda: 4 in p.honest or p.event(slot + 7, 2, [4], "lie", how=p.r.choice(["equivocate", "withhold", "replay", "stall", "garbage"])), lambda: 0)
    return p


def reserves(seed, name="reserves", **keys):
    return forgetting(Play(name, seed, ["by words", "by certificates", "false words"], width=9, **keys), 14)


def narrow(seed):
    """Ethereum's own layout: one leaf a period, which is a reserve from its seventh."""
    p = Play("narrow", seed, ["by words", "false words"], width=1, slots_per_epoch=1, validators=3, proposal_share=0.2)
    return forgetting(p, 56)


def flips(seed, name="flips", liar=True):
    """In every third turn members come back as v0.3.1, after they have pledged their reserves. In the next they upgrade again."""
    p = Play(name, seed, ["by words", "partials of v0.3.1", "a certificate takes three pledges"], width=9, liar=liar)
    p.release = {who: ["new"] for who in p.honest}

    def come_back(turn, who):
        who = [o for o in p.honest if p.release[o][-1] == "old"] or who
        for o in who:
            p.release[o].append("old" if turn % 3 == 2 else "new")
        return who
    return forgetting(p, 25, come_back)


def beside_old(seed):
    """One member stays on v0.3.1."""
    p = forgetting(Play("beside-old", seed, ["by words", "partials of v0.3.1", "false words"], width=9), 60)
    p.release = {3: ["old"]}
    return p


def notes(seed, name="notes"):
    """One member is rolled back for a moment while another is cut off. So no word comes, and only its note gives it a leaf."""
    p = Play(name, seed, ["by note", "snapshots"], width=12, slot_ms=3000, slots=82, slots_per_epoch=4, validators=4, proposal_share=0.6)
    p.env["IZAR_SNAPSHOTS"] = "1"
    for turn, (slot, (a, b, c)) in enumerate(p.turns(2, 5)):
        at, length = [(0.1, 1.3), (0.1, 1.3), (0.7, 0.8)][turn % 3]
        p.event(slot + at, length, [a], "pause"), p.event(slot, 3, [c], "isolate")
    return p


def snapshots(seed):
    """Each stall is a resumed snapshot. It begins just after a slot's block, and mostly ends in the next slot."""
    p = Play("snapshots", seed, ["snapshots"], width=12, slot_ms=3000, slots=82, slots_per_epoch=4, validators=4, proposal_share=0.6)
    p.env["IZAR_SNAPSHOTS"] = "1"
    for slot, (a, b, c) in p.turns(2, 5):
        at, length = p.r.choice([(0.1, 0.52), (0.1, 0.52), (0.15, 1.3), (0.7, 0.8), (0.7, 0.8), (0.9, 0.65), (0.5, 1.7)])
        p.event(slot + at + p.r.uniform(0, 0.05), length, p.r.choice([[a], [a], [a], [a, b]]), "pause")
        p.one_of(lambda: p.event(slot - 1, 4, [c], "isolate"), lambda: p.event(slot - 1, 2, [c], "isolate"), lambda: p.restore(slot + 2.2, [a]),
                 lambda: p.event(slot - p.r.choice([0.1, 0.9]), 0, None, "reshuffle"), lambda: p.event(slot, 3, ALL, "bait", **{"with": "proposal"}),
                 lambda: p.event(slot - 1, 2, [a], "frozen_node", freeze_ms=2600), lambda: 0)
    return p


def loans(seed, name="loans"):
    """Members lend, and their clocks fall back by steps that are too small for a start, as a snapshot's stand still."""
    p = Play(name, seed, ["a loan takes two answers", "snapshots"], width=12, slot_ms=3000, slots=82, slots_per_epoch=4, validators=4, proposal_share=0.7)
    p.env["IZAR_SNAPSHOTS"] = "1"
    for slot, (a, b, c) in p.turns(3, 6):
        who = p.r.choice([[a], [a], [a, b]])
        p.one_of(lambda: p.event(slot, 4, who, "frozen_node", freeze_ms=2600), lambda: p.event(slot - 0.3, 4, who, "beacon_down"))
        p.one_of(lambda: [p.event(slot + 0.5 + i * 0.7, 3.5 - i * 0.7, [a], "clock", offset_ms=-450) for i in range(3)],
                 lambda: p.event(slot + 1.3, p.r.uniform(0.55, 1.2), [a], "pause"), lambda: p.restore(slot + 1.5, [a]),
                 lambda: p.event(slot + 1, 2, [a], "slow", delay_ms=1200), lambda: p.event(slot + 1, 2, [c], "isolate"),
                 lambda: p.event(slot, 4, [c, 4], "bait", **{"with": "proposal"}), lambda: 0)
    return p


def resumed(seed):
    """Member 1 is stopped while a twin signs on as its original. It wakes with both clocks where they stood, often with a silent node."""
    p = Play("resumed", seed, ["partials of originals", "a loan takes two answers"], width=12, liar=False, slot_ms=3000, slots=82, slots_per_epoch=4,
             validators=3, proposal_share=0.7)
    p.event(0, 0, [4], "lie", how="repeat_packets")  # the lab's adversary would take a twin for an accomplice, and tell it nothing
    p.has_tricks(1, "resumed"), p.has_tricks(4, "guarantees", "lists", "questions", "clocks", "fuzz")
    for slot, _ in p.turns(2, 16):
        p.event(slot + p.r.uniform(0.7, 0.95), 7.5, [1], "pause"), p.event(slot + 1.7, 5.7, [1], "twin")
        p.one_of(lambda: p.event(slot + 7.5, 3, [1], "beacon_down"), lambda: p.event(slot + 8, 3, [1], "frozen_node", freeze_ms=2600), lambda: 0)
        p.one_of(lambda: p.event(slot + 5, 3, [p.r.choice([2, 3])], "isolate"), lambda: p.event(slot + 8, 3, ALL, "bait", **{"with": "proposal"}))
        p.event(slot + 12.7, 3, [p.r.choice([2, 3])], "beacon_down")
    return p


def clocks(seed, name="clocks"):
    """Just after a period has begun, a member comes back with no store and a clock from before it. Its node's clock has no say,
    and no block shows the time. So only its peers' clocks keep it from the leaves that it has just used."""
    p = Play(name, seed, ["wrong starts"], width=24, proposal_share=1, own_blocks=False, empty_share=1, slots=116, slots_per_epoch=4)
    p.first_start = dict.fromkeys(p.honest, """sed -i '/^beacon:/s/$/#clock=off/' "$3/config.yaml\"""")
    p.release = {who: ["new"] for who in p.honest}
    for slot, a in zip((32, 64, 96), p.r.sample(p.honest, 3)):
        back = p.r.uniform(0.5, 1.4)
        p.event(slot + back, 0.2, [a], "kill", disk="empty")
        p.event(slot + back + 0.1, 14, [a], "clock", offset_ms=-6000)
    return p


def crossing(seed):
    """Many committees cross the fork beside a liar. Members come back under Izar with disks from Heze."""
    p = Play("crossing", seed, ["landed proposals", "landed attestations"], validators=40, operators=8, slots=76, slot_ms=3000, deadline_ms=2800,
             slots_per_epoch=8, izar_epoch=2, proposal_share=0.7, sync_committee=4, aggregation=True, blobs=1, network=dict(rtt_ms=[[4, 60], [60, 4]], jitter_ms=10))
    p.event(0, 0, [4], "lie", how="mixed")
    p.has_tricks(4, "votes", "fuzz", "clocks", "views", "echoes", "distances", "questions")
    p.honest = [1, 2, 3, 5, 6, 7, 8]
    for slot, (a, b, c) in p.turns(4, 11):
        p.event(slot + p.r.random(), 0.3, [a], "kill", disk="stale", stale_slots=slot)
        p.one_of(lambda: p.event(slot + 5, 2, [b], "isolate"), lambda: p.event(slot + 5.3, 1.2, [b], "pause"), lambda: p.event(slot + 5, 2, [b], "slow", delay_ms=700))
        p.event(slot + 1, 2, [a, c, 4], "bait", **{"with": p.r.choice(["double", "surround"])})
    return p


def steady(seed):
    """At most one member is faulty at a time, so every duty must land. Another is on v0.3.1."""
    p = Play("steady", seed, ["all landed", "partials of v0.3.1"], liar=False, validators=16, slots=76, slot_ms=3000, deadline_ms=2800, slots_per_epoch=8,
             izar_epoch=1, network=dict(rtt_ms=[[4, 60], [60, 4]], jitter_ms=10))
    p.release = {p.r.choice([1, 2, 3]): ["old"]}
    for slot, _ in p.turns(2, 5):
        p.one_of(lambda: p.event(slot, 4, [4], "lie", how=p.r.choice(["false_words", "mixed", "bad_partial", "equivocate", "withhold", "garbage"])),
                 lambda: p.restore(slot + p.r.random(), [4]), lambda: p.event(slot + p.r.random(), 2, [4], "pause"),
                 lambda: p.event(slot, 3, [4], "isolate"), lambda: p.event(slot, 3, [4], "slow", delay_ms=800))
    return p


def planted(play, bug, breaks):
    """The play with a bug in each honest member. The checker must name that rule."""
    def draw(seed):
        p = play(seed, name="planted-" + bug)
        p.env["IZAR_PLANT"], p.breaks, p.release = bug, breaks, {who: ["faulty"] for who in p.release}
        return p
    return draw


PLAYS = [reserves, narrow, flips, lambda seed: flips(seed, "flips-no-liar", liar=False), beside_old, notes, snapshots, loans, resumed, clocks, crossing, steady,
         planted(reserves, "one-word", "one use of a leaf"), planted(reserves, "one-certificate", "a used leaf is never offered again"),
         planted(notes, "booked-lane", "a used leaf is never offered again"),
         planted(loans, "one-answer", "a loan takes two answers"), planted(clocks, "own-clock", "a used leaf is never offered again")]
