package beacon

import (
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// noNode stands where no node has announced a head.
const noNode = -1

// Lists decides which lists of duties to fetch and when, and which head to pass on. It tells a Listener of both.
// It has no goroutine, clock or socket, so the simulation runs it as Follow does. It serves one goroutine.
type Lists struct {
	chain    *duty.Chain
	listener Listener

	states     map[listID]*listState
	newest     duty.Slot // the slot of the newest head so far
	newestRoot duty.Root
	newestFrom int // the first node that announced that head
	looked     bool
	offset     time.Duration // of the wall clock from the monotonic one; a change shows a jump
}

// listState is what we know about one list of duties.
type listState struct {
	current       bool      // the listener has the list, and nothing has cast doubt on it
	dependentRoot duty.Root // of that list
	fork          string    // of the list's epoch, when the list was first wanted
	fetching      bool
	headMeanwhile *head         // the latest head that came while fetching
	retryAt       time.Duration // on the monotonic clock
}

// ListRequest asks for a list of duties. Its answer goes to Fetched.
type ListRequest struct {
	Kind  duty.Kind
	Epoch duty.Epoch
	state *listState
}

// NewLists returns Lists that hold nothing yet.
func NewLists(chain *duty.Chain, l Listener) *Lists {
	return &Lists{chain: chain, listener: l, states: map[listID]*listState{}, newestFrom: noNode}
}

// Forget has every list fetched again. The listener keeps its lists until the new ones come.
func (l *Lists) Forget() { clear(l.states) }

// Lose says that a node's event stream has ended.
func (l *Lists) Lose(node int) {
	if l.newestFrom == node {
		l.newestFrom = noNode
	}
}

// HearHead takes a node's head event, with its previous and its current dependent root.
func (l *Lists) HearHead(node int, slot duty.Slot, block, previous, current duty.Root) {
	if l.trails(node, slot) {
		return
	}
	h, epoch := head{Slot: slot, PreviousRoot: previous, CurrentRoot: current}, l.chain.EpochOf(slot)
	// After an empty epoch, lists depend on the head itself, and no root of the event shows that.
	// The first head since our start may be a reorg too.
	mayBeReorg := slot <= l.newest || l.newestFrom == noNode
	if mayBeReorg {
		maps.DeleteFunc(l.states, func(id listID, _ *listState) bool { return id.epoch > epoch+1 })
	}
	l.noteNewest(node, slot, block)
	for _, state := range l.states {
		if state.fetching {
			state.headMeanwhile = &h
		}
	}
	for _, id := range l.wanted(epoch) {
		if state := l.states[id]; state != nil && state.current && l.outdates(h, id, state.dependentRoot) {
			state.current = false
			l.withdraw(id)
		}
	}
	// No event names the root of next epoch's proposers, but since Fulu they are drawn with its attesters.
	if state := l.states[listID{duty.KindAttestation, epoch + 1}]; state != nil && state.dependentRoot != current {
		delete(l.states, listID{duty.KindProposal, epoch + 1})
	}
	l.listener.Head(slot, block) // which opens the slot's attestations, so stale duties must be gone first
}

// hearPolledHead takes a head that polling has found, in an epoch by our clock. Such a head names no dependent roots.
// So every list is fetched again, unless the head is a block of this epoch that builds on the last head.
func (l *Lists) hearPolledHead(node int, h head, now duty.Epoch) {
	named := h.Block != duty.Root{}
	if l.trails(node, h.Slot) || named && h.Block == l.newestRoot {
		return
	}
	if !named || h.parent != l.newestRoot || l.chain.EpochOf(h.Slot) < now {
		l.Forget()
	}
	l.noteNewest(node, h.Slot, h.Block)
	l.listener.Head(h.Slot, h.Block)
}

// trails reports whether another node has announced a head as new as this one.
// A node that trails, or is on another branch, must not undo the lists of the one that we will ask.
func (l *Lists) trails(node int, slot duty.Slot) bool {
	return l.newestFrom != noNode && node != l.newestFrom && slot <= l.newest
}

func (l *Lists) noteNewest(node int, slot duty.Slot, block duty.Root) {
	l.newestFrom = node
	l.newest = slot
	l.newestRoot = block
}

// withdraw takes back a list that a reorg has replaced. An attestation for a duty that no longer
// stands would use up the validator's one vote of the epoch. A block costs nothing to try.
func (l *Lists) withdraw(id listID) {
	if id.kind == duty.KindAttestation {
		l.listener.Duties(id.kind, id.epoch, nil)
	}
}

// outdates reports whether a head shows that a list with this dependent root is of another branch.
func (l *Lists) outdates(h head, id listID, root duty.Root) bool {
	epoch := l.chain.EpochOf(h.Slot)
	switch {
	case id.kind == duty.KindSyncMessage:
		return false
	case id.kind == duty.KindProposal && !id.needsPreferences(l.chain):
		return id.epoch == epoch && root != h.CurrentRoot
	case id.kind == duty.KindPayloadAttestation && id.epoch == epoch && epoch > 0 && !l.chain.RulesIn(epoch-1).Has(id.kind):
		return root != h.CurrentRoot // the first committees are drawn at the fork itself
	case id.epoch == epoch && epoch > 0 && l.chain.RulesIn(epoch).HashBased && !l.chain.RulesIn(epoch-1).HashBased:
		return root != h.PreviousRoot && root != h.CurrentRoot // Izar draws its first duties at the fork itself
	case id.epoch == epoch:
		return root != h.PreviousRoot
	case id.epoch == epoch+1:
		return root != h.CurrentRoot
	}
	return false
}

// Look takes a reading of both clocks, and reports whether the wall clock has jumped since the last one.
// The listener may then have dropped what it took for past, so every list is fetched again.
func (l *Lists) Look(wall time.Time, mono time.Duration) (jumped bool) {
	offset := wall.Sub(l.chain.Genesis) - mono
	jumped = l.looked && (offset-l.offset).Abs() > l.chain.SlotLength
	l.looked, l.offset = true, offset
	if jumped {
		l.Forget()
	}
	return jumped
}

// Due returns the lists to fetch now, and how long it is until more may be due.
func (l *Lists) Due(wall time.Time, mono time.Duration) (requests []ListRequest, idle time.Duration) {
	slot, _ := l.chain.SlotAt(wall)
	epoch := l.chain.EpochOf(slot)
	for id := range l.states {
		if id.epoch != epoch && id.epoch != epoch+1 {
			delete(l.states, id)
		}
	}
	idle = min(l.chain.Start(slot+1).Sub(wall), l.chain.SlotLength)
	for _, id := range l.wanted(epoch) {
		fork := l.chain.RulesIn(id.epoch).Name
		if l.chain.RulesIn(id.epoch).HashBased {
			fork = l.chain.RulesAt(slot + 1).Name // Izar draws its first duties anew, as of the last slot before it
		}
		if l.states[id] == nil || l.states[id].fork != fork {
			l.states[id] = &listState{fork: fork}
		}
		state := l.states[id]
		if state.current || state.fetching {
			continue
		}
		delay := state.retryAt - mono
		if urgent := l.chain.FirstSlot(id.epoch) <= slot+1; !urgent {
			delay = max(delay, l.chain.Due(slot).Sub(wall)) // leave the processor to this slot's duties
		}
		if delay > 0 {
			idle = min(idle, delay)
		} else {
			state.fetching, state.headMeanwhile = true, nil
			requests = append(requests, ListRequest{id.kind, id.epoch, state})
		}
	}
	return requests, idle
}

// wanted returns the lists to have in an epoch.
func (l *Lists) wanted(epoch duty.Epoch) []listID {
	ids := []listID{{duty.KindProposal, epoch}, {duty.KindAttestation, epoch}, {duty.KindAttestation, epoch + 1}}
	rules := l.chain.RulesIn(epoch)
	if rules.ProposerLookahead {
		ids = append(ids, listID{duty.KindProposal, epoch + 1})
	}
	if rules.Has(duty.KindPayloadAttestation) { // a node may not know the first committees before the fork
		ids = append(ids, listID{duty.KindPayloadAttestation, epoch}, listID{duty.KindPayloadAttestation, epoch + 1})
	}
	if l.chain.SyncCommitteeSize > 0 {
		ids = append(ids, listID{duty.KindSyncMessage, epoch}, listID{duty.KindSyncMessage, epoch + 1})
	}
	return slices.DeleteFunc(ids, func(id listID) bool {
		return l.chain.RulesIn(id.epoch).HashBased && id.kind != duty.KindProposal && id.kind != duty.KindAttestation
	})
}

// Awaits reports whether a request still counts. It does not once a later one has taken its place.
func (l *Lists) Awaits(r ListRequest) bool { return l.states[listID{r.Kind, r.Epoch}] == r.state }

// Fetched takes the answer to a request.
func (l *Lists) Fetched(r ListRequest, dependentRoot duty.Root, duties []duty.Duty) {
	if state := r.state; l.Awaits(r) {
		state.fetching, state.dependentRoot = false, dependentRoot
		state.current = state.headMeanwhile == nil ||
			!l.outdates(*state.headMeanwhile, listID{r.Kind, r.Epoch}, dependentRoot)
		if (listID{r.Kind, r.Epoch}).needsPreferences(l.chain) {
			duties = withDependentRoot(duties, dependentRoot)
		}
		if duties == nil && l.chain.RulesIn(r.Epoch).HashBased {
			duties = []duty.Duty{} // none of ours need attest, and nil would withdraw the list
		}
		l.listener.Duties(r.Kind, r.Epoch, duties)
	}
}

func withDependentRoot(duties []duty.Duty, root duty.Root) []duty.Duty {
	duties = slices.Clone(duties)
	for i := range duties {
		duties[i].DependentRoot = root
	}
	return duties
}

// Failed says that a request has failed, at a moment of the monotonic clock. The list is due again after a pause.
func (l *Lists) Failed(r ListRequest, err error, mono time.Duration) {
	if l.Awaits(r) {
		r.state.fetching, r.state.retryAt = false, mono+l.chain.Span(duty.RetryPause)
		l.listener.Trouble(err)
	}
}
