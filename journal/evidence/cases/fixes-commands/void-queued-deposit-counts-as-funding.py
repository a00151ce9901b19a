#!/usr/bin/env python3
"""A batch's creation is killed before its deposit is written. A stranger sends 1 ETH for the key with a void signature, which a real
chain lists in its queue. The simulated chain has no queue, so a proxy adds the entry. --control: the entry is for another key."""
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from lib import *


def check(w):
    w.found(4)
    must(w.pool("plan", "--validators", 1, "--batch", "order-17"))
    sent = lambda: sum(s["kind"] == "transaction" for s in w.submitted())
    before = sent()

    def kill(process, did):
        until(lambda: sent() == before + 2, 60, 0.05)
        time.sleep(1)
        send(process, signal.SIGKILL)
    w.pool("create", "--batch", "order-17", guardian=True, meddle=kill)
    w.await_epoch(w.epoch() + 5)
    key, = w.status()
    files = lambda: glob.glob(w.path("pool/deposits/*/*.json"))
    need(not files(), "the deposit is written already")
    entry = dict(pubkey=public_key(7) if CONTROL else key, withdrawal_credentials="0x01" + "00" * 11 + "66" * 20,
                 amount="1000000000", signature="0x" + "00" * 96, slot=str(w.epoch() * w.per_epoch))

    class Node(BaseHTTPRequestHandler):
        def do_GET(self):
            status, doc = http(w.node("pool") + self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))) or None)
            if self.path.endswith("/pending_deposits"):
                doc["data"].append(entry)
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(doc).encode())
        do_POST = do_GET

        def log_message(self, *_): pass
    server = ThreadingHTTPServer(("127.0.0.1", w.port()), Node)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    doc = must(show(w.pool("create", "--batch", "order-17", "--beacon", f"http://127.0.0.1:{server.server_port}")))
    print(doc)
    return not files()


script(check, slot=1)
