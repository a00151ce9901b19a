"""The play in which a seat changes hands under Izar, while members forget. The leaver then comes back with its whole old folder."""
import json, shutil, subprocess, threading
import plays

REPLACE, RETURN = 20, 86  # slots
REFUSED = ["exit --all --yes", "top-up --all --amount 1"]


def draw(seed):
    p = plays.Play("moves", seed, ["by words", "partials of a newcomer", "false words"], width=9, operators=5, committees=1, operator_skew=100, spare_ceremonies=True)
    p.meddle = Meddler
    for slot in 10, 30, 44, 58, 72, 92, 104:
        a, b, c = p.r.sample([1, 2, 3 if slot < 40 else 5], 3)
        p.event(slot, 3, [c], "isolate")
        p.restore(slot + 3 + p.r.random(), p.r.choice([[a, b], [a]]) if slot > 50 else [a])
    p.event(RETURN, 1.5, [3], "kill")
    p.event(RETURN + 2, 6, [3, 4], "bait", **{"with": "proposal"})
    return p


class Meddler(plays.Meddler):
    def pool(self, words):
        pool = self.record + "/pool"
        flags = f"--dir {pool} --password-file {pool}/password --beacon {self.setting(1, 'beacon')[:-1]}0 --guardian {pool}/guardian.vault --guardian-password-file {pool}/password"
        done = subprocess.run([self.record + "/../programs/splitkey", "pool", *words.split(), *flags.split()], capture_output=True, text=True, stdin=subprocess.DEVNULL)
        self.seen[words] = done.returncode, done.stderr[-400:]

    def act(self):
        self.at(REPLACE - 1), subprocess.run(["cp", "-a", self.of(3), self.of(3, ".older")])
        self.at(REPLACE), (typist := threading.Thread(target=lambda: list(map(self.pool, ["replace 3 --with 5"] + REFUSED)), daemon=True)).start()
        self.at(RETURN + 0.5), shutil.rmtree(self.of(3)), shutil.move(self.of(3, ".older"), self.of(3))
        typist.join(60)

    @staticmethod
    def judge(record):
        seen = json.load(open(record + "/seen.json"))
        code, said = seen.get("replace 3 --with 5", (None, "it has not ended"))
        return {"the key follows its committee": (1, [said] * (code != 0)),
                "the fork ends deposits and signed exits": (len(REFUSED), [f"`pool {w}`: {seen.get(w)}" for w in REFUSED if w not in seen or not seen[w][0] or "izar" not in seen[w][1].lower()])}, {}
