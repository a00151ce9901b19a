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

// mostDelay is how many epochs a release may put a handover off. A liar's could otherwise do so for ever.
const mostDelay = 2

// handover returns the floor to ask for: the first epoch that starts after the members can have heard of it.
// Its source is the highest that the former members will need, which the chain has reached by then if it goes on as it is.
func (t *talk) handover(now moment, validators int) duty.Watermark {
	slots := duty.Slot(t.timeFor(validators)/now.SlotLength) + 2
	epoch := now.EpochOf(now.slot+slots) + 1
	watermark := duty.Watermark{Source: now.justified, Target: epoch, Slot: now.FirstSlot(epoch)}
	if now.justified+1 >= now.epoch() {
		watermark.Source = max(watermark.Source, max(epoch, 2)-2)
	}
	return watermark
}

// release has a threshold of former members promise to stop, and makes each heir's certificate from that.
func (t *talk) release(jobs []*job) {
	now, err := t.now(t.ctx)
	if t.guardian == nil {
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
	asked := t.handover(now, most)
	delay := func(r manifest.Handover) uint64 { // in epochs, beyond what was asked
		c := r.SigningLimit.Max(asked)
		return max(uint64(c.Source-asked.Source), uint64(c.Target-asked.Target), uint64(now.EpochOf(c.Slot)-asked.Target))
	}
	canvass(t, keyapi.Handover, jobs, func(j *job, ask asker[keyapi.HandoverRequest, manifest.Handover]) {
		for _, m := range j.PendingReshare.Sharing.Former {
			ask(m.ID, keyapi.HandoverRequest{PendingReshare: *j.PendingReshare, SigningLimit: asked}, func(r manifest.Handover, err error) {
				switch {
				case err != nil:
					j.blame(m.ID, err)
				case r.From != m.ID || !m.Identity.Signed(r.Digest(j.PendingReshare.Sharing.Digest()), r.Signature):
					j.blame(m.ID, errors.New("it did not sign its release"))
				case delay(r) > mostDelay:
					j.blame(m.ID, fmt.Errorf("it will not stop before epoch %d, source %d; its clock may be wrong, or it is behind its fence", r.SigningLimit.Target, r.SigningLimit.Source))
				default:
					*handovers[j] = append(*handovers[j], r)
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
		for _, r := range c.Handovers {
			c.LowWatermark = c.LowWatermark.Max(r.SigningLimit)
		}
		c.Seal(t.key, t.guardian)
		j.certify(c)
	})
}

// commit hands out the certificates, and puts together the deposits that are due.
func (t *talk) commit(jobs []*job) {
	answers := map[*job][]keyapi.Committed{}
	canvass(t, keyapi.Commit, jobs, func(j *job, ask asker[manifest.Certificate, keyapi.Committed]) {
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
				ask(m.ID, *c, ignore) // the status shows whether it has erased its share
			}
		}
	})
	fanout.Cores(len(jobs), func(i int) { jobs[i].err = t.confirm(jobs[i], answers[jobs[i]]) })
}

// confirm puts a certificate in force if enough members hold its shares, by their answers in order of place.
func (t *talk) confirm(j *job, answers []keyapi.Committed) error {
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
	signature, err := j.combine(c.Deposit().SigningRoot(t.definition.Network.GenesisForkVersion), partials)
	j.Deposit = signature
	return err
}

// combine returns the validator's checked signature from its members' partials, by place, and blames those that are false.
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
	// Only now is each partial worth a pairing of its own.
	signature, bad := shares.Recover(digest, nil, partials)
	for _, x := range bad {
		j.blame(c.Members[x-1].ID, errors.New("its partial signature is false"))
	}
	if signature == nil {
		return tbls.Signature{}, errors.New("too few of its members signed")
	}
	return *signature, nil
}
