package handover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// An operator that has just started needs a second or so to read its beacon nodes' clocks.
const (
	longestStart = 3 * time.Second
	startPause   = 20 * time.Millisecond
)

// Judge decides whether our clock, our beacon node and our vault allow the next epoch's watermark as a signing limit.
// It asks the node once, so it is for one batch of validators.
type Judge struct {
	env       keyenv.Env
	prepared  bool
	epoch     duty.Epoch // in which it began to prepare
	watermark duty.Watermark
	unable    error // the host may take a second to fail, so the first failure answers for the rest
}

// NewJudge returns a Judge for the present moment.
func (a *Agent) NewJudge() *Judge { return &Judge{env: a.Env} }

// prepare asks our beacon node where the chain stands. It may take seconds.
func (j *Judge) prepare() {
	if !j.prepared {
		j.prepared = true
		j.epoch, _, _ = j.env.Epoch()
		j.watermark, j.unable = j.nextWatermark()
	}
}

func (j *Judge) nextWatermark() (none duty.Watermark, _ error) {
	host := j.env.Host
	for end := time.Now().Add(longestStart); !host.Placed() && time.Now().Before(end); {
		time.Sleep(startPause)
	}
	if !host.Placed() {
		return none, recovery.ErrUnplaced
	}
	host.ExpectHandovers()
	epoch, source, err := host.NodeSource()
	if err != nil {
		// The node's host, or what it has said, may hold a secret.
		j.env.Log.Warn("we hand nothing over, since our beacon node gives no present source", "error", err)
		return none, errors.New("our beacon node cannot tell us the present source; our own log says why")
	}
	if err := j.env.CheckPresent(epoch); err != nil {
		return none, fmt.Errorf("our clock and our beacon node's disagree: %w", err)
	}
	// A low watermark never comes down, so the new members could not sign over one whose source is not justified.
	watermark := manifest.WatermarkOf(epoch+1, host.Chain().SlotsPerEpoch)
	if source < watermark.Source {
		return none, fmt.Errorf("our beacon node has justified only epoch %d, and a handover needs epoch %d",
			source, watermark.Source)
	}
	return watermark, nil
}

// Rehearse returns why we would not hand a validator's newest generation over now. It changes nothing.
func (j *Judge) Rehearse(log *poolstate.State, name keyapi.GenerationName) error {
	err := j.rehearse(log, name)
	if now, _, _ := j.env.Epoch(); err != nil && j.prepared && now != j.epoch {
		// The batch has outlasted its epoch, and so its watermark. That says nothing against a handover.
		j.prepared = false
		return j.rehearse(log, name)
	}
	return err
}

func (j *Judge) rehearse(log *poolstate.State, name keyapi.GenerationName) error {
	c := j.env.ShareDB.Contents()
	v := log.Validator(name.ValidatorID)
	if v.Newest() == nil || name.Generation != v.NextGeneration()-1 {
		return errors.New("that is not its newest generation in our log")
	}
	if !slices.Contains(v.Newest().Members, c.Record.ID) {
		return errors.New("we are none of its members")
	}
	if err := j.env.CheckFinalises(log.Pool); err != nil {
		return err
	}
	if h := c.IzarKeyOf(log.Pool, v); h != nil && v.Open != nil {
		if err := h.Certificate.CheckMove(log, v, v.Open.Members); err != nil {
			return err
		}
	}
	// A second import brings a history of its own, which we cannot know yet. It is the cure for a history that the log lacks.
	if held, _ := c.Of(log.Pool, v.PublicKey); v.Open == nil || v.Open.Kind != poolstate.Import {
		// A switch that lands now is handed over only for its first epoch, which covers a generation that has yet to begin.
		earliest := log.Watermark(log.EpochAt(j.env.Host.Now()) + poolstate.Lead)
		if err := j.checkFloors(held, v.NextGeneration(), earliest.Max(v.History())); err != nil {
			return err
		}
	}
	ending := sharedb.GenerationName{Pool: log.Pool, PublicKey: v.PublicKey, Generation: name.Generation}
	if err := j.decide(c, ending, manifest.Digest{}, j.env.Host.CheckSigningLimit); !errors.Is(err, slashing.ErrSealed) {
		return err
	}
	return nil // a seal ends with its epoch, long before a new switch is due
}

// accept ends a generation at the watermark of the epoch after now, and reports whether the vault has changed.
func (j *Judge) accept(c *sharedb.Contents, s *finalSwitch, now duty.Epoch) (changed bool, _ error) {
	if j.prepare(); j.unable == nil && j.watermark.Target != now+1 {
		return false, errors.New("the epoch has ended")
	}
	allow := j.env.Host.SetSigningLimit
	v, known := c.Of(s.pool, s.key)
	if !known {
		// We have nothing in service to stop, and another pool may yet give us a share of this key.
		allow = j.env.Host.CheckSigningLimit
	}
	if err := j.checkFloors(v, s.Generation, s.logged.History); err != nil {
		return false, err
	}
	successor := s.logged.Sharing
	if limit, _ := c.Limit(s.ending()); s.logged.Record == 0 && limit.Successor == sharedb.OldSuccessors(s.members) {
		successor = limit.Successor // we have begun this handover with the earlier release
	}
	if err := j.decide(c, s.ending(), successor, allow); err != nil {
		return false, err
	}
	return c.End(s.ending(), j.watermark, s.logged.Sharing), nil
}

// checkFloors fails if a successor with this history could sign under one of our certificates. That takes a history which
// the pool's migration has left out or overruled.
func (j *Judge) checkFloors(v sharedb.ValidatorShares, successor uint32, history duty.Watermark) error {
	if j.prepare(); j.unable != nil {
		return j.unable
	}
	for i := range v.Generations {
		if held := &v.Generations[i]; held.Generation < successor && !j.watermark.Max(history).Covers(held.Floor()) {
			return fmt.Errorf("our certificate has a history that the log lacks, up to epoch %d", held.Floor().Target)
		}
	}
	return nil
}

// decide takes the digest of the successor, which is zero if that is yet to be dealt.
func (j *Judge) decide(
	c *sharedb.Contents, ending sharedb.GenerationName, successor manifest.Digest,
	allow func(*cluster.Validator, duty.Watermark) error,
) error {
	if j.prepare(); j.unable != nil {
		return j.unable
	}
	if err := checkRoomForLimit(c, ending); err != nil {
		return err
	}
	if limit, stored := c.Limit(ending); stored && !limit.Allows(successor) {
		return errors.New("we have handed it over to another sharing")
	}
	former := cluster.Validator{Pool: ending.Pool, PublicKey: ending.PublicKey}
	former.Generation = ending.Generation
	if v, known := c.Of(ending.Pool, ending.PublicKey); known && v.Latest(ending.Generation) != nil {
		former = c.Describe(v, ending.Generation)
	}
	// A stored limit is no excuse: another image of this operator may have lacked it, passed its start check, and signed on.
	err := allow(&former, j.watermark)
	if errors.Is(err, recovery.ErrUnplaced) {
		j.unable = err
	}
	return err
}

// mostBareLimits, times our capacity, is of how many of a pool's keys we store limits with no certificate.
const mostBareLimits = 3

// checkRoomForLimit bounds what a pool can make our vault hold.
func checkRoomForLimit(c *sharedb.Contents, ending sharedb.GenerationName) error {
	if c.Closed(ending) {
		return errors.New("we have seen many later generations of it, and so hand this one over to nobody")
	}
	if _, known := c.Of(ending.Pool, ending.PublicKey); known || c.HasLimitOf(ending.Pool, ending.PublicKey) {
		return nil
	}
	if bare := c.BareLimits(ending.Pool); bare/mostBareLimits >= c.Record.Capacity {
		return fmt.Errorf("we have never held it, and keep the limits of %d of this pool's keys that we do not hold: "+
			"let its other members hand it over, or have us raise the capacity", bare)
	}
	return nil
}
