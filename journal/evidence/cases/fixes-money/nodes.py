"""A node in front of the chain, with ordinary faults. A rule is (pattern of path and body, mode)."""
from lib import *
PREVIOUS = os.path.abspath(os.environ.get("SPLITKEY_V030_BIN", "bin-v0.3.0"))


class Faulty:
    def __init__(self, world):
        self.rules, self.seen, node = [], [], self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_): pass

            def reply(self, status, data):
                self.send_response(status)
                self.send_header("Content-Length", len(data))
                self.end_headers()
                self.wfile.write(data)

            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                what = self.command + " " + self.path + " " + body[:300].decode("latin1") + " " + self.headers.get("Authorization", "") + " "
                mode = node.mode(what)
                node.seen.append((time.time(), what, mode))
                if mode == "hang":
                    until(lambda: node.mode(what) != "hang", 600)
                if mode in ("down", "hang"):
                    raise ConnectionError
                if isinstance(mode, int):
                    return self.reply(mode, json.dumps(dict(code=mode, message="not now")).encode())
                if isinstance(mode, float):
                    time.sleep(mode)
                if mode == "rpc-error":
                    return self.reply(200, b'{"jsonrpc":"2.0","id":1,"error":{"code":-32005,"message":"rate limit exceeded"}}')
                if isinstance(mode, dict):
                    for old, new in mode.items():
                        body = body.replace(old.encode(), new.encode())
                headers = {k: v for k, v in self.headers.items() if k.lower() not in ("content-length", "accept-encoding")}
                chain = http.client.HTTPConnection(world.address)
                try:
                    chain.request(self.command, self.path, body or None, headers)
                    answer = chain.getresponse()
                    is_stream = "/eth/v1/events" in self.path
                    data, status = b"" if is_stream else answer.read(), answer.status
                    if mode == "lose":
                        raise ConnectionError
                    if callable(mode) and not is_stream:
                        data = mode(what, data)
                        if isinstance(data, tuple):
                            status, data = data
                    self.send_response_only(status)
                    for k, v in answer.getheaders():
                        if k.lower() not in ("content-length", "transfer-encoding", "connection"):
                            self.send_header(k, v)
                    if is_stream:
                        self.send_header("Connection", "close")
                        self.end_headers()
                        self.close_connection = True
                        while line := answer.readline():
                            now = node.mode(what)
                            if now == "down" or isinstance(now, int):
                                break
                            if now not in ("hang", "stall", "mute"):
                                self.wfile.write(line)
                        return
                    self.send_header("Content-Length", len(data))
                    self.end_headers()
                    if mode == "stall":
                        until(lambda: node.mode(what) != "stall", 600)
                    self.wfile.write(data)
                finally:
                    chain.close()
            do_POST = do_GET

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_): pass

        server = Server((HOST, free_port()), Handler)
        self.url = f"http://{HOST}:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def mode(self, what): return next((mode for pattern, mode in self.rules if re.search(pattern, what)), None)


def with_flags(*flags):
    """Gives the chain further flags."""
    spawn = World.spawn
    World.spawn = lambda w, release, log, *args: spawn(w, release, log, *args, *(flags if log == "chain" else ()))


def slot_now(w):
    if not hasattr(w, "genesis"):
        w.genesis = int(w.api("/eth/v1/beacon/genesis")["data"]["genesis_time"])
    return int((time.time() - w.genesis) // w.slot)


def rows(w, name): return [json.loads(l) for l in open(w.path("chain", name)) if l.endswith("\n")]


def says(**fields):
    def change(_, data):
        answer = json.loads(data)
        answer["data"] |= fields
        return json.dumps(answer).encode()
    return change


def stick_beacon(w, node, **status):
    """The node imports no more blocks. It announces none, names its old head, and votes on that with the source of that time."""
    slot = slot_now(w)
    old = w.api(f"/eth/v1/validator/attestation_data?slot={slot}&committee_index=0")["data"]
    root = old["beacon_block_root"]

    def vote(_, data):
        answer = json.loads(data)
        if "data" in answer:
            if answer["data"]["target"]["epoch"] != old["target"]["epoch"]:
                answer["data"]["target"]["root"] = root
            answer["data"] |= dict(beacon_block_root=root, source=old["source"])
        return json.dumps(answer).encode()
    node.rules = [("events", "mute"), ("attestation_data", vote), ("blocks/head/root", says(root=root)),
                  ("node/syncing", lambda what, data: says(head_slot=str(slot), sync_distance=str(slot_now(w) - slot), **status)(what, data))]


def attestations(w, first, last):
    """(owed, missed) in the epochs from first to before last, by the chain's record. Ends the chain."""
    if w.chain.poll() is None:
        w.chain.send_signal(signal.SIGINT)
        w.chain.wait(30)
    def of(name): return [r for r in rows(w, name) if r["kind"] == "attestation"]
    owed = {(r["validator"], r["slot"]) for r in of("duties.jsonl") if first <= r["slot"] // w.slots < last}
    return owed, owed - {(r["validator"], int(r["message"]["slot"])) for r in of("submissions.jsonl") if r["verdict"] == "accepted"}
