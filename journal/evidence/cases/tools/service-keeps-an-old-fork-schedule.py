#!/usr/bin/env python3
"""`pool serve` runs one job. Its beacon node is then stopped and upgraded, and names the date of Izar from then on. After the fork, a
second job should be refused as `pool create` is. --control restarts the service after the node's upgrade.
With --exit the node has named neither Heze nor Izar at first, and the second job exits a registered target without its source."""
from nodes import *
EXIT = "--exit" in sys.argv
with_flags("--izar-after", "90" if EXIT else "36")


def check(w):
    spec, unknown = w.api("/eth/v1/config/spec")["data"], ("IZAR_", "HEZE_") if EXIT else ("IZAR_",)
    izar = int(spec["IZAR_FORK_EPOCH"])
    node, port = Faulty(w), free_port()

    def before_upgrade(what, data):
        answer = json.loads(data)
        if "fork_schedule" in what:
            answer["data"] = [f for f in answer["data"] if f["current_version"] not in [spec[name + "FORK_VERSION"] for name in unknown]]
        else:
            answer["data"] = {k: v for k, v in answer["data"].items() if not k.startswith(unknown)}
        return json.dumps(answer).encode()
    node.rules = [("/config/(spec|fork_schedule)", before_upgrade)]
    w.found(NEW, FIRST)
    if EXIT:
        w.await_votes(keys := w.create(NEW, FIRST, 2))
    w.insist(NEW, "delegate", "--validators", "10", "--exits", "10", "--for", "10h")
    open(w.path("token"), "w").write("t" * 32)
    flags = ["--dir", "pool", "--beacon", node.url, "--execution", w.url]

    def call(path, body=None, key=""):
        request = urllib.request.Request(f"http://{HOST}:{port}/v1/{path}", body and json.dumps(body).encode(),
                                         {"Authorization": "Bearer " + "t" * 32, "Idempotency-Key": key})
        try:
            return json.load(urllib.request.urlopen(request, timeout=20))
        except OSError:
            return None

    def serve():
        service = w.spawn(NEW, "serve", "splitkey", "pool", "serve", "--api-token-file", "token", "--listen", f"{HOST}:{port}", *flags)
        need(lambda: call("jobs"), "the service answers")
        return service

    def order(key, path="validators", body=dict(count=1)):
        id = call(path, body, key)["id"]
        job = need(lambda: (j := call("jobs/" + id))["state"] in ("done", "failed") and j, "the job ends")
        say(f"epoch {w.epoch()}, Izar in {izar}: job {key} is {job['state']}", job.get("error", ""))
        return job["state"] == "done" and call(f"jobs/{id}/" + ("exits" if path == "exits" else "deposits"))
    service = serve()
    need(lambda: order("before"), "the first job is done", 0)
    node.rules = [("", "down")]
    time.sleep(5)
    node.rules = []
    need(lambda: w.epoch() < izar, "the node is upgraded before the fork", 0)
    if CONTROL:
        w.end(service)
        serve()
    if EXIT:
        w.pool(NEW, "izar", "create", keys[0], "--leaves", "256", "--width", "1")
        file = re.search(r"\S+/requests/\S+/transactions.json", w.pool(NEW, "izar", "register", guardian=False).stdout)[0]
        w.run(NEW, "devnet", "send", "--chain", w.address, file)
        w.wait_epochs(4)
        say(w.pool(NEW, "izar", "check", guardian=False, must=False).stdout)
        say("pool exit:", last_line(w.run(NEW, "splitkey", "pool", "exit", keys[0], "--yes", *flags, *w.guardian("pool"), must=False)))
        exits = order("after", "exits", dict(pubkeys=keys[:1], send=True))
        w.wait_epochs(3)
        say([v["status"] for v in w.api("/eth/v1/beacon/states/head/validators", dict(ids=keys))["data"]])
        say(w.pool(NEW, "izar", "check", guardian=False, must=False).stdout)
        return int(bool(exits))
    need(lambda: w.epoch() > izar, "Izar comes", 300)
    deposits = order("after")
    say("its deposits:", deposits)
    w.run(NEW, "splitkey", "pool", "plan", "--validators", "1", *flags, must=False)
    say("pool create:", last_line(w.run(NEW, "splitkey", "pool", "create", *flags, must=False)))
    return int(bool(deposits))


main(check, slot=1)
