package histories

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// This file has all that excuses a second committee from firstFullSeed on. Each case has a twin in which the operators
// must go on, and see just the same: see "What no rule can close" in model/clearing/README.md.
const (
	caseNobodyKnew = "outside: over f witnesses have lost a change, and all who know of it are off (S26)"
	caseForked     = "outside: over f+1 witnesses lie or are back from whole old disks, and the log forks (S28)"
	caseDropLost   = "outside: over f witnesses lie or have lost an entry that a takeover drops (S28)"
	caseRisked     = "outside: the staker has used --risk-slashing"
)

// isOverrun reports whether over f witnesses, and so many more, have lied or lost their votes in a place of the log.
func (l *logWatch) isOverrun(place manifest.Digest, more int) bool {
	return len(l.faulty[place]) > f(len(l.states[place].Witnesses))+more
}

// excusesFork judges what has happened so far, and nothing from then on.
func (w *world) excusesFork(place manifest.Digest) bool {
	if !w.isFull() || !w.log.isOverrun(place, w.log.margin()) {
		return false
	}
	w.checkOneCommittee()
	w.tell("the log has forked, which no rule can prevent here")
	w.cameUp(caseForked)
	return true
}

// margin is the one more faulty witness that the vote bears, unless the guardian may have called a witness gone.
func (l *logWatch) margin() int {
	if l.saidGone {
		return 0
	}
	return 1
}

// excusesSecondList reports whether no command could have seen the entry by which a key got its first list of members.
func (w *world) excusesSecondList(key tbls.PublicKey) bool {
	if slices.Contains(w.risked, key) {
		w.cameUp(caseRisked)
		return true
	}
	for _, entry := range w.log.droppedEntries() {
		names := func(o poollog.Outcome) bool { return o.PublicKey == key }
		if slices.ContainsFunc(entry.Sharings, names) && w.log.isOverrun(entry.Previous, 0) {
			w.cameUp(caseDropLost)
			return true
		}
	}
	return false
}

// signsBlindly reports whether a sharing has its threshold in an epoch only through members that could not know of a
// watermark.
func (w *world) signsBlindly(s *sharing, epoch duty.Epoch, low duty.Watermark) bool {
	signers := w.cheatsWith(s)
	for _, fences := range s.signers[epoch] {
		if slices.ContainsFunc(fences, func(by *fence) bool { return !w.isBlind(by, s.PublicKey, low) }) {
			signers++
		}
	}
	if signers < s.threshold() {
		w.cameUp(caseNobodyKnew)
	}
	return signers < s.threshold()
}

// isBlind reports whether a process was cleared after the witnesses had lost a watermark, while nobody who ran had it.
func (w *world) isBlind(by *fence, key tbls.PublicKey, low duty.Watermark) bool {
	if by == nil {
		return false
	}
	knows := func(state *poollog.State) bool { return hasWatermark(state, key, low) }
	for digest, entry := range w.log.entries {
		before, after := w.log.states[entry.Previous], w.log.states[digest]
		if !knows(after) || knows(before) || !slices.Contains(by.decided, digest) {
			continue
		}
		doubts := func(state *poollog.State) bool { return knows(state) || state.Takeover > after.Takeover }
		return !slices.ContainsFunc(by.inReach, doubts) && w.witnessesLost(entry)
	}
	return false
}

// witnessesLost reports whether over f witnesses can have lost an entry, or the one that replaced them before it.
// Those whom a takeover has replaced may never have heard of that.
func (w *world) witnessesLost(entry *poollog.Entry) bool {
	lost := w.log.isOverrun(entry.Previous, 0)
	for ; entry != nil && !lost; entry = w.log.entries[entry.Previous] {
		replaces := !w.log.states[entry.Digest()].Witnesses.Equal(w.log.states[entry.Previous].Witnesses)
		lost = replaces && (w.log.isOverrun(entry.Previous, 0) || entry.Takeover() != nil)
	}
	return lost
}

func hasWatermark(state *poollog.State, key tbls.PublicKey, low duty.Watermark) bool {
	for _, v := range state.Validators {
		for _, generation := range v.Generations {
			for _, logged := range generation.Sharings {
				if v.PublicKey == key && slices.Contains(logged.Watermarks, low) {
					return true
				}
			}
		}
	}
	return false
}
