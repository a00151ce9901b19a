package chain

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// landings is all that the chain remembers of the duties that have landed. What they earn is worked out only when
// somebody asks, so a run that nobody keeps accounts of pays four bytes for each attestation.
type landings struct {
	judged atomic.Uint64 // the last slot in which nothing can land any more

	mu           sync.Mutex
	votes        map[duty.Epoch]*epochVotes
	syncMessages map[duty.SyncMessage][]duty.ValidatorIndex
	blocks       map[duty.Slot]landedBlock
	slashings    map[duty.ValidatorIndex]duty.Epoch
}

// epochVotes holds each of an epoch's attestations once, since most validators of a slot sign the same.
type epochVotes struct {
	distinct []duty.Attestation
	numbers  map[duty.Attestation]uint32 // from 1
	signed   []uint32                    // by validator
}

type landedBlock struct {
	record.Block
	proposer duty.ValidatorIndex
}

func newLandings() *landings {
	return &landings{
		votes: map[duty.Epoch]*epochVotes{}, syncMessages: map[duty.SyncMessage][]duty.ValidatorIndex{},
		blocks: map[duty.Slot]landedBlock{}, slashings: map[duty.ValidatorIndex]duty.Epoch{},
	}
}

func (l *landings) noteVote(v duty.ValidatorIndex, vote duty.Attestation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.votes[vote.Target.Epoch]
	if e == nil {
		e = &epochVotes{numbers: map[duty.Attestation]uint32{}}
		l.votes[vote.Target.Epoch] = e
	}
	number := e.numbers[vote]
	if number == 0 {
		e.distinct = append(e.distinct, vote)
		number = uint32(len(e.distinct))
		e.numbers[vote] = number
	}
	for int(v) >= len(e.signed) {
		e.signed = append(e.signed, 0)
	}
	e.signed[v] = number
}

func (l *landings) vote(v duty.ValidatorIndex, epoch duty.Epoch) (_ duty.Attestation, landed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.votes[epoch]
	if e == nil || int(v) >= len(e.signed) || e.signed[v] == 0 {
		return duty.Attestation{}, false
	}
	return e.distinct[e.signed[v]-1], true
}

func (l *landings) noteSyncMessage(s duty.Slot, v duty.ValidatorIndex, head duty.Root) {
	l.mu.Lock()
	defer l.mu.Unlock()
	message := duty.SyncMessage{Slot: s, Head: head}
	l.syncMessages[message] = append(l.syncMessages[message], v)
}

func (l *landings) syncSigners(message duty.SyncMessage) []duty.ValidatorIndex {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.syncMessages[message])
}

func (l *landings) noteBlock(s submission) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blocks[s.duty.Slot] = landedBlock{*s.block, s.duty.Validator}
}

func (l *landings) block(s duty.Slot) (b landedBlock, landed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b, landed = l.blocks[s]
	return b, landed
}

func (l *landings) noteSlashing(v duty.ValidatorIndex, epoch duty.Epoch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, slashed := l.slashings[v]; !slashed {
		l.slashings[v] = epoch
	}
}

func (l *landings) slashing(v duty.ValidatorIndex) (epoch duty.Epoch, slashed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	epoch, slashed = l.slashings[v]
	return epoch, slashed
}

// awaitJudged returns once all that landed in a past slot has been noted. A busy machine may be late with that.
func (s *server) awaitJudged(slot duty.Slot) {
	if s.world.measured(slot) && uint64(slot) > s.landed.judged.Load() && s.now() >= s.world.Start(slot+1) {
		s.recorder.withVotePool(func(*VotePool) {})
	}
}

// proposerOf returns the proposer of a slot's block. Without own_blocks, that block stands for ours if ours has landed.
func (s *server) proposerOf(slot duty.Slot) duty.ValidatorIndex {
	if proposer, ours := s.world.ownProposer(slot); ours {
		return proposer
	}
	if !s.Plan.OwnBlocks && s.world.hasShare(slot, s.Plan.ProposalShare) {
		s.awaitJudged(slot)
	}
	if b, landed := s.landed.block(slot); landed {
		return b.proposer
	}
	return firstStranger
}
