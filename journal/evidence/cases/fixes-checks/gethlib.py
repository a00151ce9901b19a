"""Shared set-up: a simulated chain, operators and a pool, as separate processes."""
import glob, http.client, http.server, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback

sys.dont_write_bytecode = True
BIN = os.path.abspath(os.environ.get("SPLITKEY_BIN", "bin"))
CONTROL = "--control" in sys.argv
GUARDIAN = ["--guardian", "guardian.vault", "--guardian-password-file", "guardian.password"]
WITHDRAWAL, FEES = "0x" + "11" * 20, "0x" + "22" * 20
NAMES = ["alice", "bob", "carol", "dave", "erin", "frank", "grace", "heidi"]
TOKEN = "0123456789abcdef0123456789abcdef"
START = time.time()


class Setup(Exception):
    pass


def say(*words):
    print("%5.1f" % (time.time() - START), *words, flush=True)


def need(condition, why):
    if not condition:
        raise Setup(str(why))


_ports = set()


def port():
    while True:
        p = random.randrange(12000, 32000)
        try:
            with socket.socket() as t, socket.socket(type=socket.SOCK_DGRAM) as u:
                t.bind(("127.0.0.1", p)), u.bind(("127.0.0.1", p))
        except OSError:
            continue
        if p not in _ports:
            _ports.add(p)
            return p


def until(test, what, seconds=120, must=True):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if got := test():
                return got
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.2)
    need(not must, "timed out: " + what)


def request(p, method, path, body=None, headers=None):
    c = http.client.HTTPConnection("127.0.0.1", p, timeout=40)
    try:
        c.request(method, path, None if body is None else json.dumps(body), {"Content-Type": "application/json", **(headers or {})})
        r = c.getresponse()
        text = r.read()
    finally:
        c.close()
    try:
        return r.status, json.loads(text)
    except ValueError:
        return r.status, text.decode(errors="replace")


class Command:
    """A running command. After wait(): rc, out, err, doc (its JSON) and code (its error's)."""

    def __init__(self, world, argv):
        world.count += 1
        self.base = os.path.join(world.dir, "out-%d" % world.count)
        with open(self.base + ".out", "w") as out, open(self.base + ".err", "w") as err:
            self.p = subprocess.Popen([os.path.join(BIN, argv[0]), *map(str, argv[1:])], cwd=world.dir, env=world.env,
                                      stdin=subprocess.DEVNULL, stdout=out, stderr=err, start_new_session=True)
        world.started.append(self)

    out = property(lambda self: open(self.base + ".out").read())
    err = property(lambda self: open(self.base + ".err").read())

    def running(self):
        return self.p.poll() is None

    def wait(self, seconds=200):
        try:
            self.rc = self.p.wait(seconds)
        except subprocess.TimeoutExpired:
            raise Setup("no end of %s: %s" % (self.p.args[1:4], self.err[-600:]))
        try:
            self.doc = json.loads(self.out)
        except ValueError:
            self.doc = None
        self.error = self.doc.get("error", {}) if isinstance(self.doc, dict) else {}
        self.code = self.error.get("code")
        return self

    def ok(self):
        need(self.wait().rc == 0, "%s failed: %s" % (self.p.args[1:4], self))
        return self.doc

    def kill(self, how=signal.SIGKILL):
        if self.running():
            os.killpg(self.p.pid, how)
        return self

    def __str__(self):
        return "exit %s %s" % (self.p.poll(), (self.out.strip() or self.err.strip()[-700:])[:900])


class Proxy:
    """A JSON-RPC proxy. hook(method, params, forward) may return an answer in place of the node's, or DROP."""
    DROP = object()

    def __init__(self, world):
        self.port, self.hook, proxy = port(), None, self
        self.url = "http://127.0.0.1:%d" % self.port

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, wbufsize = "HTTP/1.1", -1

            def log_message(self, *_):
                pass

            def do_POST(self):
                q = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                forward = lambda: request(world.chain, "POST", "/", q)[1]
                answer = proxy.hook and proxy.hook(q["method"], q["params"], forward) or forward()
                if answer is Proxy.DROP:
                    self.close_connection = True
                    return
                text = json.dumps({"jsonrpc": "2.0", "id": q["id"], **answer}).encode()
                self.send_response(200), self.send_header("Content-Length", len(text)), self.end_headers()
                self.wfile.write(text)

        server = http.server.ThreadingHTTPServer(("127.0.0.1", self.port), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()


class Mempool(Proxy):
    """A node at which transactions wait for their block until release."""

    def __init__(self, world):
        super().__init__(world)
        self.world, self.waiting, self.hook = world, [], self.hold

    def hold(self, method, params, _):
        if method == "eth_getTransactionCount" and params[1] == "pending":
            return {"result": hex(self.world.nonce(params[0]) + len({nonce_of(raw) for raw in self.waiting}))}
        if method == "eth_sendRawTransaction":
            self.waiting = [raw for raw in self.waiting if nonce_of(raw) != nonce_of(params[0])] + params[:1]
            return {"result": transaction_id(params[0])}

    def release(self):
        self.hook = None
        for raw in sorted(self.waiting, key=nonce_of):
            self.world.rpc("eth_sendRawTransaction", raw)
        self.waiting = []

    def interrupt_and_repeat(self, *command):
        """The control lets the first transaction land before the repeat."""
        first = self.world.pool(*command, "--execution", self.url)
        until(lambda: self.waiting, "the transaction")
        say("interrupted:", first.kill(signal.SIGTERM).wait())
        if CONTROL:
            self.release()
            self.world.blocks(2)
        before, second = self.waiting, self.world.pool(*command, "--execution", self.url)
        until(lambda: self.waiting != before or CONTROL or not second.running(), "the repeat", 40, must=False)
        self.release()
        return second.ok()


class World:
    def __init__(self):
        os.umask(0o077)
        self.dir, self.started, self.count, self.cleanups = tempfile.mkdtemp(prefix="splitkey-"), [], 0, []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("SPLITKEY_") and "proxy" not in k.lower()}
        self.env.update(SPLITKEY_PASSWORD_FILE="password", GOMAXPROCS="2", HOME=self.dir, TMPDIR=self.dir, XDG_CONFIG_HOME=self.dir + "/config")
        for name, text in ("password", "a long password one"), ("guardian.password", "a long password two"), ("token", TOKEN):
            open(self.path(name), "w").write(text + "\n")

    def path(self, *names):
        return os.path.join(self.dir, *names)

    def load(self, name):
        return json.load(open(self.path(name)))

    def start(self, *argv):
        return Command(self, argv)

    def pool(self, *args, dir="pool"):
        return self.start("splitkey", "pool", *args, "--dir", dir, "--json")

    def found(self, operators=4, run=True, slot="1s", epoch=2, chain=(), init=()):
        self.chain = port()
        self.url = "http://127.0.0.1:%d" % self.chain
        c = self.start("devnet", "chain", "--listen", self.url[7:], "--slot", slot, "--slots-per-epoch", epoch, *chain)
        self.env["SPLITKEY_CHAIN_SPEC"] = until(lambda: re.search(r"(?m)^Chain spec\S* (\S+)", c.out + c.err), "the chain")[1]
        self.names, self.operators = NAMES[:operators], {}
        for c in [self.start("splitkey", "init", "--dir", n, "--name", n, "--address", "127.0.0.1:%d" % port(),
                             "--beacon", self.url, "--capacity", 1000) for n in self.names]:
            c.ok()
        self.pool("init", "--name", "tidewell", "--beacon", self.url, *GUARDIAN, "--withdrawal-address", WITHDRAWAL,
                  "--fee-recipient", FEES, "--delay", "5s", *init, *[n + "/record.json" for n in self.names]).ok()
        if run:
            for c in [self.start("splitkey", "serve", "--dir", n, "pool/definition.json") for n in self.names]:
                c.ok()
            self.run(*self.names)
        say("the pool is founded")

    def run(self, *names):
        for n in names:
            self.operators[n] = self.start("splitkey", "run", "--dir", n)
        for n in names:
            p = int(re.search(r"127\.0\.0\.1:(\d+)", open(self.path(n, "record.json")).read())[1])
            until(lambda: socket.create_connection(("127.0.0.1", p), 2).close() or True, n + " listens")
        time.sleep(2)

    def plan(self, count, *args, **kw):
        return until(lambda: (c := self.pool("plan", "--validators", count, *args, **kw).wait()).rc == 0 and c.doc, "a plan", 60)

    def create(self, count, *args):
        """Returns the keys and their file of deposits."""
        self.plan(count, *args)
        doc = self.pool("create", *GUARDIAN).ok()
        return doc["validators"], doc["deposits"][0]["file"]

    def validator(self, key):
        status, doc = request(self.chain, "POST", "/eth/v1/beacon/states/head/validators", {"ids": [key]})
        return doc["data"][0] if status == 200 and doc["data"] else {}

    def deposit(self, file):
        self.start("devnet", "deposit", "--chain", self.url[7:], file).ok()
        for d in self.load(file):
            until(lambda: self.validator("0x" + d["pubkey"]).get("status", "").startswith("active"), "activation")

    def rpc(self, method, *params):
        answer = request(self.chain, "POST", "/", {"jsonrpc": "2.0", "id": 1, "method": method, "params": params})[1]
        need("error" not in answer, (method, answer))
        return answer.get("result")

    def head(self):
        return int(self.rpc("eth_blockNumber"), 16)

    def blocks(self, count):
        last = self.head() + count
        until(lambda: self.head() >= last, "blocks", 60 + 3 * count)

    def finality(self):
        head = self.head()
        until(lambda: int(self.rpc("eth_getBlockByNumber", "finalized", False)["number"], 16) >= head, "finality")

    def nonce(self, account, at="latest"):
        return int(self.rpc("eth_getTransactionCount", account, at), 16)

    def balance(self, account):
        return int(self.rpc("eth_getBalance", account, "latest"), 16)

    def wallet(self, file):
        """Sends a file of --transactions from an account of our own, in order, and waits for the blocks."""
        for t in self.load(file):
            raw = sign_transaction(t, self.nonce(WALLET, "pending"))
            sent = self.rpc("eth_sendRawTransaction", raw)
            need(until(lambda: self.rpc("eth_getTransactionReceipt", sent), "a receipt")["status"] == "0x1", "the call failed")

    def serve(self, *args, dir="pool", wait=True):
        self.api_port = port()
        self.service = self.pool("serve", "--listen", "127.0.0.1:%d" % self.api_port, "--api-token-file", "token", *args, dir=dir)
        if wait:
            until(lambda: need(self.service.running(), self.service) or self.api("/v1/delegations")[0] == 200, "the service")
        return self.service

    def api(self, path, key=None, body=None):
        return request(self.api_port, "POST" if key else "GET", path, body,
                       {"Authorization": "Bearer " + TOKEN, **({"Idempotency-Key": key} if key else {})})

    def order(self, path, key, body):
        status, job = self.api(path, key, body)
        need(status == 202, job)
        return job["id"]

    def ended(self, job, seconds=180):
        return until(lambda: (j := self.api("/v1/jobs/" + job)[1])["state"] in ("done", "failed") and j, "the job's end", seconds)

    def job(self, path, key, body):
        return self.ended(self.order(path, key, body))

    def postgres(self):
        """Starts a server of our own, and returns the URL of a database."""
        self.pg_bin = (sorted(glob.glob("/usr/lib/postgresql/*/bin")) or [os.path.dirname(shutil.which("initdb") or "")])[-1]
        self.pg_dir, self.pg_port = tempfile.mkdtemp(prefix="splitkey-pg-"), port()
        if os.geteuid() == 0:  # the server does not run as root
            shutil.chown(self.pg_dir, "postgres")
        self.cleanups.append(lambda: (self.pg("pg_ctl", "-m", "immediate", "stop", must=False), shutil.rmtree(self.pg_dir, True)))
        self.pg("initdb", "-A", "trust", "-U", "pool", "--no-sync")
        self.pg_start()
        return "postgres://pool@127.0.0.1:%d/postgres?sslmode=disable" % self.pg_port

    def pg(self, program, *args, must=True):
        r = subprocess.run([os.path.join(self.pg_bin, program), "-D", self.pg_dir + "/data", *args], cwd=self.pg_dir,
                           user="postgres" if os.geteuid() == 0 else None, capture_output=True, text=True)
        need(r.returncode == 0 or not must, r.stderr)

    def pg_start(self):
        self.pg("pg_ctl", "-w", "-l", self.pg_dir + "/log", "-o", "-p %d -k %s -h 127.0.0.1" % (self.pg_port, self.pg_dir), "start")

    def close(self):
        for c in reversed(self.started):
            c.kill().p.wait()
        for cleanup in self.cleanups:
            cleanup()
        say("kept", self.dir) if os.environ.get("KEEP") else shutil.rmtree(self.dir, True)


def main(test):
    """test(world) returns whether the bug shows."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    signal.signal(signal.SIGINT, lambda *_: sys.exit(2))
    world = World()
    try:
        code = 1 if test(world) else 0
        say("THE BUG SHOWS" if code else "the product behaved")
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        world.close()
    sys.exit(code)


# A small wallet: Keccak-256, secp256k1 and RLP. For tests only.

def keccak(data):
    rol = lambda x, n: (x << n % 64 | x >> 64 - n % 64) & (1 << 64) - 1
    data = bytearray(data) + b"\1" + bytes(-(len(data) + 1) % 136)
    data[-1] |= 128
    a = [0] * 25
    for at in range(0, len(data), 136):
        for i in range(17):
            a[i] ^= int.from_bytes(data[at + 8 * i:at + 8 * i + 8], "little")
        r = 1
        for _ in range(24):
            c = [a[x] ^ a[x + 5] ^ a[x + 10] ^ a[x + 15] ^ a[x + 20] for x in range(5)]
            a = [a[i] ^ c[(i + 4) % 5] ^ rol(c[(i + 1) % 5], 1) for i in range(25)]
            x, y, held = 1, 0, a[1]
            for t in range(24):
                x, y = y, (2 * x + 3 * y) % 5
                held, a[x + 5 * y] = a[x + 5 * y], rol(held, (t + 1) * (t + 2) // 2)
            a = [a[i] ^ ~a[i // 5 * 5 + (i + 1) % 5] & a[i // 5 * 5 + (i + 2) % 5] for i in range(25)]
            for j in range(7):
                r = (r << 1 ^ (r >> 7) * 0x71) % 256
                a[0] ^= (r >> 1 & 1) << (1 << j) - 1
    return b"".join(x.to_bytes(8, "little") for x in a[:4])


P, N = 2**256 - 2**32 - 977, 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
G = (0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798, 0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8)


def times(k, point=G):
    def add(a, b):
        if a is None:
            return b
        slope = 3 * a[0] ** 2 * pow(2 * a[1], -1, P) if a == b else (b[1] - a[1]) * pow(b[0] - a[0], -1, P)
        x = (slope * slope - a[0] - b[0]) % P
        return x, (slope * (a[0] - x) - a[1]) % P
    total = None
    while k:
        total, point, k = add(total, point) if k & 1 else total, add(point, point), k >> 1
    return total


def rlp(item):
    if isinstance(item, int):
        item = item.to_bytes((item.bit_length() + 7) // 8, "big")
    base, body = (0xC0, b"".join(map(rlp, item))) if isinstance(item, list) else (0x80, item)
    if base == 0x80 and len(body) == 1 and body[0] < 128:
        return body
    size = len(body).to_bytes((len(body).bit_length() + 7) // 8, "big")
    return bytes([base + len(body)]) + body if len(body) < 56 else bytes([base + 55 + len(size)]) + size + body


SECRET = random.randrange(1, N)
WALLET = "0x" + keccak(b"".join(c.to_bytes(32, "big") for c in times(SECRET)))[12:].hex()


def sign_transaction(t, nonce):
    fields = [int(t["chainId"], 16), nonce, 10**9, 20 * 10**9, 2000000, bytes.fromhex(t["to"][2:]), int(t.get("value", "0x0"), 16),
              bytes.fromhex((t.get("data") or t.get("input") or "0x")[2:]), []]
    k = random.randrange(1, N)
    x, y = times(k)
    s = pow(k, -1, N) * (int.from_bytes(keccak(b"\2" + rlp(fields)), "big") + x * SECRET) % N
    odd, s = (y & 1 ^ 1, N - s) if s > N // 2 else (y & 1, s)
    return "0x02" + rlp(fields + [odd, x, s]).hex()


def transaction_id(raw):
    return "0x" + keccak(bytes.fromhex(raw[2:])).hex()


def nonce_of(raw):
    b = bytes.fromhex(raw[4:])
    b = b[1 + b[0] - 0xF7:]  # the list's header
    b = b[1 + max(b[0] - 0x80, 0):]  # the chain's id
    return b[0] if b[0] < 0x80 else int.from_bytes(b[1:1 + b[0] - 0x80], "big")


# A private chain of real Prysm and geth on loopback, as `devnet interop` makes it. $REAL_NODES is the folder with
# beacon-chain, validator, prysmctl and geth.

FACTORY = "0x7f" + "ff" * 31 + "e03601600081602082378035828234f58015156039578182fd5b8082525050506014600cf3"
DEPOSITS = "0x" + "42" * 20


def keystore(index, public, password):
    """The EIP-2335 keystore of a validator of the genesis."""
    import hashlib, uuid
    order = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
    secret = (int.from_bytes(hashlib.sha256(index.to_bytes(32, "little")).digest(), "little") % order).to_bytes(32, "big")
    salt, iv = os.urandom(32), os.urandom(16)
    key = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, 1000)
    text = subprocess.run(["openssl", "enc", "-aes-128-ctr", "-K", key[:16].hex(), "-iv", iv.hex()], input=secret, capture_output=True, check=True).stdout
    return {"version": 4, "path": "", "pubkey": public[2:], "uuid": str(uuid.uuid4()), "crypto": {
        "kdf": {"function": "pbkdf2", "params": {"dklen": 32, "c": 1000, "prf": "hmac-sha256", "salt": salt.hex()}, "message": ""},
        "checksum": {"function": "sha256", "params": {}, "message": hashlib.sha256(key[16:] + text).hexdigest()},
        "cipher": {"function": "aes-128-ctr", "params": {"iv": iv.hex()}, "message": text.hex()}}}


class Real:
    """Prysm's client runs all but the last `spare` validators, whose keystores are in spare/."""
    COMMON = ["--accept-terms-of-use", "--chain-config-file=config.yml", "--disable-log-colors", "--disable-ephemeral-log-file"]

    def __init__(self, w, slot=2, validators=64, spare=4, lead=22):
        self.w, self.bin, self.slot = w, os.path.abspath(os.environ.get("REAL_NODES", "")), slot
        need(os.environ.get("REAL_NODES"), "set $REAL_NODES to a folder with beacon-chain, validator, prysmctl and geth")
        config = "CONFIG_NAME: interop\nPRESET_BASE: mainnet\nGENESIS_FORK_VERSION: 0x20000089\n"
        for i, fork in enumerate("ALTAIR BELLATRIX CAPELLA DENEB ELECTRA FULU GLOAS".split()):
            config += "%s_FORK_EPOCH: %d\n%s_FORK_VERSION: 0x2000009%d\n" % (fork, 2**64 - 1 if fork == "GLOAS" else 0, fork, i)
        config += ("TERMINAL_TOTAL_DIFFICULTY: 0\nSECONDS_PER_SLOT: %d\nSLOT_DURATION_MS: %d000\nSHARD_COMMITTEE_PERIOD: 0\nTARGET_AGGREGATORS_PER_SYNC_SUBCOMMITTEE: 1\nBLOB_SCHEDULE: []\n"
                   "DEPOSIT_CHAIN_ID: 1337\nDEPOSIT_NETWORK_ID: 1337\nMIN_VALIDATOR_WITHDRAWABILITY_DELAY: 1\nDEPOSIT_CONTRACT_ADDRESS: %s\n" % (slot, slot, DEPOSITS))
        for name, text in ("config.yml", config), ("jwt.hex", "5a" * 32), ("geth.toml", '[Node.P2P]\nNoDiscovery = true\nListenAddr = ""\nMaxPeers = 0\n'):
            open(w.path(name), "w").write(text)
        self.genesis = int(time.time()) + lead
        generate = ["testnet", "generate-genesis", "--fork=fulu", "--num-validators=%d" % validators, "--genesis-time=%d" % self.genesis,
                    "--chain-config-file=config.yml", "--output-ssz=genesis.ssz", "--geth-genesis-json-out=genesis.json"]
        self.start("prysmctl", *generate).ok()
        g = w.load("genesis.json")
        g["alloc"].update({WALLET: {"balance": "0x" + "ff" * 10}, "0x4e59b44847b379578588920ca78fbf26c0b4956c": {"balance": "0x0", "code": FACTORY}})
        for queue in "0x00000961Ef480Eb55e80D19ad83579A64c007002", "0x0000BBdDc7CE488642fb579F8B00f3a590007251":
            g["alloc"][queue] = {"balance": "0x0", "code": "0x00"}
        g["baseFeePerGas"] = "0x3b9aca00"
        json.dump(g, open(w.path("genesis.json"), "w"))
        self.start("prysmctl", *generate, "--geth-genesis-json-in=genesis.json").ok()
        state = open(w.path("genesis.ssz"), "rb").read()  # sets deposit_requests_start_index to 0
        open(w.path("genesis.ssz"), "wb").write(state.replace(b"\xff" * 8, bytes(8), 1))
        self.api, self.grpc, self.gossip, self.engine, w.chain = [port() for _ in range(5)]
        w.url, self.execution = "http://127.0.0.1:%d" % self.api, "http://127.0.0.1:%d" % w.chain
        self.start("geth", "init", "--datadir=node", "genesis.json").ok()
        self.start_geth(), self.start_beacon()
        keys = until(lambda: self.get("/eth/v1/beacon/states/genesis/validators"), "the validators")
        for folder in "client-keys", "spare":
            os.mkdir(w.path(folder))
        for i, v in enumerate(keys):
            json.dump(keystore(i, v["validator"]["pubkey"], "a long password one"), open(w.path("client-keys" if i < validators - spare else "spare", "%d.json" % i), "w"))
        wallet = ["--wallet-dir=wallet", "--wallet-password-file=password"]
        self.start("validator", "accounts", "import", "--keys-dir=client-keys", "--account-password-file=password", "--accept-terms-of-use", *wallet).ok()
        self.client = self.start("validator", "--beacon-rpc-provider=127.0.0.1:%d" % self.grpc, "--beacon-rest-api-provider=" + w.url, "--verbosity=warn",
                                 "--suggested-fee-recipient=0x" + "99" * 20, *wallet, *self.COMMON, "--datadir=client", "--disable-monitoring")
        say("the real chain is up")

    def start(self, program, *args):
        return self.w.start(os.path.join(self.bin, program), *args)

    def start_geth(self, *flags):
        self.geth = self.start("geth", "--config=geth.toml", "--datadir=node", "--networkid=1337", "--nodiscover", "--nat=none", "--ipcdisable", "--syncmode=full",
                               "--cache=128", "--http", "--http.port=%d" % self.w.chain, "--authrpc.port=%d" % self.engine, "--authrpc.jwtsecret=jwt.hex", *flags)
        until(lambda: need(self.geth.running(), self.geth) or self.w.rpc("eth_chainId"), "geth")

    def start_beacon(self):
        self.beacon = self.start("beacon-chain", "--datadir=node", "--genesis-state=genesis.ssz", "--chain-id=1337", "--contract-deployment-block=0",
                                 "--execution-endpoint=http://127.0.0.1:%d" % self.engine, "--jwt-secret=jwt.hex", "--suggested-fee-recipient=0x" + "99" * 20,
                                 "--http-port=%d" % self.api, "--rpc-port=%d" % self.grpc, "--disable-monitoring", "--no-discovery", "--bootstrap-node=",
                                 "--disable-quic", "--p2p-local-ip=127.0.0.1", "--p2p-tcp-port=%d" % self.gossip, "--min-sync-peers=0",
                                 "--minimum-peers-per-subnet=0", "--supernode", "--subscribe-all-subnets", *self.COMMON)
        until(lambda: need(self.beacon.running(), self.beacon) or self.get("/eth/v1/beacon/genesis"), "Prysm")

    def get(self, path):
        status, doc = request(self.api, "GET", path)
        return doc["data"] if status == 200 else None

    def pay(self, to, wei, data="0x"):
        sent = self.w.rpc("eth_sendRawTransaction", sign_transaction({"chainId": "0x539", "to": to, "value": hex(wei), "data": data}, self.w.nonce(WALLET, "pending")))
        receipt = lambda: request(self.w.chain, "POST", "/", {"jsonrpc": "2.0", "id": 1, "method": "eth_getTransactionReceipt", "params": [sent]})[1].get("result")
        need(until(receipt, "a receipt")["status"] == "0x1", "the call failed")

    def deposit(self, file):
        n = lambda x: "%064x" % x
        for d in self.w.load(file):
            self.pay(DEPOSITS, d["amount"] * 10**9, "0x22895118" + n(128) + n(224) + n(288) + d["deposit_data_root"] + n(48) + d["pubkey"] + "0" * 32
                     + n(32) + d["withdrawal_credentials"] + n(96) + d["signature"])


CONTRACTS = ["0xc2496a6a10bcb2a1dbbcaa6a4f8daa72cedf7676", "0xab847d0e1d53c45e5091da56b60bdf363d379952"]


def refusal(text):
    return {"error": {"code": -32000, "message": text}}


class BeaconProxy:
    """A beacon node in front of the chain. hook(path, body) sees each request, and may return another body for it."""

    def __init__(self, world, hook, edit=lambda path, answer: answer):
        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                body = hook(self.path, body) or body
                up = http.client.HTTPConnection("127.0.0.1", world.chain)
                up.request(self.command, self.path, body, {k: v for k, v in self.headers.items() if k not in ("Accept-Encoding", "Content-Length")})
                answer = up.getresponse()
                self.send_response_only(answer.status)
                for k, v in answer.getheaders():
                    if k not in ("Content-Length", "Transfer-Encoding", "Connection"):
                        self.send_header(k, v)
                if "/events" in self.path:
                    self.send_header("Connection", "close"), self.end_headers()
                    while line := answer.readline():
                        self.wfile.write(line)
                    return
                body = edit(self.path, answer.read())
                self.send_header("Content-Length", len(body)), self.end_headers()
                self.wfile.write(body)
                up.close()
            do_POST = do_GET

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass
        server = Server(("127.0.0.1", port()), Handler)
        self.url = "http://127.0.0.1:%d" % server.server_port
        threading.Thread(target=server.serve_forever, daemon=True).start()


def beacon(w, path):
    status, doc = request(w.chain, "GET", path)
    return doc["data"] if status == 200 else None


def run_behind(w, proxy):
    """Starts the operators, with the proxy as their beacon node."""
    for c in [w.start("splitkey", "serve", "--dir", n, "pool/definition.json") for n in w.names]:
        c.ok()
    plain, w.env = w.env, {**w.env, "SPLITKEY_BEACON": proxy.url, "SPLITKEY_EXECUTION": w.url}
    w.run(*w.names)
    w.env = plain


class Geth:
    """Real geth (--dev, from $REAL_NODES) as the pool's execution node, with a block each second. w.rpc then asks it."""
    GAS = 16_000_000

    def __init__(self, w, *flags):
        need(os.environ.get("REAL_NODES"), "set $REAL_NODES to a folder with geth")
        self.w, w.chain, self.target = w, port(), 0
        self.url = w.env["SPLITKEY_EXECUTION"] = "http://127.0.0.1:%d" % w.chain
        w.start(os.path.join(os.path.abspath(os.environ["REAL_NODES"]), "geth"), "--dev", "--dev.period=1", "--dev.gaslimit=%d" % self.GAS,
                "--miner.gaslimit=%d" % self.GAS, "--datadir=geth", "--ipcdisable", "--nodiscover", "--port=0", "--cache=128", "--http",
                "--http.api=eth,web3,txpool", "--http.port=%d" % w.chain, "--rpc.txfeecap=0", *flags)
        self.rich, self.lock = until(lambda: w.rpc("eth_accounts"), "geth")[0], threading.Lock()
        threading.Thread(target=self.traffic, daemon=True).start()

    def send(self, **fields):
        with self.lock:
            self.sent = getattr(self, "sent", -1) + 1
            self.w.rpc("eth_sendTransaction", {"from": self.rich, "nonce": hex(self.sent), "maxFeePerGas": hex(10**12), "maxPriorityFeePerGas": hex(10**8), **fields})

    def fund(self, account, wei):
        before = self.w.balance(account)
        self.send(to=account, value=hex(wei), gas=hex(21000))
        until(lambda: self.w.balance(account) > before, "the ether")

    def base_fee(self):
        return int(self.w.rpc("eth_getBlockByNumber", "latest", False)["baseFeePerGas"], 16) / 1e9

    def hold(self, gwei):
        """Has other users' traffic keep the base fee near a price."""
        self.target = gwei
        until(lambda: 0.9 * gwei <= self.base_fee() <= 1.3 * gwei, "the base fee")

    def traffic(self):
        try:
            while True:
                if self.base_fee() < self.target and self.w.nonce(self.rich) == getattr(self, "sent", -1) + 1:
                    near = self.base_fee() > 0.9 * self.target
                    self.send(to="0x%040x" % 9, gas=hex(self.GAS * (10 if near else 15) // 16))  # a call that burns all of its gas
                time.sleep(0.1)
        except (OSError, http.client.HTTPException):
            pass

    def waiting(self, account):
        """The nonce, tip and fee cap, in gwei, of each transaction that geth holds."""
        held = self.w.rpc("txpool_contentFrom", account)
        return [(int(n), int(t["maxPriorityFeePerGas"], 16) / 1e9, int(t["maxFeePerGas"], 16) / 1e9) for n, t in {**held["pending"], **held["queued"]}.items()]

    def deploy(self):
        """Funds the pool's payer, deploys the contracts, and waits until geth calls them final. Returns the payer."""
        w, self.target = self.w, 1
        self.payer = w.pool("payer").wait().doc["account"]
        self.fund(self.payer, 10**18), self.fund(WALLET, 10**18)
        w.pool("deploy").ok()
        self.hold(1)
        return self.payer

    def outbid(self, *command):
        """Starts a command, and has the base fee pass its offer. A proxy delays the offer until then; geth then holds it."""
        slow = Mempool(self.w)
        c = self.w.pool(*command, "--max-gas-price", 2, "--execution", slow.url)
        until(lambda: need(c.running(), c) or slow.waiting, "the offer")
        self.hold(3)
        slow.release()
        say("at a base fee of", self.base_fee(), "gwei, geth holds (nonce, tip, cap):", until(lambda: self.waiting(self.payer), "geth's pool"))
        return c
