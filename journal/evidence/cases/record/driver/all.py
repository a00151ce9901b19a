#!/usr/bin/env python3
"""Runs the jobs of jobs.py, each in namespaces of its own, and writes OUT/verdicts.md. Start it in the project's root, as root. See README.md."""
import argparse, json, os, re, shutil, signal, subprocess, sys, time
sys.dont_write_bytecode = True
from jobs import JOBS

HERE = os.path.dirname(os.path.abspath(__file__))
ALONE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", 'ip link set lo up && "$@"; exit $?', "-"]


def busy():
    """The busy and the total ticks of our cores."""
    ours = [[int(n) for n in ticks[:8]] for name, *ticks in map(str.split, open("/proc/stat")) if name[:3] == "cpu" and name[3:] and int(name[3:]) in os.sched_getaffinity(0)]
    return sum(sum(t) - t[3] - t[4] for t in ours), sum(map(sum, ours))


def prepare(o):
    """Copies the programs, so that a later build cannot change the run, and returns the jobs' environment."""
    if not os.path.exists(o.out + "/bin"):
        subprocess.run([HERE + "/build-liar", o.out + "/liar"], check=True), shutil.copytree(o.bin, o.out + "/bin")
    os.makedirs(o.out + "/live", exist_ok=True)  # in memory, since a busy disk would cost duties in such short slots
    subprocess.run(["mount", "-t", "tmpfs", "live", o.out + "/live"], check=True)
    return os.environ | dict(SPLITKEY_BIN=o.out + "/bin", SPLITKEY_LIAR_BIN=o.out + "/liar", SPLITKEY_OLD_BIN=o.v020, SPLITKEY_V031_BIN=o.v031, PYTHONDONTWRITEBYTECODE="1")


def start(name, o, env):
    program, *args = JOBS[name].command.replace("DRIVER", HERE).replace("OUT", f"{o.out}/live/{name}").split()
    args = [getattr(o, word.lower()) if re.fullmatch(r"V0\d\d", word) else word for word in args]
    command = [*ALONE, sys.executable, "-u", os.path.join(HERE, program), *args]
    return subprocess.Popen(command, env=env, stdin=subprocess.DEVNULL, stdout=open(f"{o.out}/{name}.out", "w"), stderr=subprocess.STDOUT)


def keep(name, o): subprocess.run(["mv", "-T", f"{o.out}/live/{name}", f"{o.out}/{name}"], stderr=subprocess.DEVNULL)


def run(o):
    end, env, running = time.time() + 60 * o.minutes, prepare(o), {}
    waiting = [n for n in JOBS if re.search(o.only, n) and not os.path.exists(f"{o.out}/{n}.out")]
    try:
        while (waiting or running) and time.time() < end:
            waiting = [n for n in waiting if time.time() + JOBS[n].seconds < end]
            if waiting and (not running or sum(JOBS[n].cores for n in [*running, waiting[0]]) <= o.cores):
                name = waiting.pop(0)
                running[name] = time.time(), busy(), start(name, o, env)
            time.sleep(2)  # so that the set-ups do not coincide
            for name, (began, before, process) in list(running.items()):
                if time.time() > began + 2 * JOBS[name].seconds + 120:
                    process.kill()
                pid, status, use = os.wait4(process.pid, os.WNOHANG) if process.returncode is None else (process.pid, 9, None)
                if pid:
                    process.returncode, now = os.waitstatus_to_exitcode(status), busy()
                    result = dict(code=process.returncode, seconds=round(time.time() - began), cpu=use and round(use.ru_utime + use.ru_stime), busy=100 * (now[0] - before[0]) // (now[1] - before[1]))
                    json.dump(result, open(f"{o.out}/{name}.result", "w")), print(name, result, flush=True), keep(name, o)
                    del running[name]
    finally:
        for name, (*_, process) in running.items():
            process.kill(), process.wait(), keep(name, o)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=os.path.abspath, help="a job that has output here already is not run again")
    parser.add_argument("--bin", type=os.path.abspath, default="bin", help="the programs to test, which must be built from this checkout")
    for release in "v0.1.0", "v0.2.0", "v0.3.0", "v0.3.1":
        parser.add_argument("--" + release.replace(".", ""), type=os.path.abspath, default="bin-" + release, help="the programs of " + release)
    parser.add_argument("--commit", help="that of the programs, for the title; by default HEAD")
    parser.add_argument("--only", default="", help="a regular expression for the jobs' names")
    parser.add_argument("--cores", type=float, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--minutes", type=float, default=24, help="no job runs past that")
    options = parser.parse_args()
    for folder in options.bin, options.v010, options.v020, options.v030, options.v031:
        os.path.exists(folder + "/splitkey") or parser.error(folder + " has no splitkey")
    if not os.environ.get("IN_OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | dict(IN_OWN_MOUNTS="1"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.makedirs(options.out, exist_ok=True), run(options)
    commit = options.commit or subprocess.check_output(["git", "rev-parse", "--short=8", "HEAD"], text=True).strip()
    sys.exit(subprocess.run([sys.executable, "-B", HERE + "/verdicts.py", options.out, commit]).returncode)
