package doppelganger

import (
	"context"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// Reviewer takes back a pass that an earlier release has given, if another member has seen the key live, and the chain has
// a vote in the check's opening. No release can have signed then, so the vote is another client's. The member's word only
// makes us look: a liar stops nothing. Its exported fields must be set.
type Reviewer struct {
	keyenv.Env
	Node  BeaconNode
	Peers *Sightings

	dueIn map[Verdict]duty.Epoch // when each disputed pass may be read again
}

// never is for a pass whose opening we have found quiet.
const never = ^duty.Epoch(0)

// Run reviews passes as they are disputed, until ctx ends. A member repeats its word for as long as it refuses the key.
func (r *Reviewer) Run(ctx context.Context) {
	for wait.ForSignal(ctx, r.Peers.onDispute()) {
		if err := r.Review(ctx); err != nil && ctx.Err() == nil {
			r.Log.Warn("another member has seen an imported key live elsewhere, and we cannot check that: "+
				"add a beacon node that keeps old states, and see that the key's old client is gone", "error", err)
		}
	}
}

// review is one disputed pass, with the epochs that are yet to be read.
type review struct {
	Verdict
	index  duty.ValidatorIndex
	unread span
}

// Review looks at each disputed pass, once in an epoch at most.
func (r *Reviewer) Review(ctx context.Context) error {
	now := r.Present()
	if !now.Known {
		return nil
	}
	const slotsForOldStates = 8
	ctx, cancel := context.WithTimeout(ctx, slotsForOldStates*r.Host.Chain().SlotLength)
	defer cancel()
	reviews, err := r.begin(ctx, now.Epoch)
	liveIn := map[Verdict]sharedb.DoppelgangerCheck{}
	for len(reviews) > 0 {
		epoch := reviews[0].unread.from
		asked := map[duty.ValidatorIndex]*review{}
		reviews = slices.DeleteFunc(reviews, func(one *review) bool {
			if one.unread.from == epoch {
				asked[one.index] = one
			}
			return one.unread.from == epoch
		})
		rewards, unread := r.Node.Rewards(ctx, epoch, slices.Sorted(maps.Keys(asked)))
		if unread != nil {
			err = unread
			continue
		}
		for _, reward := range rewards {
			one := asked[reward.Index]
			switch delete(asked, reward.Index); {
			case one == nil:
			case !showsNoVote(reward):
				liveIn[one.Verdict] = sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: epoch, OwnFrom: one.unread.until}
			case epoch+1 < one.unread.until:
				one.unread.from++
				reviews = append(reviews, one)
			default:
				r.dueIn[one.Verdict] = never
			}
		}
	}
	if len(liveIn) == 0 {
		return err
	}
	return r.refuse(liveIn)
}

// begin returns the reviews that are due.
func (r *Reviewer) begin(ctx context.Context, now duty.Epoch) (reviews []*review, _ error) {
	c, checks := r.ShareDB.Contents(), map[tbls.PublicKey]sharedb.DoppelgangerCheck{}
	if r.dueIn == nil {
		r.dueIn = map[Verdict]duty.Epoch{}
	}
	maps.DeleteFunc(r.dueIn, func(of Verdict, _ duty.Epoch) bool { return !of.canBeTakenBack(c) })
	for _, of := range r.Peers.takeDisputed() {
		if !of.canBeTakenBack(c) || r.dueIn[of] > now {
			continue
		}
		imported := c.Validators.Get(of.Key).Current()
		if log := r.Logs.Final(imported.Pool); log != nil {
			// An import from before genesis had no check.
			if logged := log.Validator(imported.ValidatorID).Generation(imported.Generation); logged != nil && logged.FirstEpoch > 0 {
				r.dueIn[of], checks[of.Key] = now+1, imported.EarliestCheck(logged.FirstEpoch)
			}
		}
	}
	if len(checks) == 0 {
		return nil, nil
	}
	found, err := r.Node.Validators(ctx, slices.Collect(maps.Keys(checks)))
	for key, state := range found {
		v := c.Validators.Get(key)
		if check, asked := checks[key]; asked && state.Status.Active() && v.Indexed && v.Index == state.Index {
			if opening := openingOf(check, state.Activation); !opening.isEmpty() && opening.until < now {
				reviews = append(reviews, &review{Verdict{key, v.Current().CheckName()}, state.Index, opening})
			}
		}
	}
	return reviews, err
}

func (r *Reviewer) refuse(liveIn map[Verdict]sharedb.DoppelgangerCheck) error {
	err := r.ShareDB.Update(func(c *sharedb.Contents) bool {
		maps.DeleteFunc(liveIn, func(of Verdict, _ sharedb.DoppelgangerCheck) bool { return !of.canBeTakenBack(c) })
		for of, check := range liveIn {
			c.Change(of.Key, func(v *sharedb.ValidatorShares) { v.Current().SetCheck(check) })
		}
		return len(liveIn) > 0
	})
	if err != nil {
		return err
	}
	for of, check := range liveIn {
		logDetection(r.Log, of.Key, check)
	}
	return nil
}
