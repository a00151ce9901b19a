package sharedb

import (
	"bytes"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

var vaultLives = flag.Int("vault-lives", 6, "how many drawn lives of a vault to cut at each earlier size")

// life is a vault with each state that it has had, and the file's size then.
type life struct {
	*testing.T
	fs     *memdisk.Disk
	db     *DB
	random *mathrand.Rand
	states []*Contents
	sizes  []int
	izar   []txmss.Key // each secret of a leanXMSS key that was ever drawn
}

func newLife(t *testing.T, seed uint64) *life {
	sample := sampleContents(t)
	l := &life{T: t, fs: memdisk.New(), random: mathrand.New(mathrand.NewPCG(seed, 0))}
	l.db = must(Create(l.fs, password, vault.Light, NewContents(sample.Identity, sample.Record)))
	l.note()
	return l
}

func (l *life) file() []byte { return must(l.fs.ReadFile(File)) }

func (l *life) note() {
	l.states, l.sizes = append(l.states, l.db.Contents()), append(l.sizes, len(l.file()))
}

func (l *life) save(change func(*Contents)) {
	must(0, update(l.db, change))
	l.note()
}

func (l *life) rewrite() {
	must(0, l.db.rewrite(l.db.Contents()))
	l.note()
}

func keyOf(number int) tbls.PublicKey {
	return tbls.PublicKey{byte(number * 157), byte(number), byte(number >> 8), 1}
}

func (l *life) izarKeys() txmss.Keys {
	var key txmss.Key
	must(rand.Read(key[:]))
	l.izar = append(l.izar, key)
	return txmss.Keys{1: key}
}

// deal gives us a pending share of a key's next generation, with members that may be new to us.
func (l *life) deal(c *Contents, key tbls.PublicKey) {
	p := PendingShare{Share: newShare()}
	p.PublicKey, p.Shares = key, make([]tbls.PublicKey, 4+3*l.random.IntN(2))
	must(rand.Read(p.Transcript[:]))
	if v, known := c.Validators.Find(key); known {
		p.Generation, p.Former = v.Newest().Generation+1, v.Newest().Members
	}
	for range p.Shares {
		number := byte(1 + l.random.IntN(3*len(l.states)+9)%200)
		record := manifest.OperatorRecord{ID: cluster.OperatorID(number%50 + 1), Identity: manifest.Key{number}, Name: fmt.Sprint(number)}
		c.AddPeers(record)
		p.Members = append(p.Members, record.Member())
	}
	c.Pending[p.Digest()] = p
}

func certify(c *Contents, key tbls.PublicKey) {
	for digest, p := range c.Pending {
		if p.PublicKey != key {
			continue
		}
		delete(c.Pending, digest)
		held := CertifiedShare{Certificate: manifest.Certificate{Sharing: p.Sharing, Receipts: make([]manifest.Signature, len(p.Shares))}, Share: p.Share}
		c.changeOrAdd(key, func(v *ValidatorShares) {
			v.Generations, v.Former = append(v.Generations, held), append(v.Former, identities(p.Former)...)
		})
		if p.Generation > 0 {
			c.End(NameBefore(&p.Sharing), duty.Watermark{Target: 9}, digest)
		}
	}
}

func eraseEarlier(c *Contents, key tbls.PublicKey) {
	c.Change(key, func(v *ValidatorShares) { v.Generations = v.Generations[len(v.Generations)-1:] })
}

func addPolicy(c *Contents, key tbls.PublicKey) {
	c.Change(key, func(v *ValidatorShares) { v.Policies = append(slices.Clip(v.Policies), duty.PolicyChange{}) })
}

// step takes one key a step further, or changes what belongs to none.
func (l *life) step(c *Contents, key tbls.PublicKey, what int) {
	switch hasPending := len(c.PendingByKey()[key]) > 0; {
	case what < 6 && hasPending:
		certify(c, key)
	case what < 4:
		l.deal(c, key)
	case what < 7:
		eraseEarlier(c, key)
	case what < 9:
		addPolicy(c, key)
	case what == 9:
		c.Change(key, func(v *ValidatorShares) { v.Index, v.Indexed = duty.ValidatorIndex(l.random.Uint32()), true })
	case what == 10:
		c.Validators.Delete(key)
		maps.DeleteFunc(c.Pending, func(_ manifest.Digest, p PendingShare) bool { return p.PublicKey == key })
		c.ForgetUnusedPeers()
	case what == 11:
		toggle(c.Histories, key, duty.Watermark{Slot: 1})
		c.Pools[manifest.Digest{key[0] % 3}] = PoolMark{Vouched: duty.Epoch(l.random.Uint32())}
	case what == 12:
		c.Record.Address += "and a longer address"
	default:
		c.Change(key, func(v *ValidatorShares) {
			h := izarkey.Holding{Masks: l.izarKeys()}
			if v.Izar != nil && l.random.IntN(4) > 0 {
				h = *v.Izar
			}
			seating := izarkey.Seating{Generation: uint32(len(l.izar)), Coins: l.izarKeys(), Veils: l.izarKeys()}
			h.Seatings = append(slices.Clone(h.Seatings[len(h.Seatings)/2:]), seating)
			v.Izar = &h
		})
	}
}

func (l *life) anyChange(c *Contents) {
	what, first := l.random.IntN(14), l.random.IntN(8)
	for number := range []int{1, 2, 9, 30}[l.random.IntN(4)] {
		if l.step(c, keyOf(first+number), what); what == 12 {
			return
		}
	}
}

// publicForm is a key's limits and history, and some of its entry if that is wanted.
func publicForm(c *Contents, key tbls.PublicKey, withEntry bool) (form []any) {
	if v, known := c.Validators.Find(key); known && withEntry {
		form = append(form, v.Newest().Transcript, v.Index, len(v.Policies), len(v.Former))
	}
	limits := 0
	for name := range c.Limits {
		if name.PublicKey == key {
			limits++
		}
	}
	return append(form, limits, c.Histories[key])
}

// sharings returns the sharing of each share.
func sharings(c *Contents) map[vault.SecretName]*manifest.Sharing {
	found := map[vault.SecretName]*manifest.Sharing{}
	for _, v := range c.Validators.All {
		for i, held := range v.Generations {
			found[nameOfShare(held.Share)] = &v.Generations[i].Sharing
		}
	}
	for _, p := range c.Pending {
		found[nameOfShare(p.Share)] = &p.Sharing
	}
	delete(found, vault.SecretName{})
	return found
}

// checkFile fails unless the file has the present state, and no secret besides.
func (l *life) checkFile() {
	l.Helper()
	present := l.db.Contents()
	if got := must(Open(l.fs.Durable(), password)); !bytes.Equal(encoded(l.T, got.Contents()), encoded(l.T, present)) || got.interrupted {
		l.Fatalf("after %d saves, the file has another state, or is not tidy", len(l.states))
	}
	expectOnlyItsShares(l.T, l.fs, present)
	_, all, err := vault.SalvagePaged(l.fs, File, kind, password) // with the spares
	held, records, kept := sharings(present), recordsOf(must(all, err)), encoded(l.T, present)
	if slices.ContainsFunc(all.Secrets, func(s vault.Secret) bool { return held[s.Name()] == nil }) ||
		slices.ContainsFunc(l.izar, func(k txmss.Key) bool { return bytes.Contains(records, k[:]) && !bytes.Contains(kept, k[:]) }) {
		l.Fatalf("after %d saves, the file has an erased secret", len(l.states))
	}
}

// checkCopy judges a copy of the present file whose size was taken in an earlier state.
func (l *life) checkCopy(sized int) {
	l.Helper()
	file, then, now := l.file(), l.states[sized], l.db.Contents()
	fail := func(format string, args ...any) {
		l.Helper()
		l.Fatalf("a copy that was sized in state %d, and read in state %d: %s", sized, len(l.states)-1, fmt.Sprintf(format, args...))
	}
	if l.sizes[sized] >= len(file) {
		return
	}
	cut := disk.AlreadyRead(File, file[:l.sizes[sized]])
	if _, err := Open(cut, password); !errors.Is(err, vault.ErrDamaged) {
		fail("it starts, with %v", err)
	}
	sealed, _, err := Salvage(cut, File, password)
	if err != nil {
		fail("it cannot be salvaged: %v", err)
	}
	got := must(Read(disk.AlreadyRead(File, sealed), File, password))
	if !got.Identity.Equal(now.Identity) || len(got.Record.Address) < len(then.Record.Address) {
		fail("it has another identity, or an older record")
	}
	salvaged, stillHeld, ids := sharings(got), sharings(now), got.LocalIDs()
	for name, sharing := range sharings(then) {
		if stillHeld[name] != nil && !reflect.DeepEqual(salvaged[name], sharing) {
			fail("it lacks a share of generation %d", sharing.Generation)
		}
	}
	for _, sharing := range salvaged {
		if slices.Contains(localIDsOf(sharing.Members, ids), 0) {
			fail("it has a share, and lacks a member's record")
		}
	}
	for key, v := range then.Validators.All {
		h, still := v.Izar, now.IzarKey(key)
		if h == nil || still == nil || !maps.Equal(h.Masks, still.Masks) {
			continue
		}
		for _, s := range h.Seatings {
			if got.IzarKey(key) == nil || still.Secrets(s.Generation) != nil && got.IzarKey(key).Secrets(s.Generation) == nil {
				fail("it lacks a leanXMSS key, or a generation's secrets")
			}
		}
	}
	for s := range then.subjects {
		hasEntry := len(got.Validators.Get(s.name).Generations) > 0 && got.Validators.Get(s.name).Held() // or it counts for nothing
		form := publicForm(got, s.name, hasEntry)
		isForm := func(c *Contents) bool { return reflect.DeepEqual(publicForm(c, s.name, hasEntry), form) }
		if s.kind == aKey && !slices.ContainsFunc(l.states[sized:], isForm) {
			fail("it has a key in a form that was older than that, or never was: %v", form)
		}
	}
}

func (l *life) checkCopies() {
	l.Helper()
	l.checkFile()
	for sized := range l.states {
		l.checkCopy(sized)
	}
}

// As when saves have made the file longer since, and a later one compacts it.
func TestACopyWhoseSizeWasTakenBeforeALongerRewriteHasItsSecrets(t *testing.T) {
	l := newLife(t, 1)
	for _, keys := range [][2]int{{0, 20}, {20, 90}} {
		l.save(func(c *Contents) {
			for number := keys[0]; number < keys[1]; number++ {
				l.deal(c, keyOf(number))
				certify(c, keyOf(number))
			}
		})
	}
	l.rewrite()
	l.checkCopies()
}

func TestACopyOfAnyEarlierSizeHasAllThatWasNotErased(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(*vaultLives) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLife(t, seed)
			for step := range 45 {
				if l.save(l.anyChange); l.random.IntN(1+int(seed%3*4)) == 0 {
					l.rewrite()
				}
				switch l.random.IntN(10) {
				case 0:
					l.db = must(Open(l.fs, password))
				case 1:
					must(0, l.db.ChangePassword(password, vault.Light))
					l.note()
				}
				if l.checkFile(); step%15 == 14 {
					l.checkCopies()
				}
			}
		})
	}
}

// Each validator outgrows its place again and again, and no rewrite finds any room to spare.
func TestEarlierFormsDoNotPileUp(t *testing.T) {
	tier.Slow(t)
	type step = func(*Contents, tbls.PublicKey)
	for _, name := range []string{"policies", "resharings", "resharings with leanXMSS keys"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLife(t, 1)
			forAll := func(steps ...step) {
				for _, step := range steps {
					l.save(func(c *Contents) {
						for number := range 200 {
							step(c, keyOf(number))
						}
					})
				}
			}
			forAll(func(c *Contents, key tbls.PublicKey) { l.deal(c, key); certify(c, key) })
			round := []step{l.deal, certify, eraseEarlier}
			switch name {
			case "policies":
				round = []step{addPolicy}
			case "resharings with leanXMSS keys":
				forAll(func(c *Contents, key tbls.PublicKey) { l.step(c, key, 13) })
			}
			for range 7 {
				forAll(round...)
				l.rewrite()
				if size, needed := len(l.file()), len(must(l.db.Copy(nil))); size > 3*needed {
					t.Errorf("the file has %d bytes, and needs %d", size, needed)
				} else {
					t.Logf("the file has %.2f times the size that it needs", float64(size)/float64(needed))
				}
			}
			l.checkFile()
			l.checkCopy(1)
			l.checkCopy(len(l.states) - 3)
		})
	}
}

func TestALargeChangeIsSplitOnlyWhereThereIsRoom(t *testing.T) {
	tier.Slow(t)
	l := newLife(t, 1)
	l.save(func(c *Contents) {
		for number := range 3 * subjectsInPart {
			l.deal(c, keyOf(number))
		}
	})
	for _, gone := range []int{0, 50} {
		l.save(func(c *Contents) {
			for number, digests := 0, c.PendingByKey(); number < gone; number++ {
				delete(c.Pending, digests[keyOf(number)][0])
			}
			l.deal(c, keyOf(5000+gone))
		})
		l.rewrite()
		l.checkCopies()
	}
	for data := range l.db.file.Past {
		if len(data) > len(l.file())/2 {
			t.Errorf("one change has %d bytes of %d", len(data), len(l.file()))
		}
	}
}

func TestARewriteByAgeSurvivesAnyFailureAndAnyPowerCut(t *testing.T) {
	tier.Slow(t)
	l := newLife(t, 2)
	for range 25 {
		l.save(l.anyChange)
	}
	for failing, reached := 1, true; reached; failing++ {
		before, ops := l.db.Contents(), 0
		after := before.Clone()
		l.anyChange(after)
		l.fs.SetHook(func(op memdisk.Op) error {
			for range 8 {
				cut := l.fs.Clone()
				cut.PowerCut(l.random)
				db, err := Open(cut, password)
				if err != nil {
					t.Fatalf("a cut before operation %d: %v", ops, err)
				}
				if got := encoded(t, db.Contents()); !bytes.Equal(got, encoded(t, before)) && !bytes.Equal(got, encoded(t, after)) {
					t.Fatalf("a cut before operation %d leaves a third state", ops)
				}
			}
			if ops++; ops == failing && op.Kind != memdisk.ReadFile {
				return memdisk.ShortWrite(op.Size / 3)
			}
			return nil
		})
		err := l.db.rewrite(after)
		l.fs.SetHook(nil)
		if reached = ops >= failing; err != nil {
			must(0, l.db.rewrite(after))
		}
		l.db.contents.Store(after)
		l.note()
		l.checkFile()
	}
	l.checkCopies()
}

func TestAVaultThatCannotBeReadBackIsWrittenWhole(t *testing.T) {
	l := newLife(t, 3)
	for range 20 {
		l.save(l.anyChange)
	}
	sound := l.file()
	for at := 100; at < len(sound); at += 4096 {
		damaged := slices.Clone(sound)
		damaged[at] ^= 1
		l.fs = memdisk.New()
		must(0, disk.Replace(l.fs, File, sound))
		l.db = must(Open(l.fs, password))
		must(0, disk.Replace(l.fs, File, damaged))
		if !must(l.db.Mend()) {
			t.Fatalf("byte %d is no damage", at)
		}
		l.checkFile()
	}
}
