// Package doppelganger keeps an imported key from signing until the chain has shown that the key runs nowhere else.
//
// Each import has a check of its own, which begins when sharedb.Contents.Learn stores the import's certificate. Until the
// check has passed, sharedb.Contents.InService keeps that generation from the signer. A [Checker] asks the beacon node.
// A member that was down during the check takes the word of other members instead: see [Verdicts].
// Without those it reads the epochs that it has missed from the chain: see [Gaps].
//
// # The rules
//
//   - A check passes only once the member has read the log of each pool that it serves, in this epoch or the last. It waits
//     while a later import of the key is ordered, or another of those pools has the key.
//   - The check's first two epochs must be quiet, as well as the last two. A member that missed the first reads them from the
//     chain's rewards, and waits if no node has those.
//   - A member that missed any epoch passes the key by itself only if the rewards show that epoch as quiet, and no other
//     member says that the key was live then.
//   - A vote that may be the committee's own is no sighting if the member has the verdicts that would end its check, or gets
//     them within five slots. Once it has reported such a vote, it passes the key only after 2f+1 others have.
//   - A pass of an earlier release is taken back if a member reports a sighting, and the chain has a vote in the first two epochs.
//   - A member that has missed the check takes the word of f+1 others, or of 2f+1 where an earlier release has passed the key.
//     Such a pass counts in full once its member has upgraded, and has heard that 2f others have passed too.
//   - The member then signs no lower source than they do, but that bound is at most the fourth epoch before the present.
//     It is that epoch unless f+1 of them have passed on this release. So `pool import` deals no key to a committee with
//     more than f members on an earlier release.
package doppelganger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// BeaconNode is what a Checker asks of a beacon node. A *beacon.Client is one.
type BeaconNode interface {
	Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error)
	// Liveness leaves out each validator of which the node cannot tell yet.
	Liveness(context.Context, duty.Epoch, []duty.ValidatorIndex) (map[duty.ValidatorIndex]bool, error)
	Rewards(context.Context, duty.Epoch, []duty.ValidatorIndex) ([]beacon.Reward, error)
}

// ShareDB is what this package asks of a share database. A *sharedb.DB is one.
type ShareDB interface {
	Contents() *sharedb.Contents
	Update(func(*sharedb.Contents) bool) error
}

// Checker runs the checks of one share database. Its exported fields must be set.
type Checker struct {
	ShareDB ShareDB
	Node    BeaconNode
	MayPass Gate
	Peers   *Sightings // or nil
	Gaps    *Gaps      // or nil
	Chain   *duty.Chain
	Now     func() time.Time
	Log     *slog.Logger

	epoch        duty.Epoch // of the last poll
	startedIn    duty.Epoch // of the process's start
	observations map[tbls.PublicKey]observation
}

// subject is what an observation is about. If any of it changes, the count of quiet epochs begins again.
type subject struct {
	sharing manifest.Digest
	check   sharedb.DoppelgangerCheck
	index   duty.ValidatorIndex
}

// observation is what this process has seen of one key during its check. An epoch is quiet if the chain shows no
// activity of the validator in it. Observations are not saved, so a restart begins the count again.
type observation struct {
	subject
	askAt      duty.Epoch // from when we next ask whether the validator has duties
	active     bool       // it has duties. With none, it is quiet wherever its key runs
	idleUntil  duty.Epoch // it had no duties before this epoch
	began      duty.Epoch // the first epoch that was observed
	from       duty.Epoch // the first of the quiet epochs in a row
	until      duty.Epoch // the epoch after the last of them
	opening    span       // those of the check's first epochs that we do not know as quiet yet
	sinceStart span       // likewise, the epochs after our start in which the check had yet to begin
	startedIn  duty.Epoch // as in Checker
	later      duty.Epoch // the first epoch after the opening that we do not know as quiet
	votedLater bool       // the chain has a vote of that epoch
	warned     bool       // we have said why the check cannot pass
	ownFrom    duty.Epoch // the check's OwnFrom, or later if the validator's duties began late
	doubted    duty.Epoch // of a vote since our start that may be our committee's
	doubtedAt  time.Time  // when we saw that vote, or zero
}

// mayBeOurOwn reports whether a vote may be our own committee's, from before we began to observe. That happens if the
// members are back from backups that were made during the check. A real doppelganger shows again in the next epoch.
// No vote from after our start is such a one, however late the check begins.
func (o observation) mayBeOurOwn(liveIn duty.Epoch) bool {
	return liveIn == o.began && liveIn >= o.ownFrom && liveIn <= o.startedIn
}

// liveIn returns the verdict on a key that has run elsewhere in an epoch.
func (o observation) liveIn(epoch duty.Epoch) sharedb.DoppelgangerCheck {
	return sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: epoch, OwnFrom: o.ownFrom}
}

// sight notes a vote, and reports whether it is a sighting at once. Otherwise the other members may yet explain it, and
// only their verdicts can pass the key.
func (c *Checker) sight(key tbls.PublicKey, epoch duty.Epoch) bool {
	seen := c.observations[key]
	if epoch < seen.ownFrom || c.Peers == nil {
		return true
	}
	if seen.doubtedAt.IsZero() {
		seen.doubted, seen.doubtedAt = epoch, time.Now()
		c.observations[key] = seen
	}
	return false
}

// settleDoubts takes each vote for a sighting that the other members have not explained in time.
func (c *Checker) settleDoubts(ctx context.Context) error {
	const slotsForVerdicts = 5 // we ask for them in every fourth
	verdicts, contents := map[tbls.PublicKey]sharedb.DoppelgangerCheck{}, c.ShareDB.Contents()
	for key, seen := range c.observations {
		if seen.doubtedAt.IsZero() || time.Since(seen.doubtedAt) < slotsForVerdicts*c.Chain.SlotLength {
			continue
		}
		if v, known := contents.Validators.Find(key); known && !c.Peers.havePassed(v.Current()) {
			verdicts[key] = seen.liveIn(seen.doubted)
		}
	}
	return c.conclude(ctx, verdicts)
}

// quietIn counts one more quiet epoch. If we did not observe the epoch before, the count starts again.
func (o observation) quietIn(epoch duty.Epoch) observation {
	if epoch > o.until {
		o.from = epoch
	}
	o.until = max(o.until, epoch+1)
	o.opening = o.opening.without(span{o.from, o.until})
	o.later = span{from: o.later}.without(span{o.from, o.until}).from
	return o
}

func (o observation) isLongQuiet() bool { return o.until-o.from >= sharedb.DoppelgangerEpochs }

// checkAgainst fails if a peer has seen the key live in an epoch of the check that we have missed.
func (o observation) checkAgainst(sightings []duty.Epoch) error {
	for _, liveIn := range sightings {
		if max(o.check.Epoch, o.idleUntil) <= liveIn && liveIn < o.from {
			return fmt.Errorf("another member saw it live elsewhere in epoch %d, so its pool must import it again", liveIn)
		}
	}
	return nil
}

// Poll takes every open check as far as it can go. The caller has seen that the beacon node is in this epoch, since a
// clock that runs ahead would take a future epoch for a quiet one. It calls in every slot, because votes can reach the
// chain late.
func (c *Checker) Poll(ctx context.Context, startedIn, now duty.Epoch) error {
	c.epoch, c.startedIn = now, startedIn
	observations := map[tbls.PublicKey]observation{}
	var inactive []tbls.PublicKey
	for key, v := range c.ShareDB.Contents().Validators.Scan {
		if !v.IsChecking() {
			continue
		}
		seen := c.observations[key]
		if !v.Indexed { // the index may come back as it was
			observations[key] = seen
			continue
		}
		if of := subjectOf(v); seen.subject != of {
			seen = observation{subject: of}
		}
		if !seen.active && seen.askAt <= now {
			inactive = append(inactive, key)
		}
		observations[key] = seen
	}
	c.observations = observations
	err := errors.Join(c.begin(ctx, inactive), c.readOpenings(ctx), c.observe(ctx), c.settleDoubts(ctx))
	c.Gaps.note(c.observations)
	return err
}

func subjectOf(v sharedb.ValidatorShares) subject {
	return subject{v.Current().Digest(), v.Current().Doppelganger, v.Index}
}

// begin starts the count of quiet epochs for each of these validators that has duties by now.
func (c *Checker) begin(ctx context.Context, keys []tbls.PublicKey) error {
	found, err := c.confirmIndices(ctx, keys)
	if err != nil {
		return err
	}
	for _, key := range keys {
		seen := c.observations[key]
		seen.askAt = c.epoch + 1
		if found[key].Status.Active() {
			first := max(c.epoch, seen.check.Epoch)
			seen.active, seen.began, seen.from, seen.until = true, first, first, first
			active := max(min(found[key].Activation, c.epoch), seen.idleUntil)
			seen.opening, seen.ownFrom = openingOf(seen.check, active), firstOwnVote(seen.check, active)
			seen.later = max(seen.opening.from, seen.opening.until)
			seen.startedIn, seen.sinceStart = c.startedIn, span{max(seen.later, c.startedIn+1), first}
		} else {
			seen.idleUntil = c.epoch + 1
		}
		c.observations[key] = seen
	}
	return nil
}

// observe asks which validators were live in the previous epoch, the latest one that is complete. We do not sign with
// those keys yet, so a live validator must be running elsewhere.
func (c *Checker) observe(ctx context.Context) error {
	last := max(c.epoch, 1) - 1
	var keys []tbls.PublicKey
	var indices []duty.ValidatorIndex
	for key, seen := range c.observations {
		if seen.active && seen.from < c.epoch {
			keys = append(keys, key)
			indices = append(indices, seen.index)
		}
	}
	if len(indices) == 0 {
		return nil
	}
	live, err := c.Node.Liveness(ctx, last, indices)
	if err != nil {
		_, lookUpErr := c.confirmIndices(ctx, keys) // the node may have refused an index that is nobody's
		return cmp.Or(err, lookUpErr)
	}
	verdicts := map[tbls.PublicKey]sharedb.DoppelgangerCheck{}
	var untold error
	for i, key := range keys {
		isLive, told := live[indices[i]]
		if !told {
			untold = c.whyUntold()
		} else if verdict, reached := c.count(key, last, isLive); reached {
			verdicts[key] = verdict
		}
	}
	return errors.Join(c.conclude(ctx, verdicts), untold)
}

// conclude saves some verdicts. They are for good, so the index behind each is looked up again.
func (c *Checker) conclude(ctx context.Context, verdicts map[tbls.PublicKey]sharedb.DoppelgangerCheck) error {
	confirmed, err := c.confirmIndices(ctx, slices.Collect(maps.Keys(verdicts)))
	if err != nil {
		return err
	}
	maps.DeleteFunc(verdicts, func(key tbls.PublicKey, _ sharedb.DoppelgangerCheck) bool {
		_, stands := confirmed[key]
		return !stands
	})
	return c.save(verdicts)
}

// count notes whether a validator was live in an epoch, and returns the verdict that follows, if any.
func (c *Checker) count(key tbls.PublicKey, epoch duty.Epoch, isLive bool) (_ sharedb.DoppelgangerCheck, reached bool) {
	seen := c.observations[key]
	switch {
	case isLive && seen.mayBeOurOwn(epoch):
		seen.from, seen.until = epoch+1, epoch+1
	case isLive:
		return seen.liveIn(epoch), c.sight(key, epoch)
	default:
		seen = seen.quietIn(epoch)
	}
	if v, known := c.ShareDB.Contents().Validators.Find(key); known && seen.isLongQuiet() && seen.doubtedAt.IsZero() {
		err := cmp.Or(c.MayPass.check(v.Current()), seen.checkAgainst(c.Peers.of(v.Current())), seen.checkOpening(), seen.checkLater())
		reached = err == nil
		if err != nil && !seen.warned {
			seen.warned = true
			c.Log.Warn("an imported key has been quiet, and still waits", "key", key, "why", err)
		}
	}
	c.observations[key] = seen
	return sharedb.Passed, reached
}

// whyUntold explains why no node can call the previous epoch quiet. Early in an epoch that is no trouble yet.
func (c *Checker) whyUntold() error {
	slot, _ := c.Chain.SlotAt(c.Now())
	if slot < (c.Chain.FirstSlot(c.epoch)+c.Chain.FirstSlot(c.epoch+1))/2 {
		return nil
	}
	return fmt.Errorf("the doppelganger check waits, since no beacon node that answers liveness requests has a block "+
		"of epoch %d: see that each has peers", c.epoch)
}

// confirmIndices looks up keys that are under observation, and returns those that have the observed index. For any other
// we have observed another validator. So its index is forgotten, and its check begins anew.
func (c *Checker) confirmIndices(
	ctx context.Context, keys []tbls.PublicKey,
) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	found, err := c.Node.Validators(ctx, keys)
	if err != nil {
		return nil, err
	}
	confirmed := map[tbls.PublicKey]beacon.ValidatorState{}
	var misnamed []tbls.PublicKey
	for _, key := range keys {
		if state, known := found[key]; known && state.Index == c.observations[key].index {
			confirmed[key] = state
		} else {
			misnamed = append(misnamed, key)
			c.observations[key] = observation{subject: c.observations[key].subject}
		}
	}
	if len(misnamed) == 0 {
		return confirmed, nil
	}
	return confirmed, c.ShareDB.Update(func(contents *sharedb.Contents) bool { return contents.ForgetIndices(misnamed) })
}

func (c *Checker) save(verdicts map[tbls.PublicKey]sharedb.DoppelgangerCheck) error {
	if len(verdicts) == 0 {
		return nil
	}
	err := c.ShareDB.Update(func(contents *sharedb.Contents) bool {
		for key, verdict := range verdicts {
			// Meanwhile the key may have been erased, passed by its peers' word, or imported again.
			if v, known := contents.Validators.Find(key); !known || subjectOf(v) != c.observations[key].subject {
				delete(verdicts, key)
				continue
			}
			contents.Change(key, func(v *sharedb.ValidatorShares) { v.Current().SetCheck(verdict) })
		}
		return len(verdicts) > 0
	})
	if err != nil {
		return err
	}
	for key, verdict := range verdicts {
		if verdict.Passed() {
			c.Log.Info("an imported key has passed its doppelganger check, and may sign", "key", key)
		} else {
			logDetection(c.Log, key, verdict)
		}
	}
	return nil
}

func logDetection(log *slog.Logger, key tbls.PublicKey, check sharedb.DoppelgangerCheck) {
	log.Error("DOPPELGANGER DETECTED: an imported key is signing elsewhere, so we will not sign with it: "+
		"stop its old client, and have the pool import it again",
		"key", key, "epoch", check.Epoch)
}
