"""A beacon and execution node in front of the simulated chain. It changes nothing until `mode` is set."""
import http.client, http.server, json, re, threading, time
from lib import HOST


class Node:
    def __init__(self, net):
        self.mode, self.net, self.frozen, self.watch = "", net, None, None
        node = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_): pass

            def reply(self, status, data=b""):
                self.send_response(status)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", len(data))
                self.end_headers()
                self.wfile.write(data)

            def do_GET(self):
                body, mode, path = self.rfile.read(int(self.headers.get("Content-Length", 0))), node.mode, self.path
                is_vote, sends = "/validator/attestation_data" in path, self.command == "POST" and "/pool/attestations" in path
                if node.watch:
                    node.watch(path, body)
                if mode == "cut" or mode == "no_execution" and "/eth/" not in path:
                    raise ConnectionError
                while node.mode == "hung":
                    time.sleep(0.1)
                if mode == "refuses" and sends or mode == "no_data" and is_vote or mode == "no_duties" and "/duties/" in path:
                    return self.reply(500, b'{"code":500,"message":"internal error"}')
                if mode == "syncing" and "/validator/" in path:
                    return self.reply(503, b'{"code":503,"message":"syncing"}')
                if mode == "swallows" and sends:
                    return self.reply(200)
                headers = {k: v for k, v in self.headers.items() if k.lower() not in ("content-length", "accept-encoding")}
                if is_vote:
                    headers["Accept"] = "application/json"
                chain = http.client.HTTPConnection(net.address)
                try:
                    chain.request(self.command, path, body or None, headers)
                    answer = chain.getresponse()
                    self.send_response_only(answer.status)
                    for k, v in answer.getheaders():
                        if k.lower() not in ("content-length", "transfer-encoding", "connection"):
                            self.send_header(k, v)
                    if "/eth/v1/events" in path:
                        return self.stream(answer)
                    data = answer.read()
                    if answer.status == 200:
                        data = node.change(mode, path, data)
                    self.send_header("Content-Length", len(data))
                    self.end_headers()
                    self.wfile.write(data)
                finally:
                    chain.close()
            do_POST = do_GET

            def stream(self, answer):
                self.send_header("Connection", "close")
                self.end_headers()
                event = b""
                while (line := answer.readline()) and node.mode != "cut":
                    event += line
                    if not line.strip():
                        if node.mode not in ("stuck", "hung", "syncing", "no_events"):
                            self.wfile.write(node.change(node.mode, "", event))
                        event = b""

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_): pass

        server = Server((HOST, net.port()), Handler)
        self.url = f"http://{HOST}:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def set(self, mode):
        if mode == "stuck":
            slot = self.net.get("/eth/v1/node/syncing")["head_slot"]
            self.frozen = slot, self.net.get(f"/eth/v1/validator/attestation_data?slot={slot}&committee_index=0")
        self.mode = mode

    def change(self, mode, path, data):
        if mode == "optimistic":
            return re.sub(rb'(_optimistic": ?)false', rb"\1true", data)
        if path.endswith("/node/syncing") and mode in ("stuck", "syncing"):
            doc = json.loads(data)
            doc["data"].update({"head_slot": self.frozen[0]} if mode == "stuck" else {"is_syncing": True})
            return json.dumps(doc).encode()
        if mode == "stuck" and "/validator/attestation_data" in path:
            doc, old = json.loads(data), self.frozen[1]
            vote = doc["data"]
            vote["beacon_block_root"], vote["source"] = old["beacon_block_root"], old["source"]
            if vote["target"]["epoch"] != old["target"]["epoch"]:
                vote["target"]["root"] = old["beacon_block_root"]
            return json.dumps(doc).encode()
        return data
