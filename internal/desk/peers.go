package desk

import (
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/ceremony"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/codec"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/wait"
)

// Tag is the first byte of a desk's frames, and of none of the engine's.
const Tag = 0x80

// These keep a frame under 64 KiB.
const (
	standingsInFrame    = 256
	certificatesInFrame = 4
)

// MessageFormat is that of a frame, after its Tag.
var MessageFormat = codec.Define[message]("key manager message", 1)

// message is a frame between two desks.
type message struct {
	Want         []deed.Digest       `codec:"1,wanted_deals"` // items whose deal the sender lacks
	Deals        []ceremony.Deal     `codec:"2,deals"`
	Standings    []standing          `codec:"3,standings"`
	Certificates []*deed.Certificate `codec:"4,certificates"`
	Clear        []bls.PublicKey     `codec:"5,doppelganger_checks_passed"` // imported keys for which the sender's watch is over
	Unknown      codec.Unknown
}

// standing is how far the sender's knowledge of a validator goes. Whichever side knows more then tells the other.
type standing struct {
	Key         bls.PublicKey `codec:"1,pubkey"`
	Generations uint32        `codec:"2,generations"` // how many it knows of
	Watched     bool          `codec:"3,doppelganger_check_open"`
	Unknown     codec.Unknown
}

func standingOf(c *ledger.Contents, key bls.PublicKey) standing {
	if v, known := c.Validators[key]; known {
		return standing{Key: key, Generations: v.Newest().Generation + 1, Watched: v.Watch.State != ledger.Clear}
	}
	return standing{Key: key}
}

func (d *Desk) send(to cluster.OperatorID, m message) {
	d.Host.Send(to, MessageFormat.Append([]byte{Tag}, &m))
}

// letter is a frame from a peer, or with none, word that a link to it has come up.
type letter struct {
	from  cluster.OperatorID
	frame []byte
}

// inbox keeps the desk from ever holding up a link. Each peer has its own allowance, so a flood crowds out only itself.
type inbox struct {
	filled chan struct{}

	mu      sync.Mutex
	letters []letter
	bytes   map[cluster.OperatorID]int
}

func newInbox() inbox {
	return inbox{filled: make(chan struct{}, 1), bytes: map[cluster.OperatorID]int{}}
}

func (b *inbox) put(l letter, allowance int) {
	const overhead = 64
	b.mu.Lock()
	defer b.mu.Unlock()
	if used := b.bytes[l.from] + len(l.frame) + overhead; used <= allowance {
		b.letters, b.bytes[l.from] = append(b.letters, l), used
		wait.Signal(b.filled)
	}
}

func (b *inbox) drain() (letters []letter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	letters, b.letters = b.letters, nil
	clear(b.bytes)
	return letters
}

// Frame takes a frame that starts with Tag. It never waits.
func (d *Desk) Frame(from cluster.OperatorID, frame []byte) {
	const allowance, forEachValidator = 512 << 10, 256 // bytes
	d.inbox.put(letter{from, frame}, allowance+forEachValidator*len(d.Ledger.Contents().Validators))
}

// Linked is told of each new link. The peer may be back from an old backup.
func (d *Desk) Linked(peer cluster.OperatorID) { d.Frame(peer, nil) }

func (d *Desk) hear(letters []letter) {
	c := d.Ledger.Contents()
	linked := map[cluster.OperatorID]bool{}
	var news []*deed.Certificate
	var cleared []bls.PublicKey
	for _, l := range letters {
		if l.frame == nil {
			linked[l.from] = true
		} else if m, err := MessageFormat.Decode(l.frame[1:]); err == nil {
			d.trade(l.from, m)
			d.compare(c, l.from, m.Standings)
			news = append(news, verifiedNews(c, m.Certificates)...)
			cleared = append(cleared, d.countClear(c, l.from, m.Clear)...)
		}
	}
	if len(linked) > 0 {
		d.tell(c, d.worthTelling(c, true), linked)
	}
	if err := d.learn(news); err != nil {
		d.Log.Error("a peer's certificate is not saved", "error", err)
	}
	d.endWatch(cleared)
}

// verifiedNews returns those of a frame's certificates that are news to us, and signed.
func verifiedNews(c *ledger.Contents, certificates []*deed.Certificate) (news []*deed.Certificate) {
	for _, cert := range atMost(certificates, certificatesInFrame) {
		if cert == nil {
			break
		}
		// The terms, which Weigh holds against our own, name the keys that Verify checks by.
		if fresh, _ := c.Weigh(cert); fresh && cert.Verify() == nil {
			news = append(news, cert)
		}
	}
	return news
}

// atMost cuts short a list that came from a peer.
func atMost[T any](list []T, n int) []T { return list[:min(len(list), n)] }

// concerned returns who may have, or have had, a share of a validator.
func concerned(v ledger.Validator) []cluster.OperatorID {
	return append(v.Newest().Members.IDs(), v.Former...)
}

// compare answers a peer's standings.
func (d *Desk) compare(c *ledger.Contents, from cluster.OperatorID, standings []standing) {
	var reply message
	var newer []*deed.Certificate
	var awaited map[bls.PublicKey][]cluster.OperatorID
	for _, theirs := range atMost(standings, standingsInFrame) {
		v, known := c.Validators[theirs.Key]
		switch ours := standingOf(c, theirs.Key); {
		case ours.Generations > theirs.Generations:
			newer = append(newer, &v.Newest().Certificate)
		case ours.Generations < theirs.Generations:
			if awaited == nil {
				awaited = pendingWith(c)
			}
			if known || awaited[theirs.Key] != nil {
				reply.Standings = append(reply.Standings, ours)
			}
		case known && theirs.Watched && !ours.Watched:
			reply.Clear = append(reply.Clear, theirs.Key)
		}
	}
	for chunk := range slices.Chunk(newer, certificatesInFrame) {
		d.send(from, message{Certificates: chunk})
	}
	if len(reply.Standings)+len(reply.Clear) > 0 {
		d.send(from, reply)
	}
}

// pendingWith returns, for each validator with a pending share, who would know of its certificate.
func pendingWith(c *ledger.Contents) map[bls.PublicKey][]cluster.OperatorID {
	with := map[bls.PublicKey][]cluster.OperatorID{}
	for _, p := range c.Pending {
		with[p.PublicKey] = slices.Concat(with[p.PublicKey], p.Members.IDs(), p.Former.IDs())
	}
	return with
}

// worthTelling returns the validators of which we wait for news, and if asked, also all of which a peer may lack some.
func (d *Desk) worthTelling(c *ledger.Contents, reshared bool) map[bls.PublicKey][]cluster.OperatorID {
	whom := pendingWith(c)
	epoch, _, _ := d.epoch()
	for key, v := range c.Validators {
		seat := v.Newest()
		if reshared && seat.Generation > 0 || seat.Heir != nil || v.Watch.State != ledger.Clear && epoch >= seat.Floor.Target {
			whom[key] = append(whom[key], concerned(v)...)
		}
	}
	return whom
}

// tell sends our standing on each validator to those whom it concerns, or only to some of them.
func (d *Desk) tell(c *ledger.Contents, whom map[bls.PublicKey][]cluster.OperatorID, only map[cluster.OperatorID]bool) {
	byPeer := map[cluster.OperatorID][]standing{}
	for key, ids := range whom {
		for _, id := range cluster.Union(ids) {
			if id != d.self.ID && (only == nil || only[id]) {
				byPeer[id] = append(byPeer[id], standingOf(c, key))
			}
		}
	}
	for id, standings := range byPeer {
		for chunk := range slices.Chunk(standings, standingsInFrame) {
			d.send(id, message{Standings: chunk})
		}
	}
}

// announce tells all whom they concern how far we now know these validators.
func (d *Desk) announce(keys []bls.PublicKey) {
	c, whom := d.Ledger.Contents(), map[bls.PublicKey][]cluster.OperatorID{}
	for _, key := range keys {
		if v, known := c.Validators[key]; known {
			whom[key] = concerned(v)
		}
	}
	d.tell(c, whom, nil)
}

// askAround makes up for lost frames, and for a pool that stopped halfway through handing out a certificate.
func (d *Desk) askAround() {
	c := d.Ledger.Contents()
	d.tell(c, d.worthTelling(c, false), nil)
}

func (d *Desk) askEvery() time.Duration {
	if chain := d.Host.Chain(); chain != nil {
		return 4 * chain.SlotLength
	}
	return 5 * time.Second
}

// countClear returns the watched keys that f+1 members have now cleared. A member that was down
// during the watch needs that: what it would see on the chain by then is its own committee.
func (d *Desk) countClear(c *ledger.Contents, from cluster.OperatorID, keys []bls.PublicKey) (cleared []bls.PublicKey) {
	for _, key := range keys {
		v, known := c.Validators[key]
		if !known || v.Watch.State == ledger.Clear || !v.Newest().Members.Has(from) {
			continue
		}
		if d.clearBy[key] == nil {
			d.clearBy[key] = map[cluster.OperatorID]bool{}
		}
		if d.clearBy[key][from] = true; len(d.clearBy[key]) > v.Newest().Members.F() {
			cleared = append(cleared, key)
			delete(d.clearBy, key)
		}
	}
	return cleared
}

func (d *Desk) endWatch(keys []bls.PublicKey) {
	if len(keys) == 0 {
		return
	}
	err := d.Ledger.Update(func(c *ledger.Contents) (changed bool) {
		for _, key := range keys {
			// What we saw before the first epoch was not our committee, whatever the others saw.
			if v := c.Validators[key]; v.Watch.State != ledger.LiveElsewhere || v.Watch.Epoch >= v.Newest().Floor.Target {
				c.Change(key, func(v *ledger.Validator) { v.Watch = ledger.Watch{} })
				changed = true
			}
		}
		return changed
	})
	if err != nil {
		d.Log.Error("the end of a watch is not saved", "error", err)
	}
}
