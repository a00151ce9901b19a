// Package sharesync keeps an operator's share database in step with its pools' logs, its peers and the chain.
//
// A [Syncer] stores certificates, copies from the logs what duties need, and exchanges certificates, proofs of shares
// and doppelganger verdicts with its peers. A [ChainFollower] looks up the indices of new validators, and erases old
// shares. A [WithdrawalFollower] frees the seats of validators that the chain has paid out.
//
// # The rules
//
//   - A new share goes into service only with a certificate that the final log backs. Generation 0 takes no handover, so
//     each member makes that certificate itself once the record is final.
//   - An old share stops at the earliest watermark that any successor can have, or at once if that is not known.
//     Without a log, a member believes only what its own committee has signed.
//   - An old share is erased only once every new member has proved its share in the present epoch, and has just
//     answered again. No reading of the chain is enough.
//   - A history that a key's owner has proved holds as soon as it is seen, even at the head.
package sharesync

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/badframes"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/doppelganger"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// Syncer is safe for concurrent use.
type Syncer struct {
	keyenv.Env
	Sightings doppelganger.Sightings
	Gaps      doppelganger.Gaps
	self      manifest.OperatorRecord

	stale     chan struct{} // signalled when the logs should be followed again
	lacking   atomic.Int64
	proofs    proofBook
	inbox     inbox
	malformed badframes.Count // frames that no honest peer sends
	crowded   badframes.Count // frames over their sender's allowance in the inbox

	// Only Run uses these.
	followed  map[manifest.Digest]followed
	behind    []tbls.PublicKey // validators of which a final log has a later generation than we do
	rumours   rumours
	linked    map[cluster.OperatorID]bool // the peers whose new links are not greeted yet
	summaries summaries
	verdicts  doppelganger.Verdicts
}

// New returns a Syncer. It handles no frame from a peer until Run is called.
func New(env keyenv.Env) *Syncer {
	y := &Syncer{
		Env:       env,
		self:      env.ShareDB.Contents().Record,
		stale:     make(chan struct{}, 1),
		proofs:    proofBook{noted: make(chan struct{}, 1)},
		inbox:     newInbox(),
		rumours:   rumours{},
		linked:    map[cluster.OperatorID]bool{},
		summaries: summaries{theirs: map[cluster.OperatorID]manifest.Digest{}, sentAt: map[cluster.OperatorID]time.Time{}},
		verdicts:  doppelganger.Verdicts{ShareDB: env.ShareDB, MayPass: doppelganger.ByLogs(env), Present: env.Present, Patience: env.SyncInterval},
	}
	y.verdicts.Peers = &y.Sightings
	return y
}

// LogsChanged says that a pool's log, or the list of pools, may have changed. It never blocks.
func (y *Syncer) LogsChanged() { wait.Signal(y.stale) }

// To follow the logs takes a look at every seat, and a large command appends hundreds of records.
// So after each look we rest, for so many times as long as it took.
const (
	followersRest = 9
	greetersRest  = 49                   // to greet new links takes such a look too, and a start makes thousands
	restForPeer   = 2 * time.Millisecond // more, so that the links of a large pool come in batches
	longestRest   = 2 * time.Second
)

// presentPause is how often we look whether the present epoch has become known.
const presentPause = 500 * time.Millisecond

// Run handles the peers' frames, follows the pools' logs, and periodically asks the peers for missed certificates,
// until ctx ends.
func (y *Syncer) Run(ctx context.Context) {
	again := time.NewTimer(time.Second)
	defer again.Stop()
	var restEnds time.Time
	var rested <-chan time.Time       // nil unless a change of the logs waits for that
	var awaitPresent <-chan time.Time // of many policies, we can choose only once we know the epoch
	var greeted <-chan time.Time      // nil unless we rest after a greeting
	follow := func() {
		began := time.Now()
		if err := y.followLogs(); err != nil {
			y.Log.Error("a change of a pool's log is not in force here yet; we try again", "error", err)
		}
		restEnds = time.Now().Add(min(followersRest*time.Since(began), longestRest))
		if y.awaitsPresent() {
			awaitPresent = time.After(presentPause)
		}
	}
	for follow(); ; {
		if len(y.linked) > 0 && greeted == nil {
			greeted = time.After(y.greetLinked())
		}
		stale := y.stale
		if rested != nil {
			stale = nil
		}
		select {
		case <-greeted:
			greeted = nil
		case <-rested:
			rested = nil
			follow()
		case <-y.inbox.filled:
			if saving := y.handlePeerEvents(y.inbox.drain()); saving > 0 {
				wait.Sleep(ctx, keyenv.RestAfter(saving))
			}
		case <-stale:
			rested = time.After(time.Until(restEnds))
		case <-awaitPresent:
			follow()
		case <-again.C:
			follow()
			y.syncWithPeers()
			again.Reset(y.UntilSync())
		case <-ctx.Done():
			return
		}
	}
}
