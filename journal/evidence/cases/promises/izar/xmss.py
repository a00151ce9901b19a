"""Verifies a leanXMSS signature, with a Keccak of its own."""
import struct

MASK, ROUNDS, WALK = (1 << 64) - 1, [], []
_r, _x, _y = 1, 1, 0
for _t in range(24):
    WALK.append((_x + 5 * _y, _y + 5 * ((2 * _x + 3 * _y) % 5), (_t + 1) * (_t + 2) // 2 % 64))
    _x, _y, _c = _y, (2 * _x + 3 * _y) % 5, 0
    for _j in range(7):
        _c, _r = _c | (_r & 1) << (2 ** _j - 1), (_r << 1 ^ (_r >> 7) * 0x71) & 0xff
    ROUNDS.append(_c)


def keccak(data):
    data = bytearray(data + b"\x01" + bytes(-(len(data) + 1) % 136))
    data[-1] |= 0x80
    a = [0] * 25
    for at in range(0, len(data), 136):
        a[:17] = [x ^ y for x, y in zip(a, struct.unpack_from("<17Q", data, at))]
        for constant in ROUNDS:
            c = [a[x] ^ a[x + 5] ^ a[x + 10] ^ a[x + 15] ^ a[x + 20] for x in range(5)]
            d = [c[x - 1] ^ (c[x - 4] << 1 & MASK | c[x - 4] >> 63) for x in range(5)] * 5
            a = [x ^ y for x, y in zip(a, d)]
            b = a[:]
            for source, target, turn in WALK:
                b[target] = a[source] << turn & MASK | a[source] >> 64 - turn
            a = [b[y + x] ^ ~b[y + (x + 1) % 5] & b[y + (x + 2) % 5] for y in range(0, 25, 5) for x in range(5)]
            a[0] ^= constant
    return struct.pack("<4Q", *a[:4])


def head(signature):
    """The leaf and the randomizer."""
    return int.from_bytes(signature[:4], "big"), signature[4:24]


def verify(key, root, signature):
    if len(signature) != 4 + 20 * 113:
        return False
    (leaf, randomizer), values = head(signature), [signature[at:at + 20] for at in range(24, len(signature), 20)]
    tweaked = lambda purpose, words, data: keccak(key[:20] + bytes(9) + struct.pack(">B3I", purpose, *words) + data)[:20]
    digest = keccak(randomizer + key + b"\x00\x12leanXMSS:160-v1\x00\x00\x00" + root + bytes(8) + signature[:4])
    codeword = [digest[i // 4] >> 6 - i % 4 * 2 & 3 for i in range(80)]
    for chain, opened in enumerate(codeword):
        for position in range(opened, 3):
            values[chain] = tweaked(0, (leaf, chain, position), values[chain])
    node = tweaked(1, (leaf, 0, 0), b"".join(values[:80]))
    for level, sibling in enumerate(values[80:]):
        node = tweaked(2, (0, level + 1, leaf >> level + 1), sibling + node if leaf >> level & 1 else node + sibling)
    return sum(codeword) == 160 and node == key[20:]


assert keccak(b"").hex().startswith("c5d2460186f7233c")
