#!/usr/bin/env python3
"""On real geth (--dev, a block each 6 s): a kill and a repeat, a dropped answer, and a repeat through a node that counts late.
Each must pay once. Needs GETH and SPLITKEY_BIN. Exits 1 if one pays twice."""
from lib import *


def test(w):
    w.found(run=False, slot="6s", epoch=16)
    g = port()
    geth = subprocess.Popen([os.environ["GETH"], "--dev", "--dev.period", "6", "--datadir", w.path("geth"), "--ipcdisable", "--nodiscover", "--port", "0",
                             "--http", "--http.addr", "127.0.0.1", "--http.port", str(g)], stdout=subprocess.DEVNULL, stderr=open(w.path("geth.log"), "w"))
    w.cleanups.append(lambda: (geth.kill(), geth.wait()))
    w.chain, url = g, "http://127.0.0.1:%d" % g
    rich = until(lambda: w.rpc("eth_accounts"), "geth")[0]
    say(w.rpc("web3_clientVersion"))
    payer = w.pool("payer").ok()["account"]
    w.rpc("eth_sendTransaction", {"from": rich, "to": payer, "value": hex(10**18)})
    until(lambda: w.balance(payer), "the ether")
    landed = lambda c: (until(lambda: "waiting for finality" in c.err or not c.running(), "a block", 120), need(c.running() or c.wait().rc == 0, c), c)[2]
    landed(w.pool("deploy", "--execution", url)).kill().wait()
    paid = {}

    def count(name, run):
        before = w.nonce(payer)
        c = landed(run())
        w.blocks(2)
        paid[name] = w.nonce(payer, "pending") - before
        say(name, "has paid for", paid[name], re.findall(r"\] ([a-z' ]+)", c.err))
        c.kill().wait()

    def repeat(who, second):
        w.blocks(1)
        first = w.pool("bar", who, *GUARDIAN, "--execution", url)
        until(lambda: w.nonce(payer, "pending") > w.nonce(payer), "the transaction")
        head = w.head()
        first.kill().wait()
        seen = []
        second.hook = (lambda inner: lambda *a: (seen.append(w.head()), inner and inner(*a))[1])(second.hook)
        c = w.pool("bar", who, *GUARDIAN, "--execution", second.url)
        until(lambda: seen, "the repeat")
        say("the repeat came before the block:", seen[0] == head)
        return c
    count("a kill and a repeat", lambda: repeat("dave", Proxy(w)))
    late = Proxy(w)
    late.hook = lambda method, params, _: method == "eth_getTransactionCount" and params[1] == "pending" and {"result": hex(w.nonce(payer))}
    count("a repeat whose node counts late", lambda: repeat("carol", late))
    drops, sent = Proxy(w), []
    drops.hook = lambda method, params, forward: method == "eth_sendRawTransaction" and not sent and (sent.append(forward()), Proxy.DROP)[1]
    count("a dropped answer", lambda: w.pool("bar", "bob", *GUARDIAN, "--execution", drops.url))
    say([(e["summary"], e.get("void")) for e in w.pool("log", "--execution", url).wait().doc["entries"]])
    return set(paid.values()) != {1}


main(test)
