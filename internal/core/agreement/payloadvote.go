package agreement

import (
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A payload attestation makes two statements: on the payload, and on the blobs. We sign it only if each of them is
// the last word of an honest member's node. model/payload.pml has the rule.
//
// An earlier release votes on its node's first answer, and gives up when the blobs are due. So a vote that denies
// anything counts only if it was sent from then on.

var errUnbacked = errors.New("neither our node nor the final votes of f + 1 members bear the payload attestation out")

// statement is one thing that a payload attestation can say has come.
type statement func(duty.PayloadAttestation) bool

func payloadCame(p duty.PayloadAttestation) bool { return p.PayloadPresent }
func blobsCame(p duty.PayloadAttestation) bool   { return p.BlobsAvailable }

// prepare is another member's Prepare, with the time of its frame.
type prepare struct {
	place  int
	round  qbft.Round
	digest qbft.Digest
	sent   time.Time
}

// PayloadVote is the consensus on a payload attestation.
type PayloadVote struct {
	leaderless
	prepares []prepare
}

// NewPayloadVote joins that consensus.
func NewPayloadVote(terms Terms) *PayloadVote {
	p := new(PayloadVote)
	p.join(terms, p)
	return p
}

// Receive implements Rules. It keeps a member's first Prepare of each round, and has the values judged again.
func (p *PayloadVote) Receive(from cluster.OperatorID, m qbft.Message, sent time.Time) {
	if !p.Deliver(from, m) {
		return
	}
	vote := prepare{p.Committee.Position(from), m.Round, m.Digest, sent}
	repeats := func(v prepare) bool { return v.place == vote.place && v.round == vote.round }
	if m.Type != qbft.Prepare || m.Round > qbft.MaxRound || slices.ContainsFunc(p.prepares, repeats) {
		return
	}
	p.prepares = append(p.prepares, vote)
	p.Rejudge()
}

// isFinal reports whether an honest member can have sent a vote at that time only on a node's last word.
//
// An earlier release also calls a payload present if Nimbus has imported it after a block that was itself too late.
// So where our node had no block in time, we count only the full votes that were sent as the payload was due.
func (p *PayloadVote) isFinal(vote duty.PayloadAttestation, sent time.Time) bool {
	if !sent.Before(p.Chain.BlobsDue(vote.Slot).Truncate(time.Millisecond)) {
		return true
	}
	payloadDue, _ := p.Chain.Window(vote.Kind(), vote.Slot)
	return vote.Full() && (!p.View.LateBlock || !sent.After(payloadDue.Add(recovery.LargestSkew)))
}

// votersOn returns the other members that have cast a vote which counts, on the same block as a vote.
func (p *PayloadVote) votersOn(
	vote duty.PayloadAttestation, counts func(cast duty.PayloadAttestation, sent time.Time) bool,
) (members instance.Places) {
	for _, cast := range vote.Variants() {
		digest := qbft.DigestOf(cast.Bytes())
		for _, v := range p.prepares {
			if v.digest == digest && counts(cast, v.sent) {
				members = members.With(v.place)
			}
		}
	}
	return members
}

// backers counts the members whose final votes agree with a vote on one statement. Our node's word counts for us.
func (p *PayloadVote) backers(vote duty.PayloadAttestation, says statement) int {
	members := p.votersOn(vote, func(cast duty.PayloadAttestation, sent time.Time) bool {
		return says(cast) == says(vote) && p.isFinal(cast, sent)
	})
	if p.nodeAgrees(vote, says) {
		members = members.With(p.Committee.Position(p.Self))
	}
	return members.Size()
}

// nodeAgrees reports whether a statement of a vote is our own node's last word.
// A node that lacks the block, or has another, has neither its payload nor its blobs.
func (p *PayloadVote) nodeAgrees(vote duty.PayloadAttestation, says statement) bool {
	own, answered := p.View.Own.(duty.PayloadAttestation)
	if answered && own.Block == vote.Block {
		return says(own) == says(vote)
	}
	return (answered || p.View.NoBlock) && !says(vote)
}

// Verdict implements qbft.Judge.
//
// Hearsay lets consensus go by votes that the leader reports, of which we cannot know when they were cast.
// That will do for a claim that something has come, unless the block was late, and never for a denial.
func (p *PayloadVote) Verdict(encoded []byte) qbft.Verdict {
	value, err := p.Check(encoded)
	if err != nil {
		return p.Withhold(qbft.Invalid, err)
	}
	vote, verdict := value.(duty.PayloadAttestation), qbft.FirstHand
	if !p.knowsBlockOf(vote) {
		verdict = qbft.Hearsay
	}
	for _, says := range []statement{payloadCame, blobsCame} {
		switch {
		case p.nodeAgrees(vote, says), p.backers(vote, says) > p.Committee.F():
		case says(vote) && !p.View.LateBlock:
			verdict = qbft.Hearsay
		default:
			return p.Withhold(qbft.Unbacked, errUnbacked)
		}
	}
	return verdict
}

// knowsBlockOf reports whether our node has a vote's block, or f + 1 members have voted on that block.
func (p *PayloadVote) knowsBlockOf(vote duty.PayloadAttestation) bool {
	if own, answered := p.View.Own.(duty.PayloadAttestation); answered && own.Block == vote.Block {
		return true
	}
	return p.votersOn(vote, func(duty.PayloadAttestation, time.Time) bool { return true }).Size() > p.Committee.F()
}

// Choose implements qbft.Judge.
func (p *PayloadVote) Choose(_ []byte, candidates []qbft.Candidate) []byte {
	p.choice.pending = false
	var best *qbft.Candidate
	bestClaims := -1
	mostClaims := -1 // of any candidate, whether or not it is proven yet
	for _, c := range candidates {
		value := p.ValueOf(c.Value)
		if value == nil || c.Hopeless {
			continue
		}
		claims := value.(duty.PayloadAttestation).Claims()
		mostClaims = max(mostClaims, claims)
		if c.Proven && claims > bestClaims {
			best = &c
			bestClaims = claims
		}
	}
	if mostClaims > bestClaims && p.putChoiceOff(candidates) {
		return nil
	}
	if best != nil {
		return best.Value
	}
	own, answered := p.View.Own.(duty.PayloadAttestation)
	if !answered {
		return nil
	}
	own.PayloadPresent, own.BlobsAvailable = p.mostSay(own, payloadCame), p.mostSay(own, blobsCame)
	return own.Bytes()
}

// mostSay reports whether more members claim than deny a statement about a vote's block.
// Among 2f + 1 honest members, one of the two sides has f + 1.
func (p *PayloadVote) mostSay(vote duty.PayloadAttestation, says statement) bool {
	variants := vote.Variants()
	return p.backers(variants[len(variants)-1], says) > p.backers(variants[0], says)
}
