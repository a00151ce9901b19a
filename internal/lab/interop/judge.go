package interop

import (
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// What must land, in percent. Attestations and blocks have the third promise. A sync message counts only if it reaches
// the very next proposer in time, and an aggregate only if it finds the judge's node listening, so these get some slack.
const (
	promised = 99
	expected = 95
)

// Prysm's counts of messages from its peers, by topic.
const (
	acceptedMetric = "p2p_pubsub_deliver_total"
	rejectedMetric = "p2p_message_failed_validation_total"
)

type verdict string

const (
	good   verdict = "ok"
	failed verdict = "FAILED"
	unseen verdict = "not run"
)

// A finding is one line of the result.
type finding struct {
	verdict     verdict
	topic, text string
}

func (f finding) String() string { return fmt.Sprintf("%-8s%-15s%s", f.verdict, f.topic, f.text) }

func find(topic string, ok bool, format string, args ...any) finding {
	f := finding{good, topic, fmt.Sprintf(format, args...)}
	if !ok {
		f.verdict = failed
	}
	return f
}

// outcome is the finding of something that either works or gives an error.
func outcome(topic string, err error, success string) finding {
	if err != nil {
		return finding{failed, topic, err.Error()}
	}
	return finding{good, topic, success}
}

// A score counts duties, and keeps the slots of those missed.
type score struct {
	due    int
	missed []duty.Slot
}

func (s *score) add(slot duty.Slot, done bool) {
	s.due++
	if !done {
		s.missed = append(s.missed, slot)
	}
}

func (s score) reaches(percent int) bool {
	return s.due > 0 && 100*(s.due-len(s.missed)) >= percent*s.due
}

func (s score) String() string {
	done := s.due - len(s.missed)
	text := fmt.Sprintf("%d of %d (%.1f%%", done, s.due, 100*float64(done)/float64(max(s.due, 1)))
	switch slots := slices.Compact(slices.Sorted(slices.Values(s.missed))); {
	case len(slots) > 12:
		text += fmt.Sprintf("; misses in %d slots, first %d", len(slots), slots[:12])
	case len(slots) > 0:
		text += fmt.Sprintf("; misses in slots %d", slots)
	}
	return text + ")"
}

func (e *evidence) judge(exits []index) []finding {
	return []finding{
		e.finality(), e.attestations(), e.emptySlots(), e.proposals(index.ours, promised), e.payloads(),
		e.syncBits(), e.aggregates(), e.gossip(), e.exits(exits), e.slashed(),
	}
}

// finality asks for the most that there can be: all but the last two epochs, and none before epoch 2.
func (e *evidence) finality() finding {
	best := int(e.slots/slotsPerEpoch) - 2
	if best < 2 {
		return finding{unseen, "finality", "takes four epochs"}
	}
	return find("finality", int(e.finalised) >= best, "epoch %d is final, of %d at best", e.finalised, best)
}

func (e *evidence) attestations() finding {
	s := e.scoreAttestations(func(duty.Slot) bool { return true })
	return find("attestations", s.reaches(promised), "%v of ours are in blocks", s)
}

// emptySlots looks at the slots with no block, where no head event tells an operator that the slot has begun.
func (e *evidence) emptySlots() finding {
	s := e.scoreAttestations(func(slot duty.Slot) bool {
		_, filled := e.blocks[slot]
		return slot > 0 && !filled
	})
	if s.due == 0 {
		return finding{unseen, "empty slots", "none had an attestation of ours"}
	}
	return find("empty slots", s.reaches(promised), "%v of our attestations of slots with no block are in blocks", s)
}

func (e *evidence) scoreAttestations(counts func(duty.Slot) bool) score {
	bits := map[duty.Slot][]record.Hex{}
	for _, b := range e.blocks {
		for _, a := range b.Body.Attestations {
			bits[a.Data.Slot] = append(bits[a.Data.Slot], a.Bits)
		}
	}
	var s score
	for _, c := range e.committees {
		for position, v := range c.Validators {
			if v.ours() && counts(c.Slot) {
				s.add(c.Slot, slices.ContainsFunc(bits[c.Slot], func(b record.Hex) bool { return hasBit(b, position) }))
			}
		}
	}
	return s
}

func (e *evidence) proposals(ours func(index) bool, percent int) finding {
	var s score
	for _, p := range e.proposers {
		if b, canonical := e.blocks[p.Slot]; ours(p.Index) {
			s.add(p.Slot, canonical && b.Proposer == p.Index)
		}
	}
	return find("blocks", s.reaches(percent), "%v of ours are canonical", s)
}

func (e *evidence) payloads() finding {
	var full, blobs, misdirected int
	for _, b := range e.blocks {
		if !b.Proposer.ours() {
			continue
		}
		if blobs += len(b.Body.Blobs); len(b.Body.Blobs) > 0 && len(b.Body.Payload.Transactions) > 1 {
			full++
		}
		if b.Body.Payload.FeeRecipient != ourFeeRecipient {
			misdirected++
		}
	}
	return find("payloads", full > 0 && misdirected == 0,
		"%d of our blocks have transfers and blobs, with %d blobs in all; %d pay someone else", full, blobs, misdirected)
}

// syncBits counts sync committee positions in the blocks that there are. The block of a slot has the messages of the slot before.
func (e *evidence) syncBits() finding {
	var s score
	for slot, b := range e.blocks {
		for position, v := range e.syncCommittee {
			if v.ours() && slot <= e.slots {
				s.add(slot-1, hasBit(b.Body.Sync.Bits, position))
			}
		}
	}
	return find("sync bits", s.reaches(expected) && e.contributions > 0,
		"%v of ours are in blocks; %d of our contributions passed the judge's checks", s, e.contributions)
}

// aggregates expects one wherever we attest: in a committee under 32, every member is selected.
// Prysm announces none of slot 0, and the others before it has checked them, so the checker must vouch for them.
func (e *evidence) aggregates() finding {
	var s score
	for _, c := range e.committees {
		if c.Slot > 0 && slices.ContainsFunc(c.Validators, index.ours) {
			s.add(c.Slot, e.aggregated[c.Slot])
		}
	}
	// What the operators' node accepted from the judge's, it passed on.
	const topic = "beacon_aggregate_and_proof"
	checked := e.rechecked.sum(acceptedMetric, topic) - e.home.sum(acceptedMetric, topic)
	return find("aggregates", s.reaches(expected) && checked > s.due/2, "ours came in %v of our slots; %d passed the checker's checks", s, checked)
}

func (e *evidence) gossip() finding {
	both := e.judged + e.rechecked
	accepted, rejected := both.sum(acceptedMetric, ""), both.sum(rejectedMetric, "")
	return find("gossip", accepted > 0 && rejected == 0, "the other nodes accepted %d messages from ours, and found %d invalid", accepted, rejected)
}

func (e *evidence) exits(want []index) finding {
	if len(want) == 0 {
		return finding{unseen, "exit", "none was asked for"}
	}
	var got []index
	var text string
	for _, slot := range slices.Sorted(maps.Keys(e.blocks)) {
		for _, x := range e.blocks[slot].Body.Exits {
			got = append(got, x.Message.Index)
			text += fmt.Sprintf("; block %d has that of %d, who is %s", slot, x.Message.Index, e.validators[x.Message.Index].Status)
		}
	}
	return find("exit", slices.Equal(got, want), "asked of validators %d%s", want, text)
}

func (e *evidence) slashed() finding {
	var slashed int
	for _, v := range e.validators {
		if v.Validator.Slashed {
			slashed++
		}
	}
	votes, blocks := e.judged.sum("slasher_attestations_processed_total", ""), e.judged.sum("slasher_blocks_processed_total", "")
	return find("slashing", slashed == 0 && e.slashings == 0 && votes > 0 && blocks > 0,
		"%d validators slashed, %d slashings waiting; the slasher examined %d attestations and %d blocks", slashed, e.slashings, votes, blocks)
}

// hasBit reads a bit field as SSZ lays it out.
func hasBit(bits []byte, i int) bool { return i/8 < len(bits) && bits[i/8]>>(i%8)&1 == 1 }
