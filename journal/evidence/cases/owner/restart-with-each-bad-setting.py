#!/usr/bin/env python3
"""`splitkey restart` with each kind of bad setting must leave the worker alone, and with a good one must go ahead.
Four operators differ in the running program, and in the program that asks. --control: only the good settings."""
import yaml
from lib import *


def check(w):
    def install(o, source):
        os.makedirs(folder := w.path(o.name + ".bin"), exist_ok=True)
        shutil.copy(source + "/splitkey", folder + "/next"), os.rename(folder + "/next", folder + "/splitkey")
        return folder

    def hold(host, port, kind=socket.SOCK_STREAM):
        s = socket.socket(type=kind)
        s.bind((host, port))
        if kind == socket.SOCK_STREAM:
            s.listen()
        return s

    def trial(case):
        o, runs, asks = case
        o.stop()
        o.bin = install(o, runs)
        need(o.start() and until(lambda: o.get("/readyz")[0] == 200, 30), o.name + " is not ready")
        if o.name != "dave":
            install(o, BIN)
        file, silent = w.path(o.name, "config.yaml"), w.port()
        good, worker = yaml.safe_load(open(file)), lambda: open(w.path(o.name, "run/worker.pid")).read()
        taken = [hold("127.0.0.2", o.port), hold("127.0.0.3", o.port, socket.SOCK_DGRAM), hold("127.0.0.2", o.status_port),
                 hold("127.0.0.1", o.status_port, socket.SOCK_DGRAM), hold("127.0.0.1", silent)]
        bad = [{"deadline": "40s"}, {"attestation_wait": "20s"}, {"graffiti": "x" * 40}, {"log_format": "xml"}, {"lisen": 1},
               {"listen": f"127.0.0.1:{w.chain_port}"}, {"status_listen": f"127.0.0.1:{w.chain_port}"}, {"listen": f"192.0.2.1:{o.port}"},
               {"listen": f"127.0.0.2:{o.port}"}, {"listen": f"127.0.0.3:{o.port}"}, {"listen": f"0.0.0.0:{o.port}"},
               {"status_listen": f":{o.status_port}"}, {"status_listen": f"localhost:{o.port}"},
               {"listen": f"127.0.0.1:{o.status_port}", "status_listen": f"127.0.0.1:{o.port}"},
               {"beacon": f"http://127.0.0.1:{silent}"}, {"beacon": w.node(o.name) + "#headers=/none"}, {"execution": "ftp://127.0.0.1"}]
        first, wrong = worker(), []

        def restart(change):
            yaml.safe_dump(good | change, open(file, "w"))
            result = o.cli("restart", "--wait", "20s", bin=asks or o.bin)
            print(o.name, change, "exit", result["code"], result["err"].strip()[-170:].replace("\n", " "), flush=True)
            return result["code"] == 0
        for change in bad * (not CONTROL):
            if restart(change) or not o.running() or o.get("/healthz")[0] != 200 or worker() != first:
                return [(o.name, change)]
        if not CONTROL:
            o.process.send_signal(signal.SIGSTOP)
            wrong += [(o.name, "a paused keeper")] * (restart({}) or o.get("/healthz")[0] != 200)
            o.process.send_signal(signal.SIGCONT)
        change = {"listen": f"localhost:{o.port}", "beacon": [w.node(o.name), f"http://127.0.0.1:{silent}"], "password_file": "none"}
        return wrong + [(o.name, "good settings")] * (not restart(change) or worker() == first or not taken)

    w.bin = V030
    wrong = sum(each(trial, zip(w.found(4), [V030, V030, BIN, BIN], [None, V030, None, None])), [])
    print("wrong:", wrong)
    return wrong


script(check, slot=1)
