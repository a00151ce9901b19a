"""An execution node whose chain can reorg. Behind it are several `devnet chain`s that get the same transactions.

After doom(), transactions reach only the present one. reorg() goes on with the next, where those blocks are empty.
"""
from lib import *


class Reorgs:
    def __init__(self, w, count):
        time.sleep(1.02 - time.time() % 1)
        addresses = [f"{HOST}:{free_port()}" for _ in range(count + 1)]
        for a in addresses:
            w.spawn(NEW, "twins", "devnet", "chain", "--listen", a, "--slot", f"{w.slot}s", "--slots-per-epoch", str(w.slots))
        w.end(w.chain)
        os.remove(w.path("chain.log"))
        shutil.rmtree(w.path("chain"))
        w.begin(w.slot, w.slots)
        time.sleep(1.5)
        genesis = lambda a: json.load(urllib.request.urlopen(f"http://{a}/eth/v1/beacon/genesis"))["data"]["genesis_time"]
        self.chains = [a for a in addresses if genesis(a) == genesis(w.address)]
        need(lambda: len(self.chains) > 1, "the chains have one genesis time", 0)
        self.w, self.at, self.forks, self.hashes, self.doomed, self.on_send = w, 0, [], {}, None, None
        self.lock = threading.RLock()
        first = self.head()
        while self.head() == first:
            time.sleep(0.01)
        self.edge, node = time.time(), self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_): pass

            def do_POST(self):
                data = json.dumps(node.answer(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))).encode()
                self.send_response(200)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", len(data))
                self.end_headers()
                self.wfile.write(data)

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_): pass
        server = Server((HOST, free_port()), Handler)
        self.url = f"http://{HOST}:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def ask(self, chain, call):
        request = urllib.request.Request("http://" + self.chains[chain], json.dumps(call).encode(), {"Content-Type": "application/json"})
        return json.load(urllib.request.urlopen(request, timeout=10))

    def head(self):
        return int(self.ask(self.at, dict(jsonrpc="2.0", id=1, method="eth_getBlockByNumber", params=["latest", False]))["result"]["number"], 16)

    def avoid_edge(self):
        while not 0.1 < (time.time() - self.edge) % self.w.slot < self.w.slot - 0.7:
            time.sleep(0.02)

    def doom(self):
        with self.lock:
            self.avoid_edge()
            self.forks.append(self.head())
            self.doomed = []

    def reorg(self, drop):
        with self.lock:
            self.avoid_edge()
            self.forks.append(self.forks[-1])
            self.at, undone, self.doomed = self.at + 1, self.doomed, None
            for call in [] if drop else undone:
                self.send(call)
            say(f"a reorg of {self.head() - self.forks[-1]} blocks", "drops" if drop else "delays", len(undone), "transactions")

    def send(self, call):
        if self.doomed is not None:
            self.doomed.append(call)
            return self.ask(self.at, call)
        return [self.ask(i, call) for i in range(self.at, len(self.chains))][0]

    def rename(self, real, number, chain):
        branch = min(sum(fork < number for fork in self.forks), 2 * chain + 1)
        self.hashes[name := real[:-4] + f"{branch:04x}"] = real, chain if branch % 2 else None
        return name

    def answer(self, call):
        chain, params = self.at, call.get("params") or []
        if call["method"] == "eth_sendRawTransaction":
            with self.lock:
                if self.on_send:
                    self.on_send()
                self.avoid_edge()
                return self.send(call)
        side = None
        if call["method"] == "eth_getBlockByHash":
            params[0], side = self.hashes[params[0]]
        if call["method"] == "eth_call" and isinstance(params[1], dict):
            params[1]["blockHash"], side = self.hashes[params[1]["blockHash"]]
        chain = chain if side is None else side
        answer = self.ask(chain, call)
        if isinstance(r := answer.get("result"), dict):
            if "parentHash" in r:
                number = int(r["number"], 16)
                r["hash"], r["parentHash"] = self.rename(r["hash"], number, chain), self.rename(r["parentHash"], number - 1, chain)
            elif "blockHash" in r:
                r["blockHash"] = self.rename(r["blockHash"], int(r["blockNumber"], 16), chain)
        return answer
