package coordinator

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// This file says whether a takeover may have dropped entries that nobody in reach knows. 2f+1 witnesses have voted for
// each entry, so among any 2f+1 of them an honest one has kept it. Only their answers end the doubt: a retirement or a
// new guardian says nothing about what they had decided.

// hearingFile is not in the store, which the folder may share with a thief of the hot key.
const hearingFile = "hearing.cbor"

var hearingFormat = codec.Define[hearing]("takeover hearing", 1)

// hearing says that enough witnesses have shown what a takeover, and each before it, has dropped. It outlasts them.
type hearing struct {
	Takeover manifest.Digest   `codec:"1,takeover"`
	Dropped  []manifest.Digest `codec:"2,dropped_entries"`
	// Signature is the hot key's, so that a new hot key voids what a thief of the folder has left.
	Signature manifest.Signature `codec:"3,signature,unsigned"`
	Unknown   codec.Unknown
	Original  codec.Original
}

// loadHearing returns an empty hearing unless the saved one is ours, and we still have each entry that it names.
func (p *Pool) loadHearing(d dropped) hearing {
	data, _ := os.ReadFile(p.path(hearingFile)) // without it we only ask the witnesses again
	h, err := hearingFormat.Decode(data)
	isLost := func(digest manifest.Digest) bool { return d.known[digest] == nil }
	if err != nil || !p.log.HotKey().Key.Signed(manifest.SignedDigest(hearingFormat, *h), h.Signature) ||
		slices.ContainsFunc(h.Dropped, isLost) {
		return hearing{}
	}
	return *h
}

// formerWitnesses may have decided entries until a takeover.
type formerWitnesses struct {
	manifest.Committee
	until poollog.Moment
}

// hearWitnesses returns the witnesses for want of whom dropped entries may be unseen. It saves a hearing if the log and
// the dropped entries name none.
func (p *Pool) hearWitnesses(d dropped) (manifest.Committee, error) {
	lists, now := p.witnessesToHear(d, p.loadHearing(d))
	if len(lists) > 0 && len(p.unheardAmong(d, lists)) == 0 && p.CheckHotKey() == nil {
		now.Signature = manifest.Sign(p.key, manifest.SignedDigest(hearingFormat, now))
		if err := disk.Save(p.path(hearingFile), hearingFormat.Encode(&now)); err != nil {
			return nil, err
		}
	}
	unknown, err := p.witnessesOfUnknownTakeovers(d)
	return p.unheardAmong(d, slices.Concat(lists, unknown)), err
}

// unheardAmong returns the silent witnesses of each list that has over f of them.
func (p *Pool) unheardAmong(d dropped, lists []formerWitnesses) (unheard manifest.Committee) {
	for _, witnesses := range lists {
		// A dropped entry may have given the id to another operator than our log has.
		silent := filter(witnesses.Committee, func(m manifest.Member) bool {
			_, hasTold := d.told[m.ID]
			hasTold = hasTold && p.writer.LostUntil(m.ID) < witnesses.until
			return !hasTold || p.State().Operators[m.ID].Member() != m
		})
		if len(silent) > witnesses.F() {
			unheard = append(unheard, filter(silent, func(m manifest.Member) bool { return !slices.Contains(unheard, m) })...)
		}
	}
	return unheard
}

// witnessesToHear returns each list of witnesses that may have decided dropped entries, but for those of an earlier
// hearing: those at each takeover, and those that dropped entries have named. It also returns the hearing of them all.
func (p *Pool) witnessesToHear(d dropped, earlier hearing) (lists []formerWitnesses, all hearing) {
	witnesses := p.Definition().Witnesses
	for _, entry := range p.log.Entries() {
		if entry.Takeover() != nil {
			committee, _ := p.State().Operators.Committee(witnesses) // the log has checked them
			lists = append(lists, formerWitnesses{committee, entry.Takeover().Number})
			if all.Takeover = entry.Digest(); all.Takeover == earlier.Takeover {
				lists = nil
			}
		}
		if next := witnessesNamedBy(&entry.Entry); len(next) > 0 {
			witnesses = next
		}
	}
	for _, entry := range d.entries {
		digest := entry.Digest()
		all.Dropped = append(all.Dropped, digest)
		if len(witnessesNamedBy(&entry.Entry)) > 0 && !slices.Contains(earlier.Dropped, digest) {
			until := p.log.Entries()[entry.droppedAt-1].Takeover().Number
			lists = append(lists, formerWitnesses{entry.Witnesses, until})
		}
	}
	return lists, all
}

func witnessesNamedBy(entry *poollog.Entry) []cluster.OperatorID {
	switch {
	case entry.Takeover() != nil:
		return entry.Takeover().Witnesses
	case entry.Mandate != nil:
		return entry.Mandate.Witnesses
	}
	return nil
}

// unheardNames has the id of each witness that the log does not know.
func (p *Pool) unheardNames(d dropped) string {
	var names []string
	for _, m := range d.unheard {
		if record := p.State().Operators[m.ID]; record.Member() == m {
			names = append(names, record.Name)
		} else {
			names = append(names, fmt.Sprint("operator ", m.ID))
		}
	}
	return strings.Join(names, ", ")
}

// callRetired calls the unheard witnesses that are retired, and reports whether any answers. Other work leaves those
// alone, since the dead would hold each command up.
func (p *Pool) callRetired(ctx context.Context, d dropped) bool {
	retired := filter(d.unheard.IDs(), func(id cluster.OperatorID) bool { return p.State().Retired[id] })
	if len(retired) == 0 {
		return false
	}
	failures := p.writer.Spread(ctx, retired...)
	return slices.ContainsFunc(retired, func(id cluster.OperatorID) bool { return failures[id] == nil })
}
