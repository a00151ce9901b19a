#!/usr/bin/env python3
"""Runs the plays on real processes, and judges their records. Run it as root, in the project's root. See README.md."""
import argparse, glob, json, os, random, re, subprocess, sys, threading, time, yaml
import build, judge


def write_switch(folder, play, options):
    """The operators' programs: each picks this build, the earlier release or the liar, by the folder that it is given."""
    os.makedirs(folder + "/programs")
    os.makedirs(folder + "/tricks")
    for program in "splitkey", "devnet":
        lines = ["#!/usr/bin/env bash"]
        is_one = lambda id: f'[[ "$* " =~ --dir\\ [^\\ ]*[^0-9]{id}\\  ]] &&'
        for id, tricks in play.get("tricks", {}).items() if program == "devnet" else ():
            tricks = tricks + ["lazy"] * (id not in play.get("honest", []) and "breaks" not in play)
            lines.append(f'{is_one(id)} TRICKS={",".join(tricks)} TRICKS_LOG={folder}/tricks/{id}.jsonl exec {options.bin}/liar/devnet "$@"')
        lines += [f'{is_one(id)} exec {options.old}/{program} "$@"' for id in play.get("old", [])]
        with open(path := f"{folder}/programs/{program}", "w") as script:
            print(*lines, f'exec {options.bin}/{program} "$@"', sep="\n", file=script)
        os.chmod(path, 0o755)


def type_command(folder, command, run, options):
    """Types a shell line in a slot. It has $SLOT, $RECORD, $CASES, the programs on its PATH, and the flags of the pool's guardian in $POOL."""
    record = folder + "/record"
    while not os.path.exists(record + "/cluster.json"):
        if run.poll() is not None:
            return
        time.sleep(0.5)
    c, pool = json.load(open(record + "/cluster.json")), record + "/pool"
    time.sleep(max(0, (c["genesis_ms"] + (c["first_slot"] + command["at"]) * c["slot_ms"]) / 1000 - time.time()))
    node = re.search(r"http://[^\s\"',\]]+", open(record + "/operators/1/config.yaml").read())[0].removesuffix("1") + "0"
    flags = f"--dir {pool} --password-file {pool}/password --beacon {node} --timeout 4s --guardian {pool}/guardian.vault --guardian-password-file {pool}/password"
    began = time.time()
    done = subprocess.run(["bash", "-c", command["run"]], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, stdin=subprocess.DEVNULL,
                          env=os.environ | dict(RECORD=record, SLOT=str(int(command["at"])), POOL=flags, CASES=os.path.dirname(build.HERE), PATH=options.bin + ":" + os.environ["PATH"]))
    with open(folder + "/commands.jsonl", "a") as file:
        print(json.dumps(command | dict(from_ms=int(began * 1000), to_ms=int(time.time() * 1000), code=done.returncode, output=done.stdout[-3000:])), file=file)


def perform(path, options):
    name, scenario = os.path.basename(path)[:-5], yaml.safe_load(open(path))
    folder, play = f"{options.out}/{name}", scenario.pop("play", {})
    draw = random.Random(f"{options.seed} {name}")
    for event in scenario.get("events", []):  # a moment or a length may be a range
        event |= {key: round(draw.uniform(*event[key]), 3) for key in ("at", "for") if isinstance(event.get(key), list)}
    write_switch(folder, play, options)
    json.dump(play | dict(seed=options.seed, verify=options.bin + "/liar/verify"), open(folder + "/play.json", "w"))
    yaml.safe_dump(scenario | dict(name=name, seed=options.seed), open(folder + "/scenario.yaml", "w"))
    run = subprocess.Popen([options.bin + "/devnet", "run", folder + "/scenario.yaml", "--out", folder + "/record", "--keys", play.get("keys", "dealer"),
                            "--operators-from", folder + "/programs"], stdout=open(folder + "/devnet.log", "w"), stderr=subprocess.STDOUT)
    typists = [threading.Thread(target=type_command, args=(folder, c, run, options), daemon=True) for c in play.get("commands", [])]
    for typist in typists:
        typist.start()
    run.wait()
    for typist in typists:
        typist.join(10)


def busy_ticks():
    rows = [[int(n) for n in line.split()[1:]] for line in open("/proc/stat") if re.match(r"cpu\d", line) and int(line.split()[0][3:]) in os.sched_getaffinity(0)]
    return sum(sum(r) - r[3] - r[4] for r in rows), sum(map(sum, rows))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=os.path.abspath, help="a new folder for the records")
    parser.add_argument("plays", nargs="*", help="the starts of their names; by default all")
    parser.add_argument("--old", type=os.path.abspath, required=True, help="the folder with v0.3.1's splitkey and devnet")
    parser.add_argument("--seed", type=int, default=int(time.time()) % 10 ** 6)
    parser.add_argument("--bin", type=os.path.abspath, help="where the programs are built; by default in OUT")
    options = parser.parse_intermixed_args()
    os.makedirs(options.out)
    options.bin = options.bin or options.out + "/bin"
    build.build(options.bin)
    paths = [p for p in sorted(glob.glob(build.HERE + "/plays/*.yaml")) if os.path.basename(p).startswith(tuple(options.plays) or "")]
    threads, before = [threading.Thread(target=perform, args=(path, options)) for path in paths], busy_ticks()
    for thread in threads:
        thread.start()
        time.sleep(2.3)  # so that the plays' slots do not begin together
    for thread in threads:
        thread.join()
    busy, total = (after - first for after, first in zip(busy_ticks(), before))
    print(f"Seed {options.seed}. The {len(os.sched_getaffinity(0))} cores were {100 * busy // total}% busy.\n", flush=True)
    sys.exit(judge.main([f"{options.out}/{os.path.basename(p)[:-5]}" for p in paths]))
