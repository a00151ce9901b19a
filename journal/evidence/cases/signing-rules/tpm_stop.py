#!/usr/bin/env python3
"""tpm_stop.py BIN OUT [--control]: three workers with swtpm freeze as they close the folder. Copies start six seconds later,
vote in the next epoch, and are killed. The attesters are drawn again, and the workers thaw, end and are started again. --control kills them instead."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../leads-keeper")
import lib, types
import glob, json, os, re, shutil, signal, subprocess, sys, threading, time
BIN, OUT = map(os.path.abspath, sys.argv[1:3])
shutil.rmtree(OUT, ignore_errors=True); os.makedirs(OUT + "/tmp"); os.umask(0o077)
open(OUT + "/s.yaml", "w").write("""{name: t, validators: 64, operators: 4, committee_sizes: {4: 1}, slots: 33, slot_ms: 2000, slots_per_epoch: 16,
 deadline_ms: 1800, block_ms: [100, 200], proposal_share: 0, tpm_share: 1, events: [{at: 22.6, for: 0.1, who: {ids: [1, 2, 3]}, do: kill}]}""")
R = OUT + "/r"
net = subprocess.Popen([BIN + "/devnet", "run", OUT + "/s.yaml", "--out", R, "--keys", "dealer"], stdout=open(OUT + "/out", "w"), env=os.environ | {"TMPDIR": OUT + "/tmp"})
zero = None
while not zero and net.poll() is None:
    time.sleep(.2)
    for f in glob.glob(R + "/host/journal.jsonl"):
        if m := re.search(r'"zero_ms":(\d+)', open(f).read()): zero = int(m[1]) / 1000
def at(slot): time.sleep(max(0, zero + 2 * slot - time.time()))
def say(*a): print(f"slot {(time.time() - zero) / 2:.1f}:", *a, flush=True)
def each(f):
    ts = [threading.Thread(target=f, args=(i,)) for i in (1, 2, 3)]
    [t.start() for t in ts]; [t.join() for t in ts]
def env(d): return os.environ | {"SPLITKEY_PASSWORD_FILE": d + "/password"}
pids, copies = {}, {}
def freeze(i):
    pids[i] = int(open(f"{R}/operators/{i}/run/worker.pid").read())
    log = open(f"{R}/logs/{i}.log"); log.read()
    os.kill(pids[i], signal.SIGTERM); end = time.time() + 10
    while "stopped" not in log.read() and time.time() < end: pass
    os.kill(pids[i], signal.SIGSTOP); say(i, "is frozen")
def copy(i):
    d, c, address = f"{R}/operators/{i}", f"{OUT}/copy{i}", f"127.0.0.1:{24000 + os.getpid() % 200 * 4 + i}"
    shutil.copytree(d, c, ignore=shutil.ignore_patterns("run", "*.sock"))
    text = re.sub(r"(?m)^listen:.*", "listen: " + address, open(c + "/config.yaml").read()); open(c + "/config.yaml", "w").write(text)
    subprocess.run([BIN + "/splitkey", "record", "--dir", c, "--address", address], env=env(c), stdout=subprocess.DEVNULL)
    copies[i] = subprocess.Popen([BIN + "/devnet", "operator", "--dir", c], stdin=subprocess.PIPE, stderr=open(c + ".log", "w"), stdout=open(c + ".out", "w"), start_new_session=True)
    copies[i].stdin.write(json.dumps({"Timetable": {"Operator": i, "Network": {"RTTMS": [[0]]}, "SlotMS": 2000},
        "TPM": {"Socket": glob.glob(f"{OUT}/tmp/tpms*/{i}")[0]}}).encode()); copies[i].stdin.flush()
try:
    for i in 1, 2, 3:
        at(2 + i); freeze(i)
    at(9); each(copy); say("the copies run")
    at(21)
finally:
    for p in copies.values(): os.killpg(p.pid, signal.SIGKILL)
say("the copies are killed")
for i in 1, 2, 3:  # from now on their nodes list this epoch's duties in its last slot
    config = f"{R}/operators/{i}/config.yaml"; text = open(config).read()
    address = re.search(r"(?ms)^beacon:.*?http://([\d.:]+)", text)[1]
    node = lib.Node(types.SimpleNamespace(address=address, slots=16)); node.reshuffled = 1001
    open(config, "w").write(text.replace("http://" + address, node.url))
at(22); each(lambda i: os.kill(pids[i], signal.SIGKILL if "--control" in sys.argv else signal.SIGCONT))
net.wait()
for i in 1, 2, 3: print(i, [l[-110:] for l in open(f"{R}/logs/{i}.log") if "proven" in l or "started in slot" in l])
print("slashed submissions:", sum("slash" in l for l in open(R + "/submissions.jsonl")))
print([l for l in open(OUT + "/out") if l.startswith("Safety")])
