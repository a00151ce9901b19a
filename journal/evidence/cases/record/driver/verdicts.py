#!/usr/bin/env python3
"""verdicts.py OUT COMMIT, from the project's root: judges what all.py has left in OUT, and writes OUT/verdicts.md. Exit 1: a check has found a breach."""
import json, os, re, sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
import check
from jobs import BEYOND, DRIVERS, ISSUES, JOBS, UNCHECKABLE

out, commit = os.path.abspath(sys.argv[1]), sys.argv[2]
PROMISES = [f"B{n}" for n in range(1, 18)] + [f"P{n}" for n in range(1, 186)] + ["N8", "N15", "N16", "N17", "N18"]


def plain(text):
    text = re.sub(r"(0x[0-9a-f]{6})[0-9a-f]{20,}", r"\1", text.replace(out + "/live/", "").replace(out + "/", "").replace(os.getcwd() + "/", ""))
    return " ".join(text.replace("|", "/").split())[:320]


def judge(name):
    """Returns how a job has ended, its figures, and its checks: a name, promises, the number of cases, and the breaches."""
    path, checks, counts = f"{out}/{name}", [], Counter()
    if not os.path.exists(path + ".out"):
        return "not run", counts, checks
    result, said = json.load(open(path + ".result")) if os.path.exists(path + ".result") else dict(code=-9), open(path + ".out", errors="replace").read()
    end = "ended" if result["code"] == 0 else "ran out of time" if result["code"] < 0 else "stopped early: " + plain(said.strip().split("\n")[-1])
    if name in DRIVERS:
        check.Record.counts = counts
        try:
            r = check.Record(path).index()
        except (OSError, IndexError):
            return end, counts, checks
        counts.update({"commands": len(r.of["command"]), "requests": len(r.of["http"]), "faults": len(r.of["fault"]), "submissions": len(r.submitted), "errors of the driver": len(r.of["driver error"])})
        for rule, (promises, _) in check.RULES.items():
            try:
                cases, breaches = check.judge(r, rule)
            except (LookupError, StopIteration, TypeError) as failure:
                end += f"; {rule} could not judge ({type(failure).__name__})"
                continue
            if rule == "bad_input_is_refused":
                checks += [(rule, [p], counts.pop("refusals for " + p, 0), [b for b in breaches if b.startswith(p + ":")]) for p in promises]
            else:
                checks.append((rule, promises, cases, breaches))
    elif os.path.exists(path + "/record.jsonl"):
        claims = [row for line in open(path + "/record.jsonl") if '"kind": "claim"' in line for row in [json.loads(line)]]
        checks = [(name, c["promises"], 1, [] if c["held"] else [c["text"]]) for c in claims]
    return end + (f" ({result['seconds']} s, cores {result['busy']}% busy)" if "busy" in result else ""), counts, checks


with ProcessPoolExecutor(4) as pool:
    results = dict(zip(JOBS, pool.map(judge, JOBS)))
held, broken, breaches, figures = defaultdict(Counter), defaultdict(dict), [], Counter()
for job, (_, counts, checks) in results.items():
    figures += counts
    for name, promises, cases, found in checks:
        for p in promises:
            held[p] += Counter({name: cases})
            broken[p].update({name: None} if found else {})
        breaches += [f"| {job} | {name if job in DRIVERS else ''} | {' '.join(promises)} | {plain(text)} |" for text in found[:3]]
listed = " ".join(re.findall(r"<!-- ([A-Z]\d[A-Z\d ]*) -->", open("README.md").read())).split()
rows, totals = [], Counter()
for p in PROMISES:
    issues = [i for i in listed if p in ISSUES.get(i, "").split()]
    verdict = "broken" if broken[p] else "cannot be checked here" if p in UNCHECKABLE else "broken by a known issue" if issues else "held" if held[p] else "no result"
    evidence = ", ".join(broken[p]) or ", ".join(f"{name} ({cases})" for name, cases in held[p].most_common(5)) or ("" if issues else "no job with a case for it has ended")
    totals[verdict] += 1
    rows.append(f"| {p} | {verdict} | {'; '.join(filter(None, [evidence, BEYOND.get(p)]))} | {' '.join(issues)} |")
summary = ", ".join(f"{count} {verdict}" for verdict, count in totals.most_common())
unmapped = " ".join(i for i in listed if i not in ISSUES)
lines = [
    f"# Verdicts at {commit}", "", f"Of {len(PROMISES)} promises: {summary}. `driver/all.py` wrote this page on {len(os.sched_getaffinity(0))} cores. The promises are those listed at 9dc43b6c, and the checks are model-written.", "",
    "- **Held:** the named checks, with so many cases, found no breach. Most see only a part of their promise.",
    "- **Broken:** a check of this run found a breach. A rule's breach counts against all of its promises, so read it below.",
    "- **Broken by a known issue:** no check here found a breach, but the README lists an issue that breaks the promise.",
    *[f"- These known issues have no promise in `driver/jobs.py`: {unmapped}."] * bool(unmapped), "",
    "The random runs had " + ", ".join(f"{count:,} {what}" for what, count in figures.items()) + ".", "",
    "## The breaches", "", "| Job | Rule | Promises | What was seen |", "|---|---|---|---|", *breaches, "",
    "## The promises", "", "| Id | Verdict | Checks | Known issues |", "|---|---|---|---|", *rows, "",
    "## The jobs", "", "| Job | Result |", "|---|---|", *(f"| {job} | {end} |" for job, (end, _, _) in results.items())]
open(out + "/verdicts.md", "w").write("\n".join(lines) + "\n")
print(f"{summary}: see {out}/verdicts.md")
sys.exit(bool(breaches))
