#!/usr/bin/env python3
"""more.py NAME FOLDER, from the project's root: tours for the promises that tours.py left unchecked."""
from tours import *
import lib

ORDER = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001


def worker(o): return int(open(o.w.path(o.name, "run/worker.pid")).read())


def memory(pid):
    with open(f"/proc/{pid}/mem", "rb", 0) as file:
        for span, rights, *_ in map(str.split, open(f"/proc/{pid}/maps")):
            begin, end = (int(x, 16) for x in span.split("-"))
            if rights.startswith("rw") and end - begin < 1 << 30:
                try:
                    file.seek(begin)
                    yield file.read(end - begin)
                except OSError:
                    pass


class Tap:
    """Stands at an operator's address and keeps what passes. While hostile, it also flips bits and repeats datagrams."""

    def __init__(self, front, back):
        self.back, self.streams, self.datagrams, self.hostile, self.spoilt = ("127.0.0.1", back), [], [], False, 0
        self.tcp, self.udp = socket.create_server(("127.0.0.1", front)), socket.socket(type=socket.SOCK_DGRAM)
        self.udp.bind(("127.0.0.1", front))
        self.go(self.accept), self.go(self.relay)

    def go(self, work, *args): threading.Thread(target=work, args=args, daemon=True).start()

    def flip(self, data):
        at, self.spoilt = random.randrange(len(data)), self.spoilt + 1
        return data[:at] + bytes([data[at] ^ 1]) + data[at + 1:]

    def accept(self):
        while True:
            a = self.tcp.accept()[0]
            try:
                b = socket.create_connection(self.back)
            except OSError:
                a.close()
                continue
            self.go(self.copy, a, b), self.go(self.copy, b, a)

    def copy(self, source, sink):
        self.streams.append(kept := bytearray())
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            while data := source.recv(1 << 16):
                kept += data
                sink.sendall(self.flip(data) if self.hostile and random.random() < 0.03 else data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            sink.close()

    def relay(self):
        backs = {}

        def answer(back, peer):
            while True:
                self.udp.sendto(back.recv(1 << 16), peer)
        while True:
            data, peer = self.udp.recvfrom(1 << 16)
            self.datagrams.append(data)
            is_new, back = peer not in backs, backs.get(peer) or backs.setdefault(peer, socket.socket(type=socket.SOCK_DGRAM))
            for copy in [self.flip(data), data, random.choice(self.datagrams)] if self.hostile else [data]:
                back.sendto(copy, self.back)
            if is_new:
                self.go(answer, back, peer)


def wire(w):
    """Bob and Carol are behind taps. Alice and Bob keep their shares out of the signing table."""
    alice, bob, carol, dave = w.found(4)
    taps = []
    for o in alice, bob, carol:
        o.stop()
        text = open(w.path(o.name, "config.yaml")).read() + "\nsigning_table: off\n" * (o is not carol)
        if o is not alice:
            taps.append(Tap(o.port, back := w.port()))
            text = re.sub(r"(?m)^listen: \S+", f"listen: 127.0.0.1:{back}", text)
        open(w.path(o.name, "config.yaml"), "w").write(text), o.start()
    keys, secrets, real = w.create(24), [], lib.public_key
    lib.public_key = lambda secret: (secrets.append(secret), real(secret))[1]
    file, key = w.new_keystore()
    w.ask("/lab/validators", [key])
    forms = [n.to_bytes(32, end) for n in (secrets[0], (secrets[0] << 256) % ORDER) for end in ("big", "little")] + [b"%064x" % secrets[0]]
    has, seen = lambda blobs: any(form in blob for blob in blobs for form in forms), []

    def look(process, _):
        while process.poll() is None and not any(seen):
            seen.append(has(memory(process.pid))), time.sleep(1)
    must(w.pool("import", file, *KEYSTORE, "--no-history", guardian=True, meddle=look))
    need(w.attest(keys + [key], 90), "no votes"), need(any(seen), "the search does not find the key even in the importing command")
    must(w.pool("refresh", key, guardian=True)), w.await_epoch(w.epoch() + 5)
    for o in w.operators.values():
        files = (open(f, "rb").read() for f in glob.glob(w.path(o.name, "**"), recursive=True) if os.path.isfile(f))
        claim(w, "B14 B1", not has(memory(worker(o))) and not has(memory(o.process.pid)) and not has(files), f"{o.name} has the imported key in no memory and no file; the importer had it")
    hellos = [s[:5 + int.from_bytes(s[3:5], "big")] for t in taps for x in t.streams if (at := re.search(rb"(?s)\x16\x03\x03..\x02\x00", x[:400])) for s in [x[at.start():]]]
    claim(w, "P160", hellos and all(b"\x00\x33\x04\x64\x11\xec" in h for h in hellos), f"{len(hellos)} ServerHellos, to peers and to the pool, choose X25519MLKEM768")
    roots = {a["data"]["beacon_block_root"] for s in w.submitted() if s["kind"] == "attestations" for a in s["body"]}
    traffic = b"".join(bytes(x) for t in taps for x in t.streams + t.datagrams)
    claim(w, "P159", not any(bytes.fromhex(x[2:]) in traffic for x in [*roots, *keys, key]), f"no root and no key shows in {len(traffic)} bytes")
    for hostile in True, False:
        for t in taps:
            t.hostile = hostile
        time.sleep(20 if hostile else 8)
    lies = [p["lies"] for o in w.operators.values() for p in o.get("/v1/overview")[1]["peers"]]
    claim(w, "P159", not any(lies) and w.attest(keys, 30), f"{sum(t.spoilt for t in taps)} flipped bits and repeated datagrams pass for nobody's word")
    dave.kill()
    claim(w, "P173", w.attest(keys, 30), "partials with the table off and on combine into signatures that the chain takes")
    w.await_epoch(epoch := w.epoch() + 2, -2.4), send(carol.process, signal.SIGSTOP), w.await_epoch(epoch, 0.1), send(carol.process, signal.SIGCONT), w.await_epoch(epoch + 1)
    slots = {int(a["data"]["slot"]) for s in w.submitted() if s["kind"] == "attestations" for a in s["body"]}
    claim(w, "P8 P3", "stood still for 2." in carol.log() and epoch * w.per_epoch not in slots and w.attest(keys, 30), "the third member signs nothing in the slot in which a freeze of 2.5 s ends")
    for name, command in ("pool/definition.json", lambda f: dave.cli("serve", f)), ("pool/cluster.json", lambda f: w.run("splitkey", "verify", f)):
        doc = json.load(open(w.path(name)))
        texts = {"whole": json.dumps(doc), "unknown key": json.dumps(doc | dict(extra=1)), "doubled key": json.dumps(doc)[:-1] + f', "version": {doc["version"]}}}',
                 "unknown required field": json.dumps(doc | {"50": "0x01"}), "float": json.dumps(doc | dict(version=doc["version"] + 0.0))}
        texts |= {"no " + k: json.dumps({a: b for a, b in doc.items() if a != k}) for k in doc if not k.isdigit()}
        taken = [how for how, text in texts.items() if open(w.path("made-up.json"), "w").write(text) and command("made-up.json")["code"] == 0]
        claim(w, "P25 P183", taken == ["whole"], f"of {len(texts)} forms of {name}, these are taken: {taken}")
    unslashed(w, "P8 P159")


def thief(w):
    """A thief has the guardian and a copy of the folder. The delay is ten minutes."""
    w.found(4)
    keys = w.create(2)
    must(w.pool("delay", "10m", guardian=True)), shutil.copytree(w.path("pool"), w.path("thief"))
    erin, address = Operator(w, "erin"), "0x" + "66" * 20
    must(erin.cli("init", "--name", "erin", "--id", 5, "--address", f"127.0.0.1:{erin.port}", "--beacon", w.node("erin"), "--status-listen", f"127.0.0.1:{erin.status_port}", "--capacity", 9))
    must(erin.cli("serve", "pool/definition.json")), erin.start()
    made = w.pool("guardian-key", "--guardian", "thief.vault", "--guardian-password-file", "password")
    steal = lambda *args: show(w.pool(*args, dir="thief", guardian=args[0] != "plan"))
    steal("add", "erin/record.json"), steal("withdrawal-address", address), steal("guardian", "--keys", max(re.findall(r"0x[^\s\"']+", str(made["doc"]) + made["err"]), key=len))
    steal("delay", "1s"), time.sleep(8), steal("resume")
    fails(w, "P170", steal("move", keys[0], "--to", "alice,bob,carol,erin")), fails(w, "P170", steal("plan", "--validators", 1, "--withdrawal-address", address))
    fails(w, "P170", w.pool("policy", "--graffiti", "x", "--guardian", "thief.vault", "--guardian-password-file", "password", dir="thief"))
    works(w, "P77", w.pool("cancel", "--all", guardian=True)), works(w, "P77", w.pool("hot-key", guardian=True)), fails(w, "P77 P167", steal("refresh", "--all"))
    claim(w, "P170", w.attest(keys, 30), "the validators go on")


def guide(w):
    """The commands of "Try it on one machine", as printed but for the ports."""
    text = open("docs/getting-started.md").read().split("## Try it on one machine")[1].split("\n## ")[0]
    commands = "\n".join(re.findall(r"(?s)```sh\n(.*?)```", text))
    for port in "5052 7536 9101 9102 9103 9104 9105".split():
        commands = commands.replace(":" + port, f":{w.port()}")
    ask = lambda link, name: f"timeout 20 splitkey join {link} --dir {name} --beacon $beacon --password-file erin.password --name {name} --address 127.0.0.1:{w.port()}; echo {name}=$?\n"
    commands = f"beacon={re.search(r'http://[0-9.:]+', commands)[0]}\n" + commands
    commands = commands.replace("join erin 127", 'echo $link\n' + ask("$(echo $link | sed -E 's/(.)(.)(.)(.)(.{40})$/\\4\\3\\2\\1\\5/')", "forged") + "join erin 127")
    commands = commands.replace("splitkey pool add", ask("$link", "late") + "splitkey pool plan --dir tidewell --validators 1 --committee alice,bob,carol,erin; echo unconfirmed=$?\nsplitkey pool add")
    began, env = time.time(), {k: v for k, v in w.env.items() if not k.startswith("SPLITKEY")} | dict(PATH=BIN + ":" + w.env["PATH"])
    os.mkdir(w.path("try")), w.spawn("guide", "bash", "-c", commands, cwd=w.path("try"), env=env).wait(400)
    said = open(w.path("guide.log")).read()
    claim(w, "P158", all(x in said for x in ("Made 3 validators", "3 validators, 0 slashed", "The pool has 5 operators")), f"it took {time.time() - began:.0f} s")
    claim(w, "P171", all(x + "=1\n" in said for x in ("forged", "late", "unconfirmed")), re.findall(r"(?m)^\w+=\d+$", said))


def vouch(w):
    """All nodes name an old source, as without finality. All members die, Carol loses her store, and Dave returns only after the vouch."""
    alice, bob, carol, dave = w.found(4)
    keys = w.create(6)
    need(w.attest(keys, 90), "no votes")
    source = w.ask(f"/eth/v1/validator/attestation_data?committee_index=0&slot={int((time.time() - w.genesis) / w.slot)}")["data"]["source"]
    for name in w.operators:
        w.set_node(name, "source:" + json.dumps(source, separators=",:"))
    need(w.attest(keys, 30), "no votes without finality")
    each(Operator.kill, (alice, bob, carol, dave)), shutil.rmtree(w.path("carol/data")), w.await_epoch(w.epoch() + 2), each(Operator.start, (alice, bob, carol))
    claim(w, "P5 P6", w.votes(w.epoch() + 2) == 0, "no vote after three unproven starts")
    must(w.pool("vouch", "--yes", guardian=True)), w.await_epoch(w.epoch() + 2), dave.start()
    votes = w.votes(w.epoch() + 2)
    fenced = [o.name for o in w.operators.values() if o.get("/v1/status")[1]["fenced_validators"]]
    claim(w, "P14", votes == 0 and fenced == ["carol", "dave"], f"{votes} votes. The vouch does not free a new store or a later start; these wait: {fenced}")
    must(w.pool("vouch", "--yes", guardian=True)), claim(w, "P14", w.attest(keys, 40), "a second vouch frees the later start")
    unslashed(w, "P14")


def stuck_node(w):
    """Dave is dead, and Carol's first node is stuck beside a healthy fallback. It is a known issue."""
    dave = w.found(4, operator_flags=lambda name: ("--beacon", w.node("fallback")))[3]
    keys = w.create(6)
    need(w.attest(keys, 120), "no votes"), dave.kill(), need(w.attest(keys, 60), "no votes by three"), w.await_epoch(w.epoch() + 1, 1.2)
    w.set_node("carol", "stuck:" + json.dumps(w.ask(f"/eth/v1/validator/attestation_data?committee_index=0&slot={int((time.time() - w.genesis) / w.slot)}")["data"]))
    print(w.votes(w.epoch() + 2), "of 6 votes beside the stuck node"), w.set_node("carol", None)
    claim(w, "P39", (votes := w.votes(w.epoch() + 2)) == 6, f"{votes} of 6 votes two epochs after its last wrong answer")


MORE = dict(stuck_node=dict(slot=1, slots_per_epoch=6), vouch=dict(slot=1, slots_per_epoch=4), wire=dict(slot=2), thief=dict(slot=1), guide={})

if __name__ == "__main__":
    world = World(sys.argv[2], **MORE[sys.argv[1]])
    try:
        globals()[sys.argv[1]](world)
    finally:
        world.close()
