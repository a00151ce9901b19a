"""The play in which the members make their key, and what it checks beside leaves.py.

The liar cheats in the meetings. Members are killed, and one gets an older copy of its ceremony back. First one member has a cap,
and then all share a full link. Under Izar a member loses its table twice, and is killed in each transfer.
"""
import glob, hashlib, json, os, re, shutil, subprocess, threading, time
import plays

CAP, LINK, TABLE_CAP, SLOT = 100, 400, 3, 3  # Mbit/s, and seconds
LINK_FROM, FORK, LOSSES = 32, 100, (104, 118)  # slots


def draw(seed, name="ceremony", old=False):
    p = plays.Play(name, seed, ["landed proposals", "landed attestations"], validators=8, slots=140, slot_ms=1000 * SLOT, deadline_ms=2800,
                   izar_epoch=FORK // 2, izar_cap_eth=256, proposal_share=0.25)
    p.env["IZAR_LEAVES"], p.release, p.meddle = "1024", {4: ["faulty"]} | ({3: ["old"]} if old else {}), Meddler
    p.first_start = {1: f'echo "ceremony_mbit: {CAP}" >> "$3/config.yaml"'}
    p.kills = [(p.r.uniform(24, 27), 2), (p.r.uniform(46, 50), p.r.choice([2, 3])), (LINK_FROM + 0.2, 1)]
    for at, who in p.kills:
        p.event(at, 0.6, [who], "kill", disk=p.r.choice(["empty", "power_loss"]))
    for slot in LOSSES:
        p.event(slot, 0.6, [2], "kill"), p.event(slot + 3.2, 0.6, [2], "kill")
    return p


class Meddler(plays.Meddler):
    def set_cap(self, who, mbit):
        """For its next start: the lab's operators take no reload."""
        config = re.sub(r"(?m)^ceremony_mbit:.*\n", "", open(self.of(who, "/config.yaml")).read())
        open(self.of(who, "/config.yaml"), "w").write(config + f"ceremony_mbit: {mbit}\n" * bool(mbit))

    def fill_link(self):
        ports = [self.setting(who, "listen").split(":")[1] for who in plays.ALL]
        lines = ["qdisc add dev lo root handle 1: htb", f"class add dev lo parent 1: classid 1:1 htb rate {LINK}mbit burst 128k quantum 60000",
                 f"qdisc add dev lo parent 1:1 bfifo limit {LINK * 125000}"]  # a queue of a second, which TCP alone would fill
        lines += [f"filter add dev lo parent 1: protocol ip u32 match ip {end} {port} 0xffff flowid 1:1" for port in ports for end in ("sport", "dport")]
        self.seen["link"] = subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, capture_output=True).stderr or "shaped"

    def watch(self):
        while self.now() < self.c["slots"] - 1:
            try:
                pid = int(open(self.of(1, "/pid")).read())
                self.seen["sent"].append((self.now(), pid, int(re.search(r"wchar: (\d+)", open(f"/proc/{pid}/io").read())[1])))
                self.seen["part"] += [(self.now(), os.path.getsize(path)) for path in glob.glob(self.of(2, "/izar/*.part"))]
            except (OSError, ValueError):  # it is down, or the table is whole
                pass
            if not self.seen["key_made"] and glob.glob(self.record + "/pool/izar/*.certificate"):
                self.seen["key_made"] = self.now()
            time.sleep(0.25)

    def act(self):
        self.seen |= dict(sent=[], part=[], spoilt=0, key_made=None, has_old=3 in self.p.release)  # v0.3.1 sends a table only from its start
        (watcher := threading.Thread(target=self.watch, daemon=True)).start()
        for slot, trick in (0, "depths"), (7, "flip"), (13, "late"), (18, ""):
            self.at(slot), open(self.of(4, ".cheat"), "w").write(trick)
        self.at(LINK_FROM), self.fill_link(), self.set_cap(1, 0)
        at, who = self.p.kills[1]
        folder = self.of(who, "/izar/ceremonies")
        self.at(at - 4), subprocess.run(["cp", "-a", folder, self.of(who, ".older")])
        self.at(at + 0.25), shutil.rmtree(folder), os.rename(self.of(who, ".older"), folder)
        for slot in LOSSES:
            self.at(slot + 0.25), self.set_cap(2, TABLE_CAP), list(map(os.remove, glob.glob(self.of(2, "/izar/*.table*"))))
            self.at(slot + 3.45)
            for path in glob.glob(self.of(2, "/izar/*.part")) if slot == LOSSES[1] else ():  # as if the liar had sent that part
                with open(path, "r+b") as part:
                    self.seen["spoilt"] += part.write(b"false")
            if slot == LOSSES[1]:
                self.set_cap(2, 4 * TABLE_CAP)
        watcher.join()

    @staticmethod
    def judge(record): return judge(record)


def rates(samples, seconds):
    """The Mbit/s of each stretch of so many seconds, from rows of a slot and a count of bytes."""
    for slot, count in samples:
        if later := next((s for s in samples if s[0] >= slot + seconds / SLOT), None):
            yield (later[1] - count) * 8e-6 / (later[0] - slot) / SLOT


def judge(record):
    seen, c = json.load(open(record + "/seen.json")), json.load(open(record + "/cluster.json"))
    rows = lambda name: [json.loads(line) for line in open(f"{record}/{name}.jsonl")]
    tables = [hashlib.sha256(open(path, "rb").read()).digest() for path in glob.glob(record + "/operators/*/izar/*.table") + glob.glob(record + "/pool/izar/*.table")]
    capped = max(rates([(at, count) for at, _, count in seen["sent"] if 1 < at < LINK_FROM], 5))
    filled = max(rates([(at, count) for at, _, count in seen["sent"] if LINK_FROM + 2 < at < 46], 5))
    part = [row for row in seen["part"] if row[0] < LOSSES[1]]
    before, after = ([size for at, size in part if (at > LOSSES[0] + 3.8) == late and at < LOSSES[0] + 6] for late in (False, True))
    fetched = max(rates(part, 4), default=0)
    start = lambda slot: c["genesis_ms"] + slot * c["slot_ms"]
    hit = {c["first_slot"] + s for f in rows("faults") if f["do"] == "kill" for at in [(f["from_ms"] - start(c["first_slot"])) // c["slot_ms"]] for s in range(at, at + 5)}
    got = {(s["kind"], s["validator"], int(s["message"]["slot"])) for s in rows("submissions") if s["at_ms"] <= start(int(s["message"]["slot"])) + c["deadline_ms"] * 3 // 4}
    owed = [(d["kind"], d["validator"], int(d["slot"])) for d in rows("duties") if int(d["slot"]) - c["first_slot"] < (seen["key_made"] or FORK) and int(d["slot"]) not in hit]
    missed = [d for d in owed if d not in got]
    one = lambda held, text: (1, [text] * (not held))
    verdicts = {
        "the key is made, and all have its table": one(seen["key_made"] and len(tables) == 5 and len(set(tables)) == 1, f"{len(tables)} tables, {len(set(tables))} different"),
        "the cap holds": (2, [f"{rate:.1f} Mbit/s under a cap of {cap}" for rate, cap in ((capped, CAP), (fetched, TABLE_CAP)) if rate > cap * 1.05]),
        "a transfer goes on where it stopped": one(before and after and (min(after) >= max(before) or seen["has_old"]), f"the part had {before[-1:]} bytes, and then {after}"),
        "ceremonies yield to duties": (len(owed), [f"{len(missed)} duties were missed: {missed[:5]}"] * (len(missed) * 100 > len(owed))),
        "the play was played": one(seen["link"] == "shaped" and seen["spoilt"], f"the link: {seen['link']}; spoilt bytes: {seen['spoilt']}")}
    tricks = [line.split()[1] for path in glob.glob(record + "/operators/*.cheated") for line in open(path)]
    return verdicts, {f"cheats by {t}": tricks.count(t) for t in tricks} | {
        "key in slot": round(seen["key_made"] or 0), "Mbit/s capped": round(capped), "Mbit/s on the full link": round(filled)}
