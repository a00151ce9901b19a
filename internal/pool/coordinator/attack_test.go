package coordinator_test

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// harvest asks honest members, in an odd order, and returns the secret of each dealer that it learns.
func harvest(session dkg.Session, conns map[id]*keyapi.Conn) (xs []int, secrets []*tbls.SecretKey) {
	awaited := keyapi.Awaited{Session: session.Digest(), Dealers: session.Dealers().IDs()}
	at, points := map[id][]int{}, map[id][]*tbls.SecretKey{}
	for place, m := range session.Members {
		report, _ := put(conns[m.ID], keyapi.Exchange, 0, awaited)
		_, _ = put(conns[m.ID], keyapi.Exchange, 5*time.Second, awaited)
		for _, complaint := range report.Complaints {
			justification, _ := put(conns[complaint.Dealer], keyapi.Justify, 0, complaint)
			if disclosed, _ := put(conns[m.ID], keyapi.OpenJustification, 0, justification); disclosed != nil {
				complaint.Signature = manifest.Signature{}
				info := manifest.Hash(dkg.ComplaintFormat, complaint)
				key := must(hpke.DHKEM(ecdh.X25519()).NewPrivateKey(disclosed))
				share := must(tbls.SecretKeyFromBytes(must(hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), info[:], justification.Box))))
				at[complaint.Dealer], points[complaint.Dealer] = append(at[complaint.Dealer], place+1), append(points[complaint.Dealer], share)
			}
		}
	}
	for place, d := range session.Dealers() {
		if len(at[d.ID]) >= session.Members.Threshold() {
			xs, secrets = append(xs, place+1), append(secrets, must(tbls.CombineSecrets(at[d.ID], points[d.ID])))
		}
	}
	return xs, secrets
}

func TestStepsOutOfOrderDiscloseNoNewKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	session := w.planned()
	conns := w.openEverywhere(session, nil)
	_, secrets := harvest(session, conns)
	if len(secrets) == 0 {
		return
	}
	must(w.finish(session, conns, duty.Watermark{}))
	w.done(w.pool.Create(t.Context()))
	t.Errorf("the thief knows %d dealers' secrets; it holds the key of the real pool's deposit: %v",
		len(secrets), must(tbls.SumSecrets(secrets)).PublicKey() == w.deposits()[0].PublicKey)
}

func TestStepsOutOfOrderDiscloseNoLiveKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	c := w.create(four)[0]
	session := dkg.Session{ValidatorParameters: c.ValidatorParameters, Ticket: c.Ticket, Members: c.Members, Previous: c}
	if xs, shares := harvest(session, w.openEverywhere(session, consentOf(w.secret("pool.guardian", "guardian")))); len(xs) > 0 {
		t.Errorf("the pool knows %d shares; the whole key: %v", len(xs), must(tbls.CombineSecrets(xs, shares)).PublicKey() == c.PublicKey)
	}
}

func TestAThiefSetsNoWatermarkOnANewKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	session := w.planned()
	if _, err := w.finish(session, w.openEverywhere(session, nil), duty.Watermark{Target: 1 << 60}); err != nil {
		return
	}
	must(w.pool.Create(t.Context()))
	if len(w.deposits()) > 0 && w.pool.Validators()[0].LowWatermark.Target > 0 {
		t.Errorf("a deposit is out for a key that signs from epoch %d; a refresh says: %v", w.pool.Validators()[0].LowWatermark.Target, must(w.pool.Refresh(t.Context(), nil)))
	}
}

func TestAThiefSetsNoWatermarkOnAnImport(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	keys := oneKey()
	w.done(w.pool.Import(t.Context(), keys, 4, 0, coordinator.ValidatorOptions{}))
	c := *w.pool.Validators()[0] // it is in cluster.json
	c.LowWatermark.Target = 1 << 60
	c.Sign(w.secret("pool/"+coordinator.KeyFile, "pool"), nil)
	for _, m := range four {
		_ = ask(w.connect(m, c.Pool, nil), keyapi.Commit, c)
	}
	o := must(w.pool.Import(t.Context(), keys, 4, 0, coordinator.ValidatorOptions{}))
	if got := w.nodes[1].stored().Validators[c.PublicKey].Newest().LowWatermark.Target; got > 100 {
		t.Errorf("the members sign from epoch %d, and the pool is told: %d done, from epoch %d", got, o.Done, o.Epoch)
	}
}

// squat has a pool place one operator in a committee with three made-up ones, and then discard that validator.
func (w *world) squat(name string, victim id, ids ...id) {
	definition := must(manifest.LoadPoolDefinition(filepath.Join(w.dir, name, coordinator.DefinitionFile)))
	session := dkg.Session{ValidatorParameters: definition.DefaultParameters(), Ticket: manifest.Digest{9}, Members: manifest.Committee{w.nodes[victim].record.Member()}}
	conn := w.connect(victim, definition.Key, nil)
	for _, fake := range ids {
		_, identity, _ := ed25519.GenerateKey(nil)
		record := must(manifest.OperatorRecord{ID: fake, Name: "fake", Network: network, Address: "host:1"}.Sign(identity))
		_ = ask(conn, keyapi.Meet, record)
		session.Members = append(session.Members, record.Member())
	}
	deals := must(session.Split(must(tbls.GenerateKey(rand.Reader)), w.secret(name+"/"+coordinator.KeyFile, "pool")))
	_ = ask(conn, keyapi.Open, keyapi.Opening{Session: session, Import: &deals[0]})
	_ = ask(conn, keyapi.Store, keyapi.Choice{Session: session.Digest(), Dealers: []int{0}})
	_ = ask(conn, keyapi.Discard, session.Ticket)
	_ = conn.Close()
}

func TestAnIDThatAnotherPoolGaveUpIsFree(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.create(four)
	served := filepath.Join(w.dir, "served", "other.json")
	w.ok(manifest.Save(served, w.initPool("other")))
	w.squat("other", 1, 5, 101, 102)
	w.ok(os.Remove(served)) // serve --stop
	w.nodes[1].kill()
	w.nodes[1].start()
	o := must(w.pool.Replace(t.Context(), 4, 5))
	if got := w.signers(w.pool.Validators()[0]); len(got) != 4 || o.Err() != nil || len(o.Blamed) > 0 {
		t.Errorf("no member is faulty, yet only %v hold a share (error: %v)\n%v", got, o.Err(), o)
	}
}

// takesLittleMemory sends operator 1 a request, and measures until await returns. Its callers must not be parallel.
func (w *world) takesLittleMemory(body []byte, await func(io.Reader)) {
	conn := w.connect(1, w.pool.Definition().Key, nil)
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	await(conn)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 50*uint64(len(body)) {
		w.Errorf("%d KiB on the wire took %d MiB (heap grew by %d MiB)", len(body)>>10, used>>20, (after.HeapSys-before.HeapSys)>>20)
	}
}

// commitRequest returns a request with one question so many times.
func commitRequest(question codec.Raw, times int) []byte {
	return keyapi.RequestFormat.Encode(&keyapi.Request{Step: keyapi.Commit.Name, Questions: slices.Repeat([]codec.Raw{question}, times)})
}

const emptyMap = 0xa0 // in CBOR

func TestAShortRequestTakesLittleMemory(t *testing.T) {
	newWorld(t, 4, 10).takesLittleMemory(commitRequest(codec.Raw{emptyMap}, 1<<19), func(conn io.Reader) { _, _ = io.Copy(io.Discard, conn) })
}

func TestAPaddedRequestTakesLittleMemory(t *testing.T) {
	w := newWorld(t, 4, 10)
	// An operator stops at the first malformed question, so only a request with one question shows what decoding it takes.
	for _, size := range []struct{ handovers, questions int }{{1 << 19, 1}, {1 << 16, 8}, {20_000, 25}, {20_000, 1}} {
		padded := codec.Marshal(struct {
			Sharing   manifest.Sharing     `codec:"1,sharing"`
			Receipts  []manifest.Signature `codec:"2,receipts"`
			Handovers []codec.Raw          `codec:"3,handovers"`
		}{Handovers: slices.Repeat([]codec.Raw{{emptyMap}}, size.handovers)})
		w.takesLittleMemory(commitRequest(padded, size.questions), func(conn io.Reader) { _, _ = io.ReadFull(conn, make([]byte, 4)) })
	}
}

func TestOneMissedCallStripsNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.create(four)
	missed := false
	w.hooks(nil, func(of id, _ bool, _ []byte) error {
		if of == 1 && !missed {
			missed = true
			return errors.New("connection reset")
		}
		return nil
	})
	must(w.pool.Refresh(t.Context(), nil))
	w.epoch.Add(1)
	w.nodes[4].kill() // the one faulty member
	_, exit, _ := w.pool.SignExits(t.Context(), nil)
	if o := must(w.pool.Refresh(t.Context(), nil)); !strings.Contains(o.String(), "--without op4") {
		t.Errorf("a refresh left no share to spare, unasked: %v", o)
	}
	w.pool.Without = []id{4}
	refresh := must(w.pool.Refresh(t.Context(), nil))
	if exit.Err() != nil || refresh.Err() != nil {
		t.Errorf("three honest members run, and shares are with %v only\nexit: %vrefresh: %v", w.signers(w.pool.Validators()[0]), exit, refresh)
	}
}

func TestAnOldRegistryGivesAnEvictedOperatorNoShare(t *testing.T) {
	t.Parallel()
	w, old := afterAnEviction(t)
	w.epoch.Add(1)
	w.reopen(old)
	o := must(w.pool.Refresh(t.Context(), nil))
	if c := w.pool.Validators()[0]; c.Members.Place(4) >= 0 {
		t.Errorf("a refresh moved the key to %v, generation %d, and says: %d done %v", c.Members.IDs(), c.Generation, o.Done, o)
	}
}

func TestABackupWithAPendingReshareCatchesUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.create(four)
	w.failHandover()
	backup := w.registry()
	w.done(w.pool.Replace(t.Context(), 4, 5))
	w.epoch.Add(1)
	w.reopen(backup)
	o := must(w.pool.Replace(t.Context(), 4, 5))
	_, exit, _ := w.pool.SignExits(t.Context(), nil)
	if o.Err() != nil || exit.Err() != nil {
		t.Errorf("replace: %v\nexit: %v", o, exit)
	}
}

func TestABackupFromBeforeAHalfHandoverFinishesIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.create(four)
	backup := w.registry()
	w.failHandover(1, 2)
	w.reopen(backup)
	for range 3 {
		w.epoch.Add(1)
		if must(w.pool.Replace(t.Context(), 4, 5)).Err() == nil {
			return
		}
	}
	t.Errorf("all five are honest and up: %v", must(w.pool.Replace(t.Context(), 4, 5)))
}

func TestARestoredFolderWarnsOfADepositThatMayBeSent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	backup := w.registry()
	w.done(w.pool.Create(t.Context())) // and sent: this world's chain knows every key
	w.ok(os.RemoveAll(filepath.Join(w.dir, "pool", coordinator.DepositsDir)))
	w.reopen(backup)
	if o := must(w.pool.Create(t.Context())); o.Deposits != "" && o.String() == "" {
		t.Errorf("%d made, and a new deposit file with no warning, for a validator that is on the chain", o.Done)
	}
}

func TestOneTicketDoesNotBypassTheCapacity(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	key, guardian := w.secret("pool/"+coordinator.KeyFile, "pool"), w.secret("pool.guardian", "guardian")
	identities, records := map[id]ed25519.PrivateKey{}, []manifest.OperatorRecord{}
	var fakes manifest.Committee
	for _, fake := range []id{11, 12, 13, 14} {
		_, identities[fake], _ = ed25519.GenerateKey(nil)
		records = append(records, must(manifest.OperatorRecord{ID: fake, Name: "fake", Network: network, Address: "host:1"}.Sign(identities[fake])))
		fakes, w.nodes[fake] = append(fakes, records[len(records)-1].Member()), &node{w: w}
	}
	conn := w.connect(1, manifest.KeyOf(key), consentOf(guardian), records...)
	sign := func(c *manifest.Certificate) {
		for _, m := range c.Members {
			if m.ID != 1 {
				c.Receipts = append(c.Receipts, manifest.Sign(identities[m.ID], c.Digest()))
			}
		}
		for _, m := range c.Former {
			c.Handovers = append(c.Handovers, manifest.Handover{From: m.ID, Signature: manifest.Sign(identities[m.ID], manifest.Handover{From: m.ID}.Digest(c.Digest()))})
		}
		c.Sign(key, guardian)
	}
	var certificates []manifest.Certificate
	for range 5 {
		secret := must(tbls.GenerateKey(rand.Reader))
		shares := must(tbls.Split(secret, 4, 3, rand.Reader))
		previous := &manifest.Certificate{Sharing: manifest.Sharing{ValidatorParameters: w.pool.Definition().DefaultParameters(), PublicKey: secret.PublicKey(), Members: fakes}}
		for _, s := range shares {
			previous.Shares = append(previous.Shares, s.PublicKey())
		}
		w.ok(previous.SetLowWatermark(duty.Watermark{}, secret))
		sign(previous)
		session := dkg.Session{ValidatorParameters: previous.ValidatorParameters, Members: append(manifest.Committee{w.nodes[1].record.Member()}, fakes[:3]...), Previous: previous}
		_ = ask(conn, keyapi.Open, keyapi.Opening{Session: session})
		report, _ := put(conn, keyapi.Exchange, 0, keyapi.Awaited{Session: session.Digest(), Dealers: fakes.IDs()})
		for place, complaint := range report.Complaints {
			_ = ask(conn, keyapi.OpenJustification, must(must(dkg.NewParticipant(session, complaint.Dealer, identities[complaint.Dealer], shares[place])).Justify(complaint)))
		}
		if r, err := put(conn, keyapi.Store, 0, keyapi.Choice{Session: session.Digest(), Dealers: []int{0, 1, 2}}); err == nil {
			c := manifest.Certificate{Sharing: r.Sharing, Receipts: []manifest.Signature{r.Signature}}
			sign(&c)
			certificates = append(certificates, c)
		}
	}
	must(keyapi.Commit.Ask(conn, certificates, time.Minute, 0))
	if got := w.nodes[1].stored().Count().Validators; got > 1 {
		t.Errorf("an operator with a capacity of 1 serves %d validators", got)
	}
}

func TestASecondImportKeepsItsHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	keys := oneKey()
	w.done(w.pool.Import(t.Context(), keys, 4, 0, coordinator.ValidatorOptions{}))
	keys[0].History = duty.Watermark{Source: 19, Target: 21}
	o, err := w.pool.Import(t.Context(), keys, 4, 30, coordinator.ValidatorOptions{})
	if watermark := w.nodes[1].stored().Validators[keys[0].Secret.PublicKey()].Newest().LowWatermark; err == nil && o.Err() == nil && watermark.Target < 30 {
		t.Errorf("it succeeds, and the members' low watermark is %+v", watermark)
	}
}

func TestAKeyWhoseSharesAreGoneCanBeDiscarded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	session := w.planned()
	w.cut("commit", four...)
	must(w.pool.Create(t.Context()))
	w.hooks(nil, nil)
	w.dropPending(session.Ticket, four...)
	must(w.pool.Discard(t.Context()))
	if o := must(w.pool.Create(t.Context())); o.Err() != nil {
		t.Errorf("even after a discard: %v", o)
	}
}

func TestAnHonestDealerIsNotMadeToDealTwice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	session := w.planned()
	c := dkg.NewCoordinator(session)
	for range 2 {
		conn := w.connect(1, session.Pool, nil, w.pool.Operators()...)
		_ = ask(conn, keyapi.Open, keyapi.Opening{Session: session})
		report, _ := put(conn, keyapi.Exchange, 0, keyapi.Awaited{Session: session.Digest(), Dealers: four})
		c.HearReview(1, report)
		_ = conn.Close()
		time.Sleep(100 * time.Millisecond)
	}
	if slices.ContainsFunc(c.Faults, func(f dkg.Fault) bool { return f.Evidence != nil }) {
		t.Errorf("there is proof against honest operator 1: %v", c.Faults[0].Err)
	}
}

func TestAByzantineMembersLimitCostsNoBlock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.create(four)
	w.nodes[1].limit = duty.Watermark{Slot: 95}
	w.done(w.pool.Refresh(t.Context(), nil))
	if got := w.pool.Validators()[0].LowWatermark; got.Slot != 88 {
		t.Errorf("the low watermark is %+v, and the epoch begins in slot 88", got)
	}
}
