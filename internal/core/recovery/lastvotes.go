package recovery

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file keeps a vouch over the signatures that the other members can show. No liar can forge one, so none can hold a vouch up.
//
// Only a vote's collectors have its whole signature. So one signature stands for all the validators of its pool, which vote
// with one source. It stands for no other pool's, whose committees may all lie.

// lastVote is a committee's whole signature with the highest source, of those that we have collected. It outlives a start.
type lastVote struct {
	pool   [32]byte
	signed duty.Signed
	wire.Subject
	source duty.Epoch
}

// shownVotes is what the other members have shown of one pool since our start. It is checked only once there is a vouch.
type shownVotes struct {
	source    duty.Epoch // the highest that a true signature has
	unchecked map[cluster.OperatorID]shownVote
	forgers   []cluster.OperatorID
}

type shownVote struct {
	duty.Attestation
	by        *cluster.Validator
	signature []byte
}

// HearSignature takes a whole signature that we have collected.
func (m *Machine) HearSignature(c *cluster.Committee, signed duty.Signed) {
	vote, attests := signed.Message.(duty.Attestation)
	if last, known := m.lastVotes[c.ID]; !attests || known && vote.Source.Epoch <= last.source {
		return
	}
	if v := m.cluster.During(signed.Duty.Validator, vote.Target.Epoch); v != nil {
		m.lastVotes[c.ID] = lastVote{v.Pool, signed, wire.SubjectOf(v), vote.Source.Epoch}
	}
}

func (m *Machine) forgetLeftCommittees() {
	maps.DeleteFunc(m.lastVotes, func(id cluster.CommitteeID, _ lastVote) bool { return m.cluster.Committee(id) == nil })
}

// showLastVotes sends a member, for each pool, the signature with the highest source of a committee that we share.
func (m *Machine) showLastVotes(to cluster.OperatorID) {
	var highest []lastVote
	for _, c := range m.cluster.CommitteesOf(to) {
		last, known := m.lastVotes[c.ID]
		at := slices.IndexFunc(highest, func(other lastVote) bool { return other.pool == last.pool })
		switch {
		case known && at < 0:
			highest = append(highest, last)
		case known && last.source > highest[at].source:
			highest[at] = last
		}
	}
	for _, last := range highest {
		frame := &wire.LastVote{Subject: last.Subject, Vote: last.signed.Message, Signature: last.signed.Signature[:]}
		if leaf := last.signed.LeafSignature; leaf != nil {
			frame.Signature = leaf[:]
		}
		m.send(to, frame)
	}
}

func (m *Machine) hearLastVote(from cluster.OperatorID, frame *wire.LastVote) {
	vote, attests := frame.Vote.(duty.Attestation)
	for _, v := range m.cluster.Generations(frame.Validator) { // a restored vault may lack the generation that has signed
		if !attests || wire.SubjectOf(v).Key != frame.Key || v.X(from) == 0 {
			continue
		}
		shown := m.since.shown[v.Pool]
		if shown == nil {
			shown = &shownVotes{unchecked: map[cluster.OperatorID]shownVote{}}
			m.since.shown[v.Pool] = shown
		}
		if vote.Source.Epoch > shown.source && !slices.Contains(shown.forgers, from) {
			shown.unchecked[from] = shownVote{vote, v, slices.Clone(frame.Signature)}
		}
	}
}

// isVouchedFor reports whether a vouch has lowered a generation's lowest source since our start.
func (m *Machine) isVouchedFor(v *cluster.Validator) bool {
	s := &m.since
	return s.vouch != nil && s.vouch.applied[v.GenerationID()] || s.poolVouches[v.GenerationID()] != 0 && m.Guard.AcceptsVouch(v)
}

// overShownVotes raises a lowest source that rests on a vouch to the highest source that was shown.
func (m *Machine) overShownVotes(v *cluster.Validator, source duty.Epoch, byPlan bool) duty.Epoch {
	shown := m.since.shown[v.Pool]
	if shown == nil || byPlan || !m.isVouchedFor(v) {
		return source
	}
	if len(shown.unchecked) > 0 && m.check(shown, source) {
		m.notice(slog.LevelWarn, "the vouch does not lower our sources under epoch %d: another member shows a signature with that source", shown.source)
	}
	return max(source, shown.source)
}

// check verifies the votes that lie over a source, the highest first, and reports whether one was true.
func (m *Machine) check(shown *shownVotes, over duty.Epoch) (rose bool) {
	for _, from := range slices.SortedFunc(maps.Keys(shown.unchecked), func(a, b cluster.OperatorID) int {
		return cmp.Or(cmp.Compare(shown.unchecked[b].Source.Epoch, shown.unchecked[a].Source.Epoch), cmp.Compare(a, b))
	}) {
		switch vote := shown.unchecked[from]; {
		case vote.Source.Epoch <= shown.source:
		case m.isSigned(vote):
			shown.source, rose = vote.Source.Epoch, vote.Source.Epoch > over
		default:
			shown.forgers = append(shown.forgers, from)
		}
	}
	clear(shown.unchecked)
	return rose
}

func (m *Machine) isSigned(vote shownVote) bool {
	root := m.Chain.SigningRoot(vote.Attestation)
	if m.Chain.RulesAt(vote.Slot).HashBased {
		signature, err := xmss.ParseSignature(vote.signature)
		return err == nil && vote.by.Izar != nil && vote.by.Izar.Key.Verify(xmss.Pad(root), signature)
	}
	signature, err := tbls.ParseSignature(vote.signature)
	return err == nil && tbls.Verify(vote.by.PublicKey, tbls.HashRoot(root), signature)
}
