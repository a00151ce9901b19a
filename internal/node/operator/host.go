package operator

import (
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Send implements keymanager.Host.
func (o *operator) Send(to cluster.OperatorID, frame []byte) {
	o.peerList.mu.Lock() // the links may be opening
	links := o.links
	o.peerList.mu.Unlock()
	links.Send(p2p.ID(to), frame)
}

// Meet implements keymanager.Host.
func (o *operator) Meet(records []manifest.OperatorRecord) (leave func()) {
	l := &o.peerList
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sessions = append(l.sessions, &records)
	o.relink()
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.load(o.shareDB.Contents()) // a peer that the session has just made a fellow member must not lose its link meanwhile
		l.sessions = slices.DeleteFunc(l.sessions, func(m *[]manifest.OperatorRecord) bool { return m == &records })
		o.relink()
	}
}

// Chain implements keymanager.Host.
func (o *operator) Chain() *duty.Chain { return o.driver.Chain() }

// NoLiveness implements keymanager.Host.
func (o *operator) NoLiveness() bool { return o.node.NoLiveness() }

// Now implements keymanager.Host.
func (o *operator) Now() time.Time { return o.seams.Now() }

// Placed implements keymanager.Host.
func (o *operator) Placed() bool { return o.driver.State().Placed }

// ExpectHandovers implements keymanager.Host.
func (o *operator) ExpectHandovers() { o.platform.Post(o.driver.ExpectHandovers) }

// SetSigningLimit implements keymanager.Host. The limit never cuts the current epoch short.
func (o *operator) SetSigningLimit(key tbls.PublicKey, generation uint32, asked duty.Watermark) (duty.Watermark, error) {
	answer := make(chan engine.SigningLimitSet, 1)
	o.platform.Post(func() {
		o.driver.SetSigningLimit(key, generation, asked, func(set engine.SigningLimitSet) { answer <- set })
	})
	select {
	case set := <-answer:
		return set.Limit, set.Err
	case <-o.platform.ctx.Done():
		return duty.Watermark{}, errors.New("this operator is stopping")
	}
}

// PeerStats implements keymanager.Host.
func (o *operator) PeerStats(pool manifest.Key) map[cluster.OperatorID]keyapi.PeerStats {
	seen := map[cluster.OperatorID]keyapi.PeerStats{}
	for id, s := range o.driver.Outcomes().Peers((*[32]byte)(&pool)) {
		seen[id] = keyapi.PeerStats{Duties: uint32(s.Duties), Absent: uint32(s.Absent), Late: uint32(s.Late), Faults: uint32(s.Lies)}
	}
	return seen
}
