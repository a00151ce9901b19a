package beacon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// reviewSlots is how often we tell a person of forks and validators: each epoch, on Ethereum.
const reviewSlots = 32

// unusual is every status but ongoing. Asked for these, a node mostly answers with an empty list.
var unusual = []ValidatorStatus{"pending", "active_exiting", "active_slashed", "exited", "withdrawal"}

// prepare tells every node the validators' fee recipients. A node forgets them after two epochs, and when it restarts.
// From Gloas on, a node needs them only if it lacks a slot's proposer preferences. It may drop or ignore the request.
func (f *follower) prepare(ctx context.Context) error {
	for _, n := range f.client.nodes() {
		n.update(func(h *health) { h.lacksRecipients = false })
	}
	set := f.client.validators.Load()
	next := f.nextBlockSlot()
	epoch := f.chain.EpochOf(next)
	epochOf := f.roster.recipientEpochs(f.chain, next)
	var failure error
	for indices := range slices.Chunk(f.roster.final(set.indices), indicesAtOnce) {
		r := request{path: preparationPath, body: set.preparation(epochOf, indices)}
		failure = cmp.Or(failure, f.client.tell(ctx, func(ctx context.Context, n *node) error {
			err := n.post(ctx, r)
			dropped := refusedWith(err, http.StatusGone) || refusedWith(err, http.StatusNotFound)
			if dropped && f.chain.RulesIn(epoch).Has(duty.KindProposerPreferences) {
				err = nil
			}
			n.update(func(h *health) { h.notePreparation(err) })
			return err
		}))
	}
	return failure
}

// fallbackRetrySlots is how often a fallback that has not taken the fee recipients is told again.
const fallbackRetrySlots = 4

// retryPreparation runs in each slot. A node that lacks the fee recipients builds only blocks that we refuse.
func (f *follower) retryPreparation(context.Context) error {
	slot, _ := f.chain.SlotAt(f.now())
	for rank, n := range f.client.ranked() {
		if seen := n.snapshot(); seen.lacksRecipients && seen.problem == nil && (rank == 0 || slot%fallbackRetrySlots == 0) {
			wait.Signal(f.prepareAgain)
		}
	}
	return nil
}

// mostRepeats is how often in a row a node's refusal has the fee recipients sent again. It may refuse them for good.
const mostRepeats = 3

// notePreparation takes a node's answer to the fee recipients. Another node's yes would hide its refusal.
func (h *health) notePreparation(err error) {
	h.lacksRecipients = h.lacksRecipients || err != nil
	if refused, answered := errors.AsType[*refusal](err); answered && refused.status >= http.StatusInternalServerError {
		h.unprepared = true
	} else if err == nil && !h.unprepared {
		h.repeats = 0
	}
}

func (c *Client) noteBlockBuilt(s duty.Slot) {
	c.builtBefore.Store(uint64(s + 1))
	wait.Signal(c.blockBuilt)
}

// nextBlockSlot returns the slot of the first block that is neither built nor past its deadline.
func (f *follower) nextBlockSlot() duty.Slot {
	now := f.now()
	slot, begun := f.chain.SlotAt(now)
	_, due := f.chain.Window(duty.KindProposal, slot)
	if begun && (!now.Before(due) || f.client.builtBefore.Load() == uint64(slot+1)) {
		slot++
	}
	return slot
}

// followPolicies has the fee recipients sent again when a policy changes: in each of the old epoch's last two slots,
// once its block is built or due. roster.recipientEpochs says why.
func (f *follower) followPolicies(ctx context.Context) {
	for next := f.nextBlockSlot(); ; {
		_, due := f.chain.Window(duty.KindProposal, next)
		select {
		case <-time.After(min(due.Sub(f.now()), f.chain.UntilDue(f.now(), 1))): // the clock may be set meanwhile
		case <-f.client.blockBuilt:
		case <-ctx.Done():
			return
		}
		before := next
		next = f.nextBlockSlot()
		for ahead := range duty.Slot(2) {
			was, epoch := f.chain.EpochOf(before+ahead), f.chain.EpochOf(next+ahead)
			clockWasSet := epoch < was || epoch > was+1
			if clockWasSet || epoch != was && f.client.validators.Load().changesIn(epoch) {
				wait.Signal(f.prepareAgain)
			}
		}
	}
}

// repeat runs a periodic job: now, on each signal, and every so many slots once the slot's attestations are out of the way.
// After a failure the job runs again in the next slot, and then ever more slowly.
func (f *follower) repeat(
	ctx context.Context, every duty.Slot, signal <-chan struct{}, job func(context.Context) error,
) {
	for backoff := duty.Slot(1); ; {
		bounded, cancel := context.WithTimeout(ctx, 2*f.chain.SlotLength)
		err := job(bounded)
		cancel()
		if ctx.Err() != nil {
			return
		}
		slot, _ := f.chain.SlotAt(f.now())
		next := slot + every
		if err == nil {
			backoff = 1
		} else {
			f.trouble(ctx, err)
			next, backoff = slot+backoff, min(2*backoff, every)
		}
		select {
		case <-time.After(min(f.chain.Due(next).Sub(f.now()), time.Duration(every+1)*f.chain.SlotLength)): // the clock may be set meanwhile
		case <-signal:
		case <-ctx.Done():
			return
		}
	}
}

// reexaminer returns Reexamine as a job.
func (f *follower) reexaminer() func(context.Context) error {
	begun := false // at first, each node is examined as it is admitted
	return func(ctx context.Context) error {
		if begun {
			f.client.Reexamine(ctx)
		}
		begun = true
		return nil
	}
}

// reviewer reports what a person should know of forks and validators.
type reviewer struct {
	*follower
	statuses map[duty.ValidatorIndex]ValidatorStatus // the unusual ones, as last reported
	begun    bool
}

func (r *reviewer) review(ctx context.Context) error {
	err := r.reviewValidators(ctx)
	if r.begun { // at first, each node is probed as its stream opens
		nodes := r.client.nodes()
		fanout.Over(len(nodes), len(nodes), func(i int) {
			if nodes[i].snapshot().admitted {
				r.probeLiveness(ctx, nodes[i])
			}
		})
	}
	r.begun = true
	r.reviewForks(ctx)
	return err
}

func (r *reviewer) reviewForks(ctx context.Context) {
	slot, _ := r.chain.SlotAt(r.now())
	epoch := r.chain.EpochOf(slot)
	if err := r.chain.CheckFork(epoch); err != nil {
		r.notice(ctx, slog.LevelError, "nothing is signed: %v", err)
	}
	for _, n := range r.client.nodes() {
		if err := n.checkSameForks(r.chain, epoch); err != nil {
			r.notice(ctx, slog.LevelWarn, "%v", err)
		}
	}
	for _, f := range r.chain.Forks() {
		if err := r.chain.CheckFork(f.Epoch); err != nil && f.Epoch > epoch {
			when := r.chain.Start(r.chain.FirstSlot(f.Epoch)).UTC().Format(time.DateTime)
			r.notice(ctx, slog.LevelWarn, "upgrade splitkey before %s UTC: %v", when, err)
			return
		}
	}
}

// reviewValidators reports changes in the validators' statuses. It changes no duty:
// the node keeps listing the duties of an exiting or slashed validator for as long as they are owed.
func (r *reviewer) reviewValidators(ctx context.Context) error {
	followed, states := r.client.validators.Load(), map[tbls.PublicKey]ValidatorState{}
	var keys []tbls.PublicKey
	for some := range slices.Chunk(followed.indices, idsAtOnce) {
		keys = keys[:0]
		for _, index := range some {
			keys = append(keys, followed.find(index).PublicKey)
		}
		found, err := r.client.lookUp(ctx, keys, object{"statuses": unusual})
		if err != nil {
			return err
		}
		maps.Copy(states, found)
	}
	statuses, changed := map[duty.ValidatorIndex]ValidatorStatus{}, map[ValidatorStatus][]duty.ValidatorIndex{}
	var ended []duty.ValidatorIndex
	for _, s := range states {
		if s.Status.MayOweSyncMessages() {
			ended = append(ended, s.Index)
		}
		if s.Status == ongoing {
			continue
		}
		statuses[s.Index] = s.Status
		if r.statuses[s.Index] != s.Status {
			changed[s.Status] = append(changed[s.Status], s.Index)
		}
	}
	slot, _ := r.chain.SlotAt(r.now())
	seats, err := r.client.SyncSeats(ctx, r.chain, r.chain.EpochOf(slot), ended)
	r.client.syncSeats.Store(&seats)
	r.statuses = statuses
	r.client.statuses.Store(&statuses)
	for status, indices := range changed {
		slices.Sort(indices)
		if status.Slashed() {
			r.notice(ctx, slog.LevelError,
				"validators %v have been SLASHED. Find out whether their keys are in use elsewhere", indices)
		} else {
			r.notice(ctx, slog.LevelInfo, "validators %v are %.30s", indices, status)
		}
	}
	return err
}

// EndedSyncSeats has the followed validators that had ended at the last review, and still had one of the SyncSeats.
// The caller does not change it.
func (c *Client) EndedSyncSeats() map[duty.ValidatorIndex]bool {
	if seats := c.syncSeats.Load(); seats != nil {
		return *seats
	}
	return nil
}

// HasExited reports whether a followed validator had left the active set, as of the last review.
func (c *Client) HasExited(index duty.ValidatorIndex) bool {
	return c.Statuses()[index].Exited()
}

// Statuses has those of the followed validators that were not simply active at the last review. The caller does not change it.
func (c *Client) Statuses() map[duty.ValidatorIndex]ValidatorStatus {
	if statuses := c.statuses.Load(); statuses != nil {
		return *statuses
	}
	return nil
}

func (f *follower) notice(ctx context.Context, level slog.Level, format string, args ...any) {
	f.onLoop(ctx, func() { f.listener.Notice(level, fmt.Sprintf(format, args...)) })
}
