package engine

import (
	"strings"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// State is how an engine is doing.
type State struct {
	Slot duty.Slot `json:"slot"`
	recovery.State
	// PeersAheadMS is how far most peers' clocks seem ahead of ours, or behind if it is negative.
	// It is 0 while they seem to agree.
	PeersAheadMS int64 `json:"peers_ahead_ms"`
	// NodesSilent says that no beacon node has told the time in this slot or the last.
	// Nothing is signed in a slot until one has.
	NodesSilent bool `json:"nodes_silent"`
	// AwaitsNodes says that none has done so in this slot. That is usual for a moment, as each slot begins.
	AwaitsNodes bool `json:"-"`
	// HasEachLane says that each leanXMSS key has leaves for each kind of duty, which were born since our start or regained.
	HasEachLane bool `json:"-"`
	// DutiesUnknown says that no beacon node has named this epoch's attesters,
	// its proposers or, after its first slot, its source.
	DutiesUnknown bool `json:"duties_unknown"`
	// MissingLists names the lists of this epoch that no beacon node has given, if the attestations can go on.
	MissingLists string `json:"missing_lists,omitempty"`
	// PoorBlocks counts the last proposals in a row at which another member had a builder's bid, and our node nothing like it.
	PoorBlocks   int      `json:"poor_blocks,omitempty"`
	StoreFailing bool     `json:"store_failing"`
	Counters     Counters `json:"counters"`
}

// Counters count from the engine's start.
type Counters = instance.Counters

// State returns how the engine is doing. Like Step, it is for the driver's one goroutine.
func (e *Engine) State() State {
	s := State{
		State:        e.recovery.State(),
		PeersAheadMS: e.peers.ahead.Milliseconds(),
		StoreFailing: e.storeFailing,
		HasEachLane:  e.words.HasEachLane(),
		Counters:     e.step.Counters,
		PoorBlocks:   e.history.PoorBlocks(),
	}
	if e.slot != nil {
		s.Slot = e.slot.number
		_, told := e.recovery.Until(max(s.Slot, 1) - 1)
		s.NodesSilent = s.Placed && !s.ClockWrong && s.Slot > s.StartSlot && !told
		_, told = e.recovery.Until(s.Slot)
		s.AwaitsNodes = s.Placed && !s.ClockWrong && s.Slot > s.StartSlot && !told
		epoch := e.Chain.EpochOf(s.Slot)
		sourceLate := e.recovery.LacksOnlySource() && s.Slot > e.Chain.FirstSlot(epoch)
		attests := e.roster.listed[dutyList{duty.KindAttestation, epoch}] && !sourceLate
		serves := len(e.Cluster.Validators()) > 0
		s.DutiesUnknown = serves && (!attests || !e.roster.listed[dutyList{duty.KindProposal, epoch}])
		if serves && attests {
			s.MissingLists = e.roster.missingLists(epoch, s.StartSlot, s.Slot)
		}
	}
	return s
}

// missingLists names the lists that the present epoch lacks, other than that of its attesters.
func (r *roster) missingLists(epoch duty.Epoch, start, present duty.Slot) string {
	var names []string
	if !r.listed[dutyList{duty.KindProposal, epoch}] {
		names = append(names, "proposers")
	}
	overdue := present > max(start, r.cfg.Chain.FirstSlot(epoch)) // the rest may only just have been asked for
	if overdue && r.cfg.Chain.SyncCommitteeSize > 0 && !r.listed[dutyList{duty.KindSyncMessage, epoch}] {
		names = append(names, "sync committee")
	}
	votesOnPayloads := r.cfg.Chain.RulesIn(epoch).Has(duty.KindPayloadAttestation)
	if overdue && votesOnPayloads && !r.listed[dutyList{duty.KindPayloadAttestation, epoch}] {
		names = append(names, "payload committees")
	}
	return strings.Join(names, " or ")
}
