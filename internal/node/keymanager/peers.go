package keymanager

import (
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Tag is the first byte of a desk's frames, and of none of the engine's.
const Tag = 0x80

// These keep a frame under 64 KiB.
const (
	generationCountsInFrame = 256
	certificatesInFrame     = 4
)

// MessageFormat is that of a frame, after its Tag.
var MessageFormat = codec.Define[message]("key manager message", 1)

// message is a frame between two desks.
type message struct {
	Want             []manifest.Digest       `codec:"1,wanted_deals"` // items whose deal the sender lacks
	Deals            []dkg.Deal              `codec:"2,deals"`
	GenerationCounts []generationCount       `codec:"3,standings"`
	Certificates     []*manifest.Certificate `codec:"4,certificates"`
	Clear            []tbls.PublicKey        `codec:"5,doppelganger_checks_passed"` // imported keys for which the sender's watch is over
	Unknown          codec.Unknown
}

// generationCount is how far the sender's knowledge of a validator goes. Whichever side knows more then tells the other.
type generationCount struct {
	Key                  tbls.PublicKey `codec:"1,pubkey"`
	Generations          uint32         `codec:"2,generations"` // how many it knows of
	DoppelgangerChecking bool           `codec:"3,doppelganger_check_open"`
	Unknown              codec.Unknown
}

func generationCountOf(c *sharedb.Contents, key tbls.PublicKey) generationCount {
	if v, known := c.Validators[key]; known {
		return generationCount{Key: key, Generations: v.Newest().Generation + 1, DoppelgangerChecking: v.Doppelganger.State != sharedb.DoppelgangerCleared}
	}
	return generationCount{Key: key}
}

func (d *Manager) send(to cluster.OperatorID, m message) {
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
func (d *Manager) Frame(from cluster.OperatorID, frame []byte) {
	const allowance, forEachValidator = 512 << 10, 256 // bytes
	d.inbox.put(letter{from, frame}, allowance+forEachValidator*len(d.ShareDB.Contents().Validators))
}

// Linked is told of each new link. The peer may be back from an old backup.
func (d *Manager) Linked(peer cluster.OperatorID) { d.Frame(peer, nil) }

func (d *Manager) hear(letters []letter) {
	c := d.ShareDB.Contents()
	linked := map[cluster.OperatorID]bool{}
	var news []*manifest.Certificate
	var cleared []tbls.PublicKey
	for _, l := range letters {
		if l.frame == nil {
			linked[l.from] = true
		} else if m, err := MessageFormat.Decode(l.frame[1:]); err == nil {
			d.trade(l.from, m)
			d.compare(c, l.from, m.GenerationCounts)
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
	d.endDoppelgangerCheck(cleared)
}

// verifiedNews returns those of a frame's certificates that are news to us, and signed.
func verifiedNews(c *sharedb.Contents, certificates []*manifest.Certificate) (news []*manifest.Certificate) {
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
func concerned(v sharedb.ValidatorShares) []cluster.OperatorID {
	return append(v.Newest().Members.IDs(), v.Former...)
}

// compare answers a peer's standings.
func (d *Manager) compare(c *sharedb.Contents, from cluster.OperatorID, standings []generationCount) {
	var reply message
	var newer []*manifest.Certificate
	var awaited map[tbls.PublicKey][]cluster.OperatorID
	for _, theirs := range atMost(standings, generationCountsInFrame) {
		v, known := c.Validators[theirs.Key]
		switch ours := generationCountOf(c, theirs.Key); {
		case ours.Generations > theirs.Generations:
			newer = append(newer, &v.Newest().Certificate)
		case ours.Generations < theirs.Generations:
			if awaited == nil {
				awaited = pendingWith(c)
			}
			if known || awaited[theirs.Key] != nil {
				reply.GenerationCounts = append(reply.GenerationCounts, ours)
			}
		case known && theirs.DoppelgangerChecking && !ours.DoppelgangerChecking:
			reply.Clear = append(reply.Clear, theirs.Key)
		}
	}
	for chunk := range slices.Chunk(newer, certificatesInFrame) {
		d.send(from, message{Certificates: chunk})
	}
	if len(reply.GenerationCounts)+len(reply.Clear) > 0 {
		d.send(from, reply)
	}
}

// pendingWith returns, for each validator with a pending share, who would know of its certificate.
func pendingWith(c *sharedb.Contents) map[tbls.PublicKey][]cluster.OperatorID {
	with := map[tbls.PublicKey][]cluster.OperatorID{}
	for _, p := range c.Pending {
		with[p.PublicKey] = slices.Concat(with[p.PublicKey], p.Members.IDs(), p.Former.IDs())
	}
	return with
}

// worthTelling returns the validators of which we wait for news, and if asked, also all of which a peer may lack some.
func (d *Manager) worthTelling(c *sharedb.Contents, reshared bool) map[tbls.PublicKey][]cluster.OperatorID {
	whom := pendingWith(c)
	epoch, _, _ := d.epoch()
	for key, v := range c.Validators {
		held := v.Newest()
		if reshared && held.Generation > 0 || held.PendingReshare != nil || v.Doppelganger.State != sharedb.DoppelgangerCleared && epoch >= held.LowWatermark.Target {
			whom[key] = append(whom[key], concerned(v)...)
		}
	}
	return whom
}

// tell sends our standing on each validator to those whom it concerns, or only to some of them.
func (d *Manager) tell(c *sharedb.Contents, whom map[tbls.PublicKey][]cluster.OperatorID, only map[cluster.OperatorID]bool) {
	byPeer := map[cluster.OperatorID][]generationCount{}
	for key, ids := range whom {
		for _, id := range cluster.Union(ids) {
			if id != d.self.ID && (only == nil || only[id]) {
				byPeer[id] = append(byPeer[id], generationCountOf(c, key))
			}
		}
	}
	for id, standings := range byPeer {
		for chunk := range slices.Chunk(standings, generationCountsInFrame) {
			d.send(id, message{GenerationCounts: chunk})
		}
	}
}

// announce tells all whom they concern how far we now know these validators.
func (d *Manager) announce(keys []tbls.PublicKey) {
	c, whom := d.ShareDB.Contents(), map[tbls.PublicKey][]cluster.OperatorID{}
	for _, key := range keys {
		if v, known := c.Validators[key]; known {
			whom[key] = concerned(v)
		}
	}
	d.tell(c, whom, nil)
}

// askAround makes up for lost frames, and for a pool that stopped halfway through handing out a certificate.
func (d *Manager) askAround() {
	c := d.ShareDB.Contents()
	d.tell(c, d.worthTelling(c, false), nil)
}

func (d *Manager) askEvery() time.Duration {
	if chain := d.Host.Chain(); chain != nil {
		return 4 * chain.SlotLength
	}
	return 5 * time.Second
}

// countClear returns the watched keys that f+1 members have now cleared. A member that was down
// during the watch needs that: what it would see on the chain by then is its own committee.
func (d *Manager) countClear(c *sharedb.Contents, from cluster.OperatorID, keys []tbls.PublicKey) (cleared []tbls.PublicKey) {
	for _, key := range keys {
		v, known := c.Validators[key]
		if !known || v.Doppelganger.State == sharedb.DoppelgangerCleared || !v.Newest().Members.Has(from) {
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

func (d *Manager) endDoppelgangerCheck(keys []tbls.PublicKey) {
	if len(keys) == 0 {
		return
	}
	err := d.ShareDB.Update(func(c *sharedb.Contents) (changed bool) {
		for _, key := range keys {
			// What we saw before the first epoch was not our committee, whatever the others saw.
			if v := c.Validators[key]; v.Doppelganger.State != sharedb.DoppelgangerDetected || v.Doppelganger.Epoch >= v.Newest().LowWatermark.Target {
				c.Change(key, func(v *sharedb.ValidatorShares) { v.Doppelganger = sharedb.DoppelgangerCheck{} })
				changed = true
			}
		}
		return changed
	})
	if err != nil {
		d.Log.Error("the end of a watch is not saved", "error", err)
	}
}
