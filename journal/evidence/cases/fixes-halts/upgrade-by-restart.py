#!/usr/bin/env python3
"""Seven operators of v0.3.0, each set up in another way, upgrade by `splitkey restart`, given from another folder.
Exits 1 if a restart is refused. --control: all are set up alike."""
from lib import *


def check(w):
    names = FIRST + SECOND[:3]
    w.init(PREVIOUS, names)
    open(w.path("headers.txt"), "w").write("X-Key: abc\n")
    flags = {} if CONTROL else dict(
        alice=["--beacon", w.url + "#headers=" + w.path("headers.txt")],
        bob=["--beacon", f"{w.url},http://{HOST}:{free_port()}", "--execution", f"http://{HOST}:{free_port()},{w.url}"],
        carol=["--status-listen", f":{free_port()}", "--graffiti", "run"],
        dave=["--listen", f"[::]:{w.ports.get('dave', [free_port()])[0]}", "--password-file", "password"],
        erin=["--execution", w.url + "#headers=" + w.path("headers.txt"), "--json"],
        frank=["--status-listen", f"localhost:{free_port()}", "--deadline", "1500ms"])
    def install(source):
        shutil.copy(source + "/splitkey", w.path("installed/next"))
        os.rename(w.path("installed/next"), w.path("installed/splitkey"))
    os.mkdir(w.path("installed"))
    install(PREVIOUS)
    for n in list(names):
        try:
            w.start(w.path("installed"), [n], *flags.get(n, []))
        except SetUp as e:
            say(e)
            names.remove(n)
    w.wait_epochs(2)
    install(NEW)
    def restart(n):
        r = subprocess.run([w.path("installed/splitkey"), "restart", "--dir", w.path(n)], cwd="/", text=True, capture_output=True,
                           env={"HOME": w.path("home")}, stdin=subprocess.DEVNULL)
        say(n, "exit", r.returncode, r.stdout, r.stderr)
        return r.returncode
    return int(any(each(restart, names)))


main(check)
