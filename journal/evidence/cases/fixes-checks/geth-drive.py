#!/usr/bin/env python3
"""Operators read the pool's log from real geth ($REAL_NODES). Alice asks it directly. The others ask through a proxy that runs some
calls at an old block: bob's all, carol's only the first of each pair, and dave's half, at random. Exits 1 if one of them takes
an old answer in silence, or does not recover. Last, an import reads over 1,000 claims."""
import lib
from gethlib import *


def test(w):
    w.found(run=False, epoch=16)
    g = Geth(w)
    g.deploy(), w.finality()
    proxies = {n: Proxy(w) for n in w.names}
    for n in w.names:
        w.start("splitkey", "serve", "--dir", n, "pool/definition.json").ok()
        w.operators[n] = w.start("splitkey", "run", "--dir", n, "--execution", g.url if n == "alice" else proxies[n].url)
    log = lambda n: w.operators[n].out + w.operators[n].err
    w.blocks(12)
    old, seen = hex(w.head()), {n: len(log(n)) for n in w.names}

    def stale(when):
        def hook(method, params, _):
            if method == "eth_call" and when(params[0]):
                answer = request(w.chain, "POST", "/", dict(jsonrpc="2.0", id=1, method=method, params=[params[0], old]))[1]
                return {k: answer[k] for k in ("result", "error") if k in answer}
        return hook
    proxies["bob"].hook = stale(lambda call: True)
    proxies["carol"].hook = stale(lambda call: not call["to"].lower().startswith("0x4e59"))
    proxies["dave"].hook = stale(lambda call: random.random() < 0.5)
    w.pool("delay", "6s", *GUARDIAN).ok()
    w.blocks(20)
    bad = False
    for n in w.names:
        has, warns = "has a new entry" in log(n)[seen[n]:], "cannot read the pool's log" in log(n)[seen[n]:]
        say(n, "has the record:", has, "warns:", warns, log(n)[seen[n]:][-500:])
        bad |= not (has or warns) or n == "alice" and warns
    for p in proxies.values():
        p.hook = None
    bad |= not until(lambda: all("has a new entry" in log(n)[seen[n]:] for n in w.names), "all recover", 30, must=False)

    w.secrets, sizes, watch = {}, [], Proxy(w)
    open(w.path("keystore.password"), "w").write("a long password three")
    lib.World.keystores(w, "keys", 510)

    def measure(method, params, forward):
        if method == "eth_call" and len(params[0]["data"]) > 60000:
            sizes.append((params[0]["to"][:6], len(params[0]["data"]) // 2, forward().get("error")))
    watch.hook = measure
    c = w.pool("import", *glob.glob(w.path("keys", "*")), "--keystore-password-file", "keystore.password", "--no-history", *GUARDIAN, "--execution", watch.url)
    until(lambda: len(sizes) > 1 or not c.running(), "the claims are read", 90)
    say(sizes, c)
    return bad or any(error for _, _, error in sizes)


main(test)
