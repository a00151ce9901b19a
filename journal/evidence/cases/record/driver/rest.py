#!/usr/bin/env python3
"""rest.py NAME FOLDER: tours for the promises that the other tours leave out. See README.md."""
from tours import *


def log_room(w):
    """Alice serves two pools with pool_log_mib: 1, and Bob only one. Long builders' URLs fill the first pool's log."""
    alice, bob, carol, dave = w.found(4)
    G = "--guardian", "other.vault", "--guardian-password-file", "guardian.password"
    must(w.pool("init", "--name", "other", "--beacon", w.node("pool"), "--withdrawal-address", WITHDRAWAL, "--fee-recipient", FEES,
                *(n + "/record.json" for n in w.operators), *G, dir="other"))
    must(alice.cli("serve", "other/definition.json"))
    for o in alice, bob:
        open(w.path(o.name, "config.yaml"), "a").write("pool_log_mib: 1\n"), must(o.cli("restart"))
    keys, seen = w.create(24), []
    size = lambda o: max(map(os.path.getsize, glob.glob(w.path(o.name, "pools/*.records"))))
    warns = lambda o: "pool_log_large" in str(o.get("/v1/status")[1].get("warnings"))
    for turn in range(30):
        urls = lambda i: ",".join(f"http://127.0.0.1:{9 + j}#auth={turn}-{i}{'a' * 200}" for j in range(16))
        open(w.path("s.csv"), "w").write("pubkey,builders\n" + "".join(f'{k},"{urls(i)}"\n' for i, k in enumerate(keys)))
        must(w.pool("settings", "apply", "s.csv", "--yes", guardian=True)), time.sleep(2)
        seen.append((size(alice), warns(alice), size(bob), warns(bob))), print(seen[-1], flush=True)
        if len(seen) > 2 and seen[-3][0] == seen[-1][0]:
            break
    claim(w, "P185", all(warned == (bytes >= 3 << 18) for bytes, warned, _, _ in seen), "the warning comes at three quarters")
    claim(w, "P185", size(alice) < size(bob) and not warns(bob), f"the log stops growing, but not with one pool: {size(bob)} bytes there")
    claim(w, "P185", size(alice) <= 1 << 20, f"the log takes {size(alice)} of {1 << 20} bytes")
    text = open(path := w.path("alice/config.yaml")).read()
    open(path, "w").write(text.replace("pool_log_mib: 1\n", "pool_log_mib: 8\n")), must(alice.cli("restart"))
    claim(w, "P185", until(lambda: size(alice) == size(bob) and not warns(alice), 30), "a higher setting and a restart mend it")


def machine(w):
    """What needs no pool: the refusal of a virtual machine's TPM, and the rendered chart. Needs helm and PyYAML, and the project's root."""
    import yaml
    refusal = Operator(w, "alice").cli("init", "--tpm", "--name", "alice", "--address", "127.0.0.1:9", "--capacity", 1, "--beacon", w.node("alice"))
    claim(w, "P37", refusal["code"] == 1 and "virtual machine" in refusal["err"] and not os.path.exists(w.path("alice/keys.vault")), refusal["err"])
    values = "image.repository=r.example/s,operator.passwordSecret=p,operator.address=a.example:7535,operator.config.beacon={http://b:5052},operator.config.execution={http://g:8545}"
    parts = [p for p in yaml.safe_load_all(subprocess.check_output(["helm", "template", "alice", "deploy/helm/splitkey", "--set", values])) if p]
    spec, = [p["spec"] for p in parts if p["kind"] == "StatefulSet"]
    pod = spec["template"]["spec"]
    contexts = [pod["securityContext"] | c["securityContext"] for c in pod["containers"] + pod.get("initContainers", [])]
    claim(w, "P157", spec["replicas"] == 1 and all(c["runAsUser"] == 65532 and c["readOnlyRootFilesystem"] for c in contexts), f"one pod: {contexts}")
    volume, = [p for p in parts if p["kind"] == "PersistentVolumeClaim"]
    claim(w, "P157", volume["metadata"]["annotations"]["helm.sh/resource-policy"] == "keep" and volume["metadata"]["name"] in str(pod["volumes"]), "Helm keeps the pod's volume")


def narrow_key(w):
    """The chain's only validator has a key of width 1, and is due each block."""
    w.found(4)
    key, = w.create(1)
    fork = int(w.ask("/eth/v1/config/spec")["data"]["IZAR_FORK_EPOCH"])
    need(w.attest([key], 60), "no votes")
    first = w.epoch() + 1
    must(w.pool("izar", "create", "--planned", "--leaves", 1024, "--width", 1, guardian=True))
    votes = [w.votes(e) for e in range(first, w.epoch())]
    claim(w, "P98", set(votes) == {1}, f"votes in each epoch of the ceremony: {votes}")
    w.ask("/lab/transactions", json.load(open(w.path(must(w.pool("izar", "register"))["file"]))))
    need(w.epoch() < fork - 3, "too slow for the fork"), w.await_epoch(fork + 40)
    rows = [json.loads(line) for line in open(w.path("chain/submissions.jsonl")) if line.endswith("\n")]
    slots = {int(s["message"]["slot"]) for s in rows if s["kind"] == "proposal"}
    periods = [s // w.per_epoch // 8 for s in slots if s >= fork * w.per_epoch]
    counts = [periods.count(p) for p in range(fork // 8, (fork + 40) // 8)]
    claim(w, "P94", 1 <= counts[0] <= 8 and sum(counts) <= 7 + len(counts) and counts[-2:] == [1, 1], f"blocks in each period from the fork's on: {counts}")


def drafts(w):
    """v0.3.0 drafts, and the present programs apply. A holder signs with either release."""
    w.found(5)
    keys = w.create(3, "--committee", "alice,bob,carol,dave", "--customer", "acme")
    need(w.attest(keys, 60), "no votes")
    open(w.path("s.csv"), "w").write(f"pubkey,customer,fee_recipient\n{keys[0]},zed,0x{'33' * 20}\n")
    file, imported = w.new_keystore()
    w.ask("/lab/validators", [imported])
    orders = [["top-up", keys[0], "--amount", 2], ["settings", "apply", "s.csv", "--yes"], ["delegate", "--validators", 5, "--exits", 1], ["hot-key"],
              ["import", file, *KEYSTORE, "--no-history", "--customer", "imp"], ["move", keys[1], "--to", "alice,bob,carol,erin"], ["refresh", keys[2]],
              ["policy", "--graffiti", "g"], ["rule", "--spares", "erin", "--after", "1h", "--pause", "2h"], ["bar", "erin"],
              ["withdrawal-address", "0x" + "44" * 20], ["exit", keys[2], "--save", "exits.json"], ["stop", file, *KEYSTORE, "--export", "stopped.json", "--yes"]]
    for o in list(w.operators.values())[1:]:  # an import bears only one member on v0.3.0
        o.stop()
        o.bin = BIN
        o.start()
    for i, args in enumerate(orders):
        drafted = w.pool(*args, "--draft", draft := f"draft-{i}.json")
        if drafted["error"] != "needs_guardian":
            show(drafted)
            continue
        must(w.pool("sign", draft, "--yes", guardian=True, bin=[V031, BIN][i % 2]))
        works(w, "P151 P80", applied := w.pool("apply", draft, *args[2:] * (args[0] == "exit"), bin=BIN)), print("  ", args[0], applied["doc"])
        if args[0] in ("top-up", "settings", "delegate", "import", "move", "exit", "stop"):
            works(w, "P151 P81", again := w.pool(*args, bin=BIN)), print("  ", again["doc"])
    print(must(w.pool("settings", "list", bin=BIN)))


TOURS = dict(log_room=dict(slot=1), machine={}, drafts=dict(slot=1, bin=V031), narrow_key=dict(chain_flags=("--izar-after", "56")))

if __name__ == "__main__":
    world = World(sys.argv[2], **TOURS[sys.argv[1]])
    try:
        globals()[sys.argv[1]](world)
    finally:
        world.close()
