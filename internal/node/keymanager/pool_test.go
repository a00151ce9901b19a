package keymanager_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"net"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/sharesync"
)

// pool is a pool whose every key the test holds.
type pool struct {
	*world
	*testpool.Pool
	op   map[id]*member
	lane *history
}

func (w *world) newPool(name string, operators ...*member) *pool {
	p := &pool{world: w, op: map[id]*member{}}
	p.Pool = testpool.New(testpool.Definition(0, func(d *manifest.PoolDefinition) {
		d.Name, d.ChainSpec, d.Delay = name, w.spec, 0
		for _, m := range operators {
			p.op[m.record.ID] = m
			d.Operators = append(d.Operators, m.record)
		}
	}))
	p.lane = &history{p.State}
	w.change(func() {
		for _, m := range operators {
			m.nodes[p.State.Pool] = &node{lane: p.lane, lag: 2}
		}
	})
	return p
}

// fork returns a pool whose records from now on only some members' nodes show.
func (p *pool) fork(shownTo ...id) *pool {
	forked := &pool{p.world, p.Fork(), p.op, new(slices.Clone(*p.lane))}
	p.setNodes(func(n *node) { n.lane = forked.lane }, shownTo...)
	return forked
}

// setNodes changes the execution nodes of some members, or of all.
func (p *pool) setNodes(change func(*node), numbers ...id) {
	p.change(func() {
		for number, m := range p.op {
			if n := m.nodes[p.State.Pool]; n != nil && (len(numbers) == 0 || slices.Contains(numbers, number)) {
				change(n)
			}
		}
	})
}

// finalisesAtOnce spares a test of many keys the wait for each.
func (p *pool) finalisesAtOnce() *pool {
	p.setNodes(func(n *node) { n.lag = -1 })
	return p
}

func (p *pool) stopServing(number id) {
	p.change(func() { delete(p.op[number].nodes, p.State.Pool) })
}

func (p *pool) write(entry poolstate.Entry, sealer ed25519.PrivateKey) {
	p.Helper()
	p.Now = time.Now()
	p.ok(p.Land(p.Seal(sealer, entry)))
	p.change(func() { *p.lane = append(*p.lane, p.State) })
}

func (p *pool) order(order mandate.Order) {
	p.Helper()
	p.write(poolstate.Entry{Mandate: p.Mandate(order)}, p.HotKey)
}

func (p *pool) newHotKey() {
	key := newKey()
	p.write(poolstate.Entry{Mandate: p.Mandate(p.State.NewHotKey(manifest.KeyOf(key), time.Now()))}, p.Guardian[0])
	p.HotKey = key
}

// awaitFinal waits until the members have all records so far final.
func (p *pool) awaitFinal() {
	for _, m := range p.op {
		for final := m.Final(p.State.Pool); final != nil && final.Records < p.State.Records; final = m.Final(p.State.Pool) {
			p.nextEpoch()
		}
	}
	p.ticks(0.1)
}

// call is a connection to one operator.
type call struct {
	*keyapi.Conn
	err error
}

func (p *pool) callThrough(key ed25519.PrivateKey, to id, wrap func(net.Conn) net.Conn) *call {
	conn, err := p.op[to].answer(p.State.Pool, manifest.KeyOf(key), wrap)
	if err == nil {
		p.Cleanup(func() { _ = conn.Close() })
	}
	return &call{conn, err}
}

func (p *pool) callAs(key ed25519.PrivateKey, to id) *call {
	return p.callThrough(key, to, func(conn net.Conn) net.Conn { return conn })
}

func (p *pool) call(to id) *call { return p.callAs(p.HotKey, to) }

func ask[Q, A any](c *call, step keyapi.Step[Q, A], question Q) (answer A, _ error) {
	if c.err != nil {
		return answer, c.err
	}
	result, err := step.AskOne(c.Conn, question, time.Minute)
	if err != nil {
		return answer, err
	}
	return result.Answer, result.Err()
}

func refusal[A any](_ A, err error) error { return err }

// dealt is a sharing, with what its switch needs.
type dealt struct {
	manifest.Sharing
	receipts []manifest.Signature
	expiry   duty.Epoch
	whole    *tbls.SecretKey // of an imported key
	history  duty.Watermark
	first    duty.Epoch // once it is logged
}

func (d *dealt) name() keyapi.SharingName {
	return keyapi.SharingName{PublicKey: d.PublicKey, Digest: d.Digest()}
}

func (d *dealt) generation() keyapi.GenerationName {
	return keyapi.GenerationName{ValidatorID: d.ValidatorID, Generation: d.Generation}
}

// certificate has the handovers of the first 2f+1 former members for an epoch, whether or not they would give them.
func (p *pool) certificate(d *dealt, from duty.Epoch) *manifest.Certificate {
	var handovers []manifest.Handover
	for _, member := range d.Former[:min(len(d.Former), d.Former.Threshold())] {
		handovers = append(handovers, d.SignHandover(member.ID, p.op[member.ID].identity, p.watermark(from)))
	}
	var receipts []manifest.Signature
	if d.Generation == 0 && !d.Imported() {
		receipts = d.receipts
	}
	return must(p.State.Certify(d.Sharing, receipts, handovers, from))
}

// session returns a session for a validator's open move. previous is nil unless shares are dealt.
func (p *pool) session(validatorID manifest.Digest, previous *dealt) dkg.Session {
	var cert *manifest.Certificate
	if previous != nil {
		cert = p.certificate(previous, previous.first)
	}
	s := dkg.NewSession(p.State, p.State.Validator(validatorID), cert, p.State.Expiry(time.Now()))
	s.Importer = manifest.KeyOf(p.HotKey)
	return s
}

// tryDeal carries out a session among those of its parties that run. The whole key is for an import.
func (p *pool) tryDeal(s dkg.Session, whole *tbls.SecretKey) (*dealt, error) {
	calls := map[id]*call{}
	var requests []dkg.DealRequest
	var dealers []int
	var deals []dkg.Deal
	if s.IsImport() {
		deals, dealers = must(s.Split(whole, p.HotKey)), []int{0}
	}
	for _, party := range s.Parties() {
		c := p.call(party.ID)
		if c.err != nil {
			continue
		}
		defer func() { _ = c.Close() }()
		calls[party.ID] = c
		opening := keyapi.Opening{Session: s}
		if deals != nil {
			opening.Import = &deals[s.Members.Place(party.ID)]
		}
		joining, err := ask(c, keyapi.Open, opening)
		if err != nil {
			return nil, err
		}
		requests = append(requests, joining.Requests...)
		if joining.Deals {
			dealers = append(dealers, s.Dealers().Place(party.ID))
		}
	}
	slices.Sort(dealers)
	if s.Previous != nil {
		dealers = dealers[:s.Previous.Members.Threshold()]
	}
	for _, request := range requests {
		if slices.Contains(dealers, s.Dealers().Place(request.Dealer)) {
			must(ask(calls[request.From], keyapi.Receive, must(ask(calls[request.Dealer], keyapi.Deal, request))))
		}
	}
	d := &dealt{receipts: make([]manifest.Signature, len(s.Members)), expiry: s.Expiry, whole: whole}
	for place, member := range s.Members {
		if calls[member.ID] == nil {
			continue
		}
		receipt, err := ask(calls[member.ID], keyapi.Store, keyapi.Choice{Session: s.Digest(), Dealers: dealers})
		if err != nil {
			return nil, err
		}
		d.Sharing, d.receipts[place] = receipt.Sharing, receipt.Signature
	}
	return d, nil
}

func (p *pool) deal(s dkg.Session) *dealt { return must(p.tryDeal(s, nil)) }

// log writes a sharing's switch. The whole key proves it if the test has that, and otherwise the first 2f+1 members that run.
func (p *pool) log(d *dealt) *dealt {
	p.Helper()
	change := must(p.State.SwitchOf(&d.Sharing, d.history))
	var proof tbls.Signature
	if d.whole != nil {
		proof = d.whole.Sign(must(p.State.ProofMessage(change, d.expiry)))
	} else {
		var partials []tbls.Partial
		for place, member := range d.Members {
			if c := p.call(member.ID); c.err == nil && len(partials) < d.Members.Threshold() {
				signed := must(ask(c, keyapi.ProveSwitch, keyapi.SwitchRequest{SharingName: d.name(), Receipts: d.receipts}))
				partials = append(partials, tbls.Partial{X: place + 1, Point: tbls.Point(signed)})
				p.ok(c.Close())
			}
		}
		proof = must(tbls.Combine(partials))
	}
	p.write(must(poolstate.NewSwitches([]poolstate.Switch{change}, []tbls.Signature{proof}, d.expiry)), p.HotKey)
	d.first = p.State.Validator(d.ValidatorID).Newest().FirstEpoch
	return d
}

func (p *pool) orderKey(members ...id) (validatorID manifest.Digest) {
	must(rand.Read(validatorID[:]))
	p.order(testpool.Create(members, validatorID))
	return validatorID
}

// create makes a key, and waits until each member has its certificate.
func (p *pool) create(members ...id) *dealt {
	d := p.log(p.deal(p.session(p.orderKey(members...), nil)))
	p.awaitFinal()
	return d
}

// orderImport is for a key's first import, or a later one.
func (p *pool) orderImport(whole *tbls.SecretKey, members ...id) dkg.Session {
	order := testpool.Import(whole.PublicKey(), members)
	move := &order.Import.Moves[0]
	move.Generation = p.State.Validator(move.ValidatorID).NextGeneration()
	p.order(order)
	return p.session(move.ValidatorID, nil)
}

// logImport takes an import as far as its record.
func (p *pool) logImport(whole *tbls.SecretKey, history duty.Watermark, members ...id) *dealt {
	d := must(p.tryDeal(p.orderImport(whole, members...), whole))
	d.history = history
	return p.log(d)
}

func newSecret() *tbls.SecretKey { return must(tbls.GenerateKey(rand.Reader)) }

func (p *pool) orderMove(of *dealt, members ...id) {
	p.order(mandate.Order{Reshare: []mandate.Move{p.State.Validator(of.ValidatorID).MoveTo(members)}})
}

// begin takes a resharing of one generation's shares as far as its record.
func (p *pool) begin(of *dealt, members ...id) *dealt {
	p.orderMove(of, members...)
	return p.log(p.deal(p.session(of.ValidatorID, of)))
}

// reshare waits until the members have finished a resharing, and its first epoch has begun.
func (p *pool) reshare(of *dealt, members ...id) *dealt {
	next := p.begin(of, members...)
	p.until(next.first)
	return next
}

func (p *pool) logStop(of *dealt) *dealt {
	p.order(mandate.Order{Stop: []mandate.Move{p.State.Validator(of.ValidatorID).MoveTo(nil)}})
	stop := p.State.StopSharing(p.State.Validator(of.ValidatorID))
	return p.log(&dealt{Sharing: stop, whole: of.whole, expiry: p.State.Expiry(time.Now())})
}

func (p *pool) commit(cert *manifest.Certificate, to ...id) {
	for _, number := range to {
		c := p.call(number)
		must(ask(c, keyapi.Commit, *cert))
		p.ok(c.Close())
	}
	synctest.Wait()
}

// blank returns an empty record of a format whose type is not exported.
func blank[T any](codec.Format[T]) *T { return new(T) }

// frameFrom gives a member a frame in another's name.
func (p *pool) frameFrom(from id, to *member, frame []byte) {
	to.manager.Frame(to.contents().LocalIDs()[p.op[from].record.Identity], frame)
	synctest.Wait()
}

// tell sends a member certificates in a peer's name.
func (p *pool) tell(from, to id, certificates ...*manifest.Certificate) {
	msg := blank(sharesync.MessageFormat)
	msg.Certificates = certificates
	p.frameFrom(from, p.op[to], sharesync.MessageFormat.Append([]byte{sharesync.Tag}, msg))
}

// link tells a member that its link to a peer has come up.
func (p *pool) link(number, peer id) {
	p.op[number].manager.Linked(peer)
	synctest.Wait()
}

// expectLimit takes epoch zero for no limit.
func (p *pool) expectLimit(number id, of *dealt, epoch duty.Epoch) {
	p.Helper()
	if got, _ := p.op[number].stored().Limit(sharedb.NameOf(&of.Sharing)); got.Watermark != p.watermark(epoch) {
		p.Fatalf("operator %d has stored the limit %+v, want that of epoch %d", number, got.Watermark, epoch)
	}
}

// expectCertified takes epoch zero for no certificate.
func (p *pool) expectCertified(d *dealt, from duty.Epoch, numbers ...id) {
	p.Helper()
	for _, number := range numbers {
		var got duty.Epoch
		if held := p.op[number].certified(d); held != nil {
			got = held.LowWatermark.Target
		}
		if got != from {
			p.Fatalf("operator %d has a certificate from epoch %d, want %d\n%s", number, got, from, &p.op[number].log)
		}
	}
}

// waits returns why a former member has not handed over.
func (p *pool) waits(number id, d *dealt) string {
	c := p.call(number)
	defer func() { _ = c.Close() }()
	return must(ask(c, keyapi.ShowSwitch, keyapi.SwitchQuestion{GenerationName: d.generation()})).Waits
}

func (p *pool) expectWaiting(number id, d *dealt, why string) {
	p.Helper()
	if waits := p.waits(number, d); !strings.Contains(waits, why) || p.op[number].handovers() > 0 {
		p.Fatalf("operator %d has signed %d handovers and says %q, want none and %q", number, p.op[number].handovers(), waits, why)
	}
}

func (p *pool) stop(numbers ...id) {
	for _, number := range numbers {
		p.op[number].stop()
	}
}

func (p *pool) restart(numbers ...id) {
	for _, number := range numbers {
		p.op[number].restart()
	}
}
