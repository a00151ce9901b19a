package logkeeper

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/badframes"
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// An operator tells its peers how far its log has come: when a link comes up, after each change, and now and then.
// A peer that is behind asks for what it lacks. The pace is low, since duties share each link.
const (
	askEvery      = 250 * time.Millisecond // over all peers
	askAgain      = time.Second            // one peer
	announcePause = time.Second
	announceAgain = time.Minute
	announceTo    = 32               // peers in each pause, since a DKG changes the log all the time
	vainAsks      = 2                // after so many asks that brought nothing, we wait for the peer's next announcement
	longestTaking = 10 * time.Second // for which we put off asking a peer again, since another can keep a pool busy
	queuedFrames  = 8                // from each peer
)

// Tag is the first byte of every frame of a Keeper. No other frame starts with it.
const Tag = 0x81

// MessageFormat is that of a frame, after its Tag.
var MessageFormat = codec.Define[message]("log message", 1)

// message is a frame about one pool's log. It says what the sender holds, or brings entries, or brings notices.
type message struct {
	Pool    manifest.Digest   `codec:"1,pool_id"`
	Holds   *holding          `codec:"2,holds"`
	Entries []poollog.Decided `codec:"3,entries"`
	Notices []poollog.Mandate `codec:"4,notices"`
	Unknown codec.Unknown
}

type holding struct {
	Head    poollog.Head      `codec:"1,head"`
	Notices []manifest.Digest `codec:"2,notice_digests"`
	Asks    bool              `codec:"3,asks"` // for all that the receiver has beyond this
}

// Peers is the operator's links.
type Peers interface {
	Send(to cluster.OperatorID, frame []byte)
	// Identities returns the operators that we link to.
	Identities() map[cluster.OperatorID]manifest.Key
}

// source is one peer's copy of one pool's log.
type source struct {
	peer cluster.OperatorID
	pool manifest.Digest
}

// claim is a peer's word that it holds more than we do.
type claim struct {
	holding
	askedAt  time.Time
	vainAsks int
}

type gossip struct {
	changed   chan struct{}
	filled    chan struct{}
	malformed badframes.Count
	working   sync.WaitGroup // see chores.go

	mu         sync.Mutex
	inbox      map[cluster.OperatorID][][]byte // a nil frame stands for a new link
	firstHeads map[source]poollog.Head         // the first that each peer has told us since our start

	// Only Run uses these.
	untold     []cluster.OperatorID // the peers that we have yet to tell of the latest change
	claims     map[source]*claim
	answeredAt map[source]time.Time
}

func newGossip() gossip {
	return gossip{
		changed:    make(chan struct{}, 1),
		filled:     make(chan struct{}, 1),
		inbox:      map[cluster.OperatorID][][]byte{},
		firstHeads: map[source]poollog.Head{},
		claims:     map[source]*claim{},
		answeredAt: map[source]time.Time{},
	}
}

// Frame queues a frame that starts with Tag. It never blocks: a peer with too many frames waiting loses its oldest.
func (k *Keeper) Frame(from cluster.OperatorID, frame []byte) {
	g := &k.gossip
	g.mu.Lock()
	defer g.mu.Unlock()
	queue := append(g.inbox[from], frame)
	g.inbox[from] = slices.Delete(queue, 0, max(0, len(queue)-queuedFrames))
	wait.Signal(g.filled)
}

// Linked is called for each new link. The peer may be back from an old backup.
func (k *Keeper) Linked(peer cluster.OperatorID) { k.Frame(peer, nil) }

func (g *gossip) drain() map[cluster.OperatorID][][]byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	inbox := g.inbox
	g.inbox = map[cluster.OperatorID][][]byte{}
	return inbox
}

// Run passes the logs between us and our peers, and frees the memory of idle logs, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	again := time.NewTicker(announceAgain)
	defer again.Stop()
	defer k.gossip.working.Wait()
	var askNext, announceNext <-chan time.Time
	changed := false
	k.pools() // the first scan signals Changed
	if k.Dial != nil {
		var asking sync.WaitGroup
		defer asking.Wait()
		asking.Go(func() { k.keepCaughtUp(ctx) })
		asking.Go(func() { k.watchForStalls(ctx) })
	}
	for {
		select {
		case <-k.gossip.filled:
			for from, frames := range k.gossip.drain() {
				k.handleFrames(from, frames)
			}
		case <-k.gossip.changed:
			changed = true
			if announceNext == nil {
				announceNext = time.After(announcePause)
			}
		case <-announceNext:
			k.announceToSome(changed)
			changed = false
			announceNext = nil
			if len(k.gossip.untold) > 0 {
				announceNext = time.After(announcePause)
			}
		case <-again.C:
			k.announce(k.identities())
			for _, p := range k.pools() {
				p.dropIfIdle()
			}
		case <-askNext:
			askNext = nil
		case <-ctx.Done():
			return
		}
		if askNext == nil && len(k.gossip.claims) > 0 {
			k.askOne()
			askNext = time.After(askEvery)
		}
	}
}

func (k *Keeper) identities() map[cluster.OperatorID]manifest.Key {
	if k.Peers == nil {
		return nil
	}
	return k.Peers.Identities()
}

func (k *Keeper) send(to cluster.OperatorID, msg message) {
	k.Peers.Send(to, MessageFormat.Append([]byte{Tag}, &msg))
}

// announce tells some peers what we hold of each pool that they are in. No other peer learns a pool's id from us.
func (k *Keeper) announce(peers map[cluster.OperatorID]manifest.Key) {
	for id, p := range k.pools() {
		ours := p.brief()
		for peer, identity := range peers {
			if ours != nil && ours.directory.lists(identity) {
				k.send(peer, message{Pool: id, Holds: &holding{Head: ours.head, Notices: ours.notices}})
			}
		}
	}
}

// announceToSome tells the next few peers. After a change all peers need telling again, in a new random order.
// Each peer passes the change on in turn, so it reaches hundreds of operators in a few pauses.
func (k *Keeper) announceToSome(changed bool) {
	g := &k.gossip
	identities := k.identities()
	if changed {
		g.untold = slices.Collect(maps.Keys(identities))
		rand.Shuffle(len(g.untold), reflect.Swapper(g.untold))
	}
	count := min(announceTo, len(g.untold))
	some := map[cluster.OperatorID]manifest.Key{}
	for _, peer := range g.untold[:count] {
		some[peer] = identities[peer]
	}
	g.untold = g.untold[count:]
	k.announce(some)
}

func (k *Keeper) handleFrames(from cluster.OperatorID, frames [][]byte) {
	for _, frame := range frames {
		if frame == nil {
			k.announce(map[cluster.OperatorID]manifest.Key{from: k.identities()[from]})
			continue
		}
		msg, err := MessageFormat.Decode(frame[1:])
		if err == nil {
			k.handle(source{from, msg.Pool}, msg, frame)
		}
		k.noteMalformed(from, err)
	}
}

// noteMalformed does nothing if why is nil.
func (k *Keeper) noteMalformed(from cluster.OperatorID, why error) {
	if why == nil {
		return
	}
	line, due := k.gossip.malformed.Add(uint32(from), why)
	if due {
		k.Log.Warn(line)
	}
}

// handleWithLog fails only for a message that no honest peer sends. A frame waits as it came, which takes less memory.
func (k *Keeper) handleWithLog(p *pool, from source, frame []byte) error {
	msg, err := MessageFormat.Decode(frame[1:])
	if err != nil {
		return err
	}
	if msg.Holds == nil {
		return k.take(p, from, msg)
	}
	k.answer(p, from, msg.Holds)
	return nil
}

func (k *Keeper) handle(from source, msg *message, frame []byte) {
	p := k.pools()[msg.Pool]
	if p != nil && msg.Holds != nil {
		k.gossip.noteHead(from, msg.Holds.Head)
	}
	if p == nil || p.brief() == nil {
		return
	}
	switch {
	case msg.Holds == nil:
		p.putOff(from.peer, frame)
	case msg.Holds.Asks:
		if time.Since(k.gossip.answeredAt[from]) >= askAgain/2 {
			k.gossip.answeredAt[from] = time.Now()
			p.putOff(from.peer, frame)
		}
	case !msg.Holds.exceeds(p.brief()):
		delete(k.gossip.claims, from)
	case k.gossip.claims[from] == nil:
		k.gossip.claims[from] = &claim{holding: *msg.Holds}
	default:
		k.gossip.claims[from].holding = *msg.Holds
	}
}

func (g *gossip) noteHead(from source, head poollog.Head) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, heard := g.firstHeads[from]; !heard {
		g.firstHeads[from] = head
	}
}

// CaughtUpWith reports whether a peer has told us of its copy of a log since our start, and ours has come as far.
// A disk cannot show that it is current, so only peers can. An operator with no links has nobody to wait for.
func (k *Keeper) CaughtUpWith(peer cluster.OperatorID, pool manifest.Digest) bool {
	if k.Peers == nil {
		return true
	}
	k.gossip.mu.Lock()
	theirs, heard := k.gossip.firstHeads[source{peer, pool}]
	k.gossip.mu.Unlock()
	p := k.pools()[pool]
	return heard && p != nil && p.brief() != nil && !theirs.AheadOf(p.brief().head)
}

func (h *holding) exceeds(ours *summary) bool {
	lacking := func(digest manifest.Digest) bool { return !slices.Contains(ours.notices, digest) }
	return h.Head.AheadOf(ours.head) || slices.ContainsFunc(h.Notices, lacking)
}

// askOne asks the peer that has waited longest, of those that claim to hold more than we do.
func (k *Keeper) askOne() {
	claims := k.gossip.claims
	pools := k.pools()
	var ready []source // a pool that is busy may be taking what we have asked for
	for from, c := range claims {
		p := pools[from.pool]
		if p == nil || !c.exceeds(p.brief()) {
			delete(claims, from)
			continue
		}
		gained, busy := p.chores.look(from.peer)
		if gained {
			c.vainAsks = 0
		}
		switch {
		case busy && time.Since(c.askedAt) < longestTaking:
		case c.vainAsks >= vainAsks && time.Since(c.askedAt) >= askAgain:
			delete(claims, from)
		default:
			ready = append(ready, from)
		}
	}
	if len(ready) == 0 {
		return
	}
	next := slices.MinFunc(ready, func(a, b source) int {
		return claims[a].askedAt.Compare(claims[b].askedAt)
	})
	c := claims[next]
	if time.Since(c.askedAt) < askAgain {
		return
	}
	c.askedAt = time.Now()
	c.vainAsks++
	ours := pools[next.pool].brief()
	k.send(next.peer, message{Pool: next.pool, Holds: &holding{Head: ours.head, Notices: ours.notices, Asks: true}})
}

// answer sends a peer a frame of the entries that it lacks, and a frame of the notices.
func (k *Keeper) answer(p *pool, to source, theirs *holding) {
	var entries []poollog.Decided
	var notices []poollog.Mandate
	_ = p.with(func(log *poollog.Log) error { // with has logged any failure
		entries = log.After(theirs.Head, poollog.MaxEntry)
		notices = lackedNotices(log, theirs)
		return nil
	})
	if len(entries) > 0 {
		k.send(to.peer, message{Pool: to.pool, Entries: entries})
	}
	if len(notices) > 0 {
		k.send(to.peer, message{Pool: to.pool, Notices: notices})
	}
}

// lackedNotices returns as many as fit a frame. They are drawn at random, so that none keeps another out for good.
func lackedNotices(log *poollog.Log, theirs *holding) []poollog.Mandate {
	const fitInFrame = 4
	notices := slices.DeleteFunc(log.Notices(), func(m poollog.Mandate) bool {
		return slices.Contains(theirs.Notices, m.Digest())
	})
	for len(notices) > fitInFrame {
		at := rand.IntN(len(notices))
		notices = slices.Delete(notices, at, at+1)
	}
	return notices
}

// take offers a peer's entries and notices to our log. An honest peer's notice may be refused: ours may be later.
func (k *Keeper) take(p *pool, from source, msg *message) error {
	before := p.brief()
	err := p.with(func(log *poollog.Log) error {
		for _, notice := range msg.Notices {
			if err := log.Hear(notice); err != nil {
				k.Log.Debug("we refuse a peer's notice", "peer", from.peer, "error", err)
			}
		}
		return log.Offer(msg.Entries)
	})
	after := p.brief()
	if after.head != before.head || !slices.Equal(after.notices, before.notices) {
		p.chores.noteGain(from.peer)
	}
	if err == nil || errors.Is(err, poollog.ErrForged) {
		return err
	}
	k.Log.Error("a peer's entries are not saved", "pool", p.definition.Name, "error", err)
	return nil
}
