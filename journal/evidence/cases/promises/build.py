"""Builds the programs of a check: the project's own, unchanged; the liar, by an overlay that changes no file; and verify."""
import json, os, subprocess

HERE = os.path.dirname(os.path.abspath(__file__))
IMPORT = '"github.com/splitkey/splitkey/internal/base/tricks"'
ADDED = {"internal/base/tricks/tricks.go": "tricks.go.txt", "internal/lab/devnet/liar.go": "liar.go.txt", "cmd/verify/main.go": "verify.go.txt"}

# The tricks that lie below the frames, and the planted bugs: a file, a text in it, and what takes its place. {} is that text.
EDITS = [
    ("internal/lab/devnet/operator.go", "seams.Call = b.Timetable.Call", "{}\nseams = withTricks(seams, b.Timetable.SlotMS)"),
    # `how: repeat_packets` leaves the engine honest, and so only marks our liar as Byzantine.
    ("internal/lab/devnet/adversary.go", "if slices.ContainsFunc(timetable.Faults, repeats) {", 'if tally.Add(1); tricks.Has("repeats") && slices.ContainsFunc(timetable.Faults, repeats) {'),
    # The body that goes out has an envelope for another parent, and the outline has the digest of that body.
    ("internal/eth/duty/bidblock.go", "encoded = append(encoded, envelope.encoded...)", """{}
        for at := len(encoded) - len(envelope.encoded); at+32 <= len(encoded); at++ {
            if [32]byte(encoded[at:]) == [32]byte(ssz[16:]) && tricks.Play("false_envelopes") {
                encoded[at]++
                break
            }
        }"""),
    # A carrier says that it has found every peer, and then spoils, repeats or drops what it should pass on.
    ("internal/base/p2p/carry.go", "if frame[0] == tagPassOn {", """if frame[0] == tagPassOn && tricks.Play("carrier") {
            l.peer.carry(0, carriedFrame(tagPassedOn, tunnel.Party{Key: other.key(), Process: party.Process}, []byte{kindFound}))
            spoilt := slices.Clone(packet)
            spoilt[len(spoilt)-1]++
            for _, p := range [][]byte{spoilt, {kindSeek}, {kindFound}} {
                other.carry(0, carriedFrame(tagPassedOn, tunnel.Party{Key: l.peer.key(), Process: l.incarnation}, p))
            }
            return
        }
        {}"""),
    # A forwarder's claim comes and goes with each ping, and a guest answers no claim truly.
    ("internal/base/forwarder/dependents.go", "l.heard = &word", """{}
        if time.Now().UnixNano()/1000%4 == 0 && tricks.Play("claims") {
            l.sendAtOnce(kindLeaving, binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano()/4000%2)))
        }"""),
    ("internal/base/forwarder/dependents.go", "word.need = needs[key]", """{}
        if all && tricks.Play("claims") {
            word = callerWord{need: need(time.Now().UnixNano() / 1000 % 5), claim: uint64(time.Now().Unix() % 3)}
        }"""),
    ("internal/core/slashing/guard.go", "case s < g.firstOpen:", 'case tricks.Play("planted_no_guard"):\nreturn nil\n{}'),
    ("internal/node/driver/beacon.go", "err := d.cfg.Beacon.Submit(beacon.UnlessLate(ctx, d.timeLeft), timely)", """if s := timely[0]; s.Duty.Slot%4 == 1 && tricks.Play("planted_late") {
            <-time.After(d.timeLeft(s) + 400*time.Millisecond)
            return d.cfg.Beacon.Submit(context.Background(), timely)
        }
        if tricks.Has("lazy") && !timely[0].Timeless { // a liar's submissions would hide a failure of the honest members
            return nil
        }
        {}"""),
]


def overlay(folder, added, edits):
    """Writes an overlay for `go build`, and returns its path. Call it in the project's root."""
    os.makedirs(folder + "/overlay", exist_ok=True)
    replace, texts = {os.path.realpath(path): os.path.join(HERE, name) for path, name in added.items()}, {}
    for path, old, new in edits:
        text = texts.get(path) or open(path).read()
        assert text.count(old) == 1, f"{path} no longer has exactly one `{old}`"
        if "tricks." in new and IMPORT not in text:
            text = text.replace("import (", "import (\n" + IMPORT, 1)
        texts[path] = text.replace(old, new.replace("{}", old))
    for path, text in texts.items():
        replace[os.path.realpath(path)] = copy = f"{folder}/overlay/{path.replace('/', '-')}"
        open(copy, "w").write(text)
    json.dump(dict(Replace=replace), open(path := folder + "/overlay/overlay.json", "w"))
    return path


def build(folder):
    """The liar is folder/liar/devnet."""
    go = lambda *args: subprocess.run(["go", "build", *args], check=True)
    go("-o", folder + "/", "./cmd/devnet", "./cmd/splitkey", "./cmd/splitkey-pool")
    go("-overlay", overlay(folder, ADDED, EDITS), "-o", folder + "/liar/", "./cmd/devnet", "./cmd/verify")
