package operator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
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
func (o *operator) Chain() *duty.Chain {
	if d := o.driver.Load(); d != nil {
		return d.chain
	}
	return nil
}

// NoLiveness implements keymanager.Host.
func (o *operator) NoLiveness() bool { return o.node.NoLiveness() }

// Now implements keymanager.Host.
func (o *operator) Now() time.Time { return o.seams.Now() }

// Placed implements keymanager.Host.
func (o *operator) Placed() bool { return o.state().Placed }

// SetSigningLimit implements keymanager.Host. The limit never cuts the current epoch short.
func (o *operator) SetSigningLimit(key tbls.PublicKey, generation uint32, asked duty.Watermark) (duty.Watermark, error) {
	if !o.running() {
		return duty.Watermark{}, recovery.ErrUnplaced
	}
	v := o.shareDB.Contents().Validators[key]
	i := slices.IndexFunc(v.Generations, func(s sharedb.CertifiedShare) bool { return s.Generation == generation && s.Share != nil })
	if i < 0 {
		return duty.Watermark{}, fmt.Errorf("we hold no share of generation %d of %v", generation, key)
	}
	validator := v.Generations[i].ValidatorWithLimit(v.Index)
	o.limitsMu.Lock()
	defer o.limitsMu.Unlock()
	for end := time.Now().Add(time.Second); ; time.Sleep(20 * time.Millisecond) { // for the reading that the first try orders
		o.post(engine.SetSigningLimit{Validator: &validator, Asked: asked})
		select {
		case set := <-o.limits:
			if set.Err == nil || time.Now().After(end) {
				return set.Limit, set.Err
			}
		case <-o.done:
			return duty.Watermark{}, errors.New("this operator is stopping")
		}
	}
}

// PeerStats implements keymanager.Host.
func (o *operator) PeerStats(pool manifest.Key) map[cluster.OperatorID]keyapi.PeerStats {
	seen := map[cluster.OperatorID]keyapi.PeerStats{}
	for id, s := range o.outcomes().Peers((*[32]byte)(&pool)) {
		seen[id] = keyapi.PeerStats{Duties: uint32(s.Duties), Absent: uint32(s.Absent), Late: uint32(s.Late), Faults: uint32(s.Lies)}
	}
	return seen
}
