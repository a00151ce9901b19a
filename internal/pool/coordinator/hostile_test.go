package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/sharesync"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

var (
	hostileFor  = flag.Duration("hostile-for", 0, "send hostile fields on new seeds, for so long")
	hostileSeed = flag.Uint64("hostile-seed", 0, "the first of those seeds; zero draws one")
)

// A pool goes through its commands. Meanwhile its operators get well-formed, signed requests, frames and records of every kind,
// with hostile fields. They must answer or hang up, and come up again with their shares and logs.
//
// The seeds take the attackers in turn. All but the last must leave alone a validator that no mandate names.
// A seed fixes the draws, but not the keys or the order of goroutines.
func TestHostileFieldsEndNoOperator(t *testing.T) {
	tier.Also(t, "hostile-fields", "-hostile-for=$SOAK")
	t.Parallel()
	run := func(seed uint64) bool {
		return t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			shape{operators: 5, capacity: 100, strangers: 1}.runAlone(t, func(w *world) { newAttack(w, seed).play() })
		})
	}
	if *hostileFor == 0 {
		for seed := range uint64(attackers) {
			run(seed)
		}
		return
	}
	seed := *hostileSeed
	if seed == 0 {
		seed = uint64(rand.Uint32())
	}
	for end := time.Now().Add(*hostileFor); time.Now().Before(end) && run(seed); {
		seed++
	}
}

// hostileKind is a step, or a format of frames.
type hostileKind struct {
	keyapi.Declared
	header []byte // of a frame
}

func frameKind[T any](tag byte, format codec.Format[T]) hostileKind {
	read := func(encoded codec.Raw) (any, error) {
		message, err := codec.Unmarshal[T](encoded)
		return &message, err
	}
	header := slices.Concat([]byte{tag, 0x83}, codec.Marshal(format.Kind), codec.Marshal(format.Version))
	return hostileKind{keyapi.Declared{Name: format.Kind, Question: format.Type, Read: read}, header}
}

// The attackers. Each is also the hostile member.
const (
	hotKeyThief = iota
	secondPool  // with its own guardian
	everyKey
	attackers
)

const hostileMember = id(4)

type attack struct {
	*world
	attacker uint64
	kinds    []hostileKind
	poolID   manifest.Digest
	hotKey   manifest.Key
	spared   *manifest.Certificate // no mandate names it; nil against everyKey

	drawing sync.Mutex // guards forger
	forger  forger
}

func newAttack(w *world, seed uint64) *attack {
	a := &attack{world: w, attacker: seed % attackers}
	a.kinds = append(a.kinds, frameKind(sharesync.Tag, sharesync.MessageFormat))
	for _, step := range keyapi.Steps() {
		a.kinds = append(a.kinds, hostileKind{Declared: step})
	}
	a.forger = forger{
		Rand: rand.New(rand.NewPCG(seed, 0)), seen: map[reflect.Type][]reflect.Value{}, fields: map[reflect.Type]int{},
		identities: map[id]ed25519.PrivateKey{hostileMember: w.nodes[hostileMember].identity},
	}
	return a
}

// begin gives the attacker its pool and its keys. It returns a validator for the commands.
func (a *attack) begin() tbls.PublicKey {
	create := func() *manifest.Certificate {
		a.tap(0)
		a.ok(a.pool.Plan([][]id{four}, planner.ValidatorOptions{Compounding: true}))
		a.done(a.pool.Create(a.Context()))
		return a.validators()[len(a.validators())-1]
	}
	if a.attacker != everyKey {
		a.spared = create()
	}
	guardian := "guardian"
	if a.attacker == secondPool {
		definition := a.initPool("second", "second.guardian", []id{1, 2, 3, 4, 5})
		for _, n := range a.nodes {
			a.ok(manifest.Save(filepath.Join(n.folder, "second.json"), definition))
		}
		a.pass(2)
		a.pool, guardian = a.openOffline("second"), "second.guardian"
		a.ok(a.pool.UnlockGuardian(a.path(guardian), password))
	}
	state := a.pool.State()
	a.poolID, a.hotKey = state.Pool, state.HotKey.Key
	if a.attacker != hotKeyThief {
		a.forger.guardian = must(folder.LoadGuardianKey(a.path(guardian), password))
	}
	if a.attacker == everyKey {
		for m, n := range a.nodes {
			a.forger.identities[m] = n.identity
		}
	}
	return create().PublicKey
}

func (a *attack) intN(n int) int {
	a.drawing.Lock()
	defer a.drawing.Unlock()
	return a.forger.IntN(n)
}

func (a *attack) learn(kind hostileKind, encoded codec.Raw) {
	a.drawing.Lock()
	defer a.drawing.Unlock()
	if value, err := kind.Read(encoded); err == nil {
		a.forger.learn(reflect.ValueOf(value).Elem())
	}
}

// forge returns a hostile value: a bent copy of an honest one, or with none given, a drawn one.
func (a *attack) forge(kind hostileKind, honest codec.Raw, state *poolstate.State, sender id) codec.Raw {
	a.drawing.Lock()
	defer a.drawing.Unlock()
	for {
		v := reflect.New(kind.Question).Elem()
		if honest == nil {
			a.forger.draw(v)
		} else {
			v = reflect.ValueOf(must(kind.Read(honest))).Elem()
		}
		for range oneOf(a.forger.Rand, 1, 1, 1, 2, 4) {
			a.forger.bend(v)
		}
		if copied, err := kind.Read(codec.Marshal(v.Interface())); err == nil { // else it is too long
			v = reflect.ValueOf(copied).Elem()
			a.forger.sign(v, state, sender)
			return codec.Marshal(v.Interface())
		}
	}
}

func (a *attack) stateAt(n *node) *poolstate.State { return n.current().Logs.Head(a.poolID) }

// ask sends one request, and reports whether the connection is still open.
func (a *attack) ask(conn *keyapi.Conn, kind hostileKind, questions ...codec.Raw) bool {
	results, err := keyapi.Undecoded(kind.Name).Ask(conn, questions, 10*time.Minute)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		a.Errorf("no answer to the step %s: %x", kind.Name, questions)
	}
	for i, result := range results {
		if kind.Name == keyapi.Exit.Name && result.Err() == nil && a.spared != nil &&
			must(codec.Unmarshal[keyapi.ExitOrder](questions[i])).PublicKey == a.spared.PublicKey {
			a.Errorf("a member has signed an exit with no mandate: %x", questions[i])
		}
	}
	return err == nil
}

// volley sends some hostile values of every kind to an operator. Frames have the most fields.
func (a *attack) volley() {
	victim := id(1 + a.intN(5))
	n := a.nodes[victim]
	a.drawing.Lock()
	a.forger.learn(reflect.ValueOf(a.spared))
	a.drawing.Unlock()
	for _, kind := range a.kinds {
		count := 2
		if kind.header != nil {
			count = 100
		}
		for range count {
			sender := hostileMember
			if a.attacker == everyKey {
				sender = id(1 + a.intN(5))
			}
			value := a.forge(kind, nil, a.stateAt(n), sender)
			if kind.header != nil {
				if from := n.current().localID(a.nodes[sender]); from != 0 {
					n.current().Frame(from, slices.Concat(kind.header, value))
				}
				synctest.Wait()
				continue
			}
			caller := a.hotKey
			if a.intN(8) == 0 || !n.current().Admits(caller[:]) {
				caller = a.nodes[sender].record.Identity
			}
			a.request(n, caller, kind, slices.Repeat([]codec.Raw{value}, 1+a.intN(8)/7))
		}
	}
	a.sendRecords(a.stateAt(n))
	time.Sleep(2 * slotLength) // the peers hear of what it has taken
}

// sendRecords puts hostile entries on the lane, under the hot key's seal. Each is a bent copy of one that it has.
func (a *attack) sendRecords(state *poolstate.State) {
	kind := hostileKind{Declared: keyapi.Declared{
		Question: reflect.TypeFor[poolstate.Entry](),
		Read: func(encoded codec.Raw) (any, error) {
			entry, err := codec.Unmarshal[poolstate.Entry](encoded)
			return &entry, err
		},
	}}
	var honest []codec.Raw
	for _, record := range a.ledger.Records(state.Lane.ID) {
		if entry, err := poolstate.ReadEntry(state.Lane, record.Body); err == nil {
			honest = append(honest, codec.Marshal(*entry))
			a.learn(kind, honest[len(honest)-1])
		}
	}
	for range 30 {
		entry := must(kind.Read(a.forge(kind, honest[a.intN(len(honest))], state, hostileMember))).(*poolstate.Entry)
		if record, err := entry.Write(state.Lane, a.pool.Folder().HotKey()); err == nil {
			a.ledger.Submit(record.Call())
		}
	}
}

func (a *attack) request(n *node, caller manifest.Key, kind hostileKind, questions []codec.Raw) {
	raw, err := n.call(caller, false)
	conn := &keyapi.Conn{Conn: raw}
	if err != nil {
		return // a hostile guardian has retired that operator
	}
	defer func() { _ = conn.Close() }()
	if kind.Name != keyapi.Greet.Name {
		must(keyapi.Greet.AskOne(conn, keyapi.Greeting{Version: keyapi.Version, Pool: a.poolID}, time.Minute))
	}
	a.ask(conn, kind, questions...)
}

// bending is a command's connection. It sends bent copies before some requests, and so reaches open sessions.
type bending struct {
	net.Conn
	*attack
	to     *node
	active bool
}

func (c bending) Write(b []byte) (int, error) {
	r := must(keyapi.RequestFormat.Decode(b[4:]))
	kind := c.kinds[slices.IndexFunc(c.kinds, func(k hostileKind) bool { return k.Name == r.Step })]
	for _, question := range r.Questions {
		c.learn(kind, question)
	}
	if c.active && len(r.Questions) > 0 && r.Step != keyapi.Greet.Name {
		for range c.intN(4) {
			bent := c.forge(kind, r.Questions[c.intN(len(r.Questions))], c.stateAt(c.to), hostileMember)
			if !c.ask(&keyapi.Conn{Conn: c.Conn}, kind, bent) {
				return 0, errors.New("connection reset")
			}
		}
	}
	return c.Conn.Write(b)
}

func (a *attack) tap(victim id) {
	a.pool.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
		conn, err := a.dial(ctx, to, key)
		if err == nil && a.nodes[to.ID] != nil {
			conn.Conn = bending{conn.Conn, a, a.nodes[to.ID], to.ID == victim}
		}
		return conn, err
	}
}

func (a *attack) play() {
	a.overhear(func(to id, frame []byte) {
		for _, kind := range a.kinds {
			if to != thePool && kind.header != nil && kind.header[0] == frame[0] && a.intN(8) == 0 {
				a.learn(kind, frame[len(kind.header):])
			}
		}
	})
	commands := a.commands([]tbls.PublicKey{a.begin()})
	// What a hostile guardian orders soon makes commands fail. So its attack may begin late.
	first := 0
	if *hostileFor > 0 {
		first = a.intN(len(commands))
	}
	for i, command := range commands {
		if i >= first {
			a.tap(id(a.intN(6)))
		}
		command()
		if i >= first && (*hostileFor > 0 || i%3 == 2) {
			a.volley()
		}
		if i == len(commands)-1 || a.intN(6) == 0 {
			a.restartAll()
		}
	}
}

// commands may each fail, under the attack.
func (a *attack) commands(key []tbls.PublicKey) []func() {
	p, ctx, whole := a.pool, a.Context(), wholeKeys(1)
	return []func(){
		func() { _, _ = p.Refresh(ctx, key) },
		func() { _, _ = a.importKeys(whole) },
		func() { _, _ = p.Import(ctx, whole, 4, a.epoch()+8, planner.ValidatorOptions{}) },
		func() {
			p.Beacon = registry{a.world, must(deposit.NewCredentials(deposit.Compounding, p.Definition().Withdrawal))}
			_, _, _ = p.TopUp(ctx, key, 1e9)
			p.Beacon = a.world
		},
		func() { _, _ = p.SetPolicy(ctx, 0, func(to *manifest.Policy) { to.FeeRecipient = duty.Address{3} }) },
		func() {
			_ = p.SetRule(ctx, mandate.AutoReplacePolicy{Spares: []id{5}, After: rulesTime, Pause: rulesPause})
		},
		func() { a.pass(1); _, _ = p.Move(ctx, key, []id{1, 2, 3, 5}) },
		func() { _ = p.Add(ctx, a.records(6)...) },
		func() { _, _, _ = p.SignExits(ctx, key) },
		func() { a.pass(4); a.passChecks(); _, _ = a.stopKey(whole[0].Secret) },
		func() { a.pass(1); a.eraseOldShares() },
		a.mend,
		func() { time.Sleep(poolDelay); _ = p.ReadAndConfirm(ctx) },
		func() { _, _ = p.Resume(ctx); _, _ = p.Summary(ctx) },
	}
}

// mend has the auto-replace policy replace a member. A thief gets no such help, since it would move the spared validator.
func (a *attack) mend() {
	if a.attacker == hotKeyThief {
		return
	}
	for _, n := range a.nodes {
		n.cutFrom.Store(1 << hostileMember)
		defer n.cutFrom.Store(0)
	}
	a.pass(3)
	_, _ = a.pool.Mend(a.Context(), hostileMember)
}

// restartAll cuts each operator's power.
func (a *attack) restartAll() {
	for _, m := range a.everyone() {
		synctest.Wait()
		n := a.nodes[m]
		had, logged := n.current().ShareDB.Contents(), n.current().Logs.Final(a.poolID)
		n.kill()
		n.start()
		synctest.Wait()
		has := n.current().ShareDB.Contents()
		if _, _, err := has.InService(); err != nil {
			a.Errorf("operator %d cannot serve its shares: %v", m, err)
		}
		if state := a.stateAt(n); state == nil || state.Records < logged.Records {
			a.Fatalf("operator %d had %d records, and starts with %+v", m, logged.Records, state)
		}
		var sharings []*manifest.Sharing
		for _, v := range had.Validators.All {
			for _, held := range v.Generations {
				if held.Share != nil {
					sharings = append(sharings, &held.Sharing)
				}
			}
		}
		for _, s := range sharings {
			if _, share := has.ShareOf(s.PublicKey, s.Digest()); share == nil {
				a.Errorf("operator %d has lost its share of generation %d of %v", m, s.Generation, s.PublicKey)
			}
		}
		if a.spared == nil {
			continue
		}
		_, limited := n.limit(a.spared)
		if shares := len(n.shares(a.spared.PublicKey)); limited || shares != min(1, a.spared.Members.Place(m)+1) {
			a.Errorf("with no mandate, operator %d has %d shares of a validator, and a limit: %v", m, shares, limited)
		}
	}
}
