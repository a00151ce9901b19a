"""Reads the frames that tap.go.txt wrote, by docs/reference/formats.md."""
import glob, os, types

KINDS = {1: "attestation", 3: "proposal", 13: "preferences", 14: "auth", 15: "envelope"}
QUESTION, ANSWER, COINS, PARTIALS, WORD, RESERVE_WORD = 32, 33, 40, 41, 43, 44


class Reader:
    def __init__(self, data): self.data, self.at = data, 0

    def take(self, count):
        self.at += count
        if self.at > len(self.data):
            raise IndexError
        return self.data[self.at - count:self.at]

    def number(self):
        value = shift = 0
        while (byte := self.take(1)[0]) & 0x80:
            value, shift = value | (byte & 0x7f) << shift, shift + 7
        return value | byte << shift

    def blob(self): return self.take(self.number())

    def each(self, item): return [item() for _ in range(self.number())]


def decode(data):
    r = Reader(data)
    f = types.SimpleNamespace(tag=r.take(1)[0], clock=r.number())
    if f.tag in (QUESTION, ANSWER):
        f.slot, f.token = r.number(), r.number()
    if f.tag in (COINS, PARTIALS):
        _, f.slot, f.kind = r.take(8), r.number(), KINDS.get(r.number())
        f.part = r.number() if f.kind in ("preferences", "auth") else 0
    if f.tag == COINS:
        f.root, f.shares = r.take(32), r.each(lambda: (r.number(), r.number(), r.take(20))[:2])
    if f.tag == PARTIALS:
        f.message, f.uses = r.blob(), r.each(lambda: (r.number(), r.number(), r.take(32), r.take(20), r.blob())[:4])
    if f.tag in (WORD, RESERVE_WORD):
        f.validator, _, f.generation, f.slot, f.unused = r.number(), r.take(8), r.number(), r.number(), set(r.each(r.number))
        f.certified = set(r.each(r.number)) if f.tag == RESERVE_WORD else set()
    return f


def processes(folder):
    """Each process of this release: its operator, when it opened its links, and its frames in order."""
    for path in sorted(glob.glob(folder + "/frames/*.txt")):
        who, began = map(int, os.path.basename(path)[:-4].split("-"))
        frames = []
        for line in open(path):
            try:
                at, way, peer, data = line.split()
                frames.append(decode(bytes.fromhex(data)))
            except (ValueError, IndexError):  # torn by a kill, or a liar's garbage
                continue
            vars(frames[-1]).update(at=int(at), sent=way == "out", peer=int(peer))
        yield types.SimpleNamespace(who=who, began=began, frames=frames)
