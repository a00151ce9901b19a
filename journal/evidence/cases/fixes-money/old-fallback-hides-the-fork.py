#!/usr/bin/env python3
"""The pool's first beacon node is upgraded and healthy, and 100 ms away. Its fallback is near, was not upgraded, and is stuck since the
fork. After Izar, an API job and `pool create` must refuse. With --stop, under Heze, `pool stop` must refuse a registered target.
--control: the pool has no fallback."""
from nodes import *
STOP = "--stop" in sys.argv
with_flags("--izar-after", "400" if STOP else "24")


def check(w):
    spec, unknown = w.api("/eth/v1/config/spec")["data"], ("IZAR_", "HEZE_") if STOP else ("IZAR_",)
    first, fallback, port = Faulty(w), Faulty(w), free_port()

    def not_upgraded(what, data):
        answer = json.loads(data)
        if "fork_schedule" in what:
            answer["data"] = [f for f in answer["data"] if f["current_version"] not in [spec[name + "FORK_VERSION"] for name in unknown]]
        else:
            answer["data"] = {k: v for k, v in answer["data"].items() if not k.startswith(unknown)}
        return json.dumps(answer).encode()

    def call(path, body=None):
        request = urllib.request.Request(f"http://{HOST}:{port}/v1/{path}", body and json.dumps(body).encode(),
                                         {"Authorization": "Bearer " + "t" * 32, "Idempotency-Key": "k"})
        try:
            return json.load(urllib.request.urlopen(request, timeout=20))
        except OSError:
            return None
    w.found(NEW, FIRST)
    w.insist(NEW, "delegate", "--validators", "10", "--exits", "10", "--for", "10h")
    if STOP:
        stick_beacon(w, fallback)
        keys = w.keystores("keys", 2)
        [w.deposit(key, "--wait") for key in keys]
        w.insist(NEW, *w.importing("keys", FIRST))
        w.await_votes(keys)
        w.pool(NEW, "izar", "create", keys[0], "--leaves", "1024", "--width", "1")
        w.run(NEW, "devnet", "send", "--chain", w.address, re.search(r"\S+/requests/\S+/transactions.json", w.pool(NEW, "izar", "register", guardian=False).stdout)[0])
    else:
        need(lambda: w.epoch() >= int(spec["IZAR_FORK_EPOCH"]) - 1, "Izar comes", 300)
        stick_beacon(w, fallback)
    w.wait_epochs(4)
    first.rules = [("", 0.1)]
    fallback.rules.append(("/config/(spec|fork_schedule)", not_upgraded))
    flags = ["--dir", "pool", "--execution", w.url, "--beacon", first.url, *["--beacon", fallback.url] * (not CONTROL)]
    if STOP:
        say(w.pool(NEW, "izar", "check", guardian=False).stdout)
        r = w.run(NEW, "splitkey", "pool", "stop", "keys/keystore-0.json", "--keystore-password-file", "keystore.password", "--export", "history.json",
                  "--yes", *flags, *w.guardian("pool"), must=False)
        say("pool stop: exit", r.returncode, r.stdout[-500:])
        say(w.pool(NEW, "izar", "check", guardian=False, must=False).stdout)
        return int(r.returncode == 0)
    open(w.path("token"), "w").write("t" * 32)
    w.spawn(NEW, "serve", "splitkey", "pool", "serve", "--api-token-file", "token", "--listen", f"{HOST}:{port}", *flags)
    need(lambda: call("jobs"), "the service answers")
    id = call("validators", dict(count=1))["id"]
    job = need(lambda: (j := call("jobs/" + id))["state"] in ("done", "failed") and j, "the job ends")
    say("the job is", job["state"], job.get("error", ""))
    w.run(NEW, "splitkey", "pool", "plan", "--validators", "1", *flags, must=False)
    r = w.run(NEW, "splitkey", "pool", "create", *flags, must=False)
    say("pool create: exit", r.returncode, r.stdout[-400:])
    return int(job["state"] == "done" or r.returncode == 0)


main(check, slot=1)
