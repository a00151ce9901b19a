#!/usr/bin/env python3
"""With operator.restore=true "the pod waits for the backup". The chart's start script runs with its paths moved into a
folder, and gets a backup that was cut short. Its next start should wait for a whole one. Control: the first is whole."""
from lib import *


def test():
    w = World()
    alice = w.operator("alice")
    alice.cli("backup", "backup.vault", check=True)
    backup = open(path("backup.vault"), "rb").read()
    for name in "data", "private", "secret", "config":
        os.mkdir(path(name))
    shutil.copy(path("password"), path("secret"))
    shutil.copy(path("alice", "config.yaml"), path("config"))
    script = open("deploy/helm/splitkey/files/operator.sh").read().replace("/tools/busybox ", "").replace(" /splitkey ", " splitkey ")
    script = re.sub(r"(?<![\w.])/(data|private|secret|config)/", path(r"\1/"), script)
    ENV.update(SPLITKEY_DIR=path("data/operator"), SPLITKEY_PASSWORD_FILE=path("private/password"), RESTORE="true",
               NAME="alice", FIRST_BEACON=w.url)
    for start in range(4):
        log = f"pod-{start}.log"
        pod = spawn(log, "sh", "-c", script, "start.sh", f"--address=127.0.0.1:{alice.port}", "--capacity=100")
        time.sleep(5)
        if pod.poll() is None:  # `kubectl exec` needs a running container
            open(path("data/upload"), "wb").write(backup if CONTROL or start else backup[:len(backup) // 2])
            os.rename(path("data/upload"), path("data/restore.vault"))
        until(lambda: pod.poll() is not None or alice.status(), 60)
        say("start", start + 1, "- exit", pod.poll(), "-", read(log).strip()[-250:])
        if alice.status():
            return False
    return True


main(test)
