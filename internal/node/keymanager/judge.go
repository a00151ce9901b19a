package keymanager

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// An operator that has just started needs a second or so to read its beacon nodes' clocks, and to hear the witnesses.
const (
	longestStart = 3 * time.Second
	startPause   = 20 * time.Millisecond
)

// judge decides, for the validators of one request, whether we may hand over at a watermark: rules 3 and 5.
type judge struct {
	pc       *poolConnection
	prepared bool
	epoch    duty.Epoch // the present one, by our clock and by our beacon node's
	source   duty.Epoch // what our node names for that epoch
	unable   error      // the host may take a second to fail, so the first failure answers for the rest
}

func (pc *poolConnection) newJudge() *judge { return &judge{pc: pc} }

// prepare asks our beacon node where the chain stands. It may take seconds.
func (j *judge) prepare() {
	if j.prepared {
		return
	}
	j.prepared = true
	host := j.pc.Host
	for end := time.Now().Add(longestStart); !host.Placed() && time.Now().Before(end); {
		time.Sleep(startPause)
	}
	if !host.Placed() {
		j.unable = recovery.ErrUnplaced
		return
	}
	host.ExpectHandovers()
	j.epoch, j.source, j.unable = host.NodeSource()
	if j.unable != nil {
		// The node's host, or what it has said, may hold a secret.
		j.pc.Log.Warn("we refuse a pool's request, since our beacon node gives no present source", "error", j.unable)
		j.unable = errors.New("our beacon node cannot tell us the present source; our own log says why")
		return
	}
	if err := j.pc.checkPresent(j.epoch); err != nil {
		j.unable = fmt.Errorf("our clock and our beacon node's disagree: %w", err)
	}
}

// handover is what a judge decides on.
type handover struct {
	next      *manifest.Sharing
	previous  *manifest.Certificate // the pool's, or nil
	watermark duty.Watermark
}

// check returns why we would not hand over. It changes nothing.
func (j *judge) check(c *sharedb.Contents, h handover) error {
	return j.decide(c, h, j.pc.Host.CheckSigningLimit)
}

// accept ends the former generation, or fails as check does.
func (j *judge) accept(c *sharedb.Contents, h handover) error {
	rule6 := j.pc.Host.SetSigningLimit
	if _, known := j.pc.validator(c, h.next.PublicKey); !known {
		// We have nothing in service to stop, and another pool may yet give us a share of this key.
		rule6 = j.pc.Host.CheckSigningLimit
	}
	if err := j.decide(c, h, rule6); err != nil {
		return err
	}
	c.End(sharedb.NameBefore(h.next), h.watermark, h.next.Members)
	return nil
}

func (j *judge) decide(c *sharedb.Contents, h handover, rule6 func(*cluster.Validator, duty.Watermark) error) error {
	next := h.next
	watermark := h.watermark
	j.prepare()
	if j.unable != nil {
		return j.unable
	}
	if err := j.checkAgainstChain(watermark); err != nil {
		return err
	}
	// Rule 16: the owner's proof names the watermark, and must not outlast it, even where we have stored that limit.
	if next.IsStop() && watermark.Target <= j.epoch {
		return errors.New("the epoch of the stop's watermark has begun")
	}
	former, err := j.formerGeneration(c, h)
	if err != nil {
		return err
	}
	if former.LowWatermark.Target > j.epoch {
		return fmt.Errorf("its last change takes effect only in epoch %d", former.LowWatermark.Target)
	}
	// The generations before the former one have signed under that one's watermark.
	if !watermark.Covers(former.LowWatermark) {
		return fmt.Errorf("the watermark lies under that of the present generation, %+v", former.LowWatermark)
	}
	// Our certificate may be from before a second import, and nobody would wait for that one's after the handover.
	if history := j.pc.log.ProvedHistory(next.Ticket); !watermark.Covers(history) {
		return fmt.Errorf("its owner has imported a history that the watermark lies under, %+v: "+
			"run the command again once the chain has passed that", history)
	}

	if err := j.checkRoomForLimit(c, next); err != nil {
		return err
	}
	limit, stored := c.Limit(sharedb.NameBefore(next))
	passesRule6 := func() error {
		err := rule6(&former, watermark)
		if errors.Is(err, recovery.ErrUnplaced) {
			j.unable = err
		}
		return err
	}
	if !stored {
		return passesRule6()
	}
	// Rule 5: one list of members.
	if !limit.Allows(next.Members) {
		return errors.New("we have handed it over to other members")
	}
	if !watermark.Covers(limit.Watermark) {
		return fmt.Errorf("the watermark lies under the signing limit that we have stored, %+v", limit.Watermark)
	}
	// Another image of this operator may have lacked the limit, been cleared, and signed on.
	if watermark != limit.Watermark {
		return passesRule6()
	}
	return nil
}

// mostBareLimits, times our capacity, is of how many of a pool's keys we store limits with no certificate.
const mostBareLimits = 3

// checkRoomForLimit is rule 13.
func (j *judge) checkRoomForLimit(c *sharedb.Contents, next *manifest.Sharing) error {
	if c.Closed(sharedb.NameBefore(next)) {
		return errors.New("we have seen many later generations of it, and so hand this one over to nobody")
	}
	if _, known := j.pc.validator(c, next.PublicKey); known || c.HasLimitOf(next.Pool, next.PublicKey) {
		return nil
	}
	if bare := c.BareLimits(next.Pool); bare/mostBareLimits >= c.Record.Capacity {
		return fmt.Errorf("we have never held it, and keep the limits of %d of this pool's keys that we do not hold: "+
			"let its other members hand it over, or have us raise the capacity", bare)
	}
	return nil
}

// checkAgainstChain refuses a watermark that the new members could not soon sign over. A low watermark never comes
// down, so one in the far future would stop the validator for good.
func (j *judge) checkAgainstChain(watermark duty.Watermark) error {
	if watermark.Target > j.epoch+1 || watermark.Slot != j.pc.Host.Chain().FirstSlot(watermark.Target) {
		return fmt.Errorf("the watermark lies in epoch %d, at slot %d, and we are in epoch %d: check the clocks",
			watermark.Target, watermark.Slot, j.epoch)
	}
	if watermark.Source > j.source {
		return fmt.Errorf("the watermark's source %d lies too far ahead of our beacon node's, %d: compare the nodes",
			watermark.Source, j.source)
	}
	return nil
}

// formerGeneration describes the generation that is to end, by our own certificate or else by the pool's.
func (j *judge) formerGeneration(c *sharedb.Contents, h handover) (cluster.Validator, error) {
	if err := c.CheckFits(h.next); err != nil {
		return cluster.Validator{}, err
	}
	validator, known := c.Validators[h.next.PublicKey]
	if known && validator.Doppelganger.State != sharedb.DoppelgangerCleared && !h.next.IsStop() {
		return cluster.Validator{}, errors.New("the key is still under its doppelganger check, or has failed it")
	}
	if validator.Latest(h.next.Generation-1) != nil {
		return c.Describe(validator, h.next.Generation-1), nil
	}
	if h.previous == nil || !h.next.Follows(&h.previous.Sharing) {
		return cluster.Validator{}, errors.New("we have no certificate of the generation that is to end")
	}
	return h.previous.Validator(0), cmp.Or(j.pc.log.Backs(h.previous), h.previous.Verify())
}
