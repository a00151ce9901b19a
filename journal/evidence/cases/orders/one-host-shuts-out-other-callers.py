#!/usr/bin/env python3
"""One host, 127.0.0.2, opens connections that each ask for /metrics 300 times, and reads nothing. Another host's calls of the API,
with the token, must still be answered. --operator does the same at an operator's /healthz. --control opens idle connections."""
from lib import *
import collections


def test(w):
    w.found()
    if "--operator" in sys.argv:
        status = lambda: w.run("splitkey", "status", "--dir", "dave", check=False).stdout
        port = int(until("the status", lambda: re.search(r"More +http://127.0.0.1:(\d+)", status()))[1])
        call = lambda: request(port, "GET", "/healthz")
    else:
        port, call = w.serve_api().port, lambda: w.api("/v1/jobs")
    time.sleep(4)
    end, answers = time.time() + 20, collections.Counter()

    def flood():
        held = []
        while time.time() < end:
            try:
                held.append(socket.create_connection(("127.0.0.1", port), 1, ("127.0.0.2", 0)))
                held[-1].sendall(b"" if CONTROL else b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n" * 300)
            except OSError:
                pass
            if len(held) > 300:
                held.pop(0).close()
            time.sleep(0.001)
    threading.Thread(target=flood).start()
    while time.time() < end:
        try:
            call()
            answers["answered"] += 1
        except ConnectionError:
            answers["cut off"] += 1
        time.sleep(0.1)
    say(dict(answers))
    return answers["cut off"] and "%d of %d calls were cut off" % (answers["cut off"], answers.total())


main(test)
