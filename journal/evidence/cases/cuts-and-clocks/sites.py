"""Adds to izarlib: a firewall for each operator, copies of an operator, and a verdict on the leaves."""
import izarlib
from izarlib import *

if not os.environ.get("IN_OWN_NETWORK"):
    os.environ["IN_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv])
GROUPS = {name: 4242 + i for i, name in enumerate(FOUR)}  # by which the firewall tells an operator's packets


def nft(rules): subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def cut_off(*names, spared_port=0):
    for name in names:
        nft(f"table inet cut {{ chain {name} {{ type filter hook output priority 0\n"
            f"tcp dport {spared_port} accept\nmeta skgid {GROUPS[name]} meta l4proto tcp reject with tcp reset\nmeta skgid {GROUPS[name]} drop\n}}\n}}\n")
    say("cut off:", *names)


def reconnect():
    nft("delete table inet cut\n")
    say("the network is back")


class Sites(izarlib.Net):
    envs, flags = {}, {}

    def spawn(self, name, program, *args):
        self.procs[name] = subprocess.Popen([f"{BIN}/{program}", *map(str, args), *self.flags.get(name, [])], env=self.env | self.envs.get(name, {}),
                                            stdin=subprocess.DEVNULL, stdout=open(name + ".log", "a"), stderr=subprocess.STDOUT,
                                            start_new_session=True, group=GROUPS.get(name))
        return self.procs[name]

    def prepare_copies(self, *names):
        for name in names:
            copy, address = name + "-copy", f"127.0.0.1:{self.port()}"
            subprocess.run(["cp", "-a", name, copy], check=True)
            shutil.rmtree(copy + "/run")
            self.cli(copy, "record", "--address", address, must=True)
            self.flags[copy] = ["--listen", address]

    def start_copies(self, *names):
        self.prepare_copies(*(name for name in names if not os.path.exists(name + "-copy")))
        self.start(*(name + "-copy" for name in names))
        say(f"copies run in slot {self.slot():.1f}:", *names)

    def verdict(self):
        uses = {}
        for s in lines("submissions") + lines("envelopes") + [e.get("signed", {}) | {"kind": e["kind"]} for e in lines("extras")]:
            if len(s.get("signature", "")) > 1000:
                m = s.get("message", {})
                what = f"{s.get('kind', 'envelope')} {m.get('slot') or m.get('proposal_slot') or s.get('root', '')[:10]}"
                uses.setdefault(int(s["signature"][2:10], 16), {}).setdefault(s["signature"], what)
        twice = {leaf: list(u.values()) for leaf, u in sorted(uses.items()) if len(u) > 1}
        for leaf in twice:
            say(f"leaf {leaf}:", "; ".join(twice[leaf]))
        for name in FOUR:
            if "twice" in open(name + ".log").read():
                say(name, "has reported a twin")
        say(f"{len(twice)} of {len(uses)} leaves have two signatures; slashed:", sum(v["validator"]["slashed"] for v in [self.account(0)]))
        return f"{len(twice)} leaves have signed two messages" if twice else None


izarlib.Net = Sites
