#!/usr/bin/env python3
"""Holds the records of drive.py against the promises. It shares no code with the project. Exit 1: a rule broke."""
import argparse, bisect, collections, json, math, os, re, sys
from collections import Counter, defaultdict

CODES = "usage bad_input password not_confirmed conflict busy behind incomplete interrupted needs_guardian needs_wallet not_running unhealthy gaps failed".split()
NAMES = "alice bob carol dave erin frank grace heidi ivan judy ken lena mia nick olga pete".split()
RULES = {}


def rule(promises):
    """A rule yields (whether it held, what to say if not) for each case that it looks at."""
    return lambda check: RULES.setdefault(check.__name__, (promises.split(), check))


def flag(c, name): return c["args"][c["args"].index(name) + 1] if name in c["args"] else None
def keys_of(c): return [a for a in c["args"] if len(a) == 98]
def said(c): return " ".join(c["args"]).split(" --timeout")[0]
def has_caught_liar(r, v): return any(m.get("trouble") == "lying" and is_liar(r, NAMES[m["id"] - 1]) for m in v["members"])
def signing(r, v): return v and ("safe" if has_caught_liar(r, v) and v["signing"] == "brink" and v["members_ready"] == len(v["members"]) - 1 else v["signing"])
def members(v): return {NAMES[m["id"] - 1] for m in v["members"]}


class Record:
    def __init__(self, dir):
        read = lambda name: [json.loads(line) for line in open(os.path.join(dir, name)) if line.endswith("\n")]
        self.dir, self.rows, self.submitted = dir, read("record.jsonl"), read("submitted.jsonl")
        self.duties, self.received, self.blocks = (read(f"chain/{n}.jsonl") for n in ("duties", "submissions", "blocks"))

    def index(self):
        self.of = defaultdict(list)
        for row in self.rows:  # a command that wide.py expects to fail, or takes back, is no order
            self.of["aside" if row.get("probe") in ("refused", "barred", "hot key alone", "revoked key") else row["kind"]].append(row)
        self.world, self.options = self.of["world"][0], self.of["options"][0]
        self.of["fault"] += [dict(b, began=b["t"], t=math.inf, detail=None) for b in self.of["fault begins"]  # in a run that is not over
                             if not any(f["who"] == b["who"] and f["t"] > b["t"] for f in self.of["fault"])]
        self.chain = self.of["chain"][-1]["validators"]
        self.key = {int(v[0]): k for k, v in self.chain.items()}
        self.votes, self.proposals = defaultdict(list), defaultdict(list)
        for s in self.submitted:
            for a in s["body"] if s["kind"] == "attestations" else ():
                self.votes[self.key.get(int(a["attester_index"]))].append((int(a["data"]["target"]["epoch"]), int(a["data"]["source"]["epoch"]), a["data"], s["t"]))
            if "blocks" in s["kind"]:
                self.proposals[self.key.get(s["validator"])].append(s)
        self.pages = [(h["t"], {v["pubkey"]: v for v in h["doc"]["validators"]}) for h in self.got("/v1/validators?")]
        statuses = [(c["t"], {v["pubkey"]: v for v in c["doc"]["validators"]}) for c in self.pool("status") if (c["doc"] or {}).get("validators")]
        self.views = sorted(self.pages + statuses, key=lambda x: x[0])
        self.generations = defaultdict(dict)
        for _, view in self.views:
            for k, v in view.items():
                has_signed = v["generation"] == 0 and self.votes.get(k) and self.votes[k][0][0] < v["from_epoch"]  # see first_epochs_are_true
                if v["signing"] != "new" and v["from_epoch"] and not (has_signed and self.generations[k]):
                    self.generations[k][v["generation"]] = v["from_epoch"], members(v)
        return self

    def pool(self, *words): return [c for c in self.of["command"] if c["args"][:len(words) + 1] == ["pool", *words]]
    def ok(self, *words): return [c for c in self.pool(*words) if c["code"] == 0]
    def probes(self, *names): return [c for c in self.rows if c.get("probe") in names and c["error"] != "busy" and not c["meddled"]]
    def calm(self, c): return not self.faulty(c["began"] - 3, c["t"]) & {"pool", "server"}
    def got(self, start): return [h for h in self.of["http"] if h["path"].startswith(start) and h["status"] == 200]
    def start(self, slot): return self.world["genesis"] + slot * self.world["slot"]
    def epoch(self, t): return (t - self.world["genesis"]) / self.world["slot"] / self.world["slots_per_epoch"]
    def at(self, row): return f"epoch {self.epoch(row['t']):.1f}"

    def faulty(self, begin, end):
        return {who for f in self.of["fault"] if f["began"] <= end and f["t"] >= begin for who in f["who"]}

    def committee(self, key, epoch):
        return max(((g, m) for g, (first, m) in self.generations[key].items() if first <= epoch), default=(0, None))[1]


@rule("B7 B9 B10 B15 P1 P4 P6 P17 P58 P72")
def nothing_slashable(r):
    for key, votes in r.votes.items():
        votes = sorted(votes, key=lambda v: v[:2])
        for a, b in zip(votes, votes[1:]):
            yield a[2] == b[2] if a[0] == b[0] else a[1] <= b[1], f"{key}: a double or surround vote in epoch {b[0]}"
    for key, blocks in r.proposals.items():
        first = {}
        for b in blocks:
            yield first.setdefault(b["slot"], b["signature"]) == b["signature"], f"{key}: two blocks in slot {b['slot']}"
    for key, v in r.chain.items():
        yield not v[2], f"the chain has slashed {key}"


@rule("B5 B6 P57")
def signatures_verify(r):
    for s in r.received:
        yield "invalid" not in s["verdict"] and "bad" not in s["verdict"], f"the chain calls a signature {s['verdict']}: {s['message']['slot']}"


@rule("B12 P28 P29")
def nothing_late(r):
    parts = dict(attestations=2 / 3, sync_committees=2 / 3, blocks=1 / 3, blinded_blocks=1 / 3, aggregate_and_proofs=1, contribution_and_proofs=1)
    for s in r.submitted:
        if s["kind"] in parts and s["who"] not in r.faulty(s["t"] - 2, s["t"]):
            slot = s.get("slot") or int(re.search(r'"slot": "(\d+)"', json.dumps(s["body"]))[1])
            late = s["t"] - r.start(slot + parts[s["kind"]])
            yield late < 0.75, f"{s['who']} sent {s['kind']} of slot {slot} {late:.2f} s late"  # the proxy can lag


def back(r, f):
    """From when a fault no longer excuses its operator."""
    kind, slot, end = f["fault"], r.world["slot"], min(f["t"], r.rows[-1]["t"])
    if kind in ("pool_link", "reload", "bad_settings", "twin") or kind == "node" and r.options.get("fallback") and f["detail"] != "hang":
        return 0  # P38, P40
    in_one_epoch = int(r.epoch(f["began"] - slot)) == int(r.epoch(end + slot))
    is_alone = not any(g is not f and set(g["who"]) & set(f["who"]) and r.epoch(f["began"]) - 2 < r.epoch(g["t"]) < r.epoch(end) for g in r.of["fault"])
    if is_alone and (kind in ("restart", "kill_worker") or kind in ("kill", "term", "pause") and in_one_epoch):
        return end + 3 * slot  # P33, P34, P35
    return r.start((int(r.epoch(end + 2)) + 2) * r.world["slots_per_epoch"])  # P36, P39


def eligible(r):
    """Yields each duty with at most f faulty members, and whether it landed in time."""
    per = r.world["slots_per_epoch"]
    landed = {(s["kind"], s["validator"], int(s["message"]["slot"])) for s in r.received
              if s["at_ms"] / 1000 <= r.start(int(s["message"]["slot"]) + (1 if s["kind"] == "proposal" else 2) / 3)}
    imported = {c["key"]: c for c in r.pool("import")}
    stopped = {c["key"]: c["began"] for c in reversed(r.pool("stop"))}
    times = [t for t, _ in r.views]
    for f in r.of["fault"]:
        f["back"] = back(r, f)
    for d in r.duties:
        key, epoch, t = r.key.get(d["validator"]), d["slot"] // per, r.start(d["slot"])
        committee = r.committee(key, epoch)
        if not committee or t > stopped.get(key, math.inf) or not r.options["t"] + 5 < t < times[-1] - 5:
            continue
        if key in imported and epoch < min((v[0] for v in r.votes[key]), default=math.inf):
            continue
        out = {who for f in r.of["fault"] if f["began"] <= t + r.world["slot"] and t < f["back"] for who in f["who"]}
        near = bisect.bisect(times, t)
        out |= {NAMES[m["id"] - 1] for _, view in r.views[max(0, near - 6):near + 12] for m in view.get(key, {}).get("members", ()) if m.get("trouble") == "no_share"}
        if len(committee & out) <= (len(committee) - 1) // 3:
            yield d["kind"], key, epoch, (d["kind"], d["validator"], d["slot"]) in landed, sorted(committee & out)


@rule("B3 B11 P27 P30 P33 P34 P35 P38 P40 P41")
def duties_land(r):
    for kind in "attestation", "proposal":
        duties = [d for d in eligible(r) if d[0] == kind]
        missed = Counter(d[2] for d in duties if not d[3])
        r.counts[f"eligible {kind}s"] += len(duties)
        r.counts[f"eligible {kind}s missed"] += missed.total()
        yield missed.total() <= max(1, len(duties) / 100), f"{missed.total()} of {len(duties)} {kind}s missed; by epoch {missed.most_common(8)}"


@rule("B16 P19 P20 P23 P34 P36 P39 P59 P148")
def nobody_stays_idle(r):
    streaks = defaultdict(list)
    for kind, key, epoch, landed, out in eligible(r):
        if kind == "attestation":
            streaks[key] = [] if landed else streaks[key] + [(epoch, *out)]
            yield len(streaks[key]) != 3, f"{key} of {sorted(r.committee(key, epoch))} missed three eligible attestations in a row: {streaks[key]}"


@rule("B17 P22 P24 P61 P81 P89")
def all_is_well_in_the_end(r):
    for end in r.of["end"]:
        view = {v["pubkey"]: v for v in [c for c in r.pool("status") if c.get("final")][-1]["doc"]["validators"]}
        stopped = {c["key"] for c in r.pool("stop")}
        for key in {k for d in r.of["deposit"] for k in d["keys"]} | {c["key"] for c in r.ok("import")}:
            if key not in stopped and r.chain.get(key, "  ")[1] == "active_ongoing":
                last = max((v[0] for v in r.votes[key]), default=0)
                yield last >= end["epoch"] - 1 and signing(r, view.get(key)) == "safe", f"{key} last voted in {last}, and ends as {view.get(key)}"
        for order in end["open"]:
            last = [c for c in r.of["command"] if c.get("order") == order][-1]
            yield False, f"with no fault, `{said(last)}` still fails: {last['err'][-400:]}"


@rule("P55 P56 P149")
def histories_cover(r):
    for h in r.of["history"]:
        for entry in h["doc"]["data"]:
            top = lambda list, field: max((int(x[field]) for x in entry[list]), default=-1)
            key, until = entry["pubkey"], h.get("until", math.inf)
            target, source, slot = top("signed_attestations", "target_epoch"), top("signed_attestations", "source_epoch"), top("signed_blocks", "slot")
            yield all(v[0] <= target and v[1] <= source for v in r.votes[key] if v[3] < until) and \
                all(b["slot"] <= slot for b in r.proposals[key] if b["t"] < until), f"the history of {h['who']} does not cover {key}, {r.at(h)}"


@rule("P51 P52 P53")
def imports_wait(r):
    for key, c in {c["key"]: c for c in reversed(r.pool("import"))}.items():
        least = max(int(r.epoch(c["began"])) + 4, int(flag(c, "--first-epoch") or 0))
        yield all(v[0] >= least for v in r.votes[key]) and all(r.epoch(b["t"]) >= least for b in r.proposals[key]), f"{key} signed before epoch {least}"


@rule("P57 P62 P55 P50 P180")
def success_is_true(r):
    for after in [c for c in r.pool("status") if (c.get("after") or 0) > 0 and (c["doc"] or {}).get("validators") and not c["doc"]["log"].get("unread")]:
        c = [c for c in r.of["command"] if c.get("order") == after["after"] and c["t"] <= after["t"]][-1]
        view, verb = {v["pubkey"]: v for v in after["doc"]["validators"]}, c["args"][1]
        named = [view[k] for k in keys_of(c) if k in view and view[k]["status"] in ("active", "pending")]
        tests = dict(
            replace=lambda: not any(c["args"][2] in members(v) for v in view.values() if v["signing"] != "ended"),
            move=lambda: all(members(v) == set(flag(c, "--to").split(",")) for v in named),
            resize=lambda: all(len(v["members"]) == int(flag(c, "--size")) for v in named),
            refresh=lambda: all(v["generation"] > 0 for v in named), stop=lambda: c["key"] not in view,
            create=lambda: all(k in view for k in c["doc"]["validators"]), **{"import": lambda: c["key"] in view})
        if verb in tests and not any(x["who"] != c["who"] and x["began"] < after["t"] and x["t"] > c["began"] for x in r.of["command"] if x.get("order")):
            yield tests[verb](), f"`{said(c)}` succeeded, and the status says otherwise, {r.at(c)}"


@rule("P82 P110 P22 P68")
def batches_are_made_once(r):
    ids, sources = {}, defaultdict(set)
    for c in r.ok("plan"):
        these = sorted(v["id"] for v in c["doc"]["validators"])
        yield len(these) == int(flag(c, "--validators")) and ids.setdefault(flag(c, "--batch"), these) == these, f"`{said(c)}` planned others, {r.at(c)}"
    for c in [c for c in r.ok("create") if "order" in c]:
        named = {"0x" + d["pubkey"] for f in r.of["deposit file"] if f.get("file") in [d["file"] for d in c["doc"]["deposits"]] for d in f["deposits"]}
        yield len(c["doc"]["validators"]) == len(ids[flag(c, "--batch")]) and named == set(c["doc"]["validators"]), \
            f"`{said(c)}` made {len(c['doc']['validators'])} keys, and named deposits for {len(named)}, {r.at(c)}"
    for f in r.of["deposit file"]:
        for d in f["deposits"] if f.get("new", True) and "top-ups" not in f.get("file", "") else ():
            sources["0x" + d["pubkey"]].add(f.get("file") or f["job"])
    for key, these in sources.items():
        yield len(these) == 1, f"the deposit of {key} was handed out as new by {sorted(these)}"
    for d in r.of["deposit"]:
        yield d["status"] == 200, f"the chain refused a deposit: {d['answer']}"
    known = {k for d in r.of["deposit"] for k in d["keys"]} | {c["key"] for c in r.pool("import")}
    for key in r.views[-1][1] if r.of["end"] else ():
        yield key in known, f"the pool has {key}, whose deposit no client has got"


@rule("P49")
def deposits_verify(r):
    for c in r.of["command"]:
        if c["args"][0] == "verify":
            yield c["code"] == 0, f"`{said(c)}`, {r.at(c)}: {c['err'][-200:]}"


@rule("P48 P65 P66 P120")
def only_ordered_exits(r):
    sending = [c for c in r.pool("exit") if "--yes" in c["args"]] + r.pool("broadcast")
    asked = {h["key"]: h["body"]["pubkeys"] for h in r.of["http"] if h["path"] == "/v1/exits" and h["body"]["send"]}
    ordered = {k for c in sending for k in c.get("keys") or keys_of(c)} | {k for keys in asked.values() for k in keys} | {d["key"] for d in r.of["departure"]}
    done = {k for c in sending if c["code"] == 0 for k in c.get("keys") or keys_of(c)} | \
        {k for _, j in jobs(r) if j["state"] == "done" for k in asked.get(j["idempotency_key"], ())}
    for key, (_, status, _) in r.chain.items():
        left = not status.startswith(("pending", "active_ongoing"))
        yield key in ordered if left else key not in done, f"{key} is {status}, against its orders"


@rule("P15 P85 P108")
def blocks_follow_the_policy(r):
    """Plays the orders in turn. One that failed may have counted, from any epoch after its start."""
    changes = []  # key or None, field, value, may hold from, must hold from
    for c in r.of["command"]:
        may, must = int(r.epoch(c["began"])) + 4, math.inf if c["code"] else int(r.epoch(c["t"])) + 6
        if flag(c, "--from-epoch"):
            may, must = int(flag(c, "--from-epoch")), math.inf if c["code"] else int(flag(c, "--from-epoch"))
        for field in "fee_recipient", "graffiti":
            value = flag(c, "--" + field.replace("_", "-"))
            if value and c["args"][1] == "policy":
                changes += [(k, field, value, may, must) for k in keys_of(c) or [None]]
            elif value and c["args"][1] == "plan":
                made = [k for m in r.ok("create") if flag(m, "--batch") == flag(c, "--batch") for k in m["doc"]["validators"]]
                changes[:0] = [(k, field, value, 0, 0) for k in made]
            elif c.get("column") == field:
                changes += [(k, field, v, may, must) for k, v in c["rows"].items()]
    asked = {h["key"]: h["body"].get("graffiti") for h in r.of["http"] if h["body"] and h["status"] == 202}
    changes[:0] = {(k, "graffiti", asked[j["idempotency_key"]], 0, 0) for _, j in jobs(r) if asked.get(j["idempotency_key"]) for k in j.get("pubkeys", ())}

    def values(key, field, epoch, first):
        possible = {first}
        for k, f, value, may, must in changes:
            if (k, f) == (key, field) and epoch >= may:
                possible = {value} if epoch >= must else possible | {value}
        return possible
    for p in [b for b in r.of["books"] if "proposals" in b["doc"]][-1]["doc"]["proposals"]:
        key, epoch = r.key[int(p["validator"])], int(p["slot"]) // r.world["slots_per_epoch"]
        got = dict(fee_recipient=p["fee_recipient"].lower(), graffiti=bytes.fromhex(p["graffiti"][2:]).rstrip(b"\0").decode())
        for field, first in dict(fee_recipient="0x" + "22" * 20, graffiti="").items() if p["source"] else ():
            own = values(key, field, epoch, "")
            allowed = own - {""} | (values(None, field, epoch, first) if "" in own else set())
            yield got[field] in allowed, f"{key}'s block in epoch {epoch} has the {field} {got[field]!r}, not {sorted(allowed)}"


@rule("P105 P106")
def json_and_exit_codes(r):
    for c in r.of["command"]:
        if c["code"] != -9:
            yield not c["hung"] and c["doc"] is not None and c["code"] in (0, 1, 64) and (c["code"] == 0 or c["error"] in CODES) and \
                (c["code"] == 64) == (c["error"] == "usage"), f"`{said(c)}` {c['meddled']} exited {c['code']}, {r.at(c)}: {c['out'][:99]} {c['err'][-200:]}"
            if c["meddled"] == ["SIGINT"] and c["error"] and not r.faulty(c["began"], c["t"]) & {"pool", "server"}:
                yield c["error"] in ("interrupted", "incomplete", "busy"), f"`{said(c)}` was interrupted, and says {c['doc']['error']}"


@rule("P107 P123")
def readers_run_beside_writers(r):
    for c in r.pool("log") + r.pool("report") + r.pool("settings", "list") + r.pool("delegations") + r.pool("status", "--read-only"):
        if not r.faulty(c["began"] - 3, c["t"]) & {"pool", "server"}:
            asks_whose = "--payouts" in c["args"] and "Say whose each account is" in c["err"]  # two customers have had a fee recipient
            yield c["error"] in (None, "unhealthy") or asks_whose, f"`{said(c)}`, {r.at(c)}: {c['err'][-300:]}"


@rule("P71 P90 P73")
def final_records_never_change(r):
    seen = {}
    for c in r.ok("log"):
        entries = c["doc"]["entries"]
        yield entries == sorted(entries, key=lambda e: (e["time"], e["number"])), f"the log is out of order, {r.at(c)}"
        for e in [{k: v for k, v in e.items() if k != "validators"} for e in entries if e["final"]]:
            yield seen.setdefault(e["number"], e) == e, f"record {e['number']} was {seen[e['number']]}, and is {e}"


@rule("P81 P80 P83")
def nothing_is_paid_twice(r):
    for e in r.ok("log")[-1]["doc"]["entries"]:
        excused = "comes too late" in e.get("void", "") or r.options.get("rival")  # a block after a 2 s epoch, or a lost race
        yield excused or not e.get("void"), f"the pool paid for the void record {e['number']} in epoch {e['epoch']}: {e['summary']}: {e.get('void')}"


@rule("P81 P82 P68 P55 P120")
def a_late_repeat_changes_nothing(r):
    for c in r.of["command"]:
        if c.get("again") and c["error"] != "busy" and "has left it" not in c["err"] and not r.faulty(c["began"], c["t"]) & {"pool", "server"}:
            yield c["code"] == 0 and not c["doc"].get("new") and not any(d["new"] for d in c["doc"].get("deposits") or ()), \
                f"the repeat of `{said(c)}`, {r.at(c)}: {c['err'][-300:]}"


def jobs(r):
    for h in r.of["http"]:
        if h["status"] in (200, 202) and isinstance(h["doc"], dict):
            yield from ((h, j) for j in h["doc"].get("jobs") or [h["doc"]] if "idempotency_key" in j)


@rule("P109 P110 P111 B17")
def jobs_last(r):
    first, done, last, results, bodies = {}, {}, {}, {}, {h["key"]: h["body"] for h in r.of["http"] if h["body"] and "expect" not in h}
    for h, j in jobs(r):
        key = j["idempotency_key"]
        last[key], (_, id) = j, first.setdefault(key, (h["t"], j["id"]))
        yield id == j["id"] and (key not in done or h["began"] < done[key][0] or done[key][1] == j), f"{key} has changed: {j}"
        if j["state"] == "done":
            done.setdefault(key, (h["t"], j))
    for h in r.got("/v1/jobs?"):
        yield {k for k, (t, _) in first.items() if t < h["began"]} <= {j["idempotency_key"] for j in h["doc"]["jobs"]} and \
            sum(j["state"] == "running" for j in h["doc"]["jobs"]) <= 1, f"a job is lost, or two run, {r.at(h)}"
    for h in r.got("/v1/jobs/"):
        if isinstance(h["doc"], list):
            body = bodies[h["job"]]
            yield results.setdefault(h["path"], h["doc"]) == h["doc"], f"the result of {h['job']} has changed"
            if "count" in body:
                terms = body.get("amount_gwei", 32 * 10 ** 9), ("02" if body.get("compounding") else "01") + "00" * 11 + "11" * 20
                yield [(d["amount"], d["withdrawal_credentials"]) for d in h["doc"]] == [terms] * body["count"], f"{h['job']} has other deposits than it ordered"
            else:
                exited = [r.key[int(e["message"]["validator_index"])] for e in h["doc"]]
                yield exited == done[h["job"]][1].get("pubkeys", []) and set(exited) <= set(body["pubkeys"]), f"{h['job']} has other exits than it ordered"
    for key, j in last.items() if r.of["end"] else ():
        yield j["state"] == "done", f"with no fault, {key} {bodies[key]} still ends as {j['state']}: {j.get('error')}"


@rule("P112 P168 P181 P182")
def bad_requests_are_refused(r):
    for h in r.of["http"]:
        if h["status"] and "no space left" not in str(h["doc"]):
            yield h["status"] in ([h["expect"], 503] if "expect" in h else [200, 202, 503]), f"{h['path']} {h['key']} got {h['status']}, {r.at(h)}: {h['doc']}"


@rule("P114")
def status_exit_code(r):
    for c in r.pool("status"):
        if "signing" in (c["doc"] or {}) and c["code"] >= 0:
            yield c["code"] == 1 or not c["doc"]["signing"]["stopped"] + c["doc"]["signing"]["unknown"], f"the status exits 0 with {c['doc']['signing']}, {r.at(c)}"


@rule("P115 P114")
def the_page_is_true(r):
    words, parts = defaultdict(lambda: defaultdict(set)), {}
    for t, view in r.views:
        for k, v in view.items():
            if v["signing"] == "brink" and "votes_missed" in v.get("causes", ()) and any(is_liar(r, name) for name in members(v) & r.faulty(t - 10, t)):
                words[k][int(r.epoch(t))].add(None)  # the page shows the misses, and cannot tell yet that a member stalls
            if v["status"] == "active" and not (v["signing"] == "stopped" and has_caught_liar(r, v) and v["members_ready"] == (n := len(v["members"])) - (n - 1) // 3 - 1):  # a liar may still sign
                words[k][int(r.epoch(t))].add(dict(brink="safe").get(v["signing"], v["signing"]) if r.committee(k, r.epoch(t)) else None)
    for key, epochs in words.items():
        voted = {v[0] for v in r.votes[key]}
        for e in sorted(epochs)[:-1]:
            for word in "safe", "stopped":
                yield not all(epochs.get(x) == {word} and (x in voted) != (word == "safe") for x in (e - 2, e - 1, e)), \
                    f"{key} is called {word} all through epochs {e - 2} to {e}, against its votes"
    for h in r.got("/v1/history"):
        for e in [e for e in h["doc"] if e["epoch"] < r.epoch(h["began"]) - 4]:
            for part in e.keys() & {"votes", "blocks", "balance_gwei"}:
                yield parts.setdefault((e["epoch"], part), e[part]) == e[part], f"the {part} of epoch {e['epoch']} was {parts[e['epoch'], part]}, and is {e[part]}"
    landed = {int(p["slot"]) for b in r.of["books"] for p in b["doc"].get("proposals") or () if p["source"]}
    counted = Counter(slot // r.world["slots_per_epoch"] for slot in landed)
    for (epoch, part), value in parts.items():
        if part == "blocks" and epoch in counted:
            # Fewer may be right: `devnet chain` names another proposer in a header until our block has landed.
            yield value["proposed"] <= counted[epoch], f"the page counts {value} in epoch {epoch}, and the chain {counted[epoch]} blocks"
        for miss in value.get("missed", ()) if part == "blocks" else ():
            yield miss["slot"] not in landed, f"the page calls the block of slot {miss['slot']} missed"


@rule("P116 P47")
def nobody_is_blamed_wrongly(r):
    lists = [(h, h["doc"]) for h in r.got("/v1/operators")] + [(c, (c["doc"] or {}).get("operators") or []) for c in r.pool("status")]
    for row, operators in lists:
        excused = r.faulty(row["began"] - 40, row["t"])
        for o in operators:
            trouble = o.get("trouble")
            if trouble == "cut_off" and len(r.faulty(row["began"] - 10, row["t"]) & set(NAMES)) > 1:
                continue  # more than f faulty members may complain
            yield (trouble != "lying" or is_liar(r, o["name"])) and (o["name"] in excused or trouble not in ("down", "cut_off", "disk", "runs_twice", "no_beacon_node", "clock_wrong")), \
                f"{o['name']} is called {trouble} near epoch {r.epoch(row['t']) // 5 * 5:.0f}"
    for c in r.of["command"]:
        for blamed in c["doc"].get("blamed") or () if isinstance(c["doc"], dict) else ():
            yield blamed["reason"].startswith("it says") or blamed["operator"] in r.faulty(c["began"] - 60, c["t"]) or c["meddled"] or is_liar(r, blamed["operator"]), f"`{said(c)}` blames {blamed}, {r.at(c)}"


@rule("P117")
def health_probes(r):
    for p in r.of["probe"]:
        if p["who"] not in r.faulty(p["began"] - 2, p["t"]):
            yield p["healthz"] == 200, f"{p['who']}'s /healthz is {p['healthz']}, {r.at(p)}"
        if not r.faulty(p["began"] - 20, p["t"]):
            yield p["readyz"][0] == 200, f"{p['who']}'s /readyz is {p['readyz']}, {r.at(p)}"
        for f in r.of["fault"]:
            if f["who"] == [p["who"]] and f["began"] + 15 < p["began"] and p["t"] < f["t"] and (f["fault"] == "skew" or f["detail"] in ("down", "hang") and not r.options.get("fallback")):
                yield p["readyz"][0] != 200, f"{p['who']} is ready 15 s into {f['fault']} {f['detail']}, {r.at(p)}"


@rule("P125 P127 P128 P129 P130 P124")
def accounts_equal_the_books(r):
    books, totals = {tuple(b["span"]): b["doc"] for b in r.of["books"] if "validators" in b["doc"]}, {}
    # Only votes and fees are compared for these. The chain's books date a top-up back, and do not know when an import began.
    imported = {c["key"] for c in r.pool("import")} | {k for c in r.pool("top-up") for k in keys_of(c)}
    for c in [c for c in r.ok("report") if c["doc"].get("rows")]:
        d, span = c["doc"], (c["doc"]["from_epoch"], c["doc"]["to_epoch"])
        total = {k: int(v) for k, v in d["total"]["figures"].items() if k.endswith("wei")}
        yield totals.setdefault(span, total) == total and total["total_gwei"] == total["consensus_gwei"] + total["execution_gwei"] and \
            all(sum(int(row["figures"][k]) for row in d["rows"]) == v for k, v in total.items()), f"the sums of `{said(c)}` differ"
        if "payouts" in d:
            paid, own = (sum(int(row.get(column, 0)) for row in d["payouts"]["rows"]) for column in ("payout_gwei", "own_recipient_gwei"))
            pools = {"0x" + "22" * 20} | {flag(x, "--fee-recipient") for x in r.pool("policy") if not keys_of(x)}
            sent = sum(int(p["wei"]) // 10 ** 9 for p in books[span]["proposals"] if p["fee_recipient"].lower() not in pools)
            yield own == sent and paid == total["total_gwei"] - sent, f"the payouts of {span} are {paid} and {own}; the total is {total['total_gwei']}, of which the chain sent customers {sent}"
        for index, book in enumerate(books[span]["validators"]) if d["by"] == "validator" and span in books else ():
            key = r.key[index]
            add = lambda column: sum(int(row["figures"][column]) for row in d["rows"] if row["pubkey"] == key)
            fees = sum(int(p["wei"]) // 10 ** 9 for p in books[span]["proposals"] if int(p["validator"]) == index)
            got = [add("attestations_due") - add("attestations_missed"), add("execution_gwei"), add("attestations_due"), add("consensus_gwei")]
            want = [book["attestations"]["landed"], fees, book["attestations"]["owed"], sum(v for k, v in book.items() if k.endswith("_gwei"))]
            yield got[:2] == want[:2] if key in imported else got == want, f"{key} in {span}: the report of {c['who']} has {got}, and the chain {want}"


@rule("P126 P133 P108 P89")
def customers_and_members_are_kept(r):
    asked = {h["key"]: h["body"].get("customer") for h in r.of["http"] if h["body"] and "expect" not in h}
    events = [(c["began"], math.inf if c["code"] else c["t"], k, v) for c in r.of["command"] if c.get("column") == "customer" for k, v in c["rows"].items()]
    batches = {flag(c, "--batch"): flag(c, "--customer") for c in r.pool("plan")}
    first = {k: (c["t"], batches[flag(c, "--batch") or "first"]) for c in reversed(r.ok("create")) for k in c["doc"].get("validators") or ()}
    first |= {c["key"]: (c["t"], flag(c, "--customer")) for c in r.ok("import")}
    first |= {"0x" + d["pubkey"]: (f["t"], asked[f["job"]]) for f in r.of["deposit file"] if "job" in f for d in f["deposits"]}
    for c in r.ok("settings", "list"):
        for v in c["doc"]["validators"]:
            if first.get(v["pubkey"], [math.inf])[0] < c["began"]:
                allowed = {first[v["pubkey"]][1]}
                for began, ended, key, customer in events:
                    if key == v["pubkey"] and began < c["t"]:
                        allowed = {customer} if ended < c["began"] else allowed | {customer}
                yield v["customer"] in allowed, f"{v['pubkey']} has the customer {v['customer']!r} in {c['who']}, not {sorted(allowed)}"
    for c in [c for c in r.ok("report") if c["doc"].get("by") == "operator"]:
        made = Counter(name for key, votes in r.votes.items() for e in {v[0] for v in votes} if c["doc"]["from_epoch"] <= e <= c["doc"]["to_epoch"]
                       for name in r.committee(key, e) or ())
        for row in c["doc"]["rows"]:
            got = row["figures"]["attestations_due"] - row["figures"]["attestations_missed"]
            yield abs(got - made[row.get("operator")]) <= 2 + got // 100, f"up to epoch {c['doc']['to_epoch']} {row.get('operator')} is credited with {got} votes, not {made[row.get('operator')]}"


@rule("P60 P56 P67")
def shares_are_where_they_belong(r):
    view = r.views[-1][1]
    for c in [c for c in r.of["command"] if c["args"][0] == "validators" and c.get("final") and c["code"] == 0]:
        for v in c["doc"]:
            settled = view.get(v["pubkey"], {}).get("from_epoch", 0) < r.epoch(c["t"]) - 8 and view.get(v["pubkey"], {}).get("signing") in ("safe", None)
            yield not settled or v["pubkey"] in view and c["who"] in members(view[v["pubkey"]]), f"{c['who']} still has {v}"


@rule("P138 P33 P144 P147 P23 P20")
def operators_start_and_stop(r):
    for s in r.of["started"]:
        yield s["ok"] or s["who"] == "server" and "pool" in r.faulty(s["t"] - 20, s["t"]), f"{s['who']} did not start, {r.at(s)}"
    for s in [s for s in r.of["stopped"] if s["how"] == "term"]:
        yield s["t"] - s["began"] < 4 * r.world["slot"] + 1 and s["code"] == 0, f"{s['who']} took {s['t'] - s['began']:.1f} s to stop, and exited {s['code']}"
    for c in r.of["command"]:
        if c["args"][0] in ("restart", "restore", "backup"):
            yield c["code"] == 0 or ".backup.new" in c["err"], f"`{said(c)}`, {r.at(c)}: {c['err'][-300:]}"
    for name in [n for n in os.listdir(r.dir) if n.endswith(".log")]:
        yield not re.search(r"^(panic:|fatal error:)", open(os.path.join(r.dir, name), errors="replace").read(), re.M), name + " has a crash"


@rule("P63")
def auto_replace_takes_only_the_dead(r):
    for e in r.ok("log")[-1]["doc"]["entries"] if r.options["mend"] else ():
        for key in e.get("validators", ()) if not e.get("signed_by") and e["kind"] != "switches" else ():
            before, after = r.committee(key, e["epoch"] + 3), next((m for first, m in sorted(r.generations[key].values()) if first > e["epoch"] + 3), None)
            t = r.start(e["epoch"] * r.world["slots_per_epoch"])
            if before and after:
                yield before - after <= r.faulty(t - 40, t + 5), f"record {e['number']} ({e['summary']}) unseats {before - after} from {key}"


# The rules from here on need a record of wide.py.

def is_liar(r, name): return name == "dave" and r.options.get("liar")
def pays(c): return "This takes" in c["err"] and "Your wallet pays" not in c["err"]
def tell(r, c): return f"`{said(c)}` ({c.get('probe')} {c.get('verb', '')}) of {c['who']} exits {c['code']}, {r.at(c)}: {c['err'][-350:]}"


def expect(name, promises, probes, test):
    """A rule on each command of some kinds that no fault of the pool's machine has touched."""
    RULES[name] = promises.split(), lambda r: ((test(c), tell(r, c)) for c in r.probes(*probes.split(",")) if c["args"][0] != "pool" or r.calm(c))


expect("no_guardian_no_change", "P78 P167 P169", "unsigned,hot key alone,stale", lambda c: c["code"] == 1 and not pays(c))
expect("a_draft_pays_nothing", "P78", "draft", lambda c: c["error"] != "needs_guardian" or not pays(c))
expect("signing_needs_no_folder", "P79", "sign", lambda c: c["code"] == 0)
expect("a_mandate_is_applied_once", "P80", "apply again", lambda c: not pays(c))
expect("a_wallet_pays_alone", "P84", "wallet", lambda c: not pays(c))
expect("a_revocation_holds", "P86 P87", "old revocation,revoked key", lambda c: c["error"] == (None if c["args"][1] == "apply" else "needs_guardian"))
expect("a_plan_is_discarded", "P69", "discard", lambda c: c["code"] == 0 and c["doc"]["discarded"] >= 2)
expect("the_barred_get_no_seat", "P50", "barred", lambda c: all(c["barred"] not in v["members"] for v in c["doc"].get("validators", ())))
expect("requests_are_checked", "P70", "request,ignored request", lambda c: not pays(c) and (c["probe"] == "request" or c["doc"].get("transactions", 0) < len(keys_of(c))))
expect("reloads_say_what_changed", "P136 P137", "reload,reload back,reload nothing", lambda c: (c["doc"].get("changed"), c["doc"].get("need_restart"), c["code"]) == {
    "reload": (["beacon", "status_hosts"], ["max_clock_skew"], 0), "reload back": (["beacon", "status_hosts"], None, 0), "reload nothing": (None, None, 0)}[c["probe"]])
expect("chores_succeed", "P141 P143 P150", "doctor,password,import history", lambda c: c["code"] == 0)
expect("a_record_keeps_the_rest", "P142", "record", lambda c: (c["doc"].get("capacity"), c["doc"].get("labels")) == (300, dict(provider=c["who"])))
expect("no_vouch_for_an_emptied_store", "P13", "emptied vouch", lambda c: c["code"] == 1)
expect("an_unserved_pool_is_refused", "P135", "unserved", lambda c: all(o.get("trouble") for o in c["doc"]["operators"] if o["name"] == c["by"]))


@rule("P113 P121 P137 P139 P141 P145 P150 P163 P174 P175 P176 P177 P178 P179 P180")
def bad_input_is_refused(r):
    for c in r.probes("refused"):
        r.counts["refusals for " + c["promise"]] += 1
        yield c["code"] in (1, 64) and not pays(c), f"{c['promise']}: {tell(r, c)}"


@rule("P76 P77")
def the_delay_holds(r):
    cancelled = {c["address"] for c in r.probes("cancel") if c["code"] == 0 and c["address"] in c["err"]}
    for c in r.probes("addresses"):
        yield not cancelled & set(c["doc"].get("withdrawal_addresses", ())), tell(r, c)
    for c in [c for c in r.probes("cancel") if c["address"] in c["doc"].get("withdrawal_addresses", ())]:
        yield c["t"] > first(r.of["command"], lambda x: c["address"] in x["args"])["began"] + 12, "in force before the delay: " + tell(r, c)
    for c in r.probes("longer delay"):
        yield c["code"] or c["doc"]["delay_ns"] == 12 * 10 ** 9, tell(r, c)


@rule("P164")
def the_status_port_is_guarded(r):
    for p in r.of["status port"]:
        yield p["host"] == 403 and all(status in (401, 403) for status in p["controls"]), str(p)


@rule("P116 P47 P162")
def only_the_liar_is_called_one(r):
    for v in r.of["overview"]:
        for peer in v["doc"]["peers"] if not is_liar(r, v["who"]) else ():
            r.counts["sightings of the liar"] += peer["lies"] > 0
            yield not peer["lies"] or is_liar(r, peer["name"]), f"{v['who']} says that {peer['name']} has lied"
    for c in r.ok("scorecard"):
        yield all(is_liar(r, o["name"]) for o in c["doc"]["operators"] if o["byzantine"]), tell(r, c)
    for c in r.of["command"]:
        for blamed in c["doc"].get("blamed") or () if isinstance(c["doc"], dict) else ():
            yield "evidence" not in blamed or is_liar(r, blamed["operator"]), tell(r, c)


def outcomes(r):
    return [(v, d) for v in r.of["overview"] if not is_liar(r, v["who"]) for d in v["duties"]]


@rule("P3 P7 P10")
def closed_slots_are_not_signed(r):
    for v, d in outcomes(r):
        t = r.start(d["slot"])
        why = [f["fault"] for f in r.of["fault"] if f["who"] == [v["who"]] and f["fault"] in ("skew", "unsynced") and f["began"] + 2 * r.world["slot"] < t < f["t"] - r.world["slot"] < math.inf]
        if why or d["slot"] == v["doc"]["start_slot"] and any(s["who"] == v["who"] and abs(s["t"] - t) < 5 for s in r.of["started"]):
            yield d["outcome"] == "missed", f"{v['who']} has {d['outcome']} a {d['kind']} of slot {d['slot']}, despite {why or 'its start'}"


@rule("P118 B4")
def outcomes_are_true(r):
    sent = {(s["who"], "attestation", int(a["attester_index"]), int(a["data"]["slot"])) for s in r.submitted if s["kind"] == "attestations" for a in s["body"]}
    sent |= {(s["who"], "proposal", s["validator"], s["slot"]) for s in r.submitted if "blocks" in s["kind"]}
    logged = {name: set(re.findall(r'msg="slot (\d+): ', open(os.path.join(r.dir, name + ".log"), errors="replace").read())) for name in NAMES[:r.options["operators"]]}
    for v, d in outcomes(r):
        what = f"{v['who']} calls the {d['kind']} of {d['validator']} in slot {d['slot']} {d['outcome']} {d.get('reason', '')}"
        if d["outcome"] == "submitted" and d["kind"] in ("attestation", "proposal"):
            yield any((who, d["kind"], d["validator"], d["slot"]) in sent for who in (v["who"], "fallback")), what + ", and sent none"
        if d["outcome"] == "missed":
            yield str(d["slot"]) in logged[v["who"]], what + ", with no line in its log"
        yield d["kind"] not in ("attestation", "proposal") or sum((x["kind"], x["validator"]) == (d["kind"], d["validator"]) for x in v["duties"]) == 1, what + ", twice"
    owed = defaultdict(list)
    for d in r.duties:
        owed[d["slot"]].append(d)
    for v in r.of["overview"]:
        epoch = v["slot"] // r.world["slots_per_epoch"]
        if v["who"] not in r.faulty(v["t"] - 15, v["t"]) and not v["doc"]["validators_lacking_share"] and not is_liar(r, v["who"]):
            for d in owed[v["slot"]]:
                key = r.key.get(d["validator"])
                if all(v["who"] in (r.committee(key, e) or ()) and any(x[0] == e for x in r.votes[key]) for e in (epoch - 3, epoch)):
                    yield any((x["kind"], x["validator"]) == (d["kind"], d["validator"]) for x in v["duties"]), f"{v['who']} has no outcome for {d}"
        for p in v["doc"]["latest_proposals"] or ():
            yield p["outcome"] != "included" or any(b["slot"] == p["slot"] for b in r.proposals[r.key.get(p["validator"])]), f"{v['who']} calls {p} included"


@rule("P119")
def labels_name_nobody(r):
    for v in r.of["overview"]:
        yield not any(label in NAMES or label.startswith("0x") for label in v["labels"]), f"{v['who']} has the labels {v['labels']}"


@rule("P146")
def a_backup_is_asked_for(r):
    last = {}
    for v in r.of["overview"]:
        before, last[v["who"]] = last.get(v["who"]), v
        if before and v["doc"]["validators"] > before["doc"]["validators"] and v["who"] not in r.faulty(before["t"] - 60, v["t"]):
            yield v["doc"]["needs_backup"], f"{v['who']} has a new share, and asks for no backup, {r.at(v)}"
    for n in [n for n in r.of["needs backup"] if isinstance(n["doc"], dict)]:
        yield n["doc"]["needs_backup"] or not n["doc"]["validators"], f"{n['who']} has a new password, and asks for no backup"


@rule("P140")
def can_stop_is_true(r):
    for c in [c for c in r.of["command"] if "--can-stop" in c["args"] and "against" in (c["doc"] or {}) and not is_liar(r, c["who"])]:
        epoch, words = int(r.epoch(c["t"])), " ".join(c["doc"]["against"])
        down = {who: f["fault"] for f in r.of["fault"] for who in f["who"] if who != c["who"] and f["began"] + 4 * r.world["slot"] + 2 < c["began"] and c["t"] < f["t"] - 3 < math.inf and
                (f["fault"] in ("kill", "pause", "isolate", "skew", "unsynced") or f["fault"] == "node" and f["detail"] != "no_el")}
        for key, votes in r.votes.items():
            committee = r.committee(key, epoch) or set()
            if c["who"] in committee and len(committee & down.keys()) == (len(committee) - 1) // 3 and committee == r.committee(key, epoch - 3) and any(v[0] == epoch + 1 for v in votes):
                yield "without us" in words or "just started" in words or "need us" in words, f"{c['who']} may stop beside {down}, though {key} needs it, {r.at(c)}: {c['doc']}"


@rule("P124 P58")
def first_epochs_are_true(r):
    for key, epoch in {(k, v["from_epoch"]) for _, view in r.views for k, v in view.items() if v["generation"] == 0 and r.votes.get(k)}:
        yield epoch <= r.votes[key][0][0], f"the first generation of {key} is said to sign from epoch {epoch}, and voted in {r.votes[key][0][0]}"


# The rules from here on need a record of deep.py.

@rule("P45")
def operators_fit_their_memory(r):
    for m in r.of["memory"]:
        yield m["kib"] <= 512 << 10, f"{m['who']} has used {m['kib'] >> 10} MiB"


@rule("P65 P66")
def a_saved_list_has_its_exits(r):
    for s in r.of["saved exits"]:
        yield sorted(r.key[int(e["message"]["validator_index"])] for e in s["doc"]) == sorted(s["keys"]), f"the saved exits are not those of {s['keys']}"


@rule("P83 P107 P123 P130")
def a_fallback_covers_the_pools_node(r):
    for c in r.pool() if r.options.get("pool_fallback") else ():
        if r.faulty(c["began"], c["t"]) & {"pool", "server"} == {"pool"} and not c["meddled"]:
            message = c["doc"]["error"]["message"] if c["error"] else ""
            yield c["error"] not in ("behind", "gaps") and " node" not in message, tell(r, c)


def first(rows, test): return next(row for row in rows if test(row))


SPOILS = dict(  # a rule, and a change to the record that it must notice
    nothing_slashable=lambda r: r.submitted.append(json.loads(json.dumps(first(r.submitted, lambda s: s["kind"] == "attestations")).replace('_root": "0x', '_root": "0xff'))),
    nothing_late=lambda r: first(r.submitted, lambda s: s["kind"] == "blocks").update(t=r.rows[-1]["t"] + 99),
    signatures_verify=lambda r: r.received[0].update(verdict="invalid"),
    duties_land=lambda r: setattr(r, "received", [s for s in r.received if int(s["message"]["slot"]) % 9]),
    nobody_stays_idle=lambda r: setattr(r, "received", [s for s in r.received if s["validator"] > 3]),
    histories_cover=lambda r: [e.update(signed_attestations=[]) for h in r.of["history"] for e in h["doc"]["data"]],
    json_and_exit_codes=lambda r: r.of["command"][0].update(code=3),
    final_records_never_change=lambda r: r.ok("log")[-1]["doc"]["entries"][0].update(kind="other"),
    jobs_last=lambda r: r.got("/v1/jobs?")[-1]["doc"]["jobs"].pop(),
    only_ordered_exits=lambda r: first(r.chain.values(), lambda v: v[1] == "active_ongoing").__setitem__(1, "exited_unslashed"),
    blocks_follow_the_policy=lambda r: first(r.of["books"][-1]["doc"]["proposals"], lambda p: p["source"]).update(fee_recipient="0xbad"),
    accounts_equal_the_books=lambda r: [v.update(sync_gwei=1) for b in r.of["books"] for v in b["doc"].get("validators", ())],
    nobody_is_blamed_wrongly=lambda r: r.got("/v1/operators")[0]["doc"][0].update(trouble="lying"),
    batches_are_made_once=lambda r: r.ok("plan")[0]["doc"]["validators"].pop(),
    customers_and_members_are_kept=lambda r: [v.update(customer="thief") for v in r.ok("settings", "list")[-1]["doc"]["validators"]])


SPOILS |= dict(  # these need a record of wide.py
    only_the_liar_is_called_one=lambda r: [p.update(lies=1) for v in r.of["overview"] for p in v["doc"]["peers"]],
    outcomes_are_true=lambda r: [v.update(duties=[]) for v in r.of["overview"]],
    closed_slots_are_not_signed=lambda r: [d.update(outcome="signed") for _, d in outcomes(r)],
    can_stop_is_true=lambda r: [c["doc"].update(against=[]) for c in r.of["command"] if "--can-stop" in c["args"] and "against" in (c["doc"] or {})],
    a_backup_is_asked_for=lambda r: [v["doc"].update(needs_backup=False) for v in r.of["overview"]],
    bad_input_is_refused=lambda r: r.probes("refused")[0].update(code=0))


def judge(r, name):
    cases = list(RULES[name][1](r))
    return len(cases), list(dict.fromkeys(re.sub(r"(0x[0-9a-f]{6})[0-9a-f]{20,}", r"\1", text).strip() for held, text in cases if not held))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--spoil", action="store_true", help="spoil the record in one way after another; exit 1 if a rule does not notice")
    parser.add_argument("--show", type=int, default=4, help="how many breaches of each rule to print")
    options, counts, looked, broke = parser.parse_args(), Counter(), Counter(), Counter()
    Record.counts = counts
    if options.spoil:
        for name, spoil in SPOILS.items():
            before = judge(r := Record(options.runs[0]).index(), name)[1]
            spoil(r)
            new = [text for text in judge(r.index(), name)[1] if text not in before]
            broke[name] = not new
            print(name, "noticed: " + new[0][:100] if new else "DID NOT NOTICE")
        sys.exit(any(broke.values()))
    for run in options.runs:
        r = Record(run).index()
        counts.update(commands=len(r.of["command"]), orders=len({c.get("order") for c in r.of["command"]}) - 1, requests=len(r.of["http"]) + 2 * len(r.of["probe"]),
                      jobs=len({j["id"] for _, j in jobs(r)}), faults=sum(f["fault"] != "store_crash" or r.options["postgres"] for f in r.of["fault"]) + sum(len(c["meddled"]) for c in r.of["command"]), submissions=len(r.submitted))
        for name in RULES:
            cases, breaches = judge(r, name)
            looked[name] += cases
            broke[name] += len(breaches)
            for text in breaches[:options.show]:
                print(f"BREACH {run} {name}: {text[:600]}")
    print("\n| Rule | Promises | Cases | Breaches |\n|---|---|---|---|")
    for name, (promises, _) in RULES.items():
        print(f"| {name} | {' '.join(promises)} | {looked[name]} | {broke[name]} |")
    print("\n" + ", ".join(f"{count} {what}" for what, count in counts.items()))
    sys.exit(any(broke.values()))
