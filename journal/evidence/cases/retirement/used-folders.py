#!/usr/bin/env python3
"""A pool of v0.3.1 has a PostgreSQL store, two folders, customers, a sale, a draft, a delegation, a batch, an import, an Izar
key and backups. It upgrades by the changelog. Exits 1 if an answer changes, a step fails, or v0.3.1 can still write."""
from lib import *


def postgres(w):
    programs, port, home = max(glob.glob("/usr/lib/postgresql/*/bin")), str(free_port()), tempfile.mkdtemp(dir="/tmp")
    import atexit
    atexit.register(shutil.rmtree, home, True)
    os.chown(home, 65534, 65534)
    how = dict(cwd=home, user=65534, group=65534, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    subprocess.run([programs + "/initdb", "-U", "pool", "--auth", "trust", "--no-sync", "-D", "data"], check=True, **how)
    server = subprocess.Popen([programs + "/postgres", "-D", "data", "-h", "127.0.0.1", "-k", "", "-p", port], **how)
    atexit.register(lambda: (server.send_signal(signal.SIGQUIT), server.wait()))
    time.sleep(2)
    return f"postgres://pool@127.0.0.1:{port}/postgres?sslmode=disable"


def check(w):
    bad = []
    def want(r, succeeds=True):
        if (r.returncode == 0) != succeeds:
            bad.append(r.args[1:4])
        return r
    w.found(LAST, FIRST)
    w.stop(FIRST)
    start_installed(w, LAST, FIRST)
    open(w.path("pool", "pool.yaml"), "a").write(f"\nstore: {postgres(w)}\n")
    os.mkdir(w.path("other"))
    for name in "definition.json", "pool.yaml", "pool.vault":
        shutil.copy(w.path("pool", name), w.path("other"))
    want(order(w, LAST, "delegate", "--validators", "9", "--exits", "3", "--for", "24h"))
    want(ask(w, LAST, "plan", "--validators", "3", "--customer", "acme", "--batch", "one"))
    want(ask(w, LAST, "create", "--batch", "one"))
    w.deposit(*(files := glob.glob(w.path("pool", "deposits", "*", "deposit_data.json"))))
    keys = ["0x" + d["pubkey"] for d in json.load(open(files[0]))]
    imported = w.keystores("keys", 1)
    want(order(w, LAST, *w.importing("keys", FIRST), "--customer", "bolt"))
    w.deposit(*imported)
    w.await_votes(keys + imported)
    open(w.path("sale.csv"), "w").write(f"pubkey,customer\n{keys[0]},cirrus\n")
    want(order(w, LAST, "settings", "apply", "sale.csv", "--yes"))
    want(order(w, LAST, "izar", "create", keys[1], "--leaves", "256", "--width", "1"))
    want(ask(w, LAST, "plan", "--validators", "1", "--customer", "dune", "--batch", "two"))
    ask(w, LAST, "policy", "--graffiti", "drafted", "--draft", "draft.json")
    w.wait_epochs(4)
    span = ["--to", str(w.epoch() - 4)]
    questions = [["settings", "list"], ["delegations"], ["report", "--by", "customer", *span], ["log"], ["izar", "plan"]]
    before = [ask(w, LAST, *q) for q in questions]
    service = w.spawn(LAST, "serve", "splitkey", "pool", "serve", "--dir", "other", "--listen", f"127.0.0.1:{free_port()}")
    time.sleep(2)
    for q, old in zip(questions, before):
        if w.run(NEW, "splitkey", "pool", *q, "--dir", "pool", must=False).stdout != old.stdout:
            say("THE ANSWER DIFFERS")
            ask(w, NEW, *q)
    say("the marks after reading commands:", glob.glob(w.path("*", "registry.json")))
    want(show(w, NEW, "pool", "sign", "draft.json", "--yes", *w.guardian("pool")))
    want(ask(w, NEW, "apply", "draft.json"))
    for dir in "pool", "other":
        want(ask(w, LAST, "create", "--batch", "two", dir=dir), False)
    ask(w, LAST, "status", "--read-only", dir="other")
    say("the old service:", service.poll(), w.log("serve")[-900:])
    want(ask(w, NEW, "create", "--batch", "one"))
    want(ask(w, NEW, "create", "--batch", "two"))
    want(ask(w, NEW, "status"))
    first = w.epoch() + 1
    for name in FIRST:
        want(show(w, LAST, "backup", name + ".backup", "--dir", name))
        want(show(w, install(w, NEW, name), "restart", "--dir", name))
    last = w.epoch()
    show(w, NEW, "status", "--dir", "alice")
    for name in FIRST[:3]:
        w.kill([name])
        os.rename(w.path(name), w.path(name + ".lost"))
        want(show(w, NEW, "restore", name + ".backup", "--dir", name))
        w.start(NEW, [name])
        w.wait_epochs(2)
    show(w, NEW, "status", "--dir", "alice")
    w.kill(["dave"])
    w.wait_epochs(1)
    if attest(w, keys + imported) < 4:
        bad.append("votes")
    ask(w, NEW, "settings", "list", dir="other")
    ask(w, NEW, "izar", "check")
    ask(w, NEW, "report", *span, "--payouts", "payouts.csv", "--pool-fee", "5", "--operator-fee", "2")
    want(ask(w, NEW, "exit", keys[2], "--save", "exit.json"))
    missed(w, first, last)
    say("wrong:", bad)
    return int(bool(bad))


with_chain_flags("--izar-after", "140")
main(check)
