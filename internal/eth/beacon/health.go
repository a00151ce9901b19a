package beacon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

var (
	errSyncing    = errors.New("the node is syncing")
	errOptimistic = errors.New("the node is optimistic: its execution client has not checked its head")
	errUnheard    = errors.New("the node has not yet said whether it is in sync")
	errOvertaken  = errors.New("another node answered sooner")
	errDissents   = errors.New("is stuck, or rejects the chain that a later node follows; we keep to its target")
)

// IsOutOfSync reports whether an error says that a node is syncing or optimistic.
func IsOutOfSync(err error) bool { return errors.Is(err, errSyncing) || errors.Is(err, errOptimistic) }

const syncingPath = "/eth/v1/node/syncing"

// maxSlot lies centuries ahead on any real chain. It bounds each slot and epoch that a node names, so that no sum of them overflows.
const maxSlot = 1 << 32

// truthfulOfExecution are the clients whose el_offline is false while their execution client is up.
var truthfulOfExecution = []string{"lighthouse", "teku", "nimbus", "grandine"}

// health is what we have seen of a node.
type health struct {
	problem         error     // why the node is asked last; nil once the node has shown that it is in sync
	head            duty.Slot // the node's head when it was last in sync
	inSyncBefore    duty.Slot // the node was seen in sync in the slot before this one, and nothing has shown otherwise
	answeredBefore  duty.Slot // the same by its last word, which no failed request takes back
	syncingTo       duty.Slot // where the node was bound when it last said that it was syncing; 0 if it has said otherwise since
	outOfSync       bool      // its last sync status said that it is syncing or optimistic
	lacksRecipients bool      // it has failed on the last fee recipients that it was sent
	dissents        bool      // since it got that head, it has named other checkpoints than a later node with a newer head
	clock           ClockReading
	clockOverdue    bool // the node did not show its clock in time, and has not since

	dateCached   bool // its last sync status came from a cache
	viaNginx     bool // its last sync status came through nginx
	local        bool // its address is on this machine
	datePassedOn bool // if that address is an nginx, the nginx passes the node's Date header on

	admitted   bool         // it is known to be on our network
	forks      []duty.Fork  // the schedule that it gave when it was last examined
	blobLimits []duty.Limit // likewise
	losses     uint64       // how often contact was lost. After each loss, another node may be behind the address

	unprepared bool // it has failed on the fee recipients since it was last seen in sync
	repeats    int  // how often they were sent again for its sake, since it last took them all

	hadExecution bool // it has said that its execution client is online
	noExecution  bool // its last sync status said otherwise, and we believe that. It imports no block meanwhile

	noLiveness bool // its last clear answer to a liveness request was a refusal

	awaitedInVain   bool // see isWorthAskingAgain
	preferenceTries int  // see owePreferences

	events Events
	polled bool // its stream has missed a block, so we ask the node for its head until the stream is prompt again
}

func (n *node) snapshot() health {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.health
}

func (n *node) update(change func(*health)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(&n.health)
}

func (n *node) mayBeInSync() bool { return !n.snapshot().outOfSync }

// distrust forgets what a node has proved.
func (n *node) distrust(why error) {
	n.update(func(h *health) { h.problem, h.inSyncBefore, h.admitted, h.losses = why, 0, false, h.losses+1 })
	n.owePreferences()
}

// markOvertaken has a node asked last, until it next shows that it is in sync.
func (n *node) markOvertaken() { n.update(func(h *health) { h.problem = errOvertaken }) }

// note takes a sign of life from a node that has reached a slot. problem, if any, is why we may not sign on its word.
func (h *health) note(reached, head duty.Slot, problem error) {
	h.problem = problem
	if problem != nil {
		h.inSyncBefore, h.answeredBefore = 0, 0
		return
	}
	h.dissents = h.dissents && head == h.head
	h.head = head
	h.inSyncBefore = max(h.inSyncBefore, reached+1)
	h.answeredBefore = reached + 1
}

// checkSync reads a node's clock and head, and returns an error unless it is in sync.
// A node whose execution client is offline is still of use if there is no other, so that is no error.
func (n *node) checkSync(ctx context.Context) error {
	r, asked := request{path: syncingPath}, n.monotonic()
	body, header, err := n.call(ctx, r)
	if err != nil {
		return err
	}
	answered := n.monotonic()
	s, err := parseData[SyncStatus](body)
	if err != nil {
		return n.failed(r, err)
	}
	if !isCached(header) || n.clockOff {
		s.Date, _ = http.ParseTime(header.Get("Date")) // zero if there is none
	}
	reading := s.Reading(asked, answered)
	slot := reading.Reached
	switch {
	case s.Head > maxSlot || slot > maxSlot:
		return n.failed(r, errors.New("the slot is out of range"))
	case s.Syncing:
		err = n.failed(r, fmt.Errorf("%w, at slot %d of %d", errSyncing, s.Head, slot))
	case s.Optimistic && n.isOnlyExecuting(ctx, s.Head):
		slot = s.Head // its word is good for no later slot
	case s.Optimistic:
		err = n.failed(r, errOptimistic)
	}
	n.update(func(h *health) {
		if err == nil && (h.outOfSync || h.unprepared && h.repeats < mostRepeats) {
			h.repeats++
			wait.Signal(n.owner.backInSync)
		}
		if err != nil {
			h.preferenceTries = mostRepeats
		}
		h.unprepared, h.awaitedInVain = h.unprepared && err != nil, h.awaitedInVain && err != nil
		h.note(slot, s.Head, err)
		h.clockOverdue, h.syncingTo, h.outOfSync = false, 0, err != nil
		if s.Syncing {
			h.syncingTo = max(slot, s.Head+1)
		}
		// Prysm says el_offline while all is well. So we believe a node that has once denied it, or is of another client.
		h.hadExecution = h.hadExecution || !s.NoExecution
		h.noExecution = s.NoExecution && (h.hadExecution || slices.Contains(truthfulOfExecution, n.software.client))
		h.dateCached = isCached(header)
		h.viaNginx = isNginx(header)
		if asked >= h.clock.Asked && (isFresh(header) || n.clockOff) {
			h.clock = reading
		}
	})
	return err
}

// CheckSync returns as soon as one node says that it is in sync. It waits for no other node, so it decides nothing about the time.
func (c *Client) CheckSync(ctx context.Context) error {
	return c.each(ctx, c.checkSyncOf)
}

func (c *Client) checkSyncOf(ctx context.Context, n *node) error {
	if err := c.admit(ctx, n); err != nil {
		return err
	}
	return n.checkSync(ctx)
}

// checkSyncIn returns an error unless a node is in sync in a slot. Mostly its head event has said so, and nothing is sent.
func (n *node) checkSyncIn(ctx context.Context, s duty.Slot) error {
	if n.isInSyncIn(s) {
		return nil
	}
	return n.checkSync(ctx)
}

func (n *node) isInSyncIn(s duty.Slot) bool { return s < n.snapshot().inSyncBefore }

// Health is how one node is doing, for an operator's status.
type Health struct {
	ID      int       `json:"id"` // as in ClockReading.Node
	Address string    `json:"address"`
	Head    duty.Slot `json:"head"`
	Problem string    `json:"problem,omitempty"`

	// Overtaken says that the problem is only that another node answered sooner. All nodes can have it at once.
	Overtaken bool `json:"overtaken,omitempty"`

	// Dissents says that the node's head is old, and that a later node with a newer head names other checkpoints.
	Dissents bool `json:"dissents,omitempty"`

	// NoExecution says that the node has lost its execution client. We go by it only if no node has a newer head.
	NoExecution bool `json:"no_execution,omitempty"`

	// NoBuilder has the node's refusal, if it has lately passed nothing on to a builder, though it was asked to.
	NoBuilder string `json:"no_builder,omitempty"`

	NoLiveness bool   `json:"no_liveness,omitempty"` // the node refuses liveness requests
	Events     Events `json:"events,omitempty"`

	DateCached   bool `json:"date_cached,omitempty"`   // see CachedDateCause
	DateReplaced bool `json:"date_replaced,omitempty"` // see ReplacedDateCause
	Local        bool `json:"local,omitempty"`         // its address is on this machine
	OtherForks   bool `json:"other_forks,omitempty"`   // its schedule differs from ours, from its head on
}

// Usable reports whether the node was up and in sync when it last answered.
func (h Health) Usable() bool { return h.Problem == "" || h.Overtaken }

// Stuck reports whether the node's head is so old that it has likely stopped following the chain, whatever it says.
// That is over an epoch, and over eight slots where epochs are shorter.
func (h Health) Stuck(chain *duty.Chain, present duty.Slot) bool {
	return h.Head+max(duty.Slot(chain.SlotsPerEpoch), 8) < present
}

// StuckCure says what to do about a node that is Stuck.
const StuckCure = "See whether the node has peers and follows the chain, and compare its head with another source. " +
	"If the whole chain has no blocks, leave all running."

// Cause returns the problem, without the node's name in front.
func (h Health) Cause() string { return strings.TrimPrefix(h.Problem, "beacon node "+h.Address+": ") }

// Health describes each node.
func (c *Client) Health() []Health {
	nodes := c.nodes()
	all := make([]Health, len(nodes))
	for i, n := range nodes {
		h := n.snapshot()
		all[i] = Health{Address: n.name, Head: h.head, NoLiveness: h.noLiveness, Events: h.events}
		all[i].ID = n.id
		all[i].Local = h.local
		all[i].NoExecution = h.noExecution
		if chain := c.chain.Load(); chain != nil {
			all[i].NoBuilder = n.noBuilder(c.presentEpoch())
			all[i].OtherForks = n.checkSameForks(chain, chain.EpochOf(h.head)) != nil
		}
		all[i].DateCached = h.dateCached && !n.clockOff
		all[i].DateReplaced = h.local && h.viaNginx && !h.datePassedOn && !n.clockOff
		switch {
		case h.problem != nil:
			all[i].Problem = h.problem.Error()
			all[i].Overtaken = errors.Is(h.problem, errOvertaken) && h.inSyncBefore != 0
		case h.inSyncBefore == 0:
			all[i].Problem = errUnheard.Error()
		case h.head < h.syncingTo: // it announces the old blocks that it imports
			all[i].Problem = errSyncing.Error()
		case h.dissents && n == c.passedOver():
			all[i].Problem = errDissents.Error()
			all[i].Dissents = true
		}
	}
	return all
}
