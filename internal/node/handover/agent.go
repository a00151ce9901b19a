// Package handover ends one generation of a key, and begins the next, once a switch is final. No command takes part.
//
// A switch in a block of epoch B has the first epoch B+4. From the epoch before that, each former member signs the next
// epoch's watermark and the new sharing's digest. It does so in every epoch, until 2f+1 handovers for one watermark make a
// certificate. The old shares sign only under that watermark, and the new ones only over it.
//
// # When a member hands over
//
//   - It has the switch final, and 2f other former members give the same final word just after that record. So no lying
//     node can make it hand over for a switch that the chain never had.
//   - Its own generation has begun, by that generation's certificate. Generation 0 begins in its first epoch.
//   - 2f+1 successors have proved their shares in this epoch, to it or to f+1 members that have handed over. If the next
//     switch is final too, their shares may be lost, and any answer will do. A stop needs none.
//   - The validator's leanXMSS key, if it has one, can follow: see package reseating. That wait ends once the member
//     cannot pass its start check. It also ends if over f others have handed over, have no link, or have failed the last
//     attestation: at once if one has handed over, and otherwise in the second epoch after.
//   - Its clock's epoch has begun by its beacon nodes' clocks too, and its node has justified the watermark's source. Package recovery allows the limit.
//   - Before its first handover it stores its signing limit and its successor, for good. The limit never rises.
//     It does not store one so late in an epoch that the other members could not follow it.
//   - A generation is closed once the member has the limit of one that is 12 later. It then goes to nobody.
//     A member hands over only so many keys that it has never held.
//
// All this holds with or without a share. Neither a doppelganger check nor a history in the log holds up a handover.
//
// # How the members talk
//
// Each party to a switch that lacks its certificate asks all the others, once in each tick, by the step ShowSwitch.
// These are calls and not frames, since a former member has no link to a new one, and may have lost its vault.
// A call to a peer that cannot be dialled goes over the links.
// A member that has missed several generations asks their members in the same way.
//
// # Duties come first
//
// All members of all keys of one command begin at the same moment, and each proof takes a signature and a pairing.
// So with more than a few switches due, a member neither asks for proofs nor checks them while attestations are being made.
// Only in an epoch's last slot does it ask all the same, and check the switches that others have begun to hand over.
// Nor is it the first to hand a key over once the certificates come too slowly for what is left of the epoch: see pace.go.
package handover

import (
	"cmp"
	"context"
	"sync"
	"time"
	"weak"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// Shares is where an Agent's certificates go. A *sharesync.Syncer is one.
type Shares interface {
	// Learn saves verified certificates.
	Learn([]*manifest.Certificate, func(*manifest.Sharing) []manifest.OperatorRecord) error
	// ProveShare proves that we hold a share in the present epoch.
	ProveShare(s *manifest.Sharing, share *tbls.SecretKey, entry manifest.Digest, epoch duty.Epoch) tbls.Signature
}

// Agent takes an operator through the switches of all its pools. It is safe for concurrent use.
type Agent struct {
	keyenv.Env
	// CheckIzarKey returns why a leanXMSS key holds up the handover to a generation. It may be nil, and must not wait.
	CheckIzarKey func(pool manifest.Digest, to keyapi.GenerationName) error
	// Missed reports whether a peer has failed a validator's last attestation. It may be nil, and must not wait.
	Missed func(peer cluster.OperatorID, validator duty.ValidatorIndex, present duty.Epoch) bool
	// Uncleared returns the validators that are not past the start check. The same holds for it.
	Uncleared func() []duty.ValidatorIndex

	shares Shares
	self   manifest.Member
	woken  chan struct{}

	mu       sync.Mutex
	switches map[switchName]*openSwitch // in memory only: after a restart the other parties tell us again

	// Only Run uses these.
	scanned  map[manifest.Digest]weak.Pointer[poolstate.State]
	askers   map[party]*asker
	pace     pace
	mayLead  bool       // what hasTimeToLead has last said
	putOffTo duty.Epoch // the epoch after the last one in which we have put a handover off
}

// New returns an Agent, which does nothing until Run is called.
func New(env keyenv.Env, shares Shares) *Agent {
	return &Agent{
		Env: env, shares: shares, self: env.ShareDB.Contents().Record.Member(), woken: make(chan struct{}, 1),
		switches: map[switchName]*openSwitch{}, askers: map[party]*asker{},
	}
}

// LogsChanged says that a pool's final state may have changed. It never blocks.
func (a *Agent) LogsChanged() { wait.Signal(a.woken) }

// Tick is the time in which a member hears of another's handover, and judges its own.
func Tick(chain *duty.Chain) time.Duration {
	const ticksInEpoch = 32
	return time.Duration(chain.SlotsPerEpoch) * chain.SlotLength / ticksInEpoch
}

// Margin is how long before a watermark's epoch a member ceases to store its first limit, if it has so many handovers.
// Whoever hands over adds one, and so gives the others more time. Among f+1 is that of an honest member, whom all ask.
func Margin(chain *duty.Chain, f, handovers int) time.Duration {
	const ticksToFollow = 2 // one until they ask, and one to judge
	return time.Duration(ticksToFollow*max(0, f+1-handovers)) * Tick(chain)
}

// Run works until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	var askers sync.WaitGroup
	defer askers.Wait()
	var nextRound time.Time // zero while no switch is due
	for ctx.Err() == nil {
		pause := time.Second
		if chain := a.Host.Chain(); chain != nil {
			slot, _ := chain.SlotAt(a.Host.Now())
			now := chain.EpochOf(slot)
			a.scan()
			a.mayLead = a.hasTimeToLead(now)
			hasMore := a.checkProofs(now)
			began := time.Now()
			a.handOver(now)
			a.certify()
			saving := time.Since(began)
			if !time.Now().Before(nextRound) {
				nextRound = time.Time{}
				if way := a.wayToGive(now); a.askParties(ctx, &askers, now, way > 0 && !a.endsSoon(now)) {
					nextRound = time.Now().Add(min(Tick(chain), cmp.Or(way, Tick(chain))))
				}
			}
			if hasMore {
				continue
			}
			// Each answer wakes us, and each save writes the whole share database. So we let the answers gather.
			if a.manyDue(now) {
				wait.Sleep(ctx, min(keyenv.RestAfter(saving), Tick(chain)/2))
			}
			// With nobody to ask, only a log or the next epoch can bring work.
			pause = time.Until(nextRound)
			if nextRound.IsZero() {
				pause = min(chain.Start(chain.FirstSlot(now+1)).Sub(a.Host.Now()), a.SyncInterval())
			}
		}
		select {
		case <-time.After(pause):
		case <-a.woken:
		case <-ctx.Done():
		}
	}
}

func (a *Agent) manyDue(now duty.Epoch) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	due := 0
	for _, s := range a.switches {
		if s.isDue(now) {
			due++
		}
		if due > keyenv.FewKeys {
			return true
		}
	}
	return false
}

// isUrgent reports whether some member has handed a switch over, and the epoch's last slot is near. That member's share
// stops with the epoch, so the key's own duties are at stake. The caller holds the lock.
func (a *Agent) isUrgent(s *openSwitch) bool {
	return len(s.round.handovers) > 0 && a.endsSoon(s.round.epoch)
}

func (a *Agent) endsSoon(epoch duty.Epoch) bool {
	chain := a.Host.Chain()
	return a.leftOf(epoch) <= chain.SlotLength+chain.Span(duty.KeyWorkLead)
}

func (a *Agent) leftOf(epoch duty.Epoch) time.Duration {
	chain := a.Host.Chain()
	return chain.Start(chain.FirstSlot(epoch + 1)).Sub(a.Host.Now())
}

// wayToGive returns how long our work waits for duties.
func (a *Agent) wayToGive(now duty.Epoch) time.Duration {
	if !a.manyDue(now) {
		return 0
	}
	return a.DutiesFirst()
}
