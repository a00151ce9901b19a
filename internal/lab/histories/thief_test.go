package histories

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	poolfolder "github.com/splitkey/splitkey/internal/pool/folder"
)

// In these histories a thief has the pool's folder with its first hot key, but no guardian key and no whole key.
// It runs the real commands, and writes records of its own making. Strangers write to the lane in every kind of history.

const (
	caseThiefRuns     = "thief: runs a command"
	caseThiefSwitches = "thief: gets the members' proof of a switch"
	caseThiefReplaced = "thief: writes after the guardian has named a new hot key"
	caseFalseSeal     = "stranger: names the hot key in its seal"
	caseCopyCounts    = "stranger: its copy of a record that a reorg has dropped counts"
)

// forgery is a way to write a record without the guardian. write returns nil if the lane has nothing to work with.
type forgery struct {
	name string
	// mayCount is set for a record that says only what the guardian has signed, or the members have proved.
	mayCount bool
	write    func(w *world, sealer ed25519.PrivateKey, d dice) *anchor.Append
}

var forgeries = []forgery{
	{"noise", false, func(w *world, sealer ed25519.PrivateKey, d dice) *anchor.Append {
		return new(w.log.latest.Lane.Seal(sealer, d.noise(1+d.IntN(pick(d, 50, 5000, lane.MaxBody+2000)))))
	}},
	{"a body that is no entry", false, func(w *world, sealer ed25519.PrivateKey, d dice) *anchor.Append {
		return new(must(w.log.latest.Lane.Write(sealer, d.noise(d.IntN(200)))))
	}},
	{"an earlier entry with a later expiry", true, func(w *world, sealer ed25519.PrivateKey, d dice) *anchor.Append {
		if len(w.log.seen) == 0 {
			return nil
		}
		entry, err := poolstate.ReadEntry(w.log.latest.Lane, pick(d, w.log.seen...).Body)
		if err != nil {
			return nil
		}
		entry.Expiry = max(entry.Expiry, w.epoch()+3)
		return new(must(entry.Write(w.log.latest.Lane, sealer)))
	}},
	{"a mandate that it has signed itself", false, func(w *world, sealer ed25519.PrivateKey, d dice) *anchor.Append {
		state := w.log.latest
		orders := []mandate.Order{state.NewHotKey(manifest.KeyOf(sealer), time.Now()), {Retire: some(d, 1, w.ids())}}
		for _, v := range state.InOrder() {
			orders = append(orders, mandate.Order{Reshare: []mandate.Move{v.MoveTo(slices.Sorted(slices.Values(some(d, 4, w.ids()))))}})
		}
		drafts, err := state.Draft(time.Now(), pick(d, orders...))
		if err != nil || len(drafts) == 0 {
			return nil
		}
		drafts[0].Sign(sealer)
		entry := poolstate.Entry{Expiry: state.Expiry(time.Now()), Mandate: &drafts[0]}
		return new(must(entry.Write(state.Lane, sealer)))
	}},
	{"a switch to shares that nobody has", false, forgeSwitch},
}

// forgeSwitch carries out an open move, with a proof by some other key.
func forgeSwitch(w *world, sealer ed25519.PrivateKey, d dice) *anchor.Append {
	state := w.log.latest
	for _, v := range state.InOrder() {
		if v.Open == nil || v.PublicKey == (tbls.PublicKey{}) {
			continue
		}
		sw := poolstate.Switch{
			ValidatorID: v.ValidatorID, Key: mandate.BLS(v.PublicKey), Generation: v.Open.Generation, Sharing: manifest.Digest(d.noise(32)),
		}
		expiry := state.Expiry(time.Now())
		message, err := state.ProofMessage(sw, expiry)
		if err != nil {
			continue
		}
		proof := must(tbls.GenerateKey(rand.NewChaCha8([32]byte(d.noise(32))))).Sign(message)
		entry := must(poolstate.NewSwitches([]poolstate.Switch{sw}, []tbls.Signature{proof}, expiry))
		return new(must(entry.Write(state.Lane, sealer)))
	}
	return nil
}

func (d dice) noise(size int) []byte {
	noise := make([]byte, size)
	for i := range noise {
		noise[i] = byte(d.Uint32())
	}
	return noise
}

func thiefsCases() []string {
	cases := []string{caseThiefRuns, caseThiefSwitches, caseThiefReplaced, caseFalseSeal, caseCopyCounts, caseOfSuccess(newHotKey.name)}
	for _, way := range forgeries {
		cases = append(cases, "thief: writes "+way.name, "stranger: writes "+way.name)
	}
	return cases
}

// thiefWatch knows who has written what, which the fold must find out.
type thiefWatch struct {
	key    ed25519.PrivateKey // nil if nobody has stolen it
	forged map[string]string  // by body: the records that must never count
	copied map[string]bool    // by body
	mimics bool               // a stranger copies each record as soon as it counts
}

// forgeSoon has a stranger, or the thief, write a few records while the commands that begin now are running.
func (w *world) forgeSoon(d dice) {
	w.running.Go(func() {
		for range 1 + d.IntN(6) {
			w.sleep(d.upTo(2 * slotLength))
			w.locked(func() {
				if !w.calm && w.ctx.Err() == nil {
					w.forge(d)
				}
			})
		}
	})
}

func (w *world) forge(d dice) {
	w.readLog()
	if d.oneIn(4) && len(w.log.seen) > 0 {
		record := w.log.seen[max(d.IntN(len(w.log.seen)), d.IntN(len(w.log.seen)))]
		w.tell("a stranger sends a copy of a record")
		if !slices.ContainsFunc(w.log.records, func(r ledger.Record) bool { return slices.Equal(r.Body, record.Body) }) {
			w.thief.copied[string(record.Body)] = true
		}
		w.sendCopy(record)
		return
	}
	who, sealer := "thief", w.thief.key
	if sealer == nil || d.oneIn(4) {
		who, sealer = "stranger", ed25519.NewKeyFromSeed(d.noise(ed25519.SeedSize))
	}
	way := pick(d, forgeries...)
	record := way.write(w, sealer, d)
	if record == nil {
		return
	}
	if who == "stranger" && d.oneIn(2) {
		w.nameHotKey(record)
	}
	w.tell("a %s writes %s", who, way.name)
	w.cameUp(who + ": writes " + way.name)
	if who == "stranger" || !way.mayCount {
		w.thief.forged[string(record.Body)] = "a " + who + " has written " + way.name
	}
	w.ledger.Submit(record.Call())
}

// mimic sends a record again at once, while its expiry still allows it.
func (w *world) mimic(record ledger.Record, entry *poolstate.Entry) {
	if w.thief.mimics && !w.calm {
		w.tell("a stranger copies %s", entry.Summary())
		w.sendCopy(record)
	}
}

func (w *world) sendCopy(record ledger.Record) {
	w.ledger.Submit(anchor.Append{Lane: w.log.latest.Lane.ID, Seal: record.Seal, Body: record.Body}.Call())
}

// sealAsHotKey has a stranger write the entries that a reorg has just dropped, under the hot key's name. They would count
// but for their seals.
func (w *world) sealAsHotKey(dropped []ledger.Record, d dice) {
	state := w.log.latest
	for _, old := range dropped {
		if entry, err := poolstate.ReadEntry(state.Lane, old.Body); err == nil {
			record := must(entry.Write(state.Lane, ed25519.NewKeyFromSeed(d.noise(ed25519.SeedSize))))
			w.nameHotKey(&record)
			w.thief.forged[string(record.Body)] = "a stranger has sealed " + entry.Summary()
			w.ledger.Submit(record.Call())
		}
	}
}

func (w *world) nameHotKey(record *anchor.Append) {
	copy(record.Seal[1:], w.log.latest.HotKey.Key[:]) // after the scheme's number
	w.cameUp(caseFalseSeal)
}

// checkWriter is the fifth promise, for one record.
func (w *world) checkWriter(before *poolstate.State, record ledger.Record, counts bool) {
	hasCounted := false
	for i, counted := range w.log.counts {
		hasCounted = hasCounted || counted && slices.Equal(w.log.records[i].Body, record.Body)
	}
	sealer, _ := lane.ClaimedSealer(record.Header)
	byReplacedKey := w.thief.key != nil && before.HotKey.Key != manifest.KeyOf(w.thief.key) &&
		sealer == lane.Ed25519Sealer(manifest.KeyOf(w.thief.key))
	if byReplacedKey {
		w.cameUp(caseThiefReplaced)
	}
	switch forged := w.thief.forged[string(record.Body)]; {
	case !counts:
	case forged != "":
		w.fail("forged: %s, and record %d counts", forged, before.Records+1)
	case byReplacedKey:
		w.fail("forged: record %d is by a hot key that the guardian has replaced, and counts", before.Records+1)
	case hasCounted:
		w.fail("forged: record %d is a copy of one that has counted, and counts again", before.Records+1)
	case w.thief.copied[string(record.Body)]:
		w.cameUp(caseCopyCounts)
	}
}

func runThiefHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 5))}
	ctx, end := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())
	_ = w.newCommand(w.copies[0], w.drawTask(pick(d, "create", "import"), d), d).run()
	w.sleep(d.upTo(5 * epochLength))
	stolen := w.steal()
	w.locked(func() { w.thief.mimics = true })

	for range 3 + d.IntN(3) {
		var thief sync.WaitGroup
		thiefsDice := d.split()
		w.forgeSoon(d.split())
		thief.Go(func() { w.runThief(stolen, thiefsDice) })
		w.act(pick(d, "move", "move", "refresh", "replace", "create", "import", "stop", "discard", "hot-key", "cancel", "vouch"), d.split())
		thief.Wait()
	}
	w.mend(d.split())

	end()
	w.running.Wait()
	w.checkOneCommittee()
	w.checkExports()
	w.report(t, seed)
}

func (w *world) steal() (stolen *poolCopy) {
	w.locked(func() {
		stolen = &poolCopy{name: "the thief", folder: w.newFolder(readFiles(w.copies[0].folder)), stolen: true}
	})
	opened := must(poolfolder.Open(w.ctx, stolen.folder, poolfolder.Access{Password: password}))
	w.locked(func() { w.thief.key = slices.Clone(opened.HotKey()) })
	check(opened.Close())
	return stolen
}

// runThief races the staker for each move that is open. It accepts any committee, and as a rule stops halfway.
func (w *world) runThief(stolen *poolCopy, d dice) {
	for range 1 + d.IntN(3) {
		w.sleep(d.upTo(3 * slotLength))
		var c *command
		w.locked(func() {
			c = w.newCommand(stolen, pick(d, resume, resume, resume, force(pick(d, w.ids()...))), d)
			c.without = w.ids()
			if d.oneIn(2) {
				c.cutOffSome(d)
			}
			if !d.oneIn(3) {
				c.traps = append(c.traps, &trap{poolCrash, pick(d, before, after), pick(d, steps...), d.IntN(4)})
			}
			w.cameUp(caseThiefRuns)
		})
		_ = c.run() // it may fail
	}
}

var newHotKey = plain("hot-key", func(ctx context.Context, p *coordinator.Pool) error {
	_, err := p.ReplaceHotKey(ctx, vault.Light)
	return err
})

// cancellation has the guardian cancel a mandate that it has signed and lost. No other entry would count twice but for the
// rule that a body counts once.
func (w *world) cancellation(lost manifest.Digest) task {
	return plain("cancel", func(ctx context.Context, p *coordinator.Pool) error {
		if err := p.ReadLog(ctx); err != nil {
			return err
		}
		guardian := must(poolfolder.LoadGuardianKey(w.guardianFile(), password))
		drafts := must(p.State().Draft(time.Now(), mandate.Order{Cancel: []manifest.Digest{lost}}))
		drafts[0].Sign(guardian)
		w.ledger.Submit(must((&poolstate.Entry{Mandate: &drafts[0]}).Write(p.State().Lane, guardian)).Call())
		return nil
	})
}

// withHotKey does as a command says to, if its folder lacks the hot key.
func withHotKey(t task, run func(task) error) error {
	err := run(t)
	if errors.Is(err, coordinator.ErrNotHot) && run(newHotKey) == nil {
		return run(t)
	}
	return err
}
