package keymanager

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// This file has rule 10. A member that has handed over stops at the watermark, and the pool may die before it has given
// out the certificate. So the former members pass the request and their handovers on, and make the certificate
// themselves. A stop is left out: its certificate is of use only to the command that asks for it.

const (
	passedInFrame  = 8         // keeps a frame under 64 KiB
	passedInRound  = 128 << 10 // bytes to one peer, which is well within its allowance
	roundsInTick   = 4
	passedAllowed  = 512 << 10 // bytes from one peer between two rounds
	longestHoldOff = 2         // slots
)

// passedOn is a pool's request, with the handovers that the sender has for it.
type passedOn struct {
	Request   keyapi.HandoverRequest `codec:"1,request"`
	Handovers []manifest.Handover    `codec:"2,handovers"`
	Unknown   codec.Unknown
}

// add takes those of some handovers that are sound and new.
func (p *passedOn) add(handovers ...manifest.Handover) {
	r := &p.Request
	for _, h := range atMost(handovers, len(r.Sharing.Former)) {
		isKnown := slices.ContainsFunc(p.Handovers, func(known manifest.Handover) bool { return known.From == h.From })
		if !isKnown && r.Sharing.CheckHandover(h, r.Watermark) == nil {
			p.Handovers = append(p.Handovers, h)
		}
	}
}

// certificate is whole only with a threshold of handovers.
func (p *passedOn) certificate() *manifest.Certificate {
	return &manifest.Certificate{
		Sharing:      p.Request.Sharing,
		Receipts:     p.Request.Receipts,
		Handovers:    slices.Clone(atMost(p.Handovers, p.Request.Sharing.Former.Threshold())),
		LowWatermark: p.Request.Watermark,
	}
}

// bare leaves out of a request all that a fellow does not need, so that nobody else chooses the size of our frames.
func bare(r *keyapi.HandoverRequest) keyapi.HandoverRequest {
	return keyapi.HandoverRequest{
		Sharing: r.Sharing, Watermark: r.Watermark, Epoch: r.Epoch,
		Proofs: slices.Clone(atMost(r.Proofs, len(r.Sharing.Members))), Receipts: r.Receipts,
	}
}

// openHandover is one that we have signed, and of which we have no certificate yet.
type openHandover struct {
	passedOn
	due time.Time // when we pass it on next
}

// openHandovers is in memory only. After a restart, our fellows pass the request on to us again.
type openHandovers struct {
	heard  inbox
	behind chan []tbls.PublicKey // see noteBehind

	mu       sync.Mutex
	byEnding map[sharedb.GenerationName]*openHandover
	judging  map[sharedb.GenerationName]int // the pools' own requests that are being served
}

// noteJudging counts some requests in or out. While we serve the pool's own, a fellow's copy would only double the work.
func (h *openHandovers) noteJudging(requests []keyapi.HandoverRequest, change int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range requests {
		name := sharedb.NameBefore(&requests[i].Sharing)
		if h.judging[name] += change; h.judging[name] == 0 {
			delete(h.judging, name)
		}
	}
}

// checkMargin refuses a first limit so late that our fellows could no longer follow. That would stop the validator.
// It is no rule of safety: the judge refuses a watermark whose epoch has begun.
func (m *Manager) checkMargin(r *keyapi.HandoverRequest, handovers int) error {
	chain := m.Host.Chain()
	if chain == nil {
		return errNoChain
	}
	if _, stored := m.ShareDB.Contents().Limit(sharedb.NameBefore(&r.Sharing)); stored || r.Sharing.IsStop() {
		return nil
	}
	left := chain.Start(r.Watermark.Slot).Sub(m.Host.Now())
	if left > 0 && left < keyapi.HandoverMargin(chain, r.Sharing.Former.F(), handovers) {
		return errors.New("the watermark's epoch is about to begin, so the other members could not follow us in time")
	}
	return nil
}

// keepOpen notes our handover, beside those that came with the request.
func (m *Manager) keepOpen(r *keyapi.HandoverRequest, ours manifest.Handover, others []manifest.Handover) {
	if r.Sharing.IsStop() {
		return
	}
	// As a rule the pool brings the certificate in a moment, so we hold off while there is time to spare.
	chain := m.Host.Chain()
	spare := chain.Start(r.Watermark.Slot).Sub(m.Host.Now()) - keyapi.HandoverMargin(chain, r.Sharing.Former.F(), 0)
	holdOff := min(spare/2, longestHoldOff*chain.SlotLength)
	if len(others) > 0 {
		holdOff = 0
	}

	m.handing.mu.Lock()
	defer m.handing.mu.Unlock()
	name := sharedb.NameBefore(&r.Sharing)
	open := m.handing.byEnding[name]
	if open != nil && open.Request.Watermark.Target > r.Watermark.Target {
		return
	}
	if open == nil || !open.isFor(r) {
		open = &openHandover{passedOn: passedOn{Request: bare(r)}, due: time.Now().Add(holdOff)}
		m.handing.byEnding[name] = open
	}
	open.add(ours)
	open.add(others...)
	wait.Signal(m.handing.heard.filled)
}

func (o *openHandover) isFor(r *keyapi.HandoverRequest) bool {
	return o.Request.Watermark == r.Watermark && o.Request.Sharing.Digest() == r.Sharing.Digest()
}

// finishHandovers runs until ctx ends. It is apart from Run, since a judge may take seconds.
func (m *Manager) finishHandovers(ctx context.Context) {
	var due <-chan time.Time // nil while nothing is open
	for {
		select {
		case <-m.handing.heard.filled:
		case <-due:
		case <-ctx.Done():
			return
		}
		events := m.handing.heard.drain()
		chain := m.Host.Chain()
		if chain == nil {
			continue // so we have signed nothing, and can sign nothing
		}
		m.followFellows(events)
		m.sendDue()
		m.certifyOpen()
		due = m.handing.nextDue()
		wait.Sleep(ctx, keyapi.HandoverTick(chain)/roundsInTick)
	}
}

func (h *openHandovers) nextDue() <-chan time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.byEnding) == 0 {
		return nil
	}
	return time.After(time.Until(h.byDue()[0].due))
}

// byDue returns the longest overdue first. The caller holds mu.
func (h *openHandovers) byDue() []*openHandover {
	return slices.SortedFunc(maps.Values(h.byEnding), func(a, b *openHandover) int { return a.due.Compare(b.due) })
}

// withoutPool returns what serves a request that no command has brought, or nil if we would refuse every such request.
func (m *Manager) withoutPool(pool manifest.Digest) *poolConnection {
	pc := &poolConnection{Manager: m, pool: pool, key: m.self.Identity, noCommand: true}
	if m.HeardLog(pool) == nil || pc.takeLog() != nil {
		return nil
	}
	return pc
}

// followFellows takes in what was passed on to us. A request that is new to us is judged as the pool's own would be.
func (m *Manager) followFellows(events []peerEvent) {
	for pool, asked := range m.newRequests(events) {
		pc := m.withoutPool(pool)
		if pc == nil {
			continue
		}
		requests := make([]keyapi.HandoverRequest, len(asked))
		others := make([][]manifest.Handover, len(asked))
		for i, p := range asked {
			requests[i], others[i] = p.Request, p.Handovers
		}
		pc.handOverBeside(requests, others) // if we refuse, the sender asks again
	}
}

// newRequests adds the handovers in some frames to those that we have open, and returns the other requests by pool.
// It takes only requests of this epoch, and from each former member one for each validator.
func (m *Manager) newRequests(events []peerEvent) map[manifest.Digest][]*passedOn {
	type source struct {
		from   cluster.OperatorID
		ending sharedb.GenerationName
	}
	c := m.ShareDB.Contents()
	taken := map[source]bool{}
	byBytes := map[string]*passedOn{}
	byPool := map[manifest.Digest][]*passedOn{}
	for _, event := range events {
		msg, err := MessageFormat.Decode(event.frame[1:])
		if err != nil {
			continue // Run has decoded it before
		}
		for _, heard := range atMost(msg.PassedOn, passedInFrame) {
			p := &passedOn{Request: bare(&heard.Request)}
			r := &p.Request
			from := source{event.from, sharedb.NameBefore(&r.Sharing)}
			if placeOf(r.Sharing.Former, c.Peers[event.from].Identity) < 0 || r.Sharing.IsStop() || !m.lacksCertificate(c, p) ||
				m.addToOpen(&heard) || taken[from] || r.Epoch+1 != r.Watermark.Target || m.checkPresent(r.Epoch) != nil {
				continue
			}
			taken[from] = true
			if p.add(heard.Handovers...); len(p.Handovers) == 0 {
				continue
			}
			encoded := string(codec.Marshal(*r))
			if same := byBytes[encoded]; same != nil {
				same.add(p.Handovers...)
				continue
			}
			byBytes[encoded] = p
			byPool[r.Sharing.Pool] = append(byPool[r.Sharing.Pool], p)
		}
	}
	return byPool
}

// lacksCertificate reports whether our log has a request's sharing and watermark, and its certificate would be news.
func (m *Manager) lacksCertificate(c *sharedb.Contents, p *passedOn) bool {
	r := &p.Request
	if r.Sharing.Generation == 0 || !c.IsNews(&manifest.Certificate{Sharing: r.Sharing}) {
		return false
	}
	log := m.Logs.State(r.Sharing.Pool)
	if log == nil {
		return false
	}
	_, logged, err := log.Find(&r.Sharing)
	return err == nil && slices.Contains(logged.Watermarks, r.Watermark)
}

// addToOpen reports whether we have that very handover open, or are judging the pool's request for it.
func (m *Manager) addToOpen(heard *passedOn) bool {
	m.handing.mu.Lock()
	defer m.handing.mu.Unlock()
	name := sharedb.NameBefore(&heard.Request.Sharing)
	open := m.handing.byEnding[name]
	if open == nil || !open.isFor(&heard.Request) {
		return m.handing.judging[name] > 0
	}
	open.add(heard.Handovers...)
	return true
}

// certifyOpen saves each certificate that has become whole, which tells its parties. It forgets the handovers that need
// no more work.
func (m *Manager) certifyOpen() {
	m.handing.mu.Lock()
	all := maps.Clone(m.handing.byEnding)
	m.handing.mu.Unlock()
	c := m.ShareDB.Contents()
	var whole []*manifest.Certificate
	for name, open := range all {
		lacking := m.lacksCertificate(c, &open.passedOn)
		m.handing.mu.Lock()
		cert := open.certificate()
		if !lacking && m.handing.byEnding[name] == open {
			delete(m.handing.byEnding, name)
		}
		m.handing.mu.Unlock()
		if lacking && len(cert.Handovers) == cert.Former.Threshold() && cert.Verify() == nil {
			whole = append(whole, cert)
		}
	}
	if err := m.learn(whole, nil); err != nil {
		m.Log.Error("the certificate of a handover is not saved", "error", err)
	}
}

// sendDue passes on the handovers that are due. Each is repeated, for a fellow that was away or
// whose log was behind: twice in a tick while that fellow could still hand over, and then once in a while.
func (m *Manager) sendDue() {
	c := m.ShareDB.Contents()
	ids := c.LocalIDs()
	chain, now := m.Host.Chain(), m.Host.Now()
	byPeer := map[cluster.OperatorID][]passedOn{}
	sent := map[cluster.OperatorID]int{}

	m.handing.mu.Lock()
	for _, open := range m.handing.byDue() {
		if time.Now().Before(open.due) {
			break
		}
		var fellows []cluster.OperatorID
		for _, member := range open.Request.Sharing.Former {
			if id := ids[member.Identity]; id != 0 && id != m.self.ID {
				fellows = append(fellows, id)
			}
		}
		isFull := func(id cluster.OperatorID) bool { return sent[id] >= passedInRound }
		if slices.ContainsFunc(fellows, isFull) || !c.IsNews(&manifest.Certificate{Sharing: open.Request.Sharing}) {
			continue
		}
		p := passedOn{Request: open.Request, Handovers: slices.Clone(open.Handovers)}
		size := len(codec.Marshal(p))
		for _, id := range fellows {
			byPeer[id] = append(byPeer[id], p)
			sent[id] += size
		}
		pause := keyapi.HandoverTick(chain) / 2
		if now.After(chain.Start(open.Request.Watermark.Slot + 1)) {
			pause = m.syncInterval()
		}
		open.due = time.Now().Add(pause)
	}
	m.handing.mu.Unlock()

	for id, list := range byPeer {
		for chunk := range slices.Chunk(list, passedInFrame) {
			m.send(id, message{PassedOn: chunk})
		}
	}
}
