#!/usr/bin/env python3
"""Runs the plays under Izar on real processes, and judges their records. Run it as root, in the project's root. See README.md."""
import argparse, collections, concurrent.futures, glob, json, os, shutil, subprocess, sys, time, traceback, yaml

sys.path.append(os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import build, ceremony, leaves, moves, plays, run

PLAYS = [ceremony.draw, lambda seed: ceremony.draw(seed, "ceremony-beside-old", old=True), moves.draw] + plays.PLAYS
SLASHING, CEREMONIES, WITH_OS = "internal/core/slashing/", "internal/node/ceremonies/", 'import (\n"os"\n'

# All members of this release record their frames, and can be rolled back. A play can choose the key's layout.
ADDED = {"internal/lab/devnet/tap.go": "izar/tap.go.txt", SLASHING + "snapshot.go": "izar/snapshot.go.txt"}
EDITS = [
    ("internal/lab/devnet/operator.go", 'if b.Sent != "" {', "if b.Uses {\nseams.Links = tapFrames(seams.Links, b.Record, b.Timetable.Operator)\n}\n{}"),
    (SLASHING + "guard.go", "g.keepNotedLeaves()", "g.resumeSnapshot()\n{}"),
    ("internal/lab/chain/layout.go", "import (\n", WITH_OS + '"strconv"\n'),
    ("internal/lab/chain/layout.go", "periods := ", 'if n, _ := strconv.Atoi(os.Getenv("IZAR_WIDTH")); n > 0 {\nlayout.Width = uint16(n)\n}\n{}'),
    ("internal/lab/chain/layout.go", "return layout\n", 'n, _ := strconv.Atoi(os.Getenv("IZAR_LEAVES"))\nlayout.Leaves = max(layout.Leaves, uint32(n))\n{}'),
]
# A faulty member also has the tricks of the plays under Gloas, can cheat in a ceremony, and has the bug that $IZAR_PLANT names.
FAULTY_ADDED = build.ADDED | {CEREMONIES + "cheat.go": "izar/cheat.go.txt"}
PLANT = 'os.Getenv("IZAR_PLANT") == '
FAULTY_EDITS = build.EDITS + [
    (CEREMONIES + "connect.go", "conn.Write([]byte{goingDeep})", "conn.Write([]byte{j.depthFor(seat)})"),
    (CEREMONIES + "connect.go", "chosen.Write([]byte{goingDeep})", "chosen.Write([]byte{j.depthFor(seat)})"),
    (CEREMONIES + "connect.go", "pace(chosen.Conn,", "pace(cheatOn(chosen.Conn),"),
    *((path, "import (\n", WITH_OS) for path in (SLASHING + "regain.go", SLASHING + "reserve.go", SLASHING + "notes.go", SLASHING + "peerclocks.go", "internal/core/lending/lending.go")),
    (SLASHING + "regain.go", "|1<<self == allSeats", "{} || " + PLANT + '"one-word"'),
    (SLASHING + "reserve.go", "bits.OnesCount8(words.certifiers) > cluster.Tolerated(txmss.Members)", "({} || words.certifiers != 0 && " + PLANT + '"one-certificate")'),
    (SLASHING + "notes.go", "b != nil && !b.spent", "{} && !(" + PLANT + '"booked-lane")'),
    (SLASHING + "peerclocks.go", "if g.leftFrom == nil {\n\t\treturn g.firstOpen", "if g.leftFrom == nil || " + PLANT + '"own-clock" {\nreturn g.firstOpen'),
    ("internal/core/lending/lending.go", "return hasHonest(c, l.guarantors)", "{} || len(l.guarantors) > 0 && " + PLANT + '"one-answer"'),
]


def build_programs(folder):
    for name, added, edits, programs in ("new", ADDED, EDITS, ["devnet", "splitkey", "splitkey-pool"]), ("faulty", ADDED | FAULTY_ADDED, EDITS + FAULTY_EDITS, ["devnet"]):
        overlay = build.overlay(f"{folder}/{name}", added, edits)
        subprocess.run(["go", "build", "-overlay", overlay, "-o", f"{folder}/{name}/", *("./cmd/" + p for p in programs)], check=True)


def write_switch(folder, play, options):
    """A member's starts take the builds of its list in turn, and then keep to the last."""
    os.makedirs(folder)
    builds = dict(old=options.old, new=options.bin + "/new", faulty=options.bin + "/faulty")
    with open(folder + "/devnet", "w") as script:
        print("#!/usr/bin/env bash", 'echo >> "$3.starts"', 'n=$(wc -l < "$3.starts")', f"builds=({builds['new']})", file=script, sep="\n")
        for who, line in play.first_start.items():
            print(f"[[ $3 == */{who} && $n == 1 ]] && {line}", file=script)
        for who, names in play.tricks.items():
            print(f"[[ $3 == */{who} ]] && export TRICKS={','.join(names)} TRICKS_LOG=$3.tricks", file=script)
        for who, releases in play.release.items():
            print(f"[[ $3 == */{who} ]] && builds=({' '.join(builds[release] for release in releases)})", file=script)
        print('exec "${builds[n > ${#builds[@]} ? -1 : n - 1]}/devnet" "$@"', file=script)
    os.chmod(folder + "/devnet", 0o755), os.symlink(options.bin + "/new/splitkey", folder + "/splitkey")


def perform(play, options):
    """A play with only one build runs in a pool that shuts v0.3.1 out, so its notes have their whole reach."""
    folder = f"{options.out}/{play.name}"
    write_switch(folder + "/programs", play, options)
    yaml.safe_dump(play.scenario, open(folder + "/scenario.yaml", "w"), default_flow_style=None)
    launcher = options.bin + ("/faulty" if play.breaks else "/new")
    command = [launcher + "/devnet", "run", folder + "/scenario.yaml", "--out", folder + "/record", "--keys", "dkg" if play.meddle else "dealer"]
    command += ["--operators-from", folder + "/programs"] * bool(play.release)
    process = subprocess.Popen(command, stdout=open(folder + "/devnet.log", "w"), stderr=subprocess.STDOUT, env=os.environ | play.env)
    while play.meddle and process.poll() is None and not os.path.exists(folder + "/record/cluster.json"):
        time.sleep(0.2)
    if play.meddle and process.poll() is None:
        time.sleep(0.2), play.meddle(play, folder + "/record").run()
    process.wait()


def perform_apart(play, options):
    """Each play has a network namespace of its own."""
    subprocess.run(["unshare", "--net", "sh", "-c", 'ip link set lo up mtu 16000 && exec "$@"', "sh", sys.executable, *sys.argv, "--only", play.name,
                    "--seed", str(options.seed)])


def judge(play, folder):
    """Returns whether a play has held, its row of the table, its breaches, and each rule's cases."""
    try:
        verdicts, reached = leaves.judge(folder + "/record")
        more, figures = play.meddle.judge(folder + "/record") if play.meddle else ({}, {})
        audit = json.load(open(folder + "/record/report.json"))
    except Exception:
        return False, f"| {play.name} | **did not run** |", [traceback.format_exc()[-400:], open(folder + "/devnet.log").read()[-400:]], {}
    verdicts |= more
    figures |= {"tricks": sum(len(open(path).readlines()) for path in glob.glob(folder + "/record/operators/*.tricks"))} if play.tricks else {}
    duties = [f"{reached.pop('landed ' + kind, 0)} of {reached.pop(kind, 0)}" for kind in ("attestations", "proposals")]
    has = dict(reached) | {name: cases for name, (cases, _) in verdicts.items()} | {
        "landed attestations": duties[0][0] != "0", "landed proposals": duties[1][0] != "0", "all landed": all(len(set(d.split(" of "))) == 1 for d in duties)}
    broken, lacks = {name: texts for name, (_, texts) in verdicts.items() if texts}, [what for what in play.reaches if not has.get(what)]
    verdict = ("caught" if play.breaks in broken else "**missed**") if play.breaks else "**broken**" if broken else "**not shown**" if lacks else "held"
    notes = ", ".join(f"{name} {count:,}" for name, count in sorted((dict(reached) | figures).items()))
    texts = [f"`{name}`, {len(found)} times: {found[0]}" for name, found in broken.items()]
    if crashes := [x for x in audit.get("reasons") or [] if x.startswith("Crash")]:
        verdict, texts = "**broken**", texts + crashes[:1]
    texts += [] if play.breaks else [f"the run lacks: {', '.join(lacks)}"] * bool(lacks) + [f"the lab's audit: {x}" for x in (audit.get("reasons") or [])[:3]]
    cases = {} if play.breaks else {name: cases for name, (cases, _) in verdicts.items()}
    return verdict in ("held", "caught"), f"| {play.name} | {verdict} | {audit['verdict']} | {' | '.join(duties)} | {notes} |", texts, cases


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=os.path.abspath, help="a folder for the records. A play that is there is only judged")
    parser.add_argument("plays", nargs="*", help="the starts of their names; by default all")
    parser.add_argument("--old", type=os.path.abspath, required=True, help="the folder with v0.3.1's devnet")
    parser.add_argument("--seed", type=int, default=int(time.time()) % 10 ** 6)
    parser.add_argument("--at-once", type=int, default=2 * len(os.sched_getaffinity(0)), help="how many plays run together")
    parser.add_argument("--only", help=argparse.SUPPRESS)
    options = parser.parse_intermixed_args()
    options.bin = options.out + "/bin"
    chosen = [p for p in (draw(options.seed) for draw in PLAYS) if p.name.startswith(tuple(options.plays) or "")]
    if options.only:
        return perform(next(p for p in chosen if p.name == options.only), options)
    if left := [p for p in chosen if not os.path.exists(f"{options.out}/{p.name}")]:
        build_programs(options.bin), shutil.copy(options.bin + "/new/splitkey", options.bin + "/faulty")
        before, began = run.busy_ticks(), time.time()
        with concurrent.futures.ThreadPoolExecutor(options.at_once) as stage:
            for play in left:
                stage.submit(perform_apart, play, options), time.sleep(3)
        busy, total = (after - first for after, first in zip(run.busy_ticks(), before))
        print(f"Seed {options.seed}, {time.time() - began:.0f} s. The {len(os.sched_getaffinity(0))} cores were {100 * busy // total}% busy.\n", flush=True)
    results = list(concurrent.futures.ProcessPoolExecutor(options.at_once).map(judge, chosen, [f"{options.out}/{p.name}" for p in chosen]))
    print("| Play | Verdict | The lab's audit | Attestations landed | Blocks | Reached |", "|---" * 6 + "|", *(row for _, row, _, _ in results), "", sep="\n")
    print(*(f"- {play.name}: {text}" for play, result in zip(chosen, results) for text in result[2]), sep="\n")
    print("\nCases: " + ", ".join(f"{name} {count:,}" for name, count in sum((collections.Counter(result[3]) for result in results), collections.Counter()).items()) + ".")
    return not all(held for held, *_ in results)


if __name__ == "__main__":
    sys.exit(main())
