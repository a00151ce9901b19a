package keymanager

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// prove serves the Prove step, in which we are a new member.
func (pc *poolConnection) prove(requests []keyapi.ProofRequest) ([]tbls.Signature, []error) {
	c := pc.ShareDB.Contents()
	isPool := pc.Logs.Access(pc.pool, pc.key) == logkeeper.Hot
	return inParallel(pc.Manager, requests, func(r keyapi.ProofRequest) (tbls.Signature, error) {
		sharing, share, err := pc.shareOf(c, r.SharingName)
		if err != nil {
			return tbls.Signature{}, err
		}
		if !isPool && placeOf(sharing.Former, pc.key) < 0 {
			return tbls.Signature{}, errors.New("we prove a share only to the pool, and to its former members")
		}
		_, logged, err := pc.log.Find(sharing)
		if err != nil {
			return tbls.Signature{}, err
		}
		// A proof for a later epoch would outlive the share.
		if err := pc.checkPresent(r.Epoch); err != nil {
			return tbls.Signature{}, err
		}
		if !isPool {
			return pc.proofs.proveOnce(sharing, share, logged.Entry, r.Epoch), nil
		}
		return sharing.ProveShare(share, logged.Entry, r.Epoch), nil
	})
}

func (m *Manager) checkPresent(epoch duty.Epoch) error {
	present, _, err := m.epoch()
	if err == nil && epoch != present {
		return fmt.Errorf("by our clock this is epoch %d, and not %d", present, epoch)
	}
	return err
}

// handOver serves the Handover step, in which we are a former member. We promise that our old share signs only under
// the watermark. The limit is enforced and saved before the promise is signed.
func (pc *poolConnection) handOver(requests []keyapi.HandoverRequest) ([]manifest.Handover, []error) {
	pc.handing.noteJudging(requests, 1)
	defer pc.handing.noteJudging(requests, -1)
	return pc.handOverBeside(requests, make([][]manifest.Handover, len(requests)))
}

// handOverBeside is handOver for requests that come with the handovers of others, which the caller has verified.
func (pc *poolConnection) handOverBeside(
	requests []keyapi.HandoverRequest, others [][]manifest.Handover,
) ([]manifest.Handover, []error) {
	// The margin goes by when a request came. Or slow members would refuse what a quick one has accepted at the same time.
	refusals := make([]error, len(requests))
	var inTime []int
	for i := range requests {
		if refusals[i] = pc.checkMargin(&requests[i], len(others[i])); refusals[i] == nil {
			inTime = append(inTime, i)
		}
	}
	inParallel(pc.Manager, inTime, func(i int) (none keyapi.None, _ error) {
		refusals[i] = pc.checkHandoverRequest(&requests[i])
		return none, nil
	})
	handovers := make([]manifest.Handover, len(requests))
	judge := pc.newJudge()
	if slices.Contains(refusals, nil) {
		judge.prepare() // before the share database is locked
		refuseAll(refusals, pc.awaitWitnesses())
	}
	pc.updateEach(refusals, func(c *sharedb.Contents, i int) error {
		r := &requests[i]
		if err := pc.checkPresent(r.Epoch); err != nil {
			return fmt.Errorf("its proofs are stale: %w", err)
		}
		return judge.accept(c, handover{next: &r.Sharing, previous: r.Previous, watermark: r.Watermark})
	})
	for i, r := range requests {
		if refusals[i] != nil {
			continue
		}
		pc.Log.Info("we hand a validator over", "pool", pc.log.Definition.Name, "key", r.Sharing.PublicKey,
			"generation", r.Sharing.Generation, "members", pc.namesOf(r.Sharing.Members), "epoch", r.Watermark.Target)
		handovers[i] = r.Sharing.SignHandover(pc.self.ID, pc.identity, r.Watermark)
		pc.keepOpen(&r, handovers[i], others[i])
	}
	return handovers, refusals
}

// awaitWitnesses is rule 12. An old disk may have an entry that a takeover has dropped, and lack the limit by which we
// have handed over to other members since.
func (pc *poolConnection) awaitWitnesses() error {
	for end := time.Now().Add(longestStart); ; time.Sleep(startPause) {
		switch heard := pc.HeardLog(pc.pool); {
		case heard != nil && heard.Takeover != pc.log.Takeover:
			return errors.New("a takeover has come since the request")
		case heard != nil:
			return nil
		case time.Now().After(end):
			return pc.WhyUnheard(pc.pool)
		}
	}
}

// rehearseStops serves the RehearseStop step. A stop has no dealing, in which we would have refused its watermark.
func (pc *poolConnection) rehearseStops(requests []keyapi.HandoverRequest) ([]keyapi.None, []error) {
	c := pc.ShareDB.Contents()
	judge := pc.newJudge()
	refusals := make([]error, len(requests))
	for i := range requests {
		r := &requests[i]
		refusals[i] = pc.checkOpenStop(&r.Sharing)
		// An earlier command would bring no proof for rule 16, and stop only the members of its own release.
		// This proof is for the zero watermark, under which nobody hands over.
		if refusals[i] == nil && !r.Sharing.IsStopProved(duty.Watermark{}, r.Owner) {
			refusals[i] = errors.New("a stop needs its owner's proof: run `splitkey pool stop` of this release, with the keystore")
		}
		if refusals[i] == nil {
			refusals[i] = judge.check(c, handover{next: &r.Sharing, previous: r.Previous, watermark: r.Watermark})
		}
	}
	return make([]keyapi.None, len(requests)), refusals
}

// checkOpenStop fails unless a sharing is that of a stop which is open in our log.
func (pc *poolConnection) checkOpenStop(sharing *manifest.Sharing) error {
	v := pc.log.Validators[sharing.Ticket]
	if v == nil || !v.Stopping() {
		return errors.New("the pool's log has no open stop of it")
	}
	logged, err := pc.log.StopSharing(v)
	if err == nil && logged.Digest() != sharing.Digest() {
		return errors.New("this is not the stop that the pool's log has open")
	}
	return err
}

// knowsItsSuccessors is rule 14. It is false if we may have handed over on another branch, and lost that limit.
func (pc *poolConnection) knowsItsSuccessors(next *manifest.Sharing) bool {
	c := pc.ShareDB.Contents()
	if limit, _ := c.Limit(sharedb.NameBefore(next)); limit.Successors != (manifest.Digest{}) {
		return true
	}
	v, known := pc.validator(c, next.PublicKey)
	return known && v.Latest(next.Generation-1) != nil && pc.Cleared != nil && pc.Cleared(new(c.Describe(v, next.Generation-1)))
}

// checkOrdered is rule 15, for a sharing that our log has.
func (pc *poolConnection) checkOrdered(next *manifest.Sharing) error {
	switch {
	case pc.log.IsOrdered(pc.log.Validators[next.Ticket], next.Generation):
		return nil
	case next.IsStop():
		return errors.New("its owner's proof is from before a takeover: run `splitkey pool stop` with the keystore")
	case !pc.knowsItsSuccessors(next):
		return poollog.ErrNotOrdered
	}
	return nil
}

// checkHandoverRequest checks all that needs neither our beacon node nor our clock.
func (pc *poolConnection) checkHandoverRequest(r *keyapi.HandoverRequest) error {
	generation, logged, err := pc.log.Find(&r.Sharing)
	if err != nil {
		return err
	}
	if !slices.Contains(r.Sharing.Former, pc.self.Member()) {
		return errors.New("we are none of its former members")
	}
	if pc.noCommand && (generation.Returned || generation.Takeover != pc.log.Takeover) && !pc.knowsItsSuccessors(&r.Sharing) {
		return errors.New("it is from before a takeover, and we are not cleared, so only a command can finish it")
	}
	if err := pc.checkOrdered(&r.Sharing); err != nil {
		return err
	}
	// Rule 2: an entry names the watermark.
	if !slices.Contains(logged.Watermarks, r.Watermark) {
		return errors.New("the pool's log does not have this watermark")
	}
	// Rule 16: a stop has no new members, so its owner proves that the key is kept. The mandate's proof may be old.
	if r.Sharing.IsStop() {
		if !r.Sharing.IsStopProved(r.Watermark, r.Owner) {
			return errors.New("a stop needs its owner's proof for this watermark: " +
				"run `splitkey pool stop` of this release, with the keystore")
		}
		return nil
	}
	// Rule 4: 2f+1 new members have proved their shares.
	proved := r.Sharing.CountProofs(r.Proofs, logged.Entry, r.Epoch)
	if len(r.Sharing.Shares) != len(r.Sharing.Members) || proved < r.Sharing.Members.Threshold() {
		return fmt.Errorf("only %d of its %d new members have proved their shares", proved, len(r.Sharing.Members))
	}
	// A thief of the hot key can log made-up share keys, and sign proofs with them. Only the members can sign receipts.
	return r.Sharing.CheckReceipts(r.Receipts)
}
