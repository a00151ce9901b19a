package monitor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// This file finds the concerns about the operator's own process, folder and duties.

// recentSlots is for how many slots a missed duty stays a concern.
const recentSlots = 4

func engineStuck(r *review) []Concern {
	const fix = "Look at this machine's load. If it lasts, run `splitkey restart`."
	return when(r.lagsBy(time.Second), fix, "the engine is still in slot %d, which is over", r.Slot)
}

// lagsBy reports whether the engine is still in a slot that ended over so long ago.
func (s Snapshot) lagsBy(slack time.Duration) bool {
	return s.Chain != nil && s.Slot != 0 && s.Now.After(s.Chain.Start(s.Slot+1).Add(slack))
}

func starting(r *review) []Concern {
	fix := tracker.Starting.Advice().Fix
	if !r.Placed {
		return when(!r.ClockWrong, fix, "it has not read the time from a beacon node since its start")
	}
	if r.StartSlot == 0 || r.Slot > r.StartSlot {
		return nil
	}
	text := fmt.Sprintf("it has just started, and signs from slot %d on", r.StartSlot+1)
	if r.PeersAheadMS > 0 {
		const slowClock = "A block that comes before our clock has reached its slot counts as a start, " +
			"and our clock is behind our peers'. Check the time service here and on the beacon node's machine."
		return []Concern{{Text: text, Fix: slowClock}}
	}
	return []Concern{{Text: text, Fix: fix, Passes: true}}
}

func storeFailing(r *review) []Concern {
	return when(r.StoreFailing, tracker.DiskFailed.Advice().Fix, "the slashing store cannot be written")
}

// storeSlow is the only sign of a disk that hangs.
// It passes over each slot in which we only collected the others' partials, since that takes no disk.
func storeSlow(r *review) []Concern {
	const text = "the slashing store was synced too late for every duty of its last two busy slots"
	slots := slices.DeleteFunc(slices.Clone(r.Tracker.Slots()), func(slot tracker.Slot) bool {
		return slot.Released == 0 && slot.Missed == 0 && slot.Unsynced == 0
	})
	tooLate := func(slot tracker.Slot) bool { return slot.Released == 0 && slot.Unsynced > 0 }
	return when(lastTwoAre(slots, tooLate), tracker.DiskSlow.Advice().Fix, text)
}

func lastTwoAre(slots []tracker.Slot, is func(tracker.Slot) bool) bool {
	return len(slots) >= 2 && is(slots[len(slots)-2]) && is(slots[len(slots)-1])
}

func storeSetAside(r *review) []Concern {
	const fix = "Check the disk, and do not vouch for it. The warning ends with the next start."
	return when(r.SetAside != "", fix,
		"the slashing store was corrupt at this start, and was set aside as %s", r.SetAside)
}

func tpmUnreachable(r *review) []Concern {
	if r.Stamps.TPMFault == "" {
		return nil
	}
	return []Concern{TPMOutOfReach(r.Stamps.TPMFault)}
}

// TPMOutOfReach returns the concern about an operator's TPM that cannot be read or written.
func TPMOutOfReach(fault string) Concern {
	return Concern{
		Name: "tpm_unreachable",
		Text: "its TPM is out of reach, so it writes no plan, and attests only under plans that 2f+1 others confirm: " + fault,
		Fix: "Let the operator's user open the device, and run `splitkey restart`. If the TPM was cleared, " +
			"or this is another machine, make a new operator and ask the pool to replace this one.",
	}
}

func (s Status) lacksShares() bool { return s.Lacking+len(s.ForgottenPools) > 0 }

func lackingShares(r *review) []Concern {
	const fix = "Restore a later backup of keys.vault, or ask the pool to refresh: `splitkey pool status` names them."
	const poolFix = "Restore a later backup. If there is none, run `splitkey serve` with that pool's definition, and ask the pool to refresh."
	return slices.Concat(
		when(r.Lacking > 0, fix, "it has no share of %d validators that their pool counts on it for", r.Lacking),
		when(len(r.ForgottenPools) > 0, poolFix, "its peers count on it in pools that it neither serves nor has a share of: %v, say %s",
			r.ForgottenPools, r.nameAll(r.reminders)))
}

// NoteUnknownPools takes the peers that name each pool of which we know nothing. Only over f linked members of one
// committee are believed.
func (s *Snapshot) NoteUnknownPools(witnesses map[manifest.Digest][]cluster.OperatorID) {
	for pool, peers := range witnesses {
		if linked := s.linkedAmong(peers); len(linked) > 1 && s.oneIsHonest(linked) {
			s.ForgottenPools, s.reminders = append(s.ForgottenPools, pool), append(s.reminders, linked...)
		}
	}
	slices.SortFunc(s.ForgottenPools, func(a, b manifest.Digest) int { return slices.Compare(a[:], b[:]) })
	slices.Sort(s.reminders)
	s.reminders = slices.Compact(s.reminders)
}

func needsBackup(r *review) []Concern {
	fix := "Run `splitkey backup FILE`, and move that file off this machine."
	if r.lacksShares() {
		fix = "See to the lacking shares first, and keep every backup until then. " + fix
	}
	return when(r.NeedsBackup, fix, "its shares have changed since its last backup")
}

func poolFileDamaged(r *review) (concerns []Concern) {
	for _, damage := range r.DamagedPools {
		concerns = append(concerns, DamagedPoolFile(damage))
	}
	return concerns
}

// DamagedPoolFile returns the concern about a file among the pools' definitions that does not load.
func DamagedPoolFile(damage string) Concern {
	return Concern{
		Name: "pool_file_damaged",
		Text: "a pool's definition cannot be used, so that pool's commands are refused: " + damage,
		Fix:  "Delete that file, and take the pool's definition again with `splitkey serve`. That needs no restart.",
	}
}

func definitionLost(r *review) []Concern {
	if r.LostDefinitions == 0 {
		return nil
	}
	return []Concern{LostDefinition()}
}

// LostDefinition returns the concern about shares whose pool has no definition in the folder.
func LostDefinition() Concern {
	return Concern{
		Name: "definition_lost",
		Text: "it holds shares of a pool whose definition is gone, so it cannot read that pool's log, and may stop signing for it",
		Fix:  "Take the definition again with `splitkey serve`.",
	}
}

// FilesNeeded returns how many open files an operator with so many peers needs.
func FilesNeeded(peers int) uint64 {
	const besidesLinks = 256 // clients, requests to beacon nodes, and files
	const perPeer = 2        // while one link replaces another
	return uint64(besidesLinks + perPeer*peers)
}

// FewFilesFix says how to raise the limit on open files.
const FewFilesFix = "Raise LimitNOFILE in the systemd unit, or `ulimit -n`."

func fewFiles(r *review) []Concern {
	needed := FilesNeeded(r.Links.Peers)
	tooFew := r.FileLimit != 0 && r.FileLimit < needed
	return when(tooFew, FewFilesFix, "the operator may open %d files, and needs %d", r.FileLimit, needed)
}

// staleSettings warns while the last reload has left the configuration file and the settings in force apart.
func staleSettings(r *review) []Concern {
	last := r.LastReload
	if last == nil {
		return nil
	}
	if last.Refused != "" {
		const fix = "Fix config.yaml and run `splitkey reload`. A restart with that file may fail."
		return one(fix, "its last reload changed nothing: %s", last.Refused)
	}
	return when(len(last.NeedRestart) > 0, "Run `splitkey restart`, or undo the change and reload.",
		"these settings have changed in config.yaml, and need a restart: %s", strings.Join(last.NeedRestart, ", "))
}

func stopping(r *review) []Concern {
	const fix = "Wait four slots at most. A second signal stops it at once."
	return when(r.Stopping != "", fix, "it was asked to stop: %s", r.Stopping)
}

func doppelganger(r *review) []Concern {
	const fix = "Tell the pool, which must stop that client, and then import the keys again."
	return when(r.DoppelgangerDetected > 0, fix,
		"%d of its imported validators seem to be live on another client, so it does not sign for them",
		r.DoppelgangerDetected)
}

// dutyMissed stays silent beside a halt, whose fix is the better one.
func dutyMissed(r *review) []Concern {
	misses := r.latestMisses(1)
	if r.halted() || len(misses) == 0 || misses[0].Slot+recentSlots < r.Slot {
		return nil
	}
	advice := misses[0].Reason.Advice()
	return one(advice.Fix, "duty missed: %s (slot %d)", advice.Meaning, misses[0].Slot)
}

func (s Snapshot) latestMisses(most int) []tracker.Duty {
	return s.Tracker.Duties(most, func(_ duty.Duty, o tracker.Outcome) bool { return o == tracker.Missed })
}
