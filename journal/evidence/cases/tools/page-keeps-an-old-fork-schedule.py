#!/usr/bin/env python3
"""`pool serve` reaches its beacon node through a proxy, which answers 502 while the node is upgraded for Izar. After the fork it
should go on booking each epoch. --control restarts the service after the node's upgrade."""
from nodes import *
with_flags("--izar-after", "50")


def check(w):
    izar = int(w.api("/eth/v1/config/spec")["data"]["IZAR_FORK_EPOCH"])
    node, port = Faulty(w), free_port()

    def before_upgrade(what, data):
        answer = json.loads(data)
        if "fork_schedule" in what:
            answer["data"] = [f for f in answer["data"] if int(f["epoch"]) != izar]
        else:
            answer["data"] = {k: v for k, v in answer["data"].items() if not k.startswith("IZAR_")}
        return json.dumps(answer).encode()
    node.rules = [("/config/(spec|fork_schedule)", before_upgrade)]
    w.found(NEW, FIRST)
    w.await_votes(keys := w.create(NEW, FIRST, 2))
    w.pool(NEW, "izar", "create", keys[0], "--leaves", "1024", "--width", "1")
    w.run(NEW, "devnet", "send", "--chain", w.address, re.search(r"\S+/requests/\S+/transactions.json", w.pool(NEW, "izar", "register", guardian=False).stdout)[0])
    def serve(): return w.spawn(NEW, "serve", "splitkey", "pool", "serve", "--listen", f"{HOST}:{port}", "--dir", "pool", "--beacon", node.url, "--execution", w.url)
    service = serve()
    time.sleep(5)
    node.rules = [("", 502)]
    time.sleep(4)
    node.rules = []
    need(lambda: w.epoch() < izar - 2, "the node is upgraded before the fork", 0)
    if CONTROL:
        w.end(service)
        service = serve()
    need(lambda: w.epoch() > izar + 12, "Izar comes", 300)
    metrics = urllib.request.urlopen(f"http://{HOST}:{port}/metrics").read().decode()
    missing = sum(int(count) for count in re.findall(r"(?m)^splitkey_pool_accounts_epochs_missing\S* (\d+)", metrics))
    say(f"the service has failed to book {missing} epochs:", *re.findall(r".*the accounts are incomplete.*Izar.*", w.log("serve"))[-1:])
    return int(missing > 0)


main(check, slot=1)
