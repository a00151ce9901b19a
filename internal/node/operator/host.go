package operator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Send implements keyenv.Host.
func (o *operator) Send(to cluster.OperatorID, frame []byte) {
	o.openedLinks().Send(p2p.ID(to), frame)
}

// openedLinks waits while the links are opening.
func (o *operator) openedLinks() p2p.Links {
	o.peerList.mu.Lock()
	defer o.peerList.mu.Unlock()
	return o.links
}

// Chain implements keyenv.Host.
func (o *operator) Chain() *duty.Chain { return o.driver.Chain() }

// NoLiveness implements keyenv.Host.
func (o *operator) NoLiveness() bool { return o.node.NoLiveness() }

// Now implements keyenv.Host.
func (o *operator) Now() time.Time { return o.seams.Now() }

// Placed implements keyenv.Host.
func (o *operator) Placed() bool {
	state := o.driver.State()
	return state.Placed && !state.ClockWrong
}

// ExpectHandovers implements keyenv.Host.
func (o *operator) ExpectHandovers() { o.platform.Post(o.driver.ExpectHandovers) }

// Fenced implements keyenv.Host.
func (o *operator) Fenced() []duty.ValidatorIndex { return o.driver.State().Waiting }

func (o *operator) uncleared() []duty.ValidatorIndex { return o.driver.State().AwaitStartCheck }

// NodeSource implements keyenv.Host. The node's attestation data says in which epoch the node is.
// A node gives that for any slot, so we first wait until the epoch has begun by the slot-begin rule.
func (o *operator) NodeSource() (epoch, source duty.Epoch, _ error) {
	chain := o.Chain()
	if chain == nil {
		return 0, 0, errors.New("we have not reached it yet")
	}
	slot, begun := chain.SlotAt(o.Now())
	if !begun {
		return 0, 0, nil
	}
	ctx, cancel := context.WithTimeout(o.platform.ctx, chain.SlotLength)
	defer cancel()
	// A limit from an epoch that only our clock has reached would lie beyond the view of our next start.
	const beginPause = 10 * time.Millisecond
	for o.driver.State().BegunUntil <= chain.FirstSlot(chain.EpochOf(slot)) {
		if !wait.Sleep(ctx, beginPause) {
			return 0, 0, errors.New("its clock has not reached our epoch")
		}
	}
	value, err := o.node.Fetch(ctx, duty.Query{Kind: duty.KindAttestation, Slot: slot})
	data, isData := value.(duty.Attestation)
	if err != nil || !isData {
		return 0, 0, cmp.Or(err, errors.New("it gave no attestation data"))
	}
	return data.Target.Epoch, data.Source.Epoch, nil
}

// CheckSigningLimit implements keyenv.Host.
func (o *operator) CheckSigningLimit(v *cluster.Validator, limit duty.Watermark) error {
	return o.askAboutLimit(engine.CheckSigningLimit{Validator: v, Limit: limit})
}

// SetSigningLimit implements keyenv.Host.
func (o *operator) SetSigningLimit(v *cluster.Validator, limit duty.Watermark) error {
	return o.askAboutLimit(engine.SetSigningLimit{Validator: v, Limit: limit})
}

func (o *operator) askAboutLimit(question engine.Event) error {
	answer := make(chan error, 1)
	o.platform.Post(func() { o.driver.AskAboutLimit(question, func(err error) { answer <- err }) })
	select {
	case err := <-answer:
		return err
	case <-o.platform.ctx.Done():
		return errors.New("this operator is stopping")
	}
}

// Unlinked implements keyenv.Host.
func (o *operator) Unlinked() (peers []cluster.OperatorID) {
	for _, id := range o.countLinks().Unlinked {
		peers = append(peers, cluster.OperatorID(id))
	}
	return peers
}

// missedBy is keymanager.Config.Missed.
func (o *operator) missedBy(peer cluster.OperatorID, validator duty.ValidatorIndex, present duty.Epoch) bool {
	seen, _ := o.driver.Outcomes().Sighting(validator, present)
	return seen.Missed(peer)
}

// PeerStats implements keyenv.Host.
func (o *operator) PeerStats(pool manifest.Digest) map[cluster.OperatorID]keyapi.PeerStats {
	seen := map[cluster.OperatorID]keyapi.PeerStats{}
	for id, s := range o.driver.Outcomes().Peers((*[32]byte)(&pool)) {
		seen[id] = keyapi.PeerStats{
			Duties: uint32(s.Duties), Absent: uint32(s.Absent), Late: uint32(s.Late), Faults: uint32(s.Lies),
		}
	}
	return seen
}

// Lies implements keyenv.Host.
func (o *operator) Lies(pool manifest.Digest) map[cluster.OperatorID]uint32 {
	return o.driver.Outcomes().Lies(pool)
}
