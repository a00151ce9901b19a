#!/usr/bin/env python3
"""Other pools' validators stand for another program's. They are consolidated with --outside, from good lists and bad ones.
Then `splitkey doctor` rehearses through a proxy that prints each kind of request. Arguments go to `devnet chain`.
With the argument `izar` they cross that fork instead."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../fixes-backups")
from lib import *
import http.server, threading, urllib.error
OTHER = "0x" + "77" * 20

def cross(net, same, strange):
    izar = lambda *args: net.pool("izar", *args, show=True)
    if izar("plan", "--outside", same, "--outside", strange).returncode == 0: return "a stranger has a place"
    izar("create", "--planned", "--leaves", 256, "--width", 1, "--outside", same, *G)
    if izar("check", "--read-only").returncode == 0: return "the check passes with nothing registered"
    net.send(izar("register"))
    for n in FOUR: net.cli(n, "backup", n + ".backup", must=True)
    need(within(40, lambda: net.pool("izar", "check", "--read-only").returncode == 0), izar("check", "--read-only").text)
    target = net.pool_json("izar", "plan")["targets"][0]["pubkey"]
    if 0 in (net.pool("request", "exit", target, show=True).returncode, net.pool("request", "exit", "--all", show=True).returncode,
             net.pool("exit", target, "--yes", *G, show=True).returncode): return "the target may leave"
    need(net.epoch() < net.izar, "too slow for the fork"); net.await_epoch(net.izar + 4)
    ether = [(v["status"], int(v["balance"]) // 10**9) for v in map(net.account, range(6))]
    say(ether)
    return None if ("active_ongoing", 160) in ether else "the stake has not arrived"

def script(net):
    ports = iter(range(29850, 29900))
    net.port = lambda: next(ports)
    crosses = sys.argv[1:] == ["izar"]
    net.chain(60) if crosses else net.chain(0, *sys.argv[1:])
    net.found(FOUR)
    ours = net.create(2)
    def other_pool(name, address, count):
        G = ["--guardian", name + ".vault", "--guardian-password-file", "guardian.password"]
        net.pool("init", "--name", name, "--beacon", net.beacon, "--delay", "2s", *G, "--fee-recipient", FEES,
                 "--withdrawal-address", address, *[n + "/record.json" for n in FOUR], dir=name, must=True)
        for n in FOUR: net.cli(n, "serve", name + "/definition.json", must=True)
        time.sleep(3); net.pool("plan", "--validators", count, dir=name, must=True)
        path = re.search(name + r"/deposits/\d+/deposit_data.json", net.pool("create", *G, dir=name, must=True).text)[0]
        net.run("devnet", "deposit", "--chain", net.address, path, "--wait", must=True)
        return path, ["0x" + d["pubkey"] for d in json.load(open(path))]
    same, sources = other_pool("same", ADDRESS, 3)
    strange, strangers = other_pool("strange", OTHER, 1)
    if crosses: return cross(net, same, strange)

    seen = set()
    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) if self.command == "POST" else None
            seen.add((self.command, re.sub(r"0xc0+\b", "INFINITY", re.sub(r"(?<=[/=])\d+", "N", self.path))[:170], (body or b"")[:150]))
            if "/events" in self.path: return self.send_error(404)
            try: answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(net.beacon + self.path, body, dict(self.headers)))
            except urllib.error.HTTPError as e: answer = e
            data = answer.read(); self.send_response_only(answer.status)
            for k, v in answer.headers.items():
                if k.lower() not in ("transfer-encoding", "content-length"): self.send_header(k, v)
            self.send_header("Content-Length", len(data)); self.end_headers(); self.wfile.write(data)
        do_POST = do_GET
        def log_message(*_): pass
    proxy = http.server.ThreadingHTTPServer((HOST, net.port()), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    net.kill("dave"); config = open("dave/config.yaml").read()
    open("dave/config.yaml", "w").write(config.replace(net.beacon, "http://%s:%d" % proxy.server_address))
    print(net.cli("dave", "doctor").text, *sorted(r for r in seen if r[1] != "/"), sep="\n")

    def consolidate(text, *flags, into=ours[0]):
        open("list", "w").write(text); say(repr(text[:60]))
        return net.pool("request", "consolidate", "--outside", "list", "--into", into, *flags, show=True)
    compound = net.pool("request", "compound", ours[0], show=True)
    if "transactions.json" in compound.text: net.send(compound); time.sleep(6)
    refused = [consolidate(strangers[0]), consolidate("\n".join(sources + strangers)), consolidate(sources[0], into=sources[1]),
               consolidate(sources[0][:-1] + "%x" % (int(sources[0][-1], 16) ^ 1) + "\n" + sources[1]), consolidate("99999"),
               consolidate("index\n2\n3\n4\n5\n"), consolidate(sources[0], "--outside-customer", "acme"), consolidate(ours[1]), consolidate(""),
               consolidate("\n".join(ours))]
    if any(r.returncode == 0 for r in refused): return "a bad list was taken"
    consolidate(sources[0] + ",3,4")
    good = consolidate(open(same).read())
    if good.returncode: return "a good list was refused"
    net.send(good); time.sleep(8)
    again = consolidate(open(same).read())
    say([(v["status"], v["balance"]) for v in map(net.account, range(6))])
    return "they were written again" if "transactions.json" in again.text else None
main(script)
