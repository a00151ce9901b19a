#!/usr/bin/env python3
"""tpm_steps.py BIN OUT STEP COPIES_BIN [final]: as signing-rules/tpm_plan.py, but three workers freeze as they send the TPM their STEPth command.
Each use takes two commands. So 3 is before the claim, 5 after it, 7 before the body, and 9 after it. The chain finalises again from slot 32,
and the script counts the votes after that. Copies of another release get no slashing store, since they cannot read ours.
With `final` it finalises from slot 17, and the copies run two epochs longer, so that they plan though nothing has proven them."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../leads-keeper")
import lib, types
import glob, json, os, re, shutil, signal, socket, subprocess, sys, threading, time
BIN, OUT = map(os.path.abspath, sys.argv[1:3])
STEP, COPIES = int(sys.argv[3]), os.path.abspath(sys.argv[4])
MORE = 2 * ("final" in sys.argv)
shutil.rmtree(OUT, ignore_errors=True); os.makedirs(OUT + "/tmp"); os.umask(0o077)
open(OUT + "/s.yaml", "w").write("""{name: t, validators: 64, operators: 4, committee_sizes: {4: 1}, slots: 72, slot_ms: 2000, slots_per_epoch: 8,
 deadline_ms: 1800, block_ms: [100, 200], proposal_share: 0, tpm_share: 1, events: [{at: 0, for: %d, do: no_finality}]}""" % (17 if MORE else 32))
R = OUT + "/r"
net = subprocess.Popen([BIN + "/devnet", "run", OUT + "/s.yaml", "--out", R, "--keys", "dealer", "--operators-from", BIN], stdout=open(OUT + "/out", "w"), env=os.environ | {"TMPDIR": OUT + "/tmp"})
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
        for number in range(1, STEP + 1):
            with relay.accept()[0] as worker, socket.socket(socket.AF_UNIX) as tpm:
                command = worker.recv(4096)
                if number == STEP: os.kill(pids[i], signal.SIGSTOP); time.sleep(.2)
                tpm.connect(path + ".real"); tpm.send(command); worker.send(tpm.recv(4096))
    os.rename(path + ".real", path); say(i, "is frozen")
def copy(i):
    d, c, address = f"{R}/operators/{i}", f"{OUT}/copy{i}", f"127.0.0.1:{29000 + os.getpid() % 200 * 4 + i}"
    shutil.copytree(d, c, ignore=shutil.ignore_patterns("run", "*.sock"))
    if COPIES != BIN: [os.remove(f) for f in glob.glob(c + "/data/slashing*")]
    text = re.sub(r"(?m)^listen:.*", "listen: " + address, open(c + "/config.yaml").read()); open(c + "/config.yaml", "w").write(text)
    subprocess.run([BIN + "/splitkey", "record", "--dir", c, "--address", address], env=env(c), stdout=subprocess.DEVNULL)
    copies[i] = subprocess.Popen([COPIES + "/devnet", "operator", "--dir", c], stdin=subprocess.PIPE, stderr=open(c + ".log", "w"), stdout=open(c + ".out", "w"), start_new_session=True)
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
    at(27 + 8 * MORE)
finally:
    for p in copies.values(): os.killpg(p.pid, signal.SIGKILL)
say("the copies are killed")
for node in nodes: node.reshuffled = (int(re.search(r"started in slot (\d+)", open(R + "/logs/4.log").read())[1]) + 8) // 8 + 3 + MORE
at(27.6 + 8 * MORE); each(lambda i: os.kill(pids[i], signal.SIGCONT))
net.wait()
for i in 1, 2, 3: print(i, [l[-110:] for l in open(f"{R}/logs/{i}.log") if re.search("proven|started in slot|starts anew", l)])
for i in 1, 2, 3: print("copy", i, [l[-110:] for l in open(f"{OUT}/copy{i}.log") if "proven" in l or "started in slot" in l])
votes = [json.loads(l) for l in open(R + "/submissions.jsonl")]
epochs = [int(v["message"]["slot"]) // 8 for v in votes if v["kind"] == "attestation" and v["verdict"] == "accepted"]
print("accepted votes by epoch:", {e: epochs.count(e) for e in sorted(set(epochs))})
print("slashed submissions:", sum("slash" in l for l in open(R + "/submissions.jsonl")))
print([l for l in open(OUT + "/out") if l.startswith("Safety")])
