#!/usr/bin/env python3
"""tpm_plan.py BIN OUT: nothing finalises. Three workers with swtpm freeze between a read of the TPM and the write that stamps an epoch's plans.
Copies start six seconds later, vote in the next epoch, and are killed. The attesters are drawn again, and the workers thaw. --control kills them instead."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../leads-keeper")
import lib, types
import glob, json, os, re, shutil, signal, socket, subprocess, sys, threading, time
BIN, OUT = map(os.path.abspath, sys.argv[1:3])
shutil.rmtree(OUT, ignore_errors=True); os.makedirs(OUT + "/tmp"); os.umask(0o077)
open(OUT + "/s.yaml", "w").write("""{name: t, validators: 64, operators: 4, committee_sizes: {4: 1}, slots: 34, slot_ms: 2000, slots_per_epoch: 8,
 deadline_ms: 1800, block_ms: [100, 200], proposal_share: 0, tpm_share: 1, events: [{at: 0, do: no_finality}""" + (", {at: 27.6, for: 0.1, who: {ids: [1, 2, 3]}, do: kill, only: worker}" if "--control" in sys.argv else "") + """]}""")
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
    """Freezes a worker between its read of the TPM and its write. A relay passes each command on unchanged."""
    pids[i] = int(open(f"{R}/operators/{i}/run/worker.pid").read())
    path = glob.glob(f"{OUT}/tmp/tpms*/{i}")[0]
    os.rename(path, path + ".real")
    with socket.socket(socket.AF_UNIX) as relay:
        relay.bind(path); relay.listen()
        for number in 1, 2, 3:  # NV_ReadPublic and NV_Read, and then the write's NV_ReadPublic
            with relay.accept()[0] as worker, socket.socket(socket.AF_UNIX) as tpm:
                command = worker.recv(4096)
                if number == 3: os.kill(pids[i], signal.SIGSTOP); time.sleep(.2)
                tpm.connect(path + ".real"); tpm.send(command); worker.send(tpm.recv(4096))
    os.rename(path + ".real", path); say(i, "is frozen")
def copy(i):
    d, c, address = f"{R}/operators/{i}", f"{OUT}/copy{i}", f"127.0.0.1:{24000 + os.getpid() % 200 * 4 + i}"
    shutil.copytree(d, c, ignore=shutil.ignore_patterns("run", "*.sock"))
    text = re.sub(r"(?m)^listen:.*", "listen: " + address, open(c + "/config.yaml").read()); open(c + "/config.yaml", "w").write(text)
    subprocess.run([BIN + "/splitkey", "record", "--dir", c, "--address", address], env=env(c), stdout=subprocess.DEVNULL)
    copies[i] = subprocess.Popen([BIN + "/devnet", "operator", "--dir", c], stdin=subprocess.PIPE, stderr=open(c + ".log", "w"), stdout=open(c + ".out", "w"), start_new_session=True)
    copies[i].stdin.write(json.dumps({"Timetable": {"Operator": i, "Network": {"RTTMS": [[0]]}, "SlotMS": 2000},
        "TPM": {"Socket": glob.glob(f"{OUT}/tmp/tpms*/{i}")[0]}}).encode()); copies[i].stdin.flush()
nodes = []
at(1)
for i in 1, 2, 3:
    config = f"{R}/operators/{i}/config.yaml"; text = open(config).read()
    address = re.search(r"(?m)^beacon: http://([\d.:]+)", text)[1]
    nodes.append(lib.Node(types.SimpleNamespace(address=address, slots=8)))
    open(config, "w").write(text.replace("beacon: http://" + address, "beacon: " + nodes[-1].url))
    subprocess.run([BIN + "/splitkey", "reload", "--dir", f"{R}/operators/{i}"])
try:
    at(15.5); each(freeze)
    at(19); each(copy); say("the copies run")
    at(27)
finally:
    for p in copies.values(): os.killpg(p.pid, signal.SIGKILL)
say("the copies are killed")
for node in nodes: node.reshuffled = (int(re.search(r"started in slot (\d+)", open(R + "/logs/4.log").read())[1]) + 8) // 8 + 3
if "--control" not in sys.argv:
    at(27.6); each(lambda i: os.kill(pids[i], signal.SIGCONT))
net.wait()
for i in 1, 2, 3: print(i, [l[-110:] for l in open(f"{R}/logs/{i}.log") if "proven" in l or "started in slot" in l])
print("slashed submissions:", sum("slash" in l for l in open(R + "/submissions.jsonl")))
print([l for l in open(OUT + "/out") if l.startswith("Safety")])
