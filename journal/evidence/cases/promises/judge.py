#!/usr/bin/env python3
"""judge.py FOLDER...: holds the records of run.py against the promises. It shares no code with the project. Exit 1: a play failed."""
import bisect, concurrent.futures, functools, glob, hashlib, itertools, json, math, os, random, re, subprocess, sys, yaml
from collections import Counter, defaultdict

RULES = {}
SLACK_MS = 250  # from a process's look at its clock to the recorder's, on busy cores
BEHIND_MS = 9000  # for which liar.go.txt leaves a resumed snapshot's wall clock behind
HARMLESS = {"late_block", "late_gossip", "pin", "nat", "no_finality", "reshuffle", "execution_down"}


def rule(promises):
    """A rule yields, for each case that it looks at, whether it held, and what to say if not."""
    return lambda check: RULES.setdefault(check.__name__, (promises.split(), check))


def rows(pattern):
    """Each row gets the number in its file's name as `file`. A kill may have torn the last line."""
    number = lambda path: int((re.match(r"\d+", os.path.basename(path)) or "0")[0])
    return [json.loads(line) | dict(file=number(path)) for path in glob.glob(pattern) for line in open(path) if line.endswith("\n")]


def merkle(*leaves):
    leaves = [*leaves, *[bytes(32)] * ((1 << (len(leaves) - 1).bit_length()) - len(leaves))]
    return leaves[0] if len(leaves) == 1 else merkle(*(hashlib.sha256(a + b).digest() for a, b in zip(leaves[::2], leaves[1::2])))


def leaf(text): return bytes.fromhex(text[2:]).ljust(32, b"\0") if text.startswith("0x") else int(text).to_bytes(32, "little")
def tolerated(members): return (len(members) - 1) // 3
def span(m): return int(m["source"]["epoch"]), int(m["target"]["epoch"])


def root_of(m):
    if "target" not in m:
        return merkle(*(leaf(m[k]) for k in ("slot", "proposer_index", "parent_root", "state_root", "body_root")))
    return merkle(*(leaf(m[k]) for k in ("slot", "index", "beacon_block_root")), *(merkle(leaf(m[k]["epoch"]), leaf(m[k]["root"])) for k in ("source", "target")))


def clash(a, b):
    """Whether two different messages of one kind are slashable together."""
    if "target" not in a:
        return a["slot"] == b["slot"]
    (s, t), (u, v) = span(a), span(b)
    return t == v or s < u and v < t or u < s and t < v


class Record:
    def __init__(self, folder):
        self.folder, self.notes, at = folder, {}, folder + "/record/"
        self.play, self.c, self.scenario = json.load(open(folder + "/play.json")), json.load(open(at + "cluster.json")), yaml.safe_load(open(at + "scenario.yaml"))
        for name in "faults duties submissions stores heirs blocks envelopes extras imports".split():
            setattr(self, name, rows(at + name + ".jsonl"))
        self.slots, self.tricks = {s["slot"]: s for s in rows(at + "slots.jsonl")}, rows(folder + "/tricks/*.jsonl")
        self.commands, self.run = rows(folder + "/commands.jsonl"), json.load(open(at + "run.json"))
        # A twin that stands for the original of a snapshot never runs beside it, so its operator stays honest.
        self.byzantine = {f["operator"] for f in self.faults if f["do"] in ("lie", "twin")} - set(self.play.get("honest", []))
        self.faults_of, self.generations, messages = defaultdict(list), defaultdict(list), {}
        for f in self.faults:
            self.faults_of[f["operator"]].append(f)
        for v in self.c["validators"] + self.heirs:
            self.generations[v["index"]].append(v)
        self.partials = [p for p in rows(at + "partials/*.jsonl") if p["from"] not in self.byzantine and p["message"]]
        for row in self.partials + self.submissions:
            row["message"] = messages.setdefault(repr(row["message"]), row["message"])  # so `id` tells them apart
            row["slot"] = int(row["message"]["slot"])
        self.signed = list({(s["validator"], id(s["message"]), s["signature"]): s for s in sorted(self.submissions, key=lambda s: -s["at_ms"])}.values())
        self.verify(self.signed, lambda s: self.generations[s["validator"]][0]["pubkey"])
        self.valid = [s for s in self.signed if s["valid"]]
        self.landed = {(s["kind"], s["validator"], s["slot"]): s for s in self.valid if s["at_ms"] <= self.due(s["kind"], s["slot"])}

    def start(self, slot): return self.c["genesis_ms"] + slot * self.c["slot_ms"]
    def slot_at(self, ms): return (ms - self.c["genesis_ms"]) // self.c["slot_ms"]
    def epoch(self, slot): return slot // self.c["slots_per_epoch"]
    def fork(self, epoch): return [f for f in self.c["forks"] if int(f["epoch"]) <= epoch][-1]
    def name(self, row): return f"the {row['kind']} of validator {row['validator']} in slot {row['slot'] - self.c['first_slot']}"
    def is_snapshot(self, operator): return "resumed" in self.play.get("tricks", {}).get(str(operator), ())
    def is_promised(self, v): return all(len(self.byzantine & set(g["operators"])) <= tolerated(g["operators"]) for g in self.generations[v])

    def due(self, kind, slot):
        return self.start(slot) + self.fork(self.epoch(slot))["deadline_ms"] // (2 if kind == "proposal" and self.c["ethereum_times"] else 1)

    def generation(self, validator, slot):
        return [g for g in self.generations[validator] if int(g.get("from_epoch", 0)) <= self.epoch(slot)][-1]

    def during(self, operator, kinds, begin, end):
        return [f for f in self.faults_of[operator] if f["do"] in kinds and f["from_ms"] <= end and begin < f["to_ms"]]

    def verify(self, signed, key_of):
        def line(s):
            version = self.fork(span(s["message"])[1] if s["kind"] == "attestation" else self.epoch(s["slot"]))["version"]
            domain = bytes([s["kind"] == "attestation", 0, 0, 0]) + merkle(leaf(version), leaf(self.c["genesis_validators_root"]))[:28]
            return f"{key_of(s)[2:]} {merkle(root_of(s['message']), domain).hex()} {s['signature'][2:]}\n"
        answers = subprocess.run([self.play["verify"]], input="".join(map(line, signed)), capture_output=True, text=True, check=True).stdout.split()
        for s, answer in zip(signed, answers, strict=True):
            s["valid"] = answer == "1"

    def back(self, f):
        """From when a member counts as healthy again, by the table of docs/safety.md on what events cost."""
        if f["do"] not in ("kill", "pause", "clock", "twin", "beacon_down", "bait", "fork", "syncing", "optimistic", "full_disk"):
            return f["to_ms"]
        behind = BEHIND_MS * (f["do"] == "pause" and self.is_snapshot(f["operator"]))
        began, ended = self.slot_at(f["from_ms"] - 500), self.slot_at(f["to_ms"] + behind + 1000)
        keeps_plan = f["do"] in ("kill", "pause") and f.get("disk", "intact") in ("intact", "power_loss") and self.epoch(began - 1) == self.epoch(ended + 1)
        return self.start(ended + 1 if keeps_plan else (self.epoch(ended) + 1) * self.c["slots_per_epoch"])

    @functools.cache
    def faulty(self, kind, slot, recovering):
        spared = HARMLESS | set(self.play.get("bears", {}).get(kind, []))
        return {f["operator"] for f in self.faults if f["do"] not in spared and f["from_ms"] <= self.due(kind, slot) and
                self.start(slot) < (self.back(f) if recovering else f["to_ms"])}

    def owed(self, kind, recovering=True):
        """The duties with at most f faulty members."""
        members = lambda d: self.generation(d["validator"], d["slot"])["operators"]
        excused = range(*(self.c["first_slot"] + s for s in self.play.get("may_miss", (0, 0)))) if recovering else ()
        return [d for d in self.duties if d["kind"] == kind and d["slot"] not in excused and len(self.faulty(kind, d["slot"], recovering) & set(members(d))) <= tolerated(members(d))]

    def has_landed(self, d): return self.landed.get((d["kind"], d["validator"], d["slot"]))


@rule("B7 B9 B10 B15 B16 P1 P2 P4 P6 P162")
def nothing_slashable(r):
    """A message counts if it reached the chain, or if the liars could have completed its honest partials."""
    whole, signers = defaultdict(dict), defaultdict(set)
    for p in r.partials:
        members, these = r.generation(p["validator"], p["slot"])["operators"], signers[p["validator"], id(p["message"])]
        these.add(p["from"])
        if len(these | r.byzantine & set(members)) > 2 * tolerated(members):
            whole[p["validator"], p["kind"]][id(p["message"])] = p
    for s in r.valid:
        whole[s["validator"], s["kind"]][id(s["message"])] = s
    for (validator, _), these in whole.items():
        pairs = [(a, b) for a, b in itertools.combinations(these.values(), 2) if clash(a["message"], b["message"])] if r.is_promised(validator) else []
        yield not pairs, pairs and " conflicts with ".join(map(r.name, pairs[0]))


@rule("B9 P3 P4 P8 P18")
def no_member_contradicts_itself(r):
    """On one disk it signs no conflict. Over all its disks and images, it signs one message in a slot."""
    signed = defaultdict(dict)
    for p in r.partials:
        signed[p["from"], p["validator"], p["kind"]].setdefault(id(p["message"]), p)
    for (member, _, _), these in signed.items():
        forgot = lambda a, b: any(f["do"] == "twin" or f.get("disk") in ("stale", "empty", "corrupt")
                                  for f in r.during(member, ("kill", "twin"), r.start(min(a["slot"], b["slot"])), r.start(max(a["slot"], b["slot"]) + 1)))
        pairs = [(a, b) for a, b in itertools.combinations(these.values(), 2) if clash(a["message"], b["message"]) and (a["slot"] == b["slot"] or not forgot(a, b))]
        yield not pairs, pairs and f"operator {member} signed " + " and ".join(map(r.name, pairs[0]))


@rule("B4")
def members_sign_one_value(r):
    values = defaultdict(set)
    for p in r.partials:
        values[p["kind"], p["validator"], p["slot"]].add(id(p["message"]))
    for (kind, validator, slot), these in values.items():
        members = r.generation(validator, slot)["operators"]
        forgetful = {m for m in members if r.during(m, ("kill", "twin"), r.start(slot), r.start(slot + 1))}
        yield len(these) == 1 or len((r.byzantine | forgetful) & set(members)) > tolerated(members), \
            "honest members signed different values for " + r.name(dict(kind=kind, validator=validator, slot=slot))


@rule("B5 B6 P57")
def signatures_verify(r):
    """All that reached the chain, and a sample of the honest partials, under the share of their generation."""
    for s in r.signed:
        yield s["valid"] or not r.is_promised(s["validator"]), f"{r.name(s)} reached the chain with a bad signature"
    sample = random.Random(1).sample(r.partials, min(1500, len(r.partials)))
    share_of = lambda p: (g := r.generation(p["validator"], p["slot"]))["shares"][g["operators"].index(p["from"]) if p["from"] in g["operators"] else 0]
    r.verify(sample, share_of)
    for p in sample:
        yield p["valid"], f"operator {p['from']}'s partial on {r.name(p)} is not by its share of that epoch"


@rule("B13")
def too_few_sign_nothing(r):
    for d in r.duties:
        members, begin, end = r.generation(d["validator"], d["slot"])["operators"], r.start(d["slot"]), r.start(d["slot"] + 1)
        dead = [m for m in members if m not in r.byzantine and any(f["from_ms"] < begin and end < f["to_ms"] for f in r.during(m, ("kill",), begin, end))]
        if len(dead) > tolerated(members):
            yield not r.has_landed(d), f"{r.name(d)} landed with {dead} dead"


@rule("B12 P28 P29")
def nothing_late(r):
    """The time for which a pause, a slow link, a wrong clock or a slow node holds a signature is taken off."""
    def held(operators, kinds, row):
        faults = [f for o in operators for f in r.during(o, kinds, r.start(row["slot"]), row["at_ms"])]
        return max((f.get("delay_ms") or -f.get("offset_ms", 0) or f["to_ms"] - r.due(row["kind"], row["slot"]) for f in faults), default=0)
    for s in r.submissions:
        members = r.generation(s["validator"], s["slot"])["operators"]
        if any(f["how"] != "repeat_packets" for o in members for f in r.during(o, ("lie",), s["at_ms"], s["at_ms"])) and \
                any(r.during(o, ("bait",), r.start(s["slot"]), s["at_ms"]) for o in members):
            continue  # the lab's adversary then submits old votes, and the record does not say who has submitted what
        late = s["at_ms"] - r.due(s["kind"], s["slot"]) - max(0, held(members, ("pause", "clock", "slow_node", "frozen_node", "beacon_down"), s))
        yield late <= SLACK_MS, f"{r.name(s)} reached the chain {late} ms late"
    for p in r.partials:
        late = p.get("sent_ms", p["at_ms"] - r.c["max_rtt_ms"]) - r.due(p["kind"], p["slot"]) - max(0, held((p["from"], p["file"]), ("pause", "clock", "slow"), p))
        yield late <= SLACK_MS, f"operator {p['from']}'s partial on {r.name(p)} came {late} ms late"
        yield p["at_ms"] >= r.start(p["slot"]) - 500, f"operator {p['from']}'s partial on {r.name(p)} came before its slot"


@rule("P3 P8")
def the_slot_of_a_start_is_closed(r):
    """A snapshot whose clocks stood still signs for no slot that began while it was stopped, nor before its node has answered again."""
    for f in [f for f in r.faults if f["do"] == "kill" or f["do"] == "pause" and f["to_ms"] - f["from_ms"] > 1500]:
        until = f["to_ms"]
        if r.is_snapshot(f["operator"]):
            until = max([until] + [min(g["to_ms"], until + BEHIND_MS) for g in r.during(f["operator"], ("beacon_down",), until, until)])
        first = r.slot_at(f["from_ms"]) + (f["do"] == "pause")  # what was signed before a pause may leave after it
        bad = [p for p in r.partials if p["from"] == f["operator"] and first <= p["slot"] <= r.slot_at(until) and p["at_ms"] > f["to_ms"] + r.c["max_rtt_ms"]
               and not r.during(p["file"], ("pause",), r.start(p["slot"]), p["at_ms"])]
        yield not bad, bad and f"after its {f['do']}, operator {f['operator']} signed {r.name(bad[0])}"


@rule("B8 B17 P18 P19 P20")
def fsync_comes_first(r):
    """After a kill or a power cut, the store rules out all that conflicts with the partials that peers have had from that disk."""
    for look in r.stores:
        member, floors = look["operator"], {f["validator"]: f for f in look["floors"] or ()}
        since = max((f["to_ms"] for f in r.faults_of[member] if (f["do"] == "twin" or f.get("disk") in ("stale", "empty", "corrupt")) and f["from_ms"] < look["at_ms"]), default=0)
        for p in [p for p in r.partials if p["from"] == member and since < r.start(p["slot"]) and p["at_ms"] < look["at_ms"] + r.c["max_rtt_ms"]]:
            floor = floors.get(p["validator"], dict(source=0, target=0, slot=0))
            yield floor["slot"] > p["slot"] if p["kind"] == "proposal" else floor["source"] >= span(p["message"])[0] and floor["target"] > span(p["message"])[1], \
                f"operator {member}'s store lacked {r.name(p)}"
    for p in r.partials:
        for f in r.during(p["from"], ("full_disk", "slow_disk"), r.start(p["slot"]), p["at_ms"]):
            if f["from_ms"] < r.start(p["slot"]) - 500 and p["at_ms"] < f["to_ms"]:
                yield f["do"] == "slow_disk" and p["at_ms"] >= r.start(p["slot"]) + f["delay_ms"] - 50, f"operator {p['from']} signed {r.name(p)} before its {f['do']} had synced"


@rule("P9 P10")
def votes_rest_on_own_nodes(r):
    had = defaultdict(dict)
    for i in r.imports:
        had[r.slots.get(i["slot"], {}).get("block")][i["operator"]] = i["at_ms"]
    made = {s[k] for s in r.slots.values() for k in ("block", "parent", "target")}
    for s in [s for s in r.valid if s["kind"] == "attestation" and s["slot"] in r.slots and r.is_promised(s["validator"])]:
        m, slot, members = s["message"], r.slots[s["slot"]], r.generation(s["validator"], s["slot"])["operators"]
        if not any(r.during(o, ("bait", "fork"), r.start(s["slot"] - r.c["slots_per_epoch"]), s["at_ms"]) for o in members):
            head = m["beacon_block_root"]
            yield span(m)[0] == slot["source_epoch"], f"{r.name(s)} has a wrong source"
            yield head in made and (head not in had or any(had[head].get(o, math.inf) <= s["at_ms"] for o in set(members) - r.byzantine)), \
                f"{r.name(s)} has a head that no honest member's node had"
    for p in r.partials:
        for f in r.during(p["from"], ("beacon_down", "syncing", "optimistic"), r.start(p["slot"]), p["at_ms"]):
            if f["from_ms"] < r.start(p["slot"]) and p["at_ms"] < f["to_ms"]:
                r.notes["lent partials"] = r.notes.get("lent partials", 0) + 1
                yield f["do"] == "beacon_down" and p["kind"] == "proposal", f"operator {p['from']} signed {r.name(p)} under {f['do']}"


@rule("B3 B11 P27 P30 P31 P33 P34 P36 P42")
def duties_land(r):
    """99% of each kind, and one miss is forgiven. The brief's count, which excuses no recovery, is noted."""
    for kind in "attestation", "proposal":
        owed, possible = r.owed(kind), r.owed(kind, recovering=False)
        missed = Counter(d["slot"] - r.c["first_slot"] for d in owed if not r.has_landed(d))
        r.notes[kind + "s"] = f"{len(owed) - missed.total():,} of {len(owed):,} ({sum(bool(r.has_landed(d)) for d in possible):,} of {len(possible):,})"
        if owed:
            yield missed.total() <= max(1, len(owed) / 100), f"{missed.total()} of {len(owed)} {kind}s were missed, by slot {dict(sorted(missed.items()))}"


@rule("B15 B16 P19 P20 P36 P39")
def nobody_stays_out(r):
    """In the last epoch, every honest member that is well gives partials again."""
    first = r.c["first_slot"] + r.c["slots"] - r.c["slots_per_epoch"]
    signers = {p["from"] for p in r.partials if p["slot"] >= first and p["kind"] == "attestation"}
    seated = {o for v in r.generations for o in r.generation(v, first)["operators"]}
    for member in seated - r.byzantine - set().union(*(r.faulty("attestation", s, True) for s in range(first, first + r.c["slots_per_epoch"]))):
        yield member in signers, f"operator {member} gave no partial in the last epoch"


@rule("B3 P9")
def heads_are_right(r):
    """Where 2f + 1 healthy members' nodes had the slot's block with a fifth of the wait to spare."""
    had, votes = {(i["slot"], i["operator"]): i["at_ms"] for i in r.imports}, []
    for s in filter(None, map(r.has_landed, r.owed("attestation"))):
        slot, members = r.slots[s["slot"]], r.generation(s["validator"], s["slot"])["operators"]
        limit = r.start(s["slot"]) + 0.4 * (r.due("attestation", s["slot"]) - r.start(s["slot"]))
        prompt = [o for o in set(members) - r.faulty("attestation", s["slot"], True) if had.get((s["slot"], o), math.inf) < limit]
        if slot["block"] and len(prompt) > 2 * tolerated(members):
            votes.append(s["message"]["beacon_block_root"] == slot["block"])
    r.notes["right heads"] = f"{sum(votes):,} of {len(votes):,}"
    if handed := sum(bool(i.get("gossip_ms")) for i in r.imports):
        r.notes["handed blocks"] = handed
    if votes:
        yield sum(votes) >= 0.99 * len(votes), f"only {r.notes['right heads']} have the right head"


@rule("P15 P31")
def blocks_pay_the_pool_and_are_revealed(r):
    """A leader that keeps or spoils its envelope costs that payload, and is then passed over until the others restart."""
    blocks, spoilt = {b["root"]: b for b in r.blocks}, any(t["trick"].endswith("_envelopes") for t in r.tricks)
    starts, excused = sorted({f["to_ms"] // r.c["slot_ms"] for f in r.faults if f["do"] == "kill"}), set()
    owed, revealed = {(d["validator"], d["slot"]) for d in r.owed("proposal")}, []
    for s in [s for s in r.landed.values() if s["kind"] == "proposal" and r.is_promised(s["validator"])]:
        block, recipient = blocks.get("0x" + root_of(s["message"]).hex()), r.generations[s["validator"]][0].get("fee_recipient")
        envelopes = [e for e in r.envelopes if block and e["block"] == block["root"] and not e.get("flaw")]
        if block and recipient and not block["blinded"]:
            yield all(x["fee_recipient"] == recipient for x in envelopes or [block]), f"{r.name(s)} pays another"
        members = r.generation(s["validator"], s["slot"])["operators"]
        is_disturbed = any(f.get("how") != "repeat_packets" for o in members for f in r.during(o, ("kill", "pause", "lie", "isolate"), r.start(s["slot"]), r.due("attestation", s["slot"]))
                           if f["do"] == "lie" or f["from_ms"] > r.start(s["slot"]))
        if block and block.get("bid", {}).get("self_built") and (s["validator"], s["slot"]) in owed:
            revealed.append(any(e["at_ms"] <= r.due("attestation", s["slot"]) for e in envelopes))
            life = bisect.bisect(starts, s["at_ms"] // r.c["slot_ms"] - 1)
            yield revealed[-1] or is_disturbed or spoilt and life not in excused, f"{r.name(s)} got no envelope in time"
            excused |= set() if revealed[-1] else {life}
    if revealed:
        r.notes["envelopes"] = f"{sum(revealed)} of {len(revealed)}"


@rule("P162 P183 P184")
def nobody_crashes(r):
    yield not r.run.get("crashes"), r.run.get("crashes")
    for path in glob.glob(r.folder + "/record/logs/*.log"):
        found = re.search(r"(panic|fatal error): .*", open(path, errors="replace").read())
        yield not found, found and f"{os.path.basename(path)}: {found[0]}"


@rule("P57 P140")
def commands_end_as_promised(r):
    yield len(r.commands) == len(r.play.get("commands", [])), "a command has not ended"
    for c in r.commands:
        r.notes.setdefault("commands", []).extend(c["output"].splitlines()[-1:] if c.get("note") else [])
        yield c["code"] == 0, f"`{c['run'][:60]}` in slot {c['at']} exited {c['code']}: {c['output'][-300:]}"


@rule("")
def the_play_was_played(r):
    played = Counter(t["trick"] for t in r.tricks)
    r.notes["partials"], r.notes["tricks"] = f"{len(r.partials):,}", ", ".join(f"{name} {n:,}" for name, n in sorted(played.items()))
    for name in {name for names in r.play.get("tricks", {}).values() for name in names} - {"repeats"}:
        yield played[name] > 0, f"the trick {name} was never played"
    for note in r.play.get("shows", []):
        yield r.notes.get(note), f"the record has no {note}"


def judge(folder):
    """Returns whether a play has held, its row of the table, its breaches, and each rule's cases."""
    name = os.path.basename(folder)
    if not os.path.exists(folder + "/record/run.json"):
        return False, f"| {name} | **did not run** |", [open(folder + "/devnet.log").read()[-600:]], Counter()
    r, cases, broken = Record(folder), Counter(), {}
    for rule_name, (_, check) in RULES.items():
        for held, text in check(r):
            cases[rule_name] += 1
            if not held:
                broken.setdefault(rule_name, []).append(text)
    audit = json.load(open(path)) if os.path.exists(path := folder + "/record/report.json") else dict(verdict="none")
    planted = r.play.get("breaks", [])
    known = r.play.get("known", {})
    held = set(planted) <= set(broken) if planted else set(broken) <= set(known)
    verdict = ("caught" if planted else "shows " + " ".join(known[k] for k in broken) if broken else "held") if held else "**missed**" if planted else "**broken**"
    figures = [r.notes.pop(k, "") for k in ("attestations", "proposals", "right heads", "partials")]
    notes = "; ".join(f"{k}: {', '.join(v) if isinstance(v, list) else v}" for k, v in r.notes.items() if v)
    texts = [f"`{k}`, {len(v)} times: {v[0]}" for k, v in broken.items()] + [f"the lab's audit: {x}" for x in (audit.get("reasons") or [])[:3] if not planted]
    texts += [f"the machine: {x}" for x in r.run.get("machine_stalls") or []]
    return held, f"| {name} | {verdict} | {audit['verdict']} | {' | '.join(figures)} | {notes} |", texts, Counter() if planted else cases


def main(folders):
    results = list(concurrent.futures.ProcessPoolExecutor(len(os.sched_getaffinity(0))).map(judge, folders))
    print("| Play | Verdict | The lab's audit | Attestations landed (with no recovery excused) | Blocks | Right heads | Honest partials | Notes |", "|---" * 8 + "|", sep="\n")
    print(*(row for _, row, _, _ in results), "", *(f"- {os.path.basename(f)}: {text}" for f, result in zip(folders, results) for text in result[2]), sep="\n")
    cases = sum((result[3] for result in results), Counter())
    print("\nCases: " + ", ".join(f"`{name}` {cases[name]:,}" for name in RULES) + ".")
    return not all(held for held, *_ in results)


if __name__ == "__main__":
    sys.exit(main([os.path.abspath(folder) for folder in sys.argv[1:]]))
