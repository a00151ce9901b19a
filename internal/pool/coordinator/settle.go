package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// mostDelay is how many epochs later than asked a former member's signing limit may be. Without this bound, a Byzantine
// member could postpone the new committee's start for ever.
const mostDelay = 2

// limitToRequest returns the signing limit to propose to the former members, of which the busiest has so many
// validators. The target is the first epoch that starts after they can all have answered. The source is the highest that
// they will need before then. If the chain keeps finalising, it will have justified that source when the new members
// begin.
func (conns *connections) limitToRequest(now chainState, validators int) duty.Watermark {
	slots := duty.Slot(conns.timeFor(validators)/now.SlotLength) + 2
	epoch := now.EpochOf(now.slot+slots) + 1
	watermark := duty.Watermark{Source: now.justified, Target: epoch, Slot: now.FirstSlot(epoch)}
	if now.justified+1 >= now.epoch() {
		watermark.Source = max(watermark.Source, max(epoch, 2)-2)
	}
	return watermark
}

// collectHandovers is the Handover step. It asks the former members of each pending reshare to accept a signing limit.
// From a threshold of their handovers, those with the earliest limits, it makes and signs the certificate.
func (conns *connections) collectHandovers(jobs []*job) {
	now, err := conns.now(conns.ctx)
	if conns.guardian == nil {
		err = errNoGuardian
	}
	if err != nil {
		for _, j := range jobs {
			j.err = err
		}
		return
	}
	seats := map[cluster.OperatorID]int{}
	handovers, most := map[*job]*[]manifest.Handover{}, 0
	for _, j := range jobs {
		handovers[j] = new([]manifest.Handover)
		for _, m := range j.PendingReshare.Sharing.Former {
			seats[m.ID]++
			most = max(most, seats[m.ID])
		}
	}
	asked := conns.limitToRequest(now, most)
	delay := func(handover manifest.Handover) uint64 { // how many epochs later than asked the limit is
		c := handover.SigningLimit.Max(asked)
		return max(uint64(c.Source-asked.Source), uint64(c.Target-asked.Target), uint64(now.EpochOf(c.Slot)-asked.Target))
	}
	askAll(conns, keyapi.Handover, jobs, func(j *job, ask asker[keyapi.HandoverRequest, manifest.Handover]) {
		for _, m := range j.PendingReshare.Sharing.Former {
			ask(m.ID, keyapi.HandoverRequest{PendingReshare: *j.PendingReshare, SigningLimit: asked}, func(handover manifest.Handover, err error) {
				switch {
				case err != nil:
					j.blame(m.ID, err)
				case handover.From != m.ID || !m.Identity.Signed(handover.Digest(j.PendingReshare.Sharing.Digest()), handover.Signature):
					j.blame(m.ID, errors.New("it did not sign its release"))
				case delay(handover) > mostDelay:
					j.blame(m.ID, fmt.Errorf("it will not stop before epoch %d, source %d; its clock may be wrong, or it is behind its fence", handover.SigningLimit.Target, handover.SigningLimit.Source))
				default:
					*handovers[j] = append(*handovers[j], handover)
				}
			})
		}
	})
	fanout.Cores(len(jobs), func(i int) {
		j := jobs[i]
		got, needed := *handovers[j], j.PendingReshare.Sharing.Former.Threshold()
		if len(got) < needed {
			j.err = fmt.Errorf("too few of its present members released it, and those that did stop signing in epoch %d or before: run this again soon", asked.Target)
			return
		}
		slices.SortStableFunc(got, func(a, b manifest.Handover) int {
			return cmp.Or(cmp.Compare(delay(a), delay(b)), cmp.Compare(a.SigningLimit.Slot, b.SigningLimit.Slot))
		})
		c := &manifest.Certificate{Sharing: j.PendingReshare.Sharing, Receipts: j.PendingReshare.Receipts, Handovers: got[:needed]}
		for _, handover := range c.Handovers {
			c.LowWatermark = c.LowWatermark.Max(handover.SigningLimit)
		}
		c.Sign(conns.key, conns.guardian)
		j.certify(c)
	})
}

// commit is the Commit step. It sends each certificate to its members and former members, and combines the deposit
// signatures that are still missing.
func (conns *connections) commit(jobs []*job) {
	answers := map[*job][]keyapi.Committed{}
	askAll(conns, keyapi.Commit, jobs, func(j *job, ask asker[manifest.Certificate, keyapi.Committed]) {
		c := j.Certificate
		got := make([]keyapi.Committed, len(c.Members))
		answers[j] = got
		for place, m := range c.Members {
			ask(m.ID, *c, func(a keyapi.Committed, err error) {
				if err == nil && !a.Holds {
					err = errors.New("it holds no share")
				}
				if got[place] = a; err != nil {
					j.blame(m.ID, err)
				}
			})
		}
		for _, m := range c.Former {
			if !slices.Contains(c.Members, m) {
				ask(m.ID, *c, ignore) // a later survey shows whether this former member has erased its share
			}
		}
	})
	fanout.Cores(len(jobs), func(i int) { jobs[i].err = conns.confirm(jobs[i], answers[jobs[i]]) })
}

// confirm marks a certificate as in force if enough members hold their shares: all for generation 0, and a threshold
// after a resharing. The answers are by place. If the validator lacks its deposit, confirm also combines the deposit's
// signature.
func (conns *connections) confirm(j *job, answers []keyapi.Committed) error {
	c, holders, partials := j.Certificate, 0, make([][]byte, len(answers))
	for place, a := range answers {
		if partials[place] = a.Deposit; a.Holds {
			holders++
		}
	}
	if holders < c.Members.Threshold() || holders < len(c.Members) && c.Generation == 0 {
		return errors.New("not all of its members have confirmed that they hold a share")
	}
	j.InForce = true
	if !j.lacksDeposit() {
		return nil
	}
	if holders < len(c.Members) {
		return errors.New("it has no deposit yet, and gets none until every member holds a share: bring them back, and run `splitkey pool refresh`")
	}
	signature, err := j.combine(c.Deposit().SigningRoot(conns.definition.Network.GenesisForkVersion), partials)
	j.Deposit = signature
	return err
}

// combine makes the validator's signature from its members' partial signatures, which are by place, and verifies it. If
// the first try fails, combine blames the members whose partials are invalid.
func (j *job) combine(root duty.Root, encoded [][]byte) (tbls.Signature, error) {
	c, digest := j.Certificate, tbls.Hash(root[:])
	var partials []tbls.Partial
	for place, b := range encoded {
		if len(b) == len(tbls.Point{}) {
			partials = append(partials, tbls.Partial{X: place + 1, Point: tbls.Point(b)})
		}
	}
	shares := tbls.PublicShares{Key: c.PublicKey, Shares: c.Shares, Threshold: c.Members.Threshold()}
	if signature, _ := shares.Recover(digest, partials, nil); signature != nil {
		return *signature, nil
	}
	// Checking each partial costs a pairing, so it is done only after the combination has failed.
	signature, bad := shares.Recover(digest, nil, partials)
	for _, x := range bad {
		j.blame(c.Members[x-1].ID, errors.New("its partial signature is false"))
	}
	if signature == nil {
		return tbls.Signature{}, errors.New("too few of its members signed")
	}
	return *signature, nil
}
