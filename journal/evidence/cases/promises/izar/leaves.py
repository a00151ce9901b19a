#!/usr/bin/env python3
"""leaves.py RECORD...: judges the record of a run under Izar. Exits 1 on a breach.

It is written from docs/post-quantum.md and docs/safety.md, and reads neither the audit's report nor the chain's verdicts.
Each rule yields a text for a breach, and None for a case that held.
"""
import collections, glob, json, random, re, sys, types
import frames, xmss
from frames import ANSWER, COINS, PARTIALS, QUESTION, RESERVE_WORD, WORD

LANES, PERIOD, LIFE, AT_HAND = ["proposal", "envelope", "preferences", "auth"], 8, 8, 6
RULES = {}


def rule(name): return lambda check: RULES.setdefault(name, check)


def unhex(text): return bytes.fromhex(text.removeprefix("0x"))


class Record:
    def __init__(self, folder):
        self.folder, self.c = folder, json.load(open(folder + "/cluster.json"))
        self.faults, self.keys = self.rows("faults.jsonl"), {k["validator"]: k for k in self.rows("xmss_keys.jsonl")}
        self.liars = {f["operator"] for f in self.faults if f["do"] == "lie"}  # a twin stands for the original of a snapshot
        self.members = {v["index"]: set(v["operators"]) for v in self.c["validators"]}
        self.seated = {}  # the first slot of each newcomer
        for heir in self.rows("heirs.jsonl"):
            self.seated |= {(heir["index"], who): int(heir["from_epoch"]) * self.c["slots_per_epoch"] for who in set(heir["operators"]) - self.members[heir["index"]]}
            self.members[heir["index"]] |= set(heir["operators"])
        self.processes = [p for p in frames.processes(folder) if p.who not in self.liars]
        self.snapshots = {int(path.split("/")[-1].split(".")[0]): [tuple(map(int, line.split())) for line in open(path)]
                          for path in glob.glob(folder + "/operators/*.snapshots")}
        self.uses = sorted((types.SimpleNamespace(
            at=u["at_ms"], who=u["from"], slot=int(u["slot"]), kind=next(k for k in ["attestation"] + LANES[::-1] if k in u["kind"]),
            use=(u["validator"], u["leaf"], unhex(u["signing_root"]), unhex(u["randomizer"])))
            for u in self.rows("uses/*.jsonl") if u["from"] not in self.liars), key=lambda u: u.at)
        self.uses = list({(u.who, u.slot, u.use): u for u in reversed(self.uses)}.values())[::-1]  # one for all receivers
        self.signers = collections.defaultdict(set)
        for u in self.uses:
            self.signers[u.use].add(u.who)
        self.izar = next(int(f["epoch"]) for f in self.c["forks"] if f["name"].lower() == "izar") * self.c["slots_per_epoch"]

    def rows(self, pattern): return [json.loads(line) for path in glob.glob(f"{self.folder}/{pattern}") for line in open(path) if line.endswith("\n")]

    def slot(self, ms): return (ms - self.c["genesis_ms"]) // self.c["slot_ms"]

    def start(self, slot): return self.c["genesis_ms"] + slot * self.c["slot_ms"]

    def epoch(self, slot): return slot // self.c["slots_per_epoch"]

    def during(self, who, ms, *do): return [f for f in self.faults if f["operator"] == who and f["do"] in do and f["from_ms"] <= ms < f["to_ms"]]

    def place(self, validator, leaf):
        """A leaf's kind of duty, and the epoch of its attestation or its birth."""
        key = self.keys[validator]
        period, at = divmod(leaf - 1, PERIOD + len(LANES) * key["lane_width"])
        born = int(key["anchor_epoch"]) + PERIOD * period
        return ("attestation", born + at) if at < PERIOD else (LANES[(at - PERIOD) // key["lane_width"]], born)

    def is_reserve(self, validator, leaf, slot):
        kind, born = self.place(validator, leaf)
        return kind in LANES and (self.epoch(slot) - born) // PERIOD * self.keys[validator]["lane_width"] >= AT_HAND

    def last_start(self, p, ms):
        """When a process last started by then, and the last moment that it remembers if that was a stall."""
        starts = [(p.began, None)] + [(back, taken) for taken, back in self.snapshots.get(p.who, ()) if p.began < back <= ms]
        stalls = [f for f in self.faults if f["operator"] == p.who and f["do"] == "pause" and p.began < f["from_ms"] and f["to_ms"] <= ms]
        return max(starts + [(f["to_ms"], f["from_ms"]) for f in stalls if self.slot(f["to_ms"] - 1100) > self.slot(f["from_ms"])], key=lambda s: s[0])

    def first_partials(self):
        """Each use that a process of this release signed: the process, the frames that it had read by then, the frame, and the use."""
        for p in self.processes:
            seen, read = set(), []
            for f in p.frames:
                if not f.sent:
                    read.append(f)
                for use in f.uses if f.sent and f.tag == PARTIALS else ():
                    if use not in seen:
                        seen.add(use)
                        yield p, read, f, use


def unless(held, text): return None if held else text


@rule("one use of a leaf")
def one_use(r):
    by_leaf = collections.defaultdict(list)
    for use, who in r.signers.items():
        by_leaf[use[:2]].append(who)
    for (v, leaf), uses in by_leaf.items():
        whole = max(sum(len(who - {liar}) >= 2 for who in uses) for liar in r.members[v] & r.liars or r.members[v])
        yield unless(whole < 2, f"leaf {leaf} of validator {v} has {whole} uses that a liar can complete: {uses}")


@rule("a used leaf is never offered again")
def never_again(r):
    """Stricter, and the step before any reuse: one of two honest signers signs, tosses for or vouches for that leaf anew.
    A coin share for an attestation does not count: it leaves with a vote, and only the signer looks at the plan."""
    spent = {}
    for u in r.uses:
        if len(r.signers[u.use]) > 1:
            first = spent.setdefault((u.who, *u.use[:2]), u)
            yield unless(first.use == u.use, f"operator {u.who} signed at leaf {u.use[1]} of validator {u.use[0]} in slots {first.slot} and {u.slot}")
        elif first := spent.get((u.who, *u.use[:2])):
            yield f"operator {u.who} signed alone in slot {u.slot} at leaf {u.use[1]}, which it had used in slot {first.slot}"
    for p in r.processes:
        for f in (f for f in p.frames if f.sent and (f.tag in (WORD, RESERVE_WORD) or f.tag == COINS and f.kind in LANES)):
            named = f.shares if f.tag == COINS else [(f.validator, leaf) for leaf in f.unused | f.certified]
            again = [u for name in named if (u := spent.get((p.who, *name))) and u.at < f.at and u.slot <= f.slot and (f.tag != COINS or f.root != u.use[2])]
            yield again and f"operator {p.who} named leaf {again[0].use[1]} in frame {f.tag} of slot {f.slot}, but used it in slot {again[0].slot}" or None


@rule("a member with its disk signs one use")
def with_its_disk(r):
    last = {}
    for u in r.uses:
        if (before := last.get((u.who, *u.use[:2]))) and before.use != u.use:
            lost = any(f["operator"] == u.who and (f.get("disk") in ("stale", "empty", "corrupt") or f["do"] == "twin") and before.at <= f["to_ms"] <= u.at for f in r.faults)
            lost = lost or any(taken <= before.at <= back <= u.at for taken, back in r.snapshots.get(u.who, ()))
            yield unless(lost, f"operator {u.who} signed two uses of leaf {u.use[1]}, in slots {before.slot} and {u.slot}")
        else:
            yield None
        last[(u.who, *u.use[:2])] = u


@rule("time decides the leaf")
def time_decides(r):
    for u in r.uses:
        (kind, born), epoch = r.place(*u.use[:2]), r.epoch(u.slot)
        fits = u.use[1] > 0 and kind == u.kind and (born == epoch if kind == "attestation" else born <= epoch < born + LIFE * PERIOD)
        yield unless(fits and u.slot >= r.izar, f"operator {u.who} signed the {u.kind} of slot {u.slot} at leaf {u.use[1]}, of a {kind} of epoch {born}")


@rule("a start closes its slots")
def start_closes(r):
    for p, _, f, _ in r.first_partials():
        began, remembers = r.last_start(p, f.at)
        closed = r.slot(began) + (f.kind in LANES and remembers is None)
        yield unless(f.slot > closed or f.at - began < 50, f"operator {p.who} signed the {f.kind} of slot {f.slot}, and started in slot {r.slot(began)}")


def older_leaves(r):
    """Each partial at a lane's leaf from before the last start, with the ground on which its member had that leaf."""
    for p, read, f, (v, leaf, _, _) in r.first_partials():
        (kind, born), (began, remembers) = r.place(v, leaf), r.last_start(p, f.at - 50)
        if (seated := r.start(r.seated.get((v, p.who), 0)) - 1) > began:
            began, remembers = seated, None
        if kind not in LANES or born * r.c["slots_per_epoch"] > r.slot(began):
            continue
        words = [w for w in read if w.tag in (WORD, RESERVE_WORD) and w.validator == v and w.at >= began - 50 and w.slot > r.slot(began)]
        ahead = r.slot(began) + (r.c["slots_per_epoch"] if kind in ("preferences", "auth") else 0)
        speakers = lambda counts: max(collections.Counter(g for g, _ in {(w.generation, w.peer) for w in words if counts(w)}).values(), default=0)
        if speakers(lambda w: leaf in w.unused and w.slot > ahead) == 3:
            ground = "words"
        elif speakers(lambda w: leaf in w.certified) >= 2 and r.is_reserve(v, leaf, f.slot):
            ground = "certificates"
        elif remembers and r.slot(began) <= r.slot(remembers) + 1 and not r.is_reserve(v, leaf, r.slot(began)):
            ground = "note"
        else:
            ground = None
        yield ground, f"operator {p.who} started in slot {r.slot(began)}, and signed at the older leaf {leaf} of validator {v} in slot {f.slot}"


@rule("an older leaf has a ground")
def has_ground(r): return (unless(ground, text) for ground, text in older_leaves(r))


@rule("a reserve takes all four")
def all_four(r):
    for p, read, f, (v, leaf, root, randomizer) in r.first_partials():
        is_new = not any(u.use == (v, leaf, root, randomizer) and u.who == p.who and u.slot < f.slot for u in r.uses)
        if r.is_reserve(v, leaf, f.slot) and is_new:
            tossed = {c.peer for c in read if c.tag == COINS and (c.slot, c.root) == (f.slot, root) and (v, leaf) in c.shares}
            yield unless(len(tossed) == 3, f"operator {p.who} signed at the reserve {leaf} in slot {f.slot} with the shares of {tossed}")


@rule("a certificate takes three pledges")
def three_pledges(r):
    for p in r.processes:
        pledged, shared = collections.defaultdict(dict), {}
        for f in p.frames:
            if f.tag == RESERVE_WORD and not f.sent:
                for leaf in f.unused:
                    pledged[f.validator, leaf][f.peer] = max(f.slot, pledged[f.validator, leaf].get(f.peer, 0))
            elif f.tag == COINS and f.sent:
                shared |= {name: f.slot for name in f.shares if r.is_reserve(*name, f.slot)}
            elif f.tag == RESERVE_WORD and f.certified:
                since = r.slot(r.last_start(p, f.at - 50)[0])
                lacks = [leaf for leaf in f.certified if sum(s > max(since, shared.get((f.validator, leaf), 0)) for s in pledged[f.validator, leaf].values()) < 3]
                yield unless(not lacks, f"operator {p.who} certified {lacks} in slot {f.slot}")


@rule("no plain word names a reserve")
def no_reserve_in_word(r):
    for p in r.processes:
        for f in (f for f in p.frames if f.sent and f.tag == WORD):
            yield unless(not any(r.is_reserve(f.validator, leaf, f.slot) for leaf in f.unused), f"operator {p.who} did in slot {f.slot}")


def is_silent(r, who, slot, until):
    return any(f["to_ms"] > until for f in r.during(who, r.start(slot) + 2, "beacon_down", "frozen_node") if f["from_ms"] <= r.start(slot))


@rule("a loan takes two answers")
def loans(r):
    for p, read, f, _ in r.first_partials():
        if is_silent(r, p.who, f.slot, f.at):
            tokens = {q.token for q in p.frames if q.sent and q.tag == QUESTION and q.slot == f.slot}
            said = {a.peer for a in read if a.tag == ANSWER and a.slot == f.slot and a.token in tokens}
            yield unless(len(said) >= 2 and f.kind != "attestation", f"operator {p.who} lent to the {f.kind} of slot {f.slot} on the word of {said}")


@rule("a late question gets no answer")
def late_questions(r):
    for p in r.processes:
        came = {(f.peer, f.token): f.at for f in p.frames if f.tag == QUESTION and not f.sent}
        for f in (f for f in p.frames if f.sent and f.tag == ANSWER):
            late = came[f.peer, f.token] - r.start(f.slot)
            yield unless(late <= 1250, f"operator {p.who} answered a question that came {late} ms into slot {f.slot}")


@rule("each release reads its peers")
def understood(r):
    for who in set().union(*r.members.values()) - r.liars:
        senders = {int(n) for n in re.findall(r"dropped a frame from operator-(\d+) .*malformed", open(f"{r.folder}/logs/{who}.log").read())}
        yield unless(senders <= r.liars, f"operator {who} could not read frames of {senders}")


@rule("nothing slashable")
def not_slashable(r):
    backers, span = collections.defaultdict(lambda: collections.defaultdict(set)), lambda m: (int(m["source"]["epoch"]), int(m["target"]["epoch"]))
    for p in r.rows("partials/*.jsonl") + r.rows("submissions.jsonl"):
        if p["message"] and p.get("from") not in r.liars:
            backers[p["validator"], p["kind"]][json.dumps(p["message"], sort_keys=True)] |= {p["from"]} if "from" in p else r.members[p["validator"]]
    for (v, kind), messages in backers.items():
        whole = [json.loads(m) for m, who in messages.items() if len(who | r.members[v] & r.liars) >= 3]
        for a in whole:
            clash = (lambda b: a["slot"] == b["slot"]) if kind == "proposal" else (lambda b: span(a)[1] == span(b)[1] or span(a)[0] < span(b)[0] and span(b)[1] < span(a)[1])
            yield unless(not any(clash(b) for b in whole if b is not a), f"validator {v}'s {kind} of slot {a['slot']} clashes")


@rule("the record is the truth")
def truth(r):
    """What members received is among the uses, and so is each signature that the chain got. Some of those are verified."""
    for p in r.processes:
        for f in (f for f in p.frames if f.tag == PARTIALS and not f.sent and f.peer not in r.liars):
            yield unless(all(f.peer in r.signers.get(use, ()) for use in f.uses), f"a partial of operator {f.peer} in slot {f.slot} is not among the uses")
    roots = {(v, leaf, randomizer): root for v, leaf, root, randomizer in r.signers}
    sent = sorted({(s["validator"], unhex(s["signature"])) for s in r.rows("submissions.jsonl") if int(s["message"]["slot"]) >= r.izar})
    for i, (v, signature) in enumerate(random.Random(0).sample(sent, len(sent))):
        root = roots.get((v, *xmss.head(signature)))
        yield unless(root and (i >= 40 or xmss.verify(unhex(r.keys[v]["xmss_pubkey"]), root, signature)), f"validator {v}'s signature at leaf {xmss.head(signature)[0]} is false")


def landed(r):
    """The duties under Izar, each with whether the chain got a signature of a recorded use by its deadline."""
    deadline = next(f["deadline_ms"] for f in r.c["forks"] if f["name"].lower() == "izar")
    known = {(v, leaf, randomizer) for v, leaf, _, randomizer in r.signers}
    got = {(s["kind"], s["validator"], int(s["message"]["slot"])) for s in r.rows("submissions.jsonl")
           if s["at_ms"] <= r.start(int(s["message"]["slot"])) + deadline and (s["validator"], *xmss.head(unhex(s["signature"]))) in known}
    return [(d["kind"], int(d["slot"]), (d["kind"], d["validator"], int(d["slot"])) in got) for d in r.rows("duties.jsonl") if int(d["slot"]) >= r.izar]


def judge(folder):
    """Returns each rule's number of cases and its breaches, and counts of what the run has reached."""
    r = Record(folder)
    verdicts = {name: (len(cases), [c for c in cases if c]) for name, check in RULES.items() for cases in [list(check(r))]}
    new = {(p.who, use) for p, _, _, use in r.first_partials()}
    reached = collections.Counter(f"by {ground}" for ground, _ in older_leaves(r) if ground)
    reached.update({"snapshots": sum(len(s) for who, s in r.snapshots.items() if who not in r.liars),
                    "partials of v0.3.1": sum((u.who, u.use) not in new for u in r.uses),
                    "partials of a newcomer": sum((u.use[0], u.who) in r.seated for u in r.uses),
                    "partials of originals": sum(bool(r.during(u.who, u.at, "twin")) and u.kind in LANES for u in r.uses),
                    "wrong starts": sum(bool(r.during(p.who, p.began, "clock")) for p in r.processes),
                    "false words": sum(f.tag in (WORD, RESERVE_WORD) and not f.sent and f.peer in r.liars for p in r.processes for f in p.frames)})
    for kind, _, did in landed(r):
        reached.update([kind + "s"] + ["landed " + kind + "s"] * did)
    return verdicts, +reached


if __name__ == "__main__":
    failed = False
    for folder in sys.argv[1:]:
        verdicts, reached = judge(folder)
        print(folder, dict(reached))
        for name, (cases, breaches) in verdicts.items():
            failed |= bool(breaches)
            print(f"  {name}: {cases} cases, {len(breaches)} breaches", *breaches[:4], sep="\n    ")
    sys.exit(failed)
