#!/bin/bash
# docs/pool.md: `pool status` "fails if any validator cannot sign, or cannot be shown to".
# The members' beacon node refuses to look validators up, and serves all else. So no member learns the index of an
# active validator, and it never attests. The pool's own node is sound. CONTROL=1 refuses nothing.
source "$(dirname "$0")/lib.sh"

proxy=${ports[++taken]}
python3 - $proxy $chain ${CONTROL:-} > /dev/null 2>&1 <<'END' &
import http.client, http.server, sys
class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if "/states/" in self.path and "/validators" in self.path and len(sys.argv) < 4:
            return self.send_error(500)
        node = http.client.HTTPConnection(sys.argv[2])
        node.request(self.command, self.path, body, dict(self.headers))
        answer = node.getresponse()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        while data := answer.read1(1 << 16):
            self.wfile.write(data)
    do_POST = do_GET
http.server.ThreadingHTTPServer.request_queue_size = 128
http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Proxy).serve_forever()
END
beacon=http://127.0.0.1:$proxy
must within 60 bash -c ": > /dev/tcp/127.0.0.1/$proxy" # until it listens

found alice bob carol dave
create 1
show devnet validators --chain $chain --wait 40s && finish
show pool status && fail "pool status succeeds, and no member can sign"
show splitkey status --dir alice && ! grep -v needs_backup last.out | grep -q '^ *\(warning\|problem\) ' &&
  fail "the operator's status names no concern, though each of its look-ups fails"
finish
