"""A machine whose clock is wrong: its operators' wall clock, and the beacon node that runs on it. Needs gcc."""
import email.utils, http.client, http.server, json, mmap, os, re, struct, subprocess, threading, time


class Machine:
    """Its node dates its answers by the machine's clock, and imports no block before that clock has reached the block's slot."""

    def __init__(self, folder, name, chain, genesis, slot, slots):
        self.library, self.file = os.path.join(folder, "wallclock.so"), os.path.join(folder, name + ".clock")
        if not os.path.exists(self.library):
            subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", self.library, os.path.join(HERE, "wallclock.c")], check=True)
        with open(self.file, "w+b") as f:
            f.write(bytes(24)), f.flush()
            self.setting = mmap.mmap(f.fileno(), 24)
        self.env = dict(LD_PRELOAD=self.library, WRONG_CLOCK=self.file)
        self.reshuffled = None  # the attester duties of this epoch lie in its last slot, as after a reorg
        self.source = None      # it names this source, as after a reorg past a justified checkpoint
        self.votes = []         # what was submitted here: validator, slot and target
        machine = self

        def present(): return int(machine.now() - genesis) // slot

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_): pass

            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                headers = {k: v for k, v in self.headers.items() if k.lower() not in ("content-length", "accept-encoding")}
                if "/pool/attestations" in self.path and body[:1] == b"[":
                    machine.votes += [(int(a["attester_index"]), int(a["data"]["slot"]), int(a["data"]["target"]["epoch"])) for a in json.loads(body)]
                falls = machine.source and "/validator/attestation_data" in self.path
                if falls:
                    headers["Accept"] = "application/json"
                upstream = http.client.HTTPConnection(chain)
                try:
                    upstream.request(self.command, self.path, body or None, headers)
                    answer = upstream.getresponse()
                    self.send_response_only(answer.status)
                    for k, v in answer.getheaders():
                        if k.lower() not in ("content-length", "transfer-encoding", "connection", "date"):
                            self.send_header(k, v)
                    self.send_header("Date", email.utils.formatdate(machine.now(), usegmt=True))
                    if "/eth/v1/events" in self.path:
                        return self.stream(answer)
                    data = answer.read()
                    if answer.status == 200 and self.path.endswith(f"/duties/attester/{machine.reshuffled}"):
                        duties = json.loads(data)
                        for duty in duties["data"]:
                            duty["slot"] = str((machine.reshuffled + 1) * slots - 1)
                        data = json.dumps(duties).encode()
                    if answer.status == 200 and falls:
                        vote = json.loads(data)
                        vote["data"]["source"] = machine.source
                        data = json.dumps(vote).encode()
                    if "/node/syncing" in self.path or "/headers" in self.path:
                        data = re.sub(rb'(slot": ?")(\d+)', lambda m: m[1] + b"%d" % max(0, min(int(m[2]), present())), data)
                    self.send_header("Content-Length", len(data))
                    self.end_headers()
                    self.wfile.write(data)
                finally:
                    upstream.close()
            do_POST = do_GET

            def stream(self, answer):
                self.send_header("Connection", "close")
                self.end_headers()
                event = b""
                while line := answer.readline():
                    event += line
                    if not line.strip():
                        named = re.search(rb'"slot": ?"(\d+)"', event)
                        while named and int(named[1]) > present():
                            time.sleep(0.02)
                        self.wfile.write(event)
                        event = b""

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_): pass

        server = Server(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def set(self, lag, slew_ppm=0):
        """The clock is now so many seconds behind, and a time service slews it towards the true time."""
        self.setting[:] = struct.pack("qqq", time.time_ns(), int(lag * 1e9), slew_ppm)

    def lag(self):
        since, lag, ppm = struct.unpack("qqq", self.setting[:])
        return (max(0, lag - (time.time_ns() - since) * ppm / 1e6) if ppm else lag) / 1e9

    def now(self): return time.time() - self.lag()


HERE = os.path.dirname(os.path.abspath(__file__))
