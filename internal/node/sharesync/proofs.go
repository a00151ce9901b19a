package sharesync

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// This file has the proofs for which an erasure waits. The holder of an old share asks every new member for this epoch's proof. Once it has them all,
// it asks every member again, just before it erases. A member may have lost its share since its first answer.

const (
	proofsInFrame = 128
	// timeForSharing is about twice what one sharing's proofs take to make and to check.
	timeForSharing = 6 * time.Millisecond
	// firstAnswerWait is how long a call waits for first answers, if a later call might come too late.
	firstAnswerWait = 500 * time.Millisecond
	// secondAnswerWait is how long the members have for their second answers.
	secondAnswerWait = 2 * time.Second
	// secondAnswerRounds is how often one call waits for them.
	secondAnswerRounds = 3
)

// proofRequest asks a member to prove that it holds its share of a sharing. The epoch must be the present.
type proofRequest struct {
	keyapi.SharingName `codec:"1,sharing"` // of the share to prove
	Epoch              duty.Epoch          `codec:"2,epoch"` // the present one
	Unknown            codec.Unknown
}

// shareProof is a member's proof that it holds its share of a certified sharing.
type shareProof struct {
	Request   proofRequest   `codec:"1,request"`   // what is answered
	Signature tbls.Signature `codec:"2,signature"` // with the share, on the share proof statement
}

// proofBook has one epoch's proofs.
type proofBook struct {
	mu    sync.Mutex
	epoch duty.Epoch
	// awaited has the new members' proofs by place, for each sharing that we ask about. It has nil after a false proof.
	awaited map[manifest.Digest][]tbls.Signature
	ours    map[manifest.Digest]tbls.Signature // so that no peer can make us sign one twice
	slow    map[manifest.Digest]bool           // the pools of which a member has failed to answer once more
	noted   chan struct{}                      // is signalled when a proof has come

	lastTurn duty.Slot // in which we have asked about many sharings
}

// takeTurn reports true once in each slot.
func (b *proofBook) takeTurn(slot duty.Slot) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	isFirst := b.lastTurn != slot
	b.lastTurn = slot
	return isFirst
}

// turnTo forgets another epoch's proofs. The caller holds mu.
func (b *proofBook) turnTo(epoch duty.Epoch) {
	if b.awaited == nil || b.epoch != epoch {
		b.epoch = epoch
		b.awaited = map[manifest.Digest][]tbls.Signature{}
		b.ours = map[manifest.Digest]tbls.Signature{}
		b.slow = map[manifest.Digest]bool{}
	}
}

// ProveShare returns our proof that we hold our share of a sharing in an epoch, which must be the present one.
// It signs each once, however often it is asked.
func (y *Syncer) ProveShare(s *manifest.Sharing, share *tbls.SecretKey, entry manifest.Digest, epoch duty.Epoch) tbls.Signature {
	b := &y.proofs
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turnTo(epoch)
	digest := s.Digest()
	proof, signed := b.ours[digest]
	if !signed {
		proof = s.ProveShare(share, entry, epoch)
		b.ours[digest] = proof
	}
	return proof
}

func (y *Syncer) ourProof(s *sharedb.CertifiedShare, epoch duty.Epoch) tbls.Signature {
	return y.ProveShare(&s.Sharing, s.Share, s.Entry, epoch)
}

// await returns a copy of the proofs that have come for a sharing, or nil if we have given up for this epoch.
func (b *proofBook) await(s *sharedb.CertifiedShare, epoch duty.Epoch) []tbls.Signature {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turnTo(epoch)
	digest := s.Digest()
	if _, asked := b.awaited[digest]; !asked {
		b.awaited[digest] = make([]tbls.Signature, len(s.Members))
	}
	return slices.Clone(b.awaited[digest])
}

func (b *proofBook) hasAsked(s *sharedb.CertifiedShare, epoch duty.Epoch) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.turnTo(epoch)
	_, asked := b.awaited[s.Digest()]
	return asked
}

func (b *proofBook) giveUp(s *sharedb.CertifiedShare) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.awaited[s.Digest()] = nil
}

func (b *proofBook) forget(s *sharedb.CertifiedShare) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.awaited, s.Digest())
}

func (b *proofBook) noteSlow(sharings []*sharedb.CertifiedShare) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range sharings {
		b.slow[s.Pool] = true
	}
}

// promptFirst leaves out the pools that were slow in this epoch, unless that leaves nothing. So each pool can use up
// one round of the others in an epoch.
func (b *proofBook) promptFirst(sharings []*sharedb.CertifiedShare) []*sharedb.CertifiedShare {
	b.mu.Lock()
	defer b.mu.Unlock()
	prompt := slices.DeleteFunc(slices.Clone(sharings), func(s *sharedb.CertifiedShare) bool { return b.slow[s.Pool] })
	if len(prompt) == 0 {
		return sharings
	}
	return prompt
}

func (b *proofBook) note(proof shareProof, place int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	proofs := b.awaited[proof.Request.Digest]
	if proof.Request.Epoch == b.epoch && place < len(proofs) {
		proofs[place] = proof.Signature
		wait.Signal(b.noted)
	}
}

// Proved implements Proofs. It asks the members whose proofs are missing, so a later call may return more.
func (y *Syncer) Proved(
	ctx context.Context, sharings []*sharedb.CertifiedShare, epoch duty.Epoch,
) []*sharedb.CertifiedShare {
	var proved []*sharedb.CertifiedShare
	gathered := y.gatherProofs(ctx, sharings, epoch)
	began := y.Host.Now()
	for i, s := range gathered {
		if i >= proofsInFrame && y.hasUsedItsPart(began, epoch) || i >= keyenv.FewKeys && !y.giveWay(ctx, epoch) {
			break
		}
		proofs := y.proofs.await(s, epoch)
		if ourPlace := slices.Index(s.Members, y.self.Member()); ourPlace >= 0 && proofs != nil {
			proofs[ourPlace] = y.ourProof(s, epoch)
		}
		if s.CountProofs(proofs, s.Entry, epoch) == len(s.Members) {
			proved = append(proved, s)
		} else {
			y.proofs.giveUp(s)
		}
	}
	// While we wait in vain for one sharing, the answers for the others grow old. So those are asked for once more.
	// The chain follower waits for us, so the rounds are few.
	proved = y.proofs.promptFirst(proved)
	var passedOver []*sharedb.CertifiedShare
	for range secondAnswerRounds {
		unanswered := y.askAgain(ctx, proved, epoch)
		if ctx.Err() != nil {
			return nil
		}
		if len(unanswered) == 0 {
			return proved
		}
		y.proofs.noteSlow(unanswered)
		var behindSilent []*sharedb.CertifiedShare
		proved, behindSilent = y.nextRound(proved, unanswered, epoch)
		passedOver = append(passedOver, behindSilent...)
	}
	// Or the same members could use up the rounds of every call.
	for _, s := range passedOver {
		y.proofs.giveUp(s)
	}
	return nil
}

// hasUsedItsPart reports whether one call's checks have taken a quarter of what was left of the epoch. If they ran to
// its end, nothing would be erased, and every epoch would repeat them.
func (y *Syncer) hasUsedItsPart(began time.Time, epoch duty.Epoch) bool {
	chain := y.Host.Chain()
	return chain != nil && y.Host.Now().Sub(began) > chain.Start(chain.FirstSlot(epoch+1)).Sub(began)/4
}

// giveWay waits while duties come first. It reports false at once if the epoch would end meanwhile, and its proofs with it.
func (y *Syncer) giveWay(ctx context.Context, epoch duty.Epoch) bool {
	pause := y.DutiesFirst()
	if pause == 0 {
		return true
	}
	chain := y.Host.Chain()
	return y.Host.Now().Add(pause).Before(chain.Start(chain.FirstSlot(epoch+1))) && wait.Sleep(ctx, pause)
}

// nextRound returns the sharings to ask about once more, and those with a member that has failed to answer.
// The pools whose members have all answered come first, so that no pool holds up another's erasures.
func (y *Syncer) nextRound(
	asked, unanswered []*sharedb.CertifiedShare, epoch duty.Epoch,
) (next, behindSilent []*sharedb.CertifiedShare) {
	silent := map[manifest.Key]bool{}
	slowPools := map[manifest.Digest]bool{}
	failed := map[*sharedb.CertifiedShare]bool{}
	for _, s := range unanswered {
		missing, _ := y.missingProofs(s, epoch)
		for _, member := range missing {
			silent[member.Identity] = true
		}
		slowPools[s.Pool] = true
		failed[s] = true
	}
	var ofSlowPools []*sharedb.CertifiedShare
	for _, s := range asked {
		hasSilent := slices.ContainsFunc(s.Members, func(member manifest.Member) bool { return silent[member.Identity] })
		switch {
		case !slowPools[s.Pool]:
			next = append(next, s)
		case failed[s] || hasSilent:
			behindSilent = append(behindSilent, s)
		default:
			ofSlowPools = append(ofSlowPools, s)
		}
	}
	if len(next) == 0 {
		return ofSlowPools, behindSilent
	}
	return next, behindSilent
}

// gatherProofs asks for the proofs that are missing, and returns the sharings that miss none. As a rule the next slot's
// call finds the answers. But proofs end with their epoch, and what is left of its last slot may be too short to check
// them and to ask again.
func (y *Syncer) gatherProofs(
	ctx context.Context, sharings []*sharedb.CertifiedShare, epoch duty.Epoch,
) []*sharedb.CertifiedShare {
	endsSoon := false
	if chain := y.Host.Chain(); chain != nil {
		slot, _ := chain.SlotAt(y.Host.Now())
		// Each change of the vault brings a call. Asking again while the answers are on their way only slows them.
		if len(sharings) > proofsInFrame {
			if !y.proofs.takeTurn(slot) {
				return nil
			}
			sharings = y.window(sharings, epoch, max(proofsInFrame, int(chain.SlotLength/timeForSharing)))
		}
		endsSoon = slot+2 >= chain.FirstSlot(epoch+1)
	}
	y.askForProofs(sharings, epoch)
	if endsSoon {
		y.awaitAnswers(ctx, sharings, epoch, firstAnswerWait)
	}
	return slices.DeleteFunc(slices.Clone(sharings), func(s *sharedb.CertifiedShare) bool { return !y.isAnswered(s, epoch) })
}

// window returns the sharings that we have asked about in this epoch, and as many more as one slot can check. A proof
// that is not checked in its epoch was signed in vain. All members take them in one order, so that each signs few.
// That changes with the epoch, so none waits for ever behind those of a silent member.
func (y *Syncer) window(sharings []*sharedb.CertifiedShare, epoch duty.Epoch, room int) (asked []*sharedb.CertifiedShare) {
	var fresh []*sharedb.CertifiedShare
	for _, s := range sharings {
		if !y.proofs.hasAsked(s, epoch) {
			fresh = append(fresh, s)
		} else if asked = append(asked, s); y.isAnswered(s, epoch) {
			room--
		}
	}
	const golden = 0x9e3779b97f4a7c15 // its multiples are spread evenly
	rank := func(s *sharedb.CertifiedShare) uint64 {
		return binary.BigEndian.Uint64(s.PublicKey[1:]) + golden*uint64(epoch)
	}
	slices.SortFunc(fresh, func(a, b *sharedb.CertifiedShare) int { return cmp.Compare(rank(a), rank(b)) })
	return append(asked, keyenv.AtMost(fresh, max(0, room))...)
}

// askForProofs asks for the proofs that are missing.
func (y *Syncer) askForProofs(sharings []*sharedb.CertifiedShare, epoch duty.Epoch) {
	ids := y.ShareDB.Contents().LocalIDs()
	requests := map[cluster.OperatorID][]proofRequest{}
	for _, s := range sharings {
		missing, hopeless := y.missingProofs(s, epoch)
		if hopeless {
			continue
		}
		request := proofRequest{
			SharingName: keyapi.SharingName{PublicKey: s.PublicKey, Digest: s.Digest()},
			Epoch:       epoch,
		}
		for _, member := range missing {
			requests[ids[member.Identity]] = append(requests[ids[member.Identity]], request)
		}
	}
	for id, wanted := range requests {
		for chunk := range slices.Chunk(wanted, proofsInFrame) {
			y.send(id, message{WantedProofs: chunk})
		}
	}
}

// missingProofs returns the other members whose proofs have not come. It is hopeless to ask them after a false proof,
// or if our own share is missing.
func (y *Syncer) missingProofs(
	s *sharedb.CertifiedShare, epoch duty.Epoch,
) (missing manifest.Committee, hopeless bool) {
	proofs := y.proofs.await(s, epoch)
	ourPlace := slices.Index(s.Members, y.self.Member())
	if proofs == nil || ourPlace >= 0 && s.Share == nil {
		return nil, true
	}
	for place, member := range s.Members {
		if place != ourPlace && proofs[place] == (tbls.Signature{}) {
			missing = append(missing, member)
		}
	}
	return missing, false
}

// askAgain returns the sharings of which a member does not answer once more within secondAnswerWait. An honest member
// answers only while it holds its share, and a Byzantine one may have kept its first proof. So nothing is verified.
func (y *Syncer) askAgain(
	ctx context.Context, sharings []*sharedb.CertifiedShare, epoch duty.Epoch,
) []*sharedb.CertifiedShare {
	for _, s := range sharings {
		y.proofs.forget(s)
	}
	y.askForProofs(sharings, epoch)
	return y.awaitAnswers(ctx, sharings, epoch, secondAnswerWait)
}

func (y *Syncer) isAnswered(s *sharedb.CertifiedShare, epoch duty.Epoch) bool {
	missing, hopeless := y.missingProofs(s, epoch)
	return len(missing) == 0 && !hopeless
}

// awaitAnswers returns the sharings that still miss a proof after some time.
func (y *Syncer) awaitAnswers(
	ctx context.Context, sharings []*sharedb.CertifiedShare, epoch duty.Epoch, longest time.Duration,
) []*sharedb.CertifiedShare {
	isAnswered := func(s *sharedb.CertifiedShare) bool { return y.isAnswered(s, epoch) }
	timeout := time.After(longest)
	for waiting := sharings; len(waiting) > 0; {
		if isAnswered(waiting[0]) {
			waiting = waiting[1:]
			continue
		}
		select {
		case <-y.proofs.noted:
		case <-ctx.Done():
			return sharings
		case <-timeout:
			return slices.DeleteFunc(slices.Clone(sharings), isAnswered)
		}
	}
	return nil
}

// exchangeProofs answers a peer's requests for proofs, and notes the proofs that the peer brings.
func (y *Syncer) exchangeProofs(c *sharedb.Contents, from cluster.OperatorID, msg *message) {
	identity := c.Peers[from].Identity
	for _, proof := range keyenv.AtMost(msg.Proofs, proofsInFrame) {
		s := c.Validators.Get(proof.Request.PublicKey).Find(proof.Request.Digest)
		if s != nil && s.Members.PlaceOf(identity) >= 0 {
			y.proofs.note(proof, s.Members.PlaceOf(identity))
		}
	}
	var reply message
	for _, request := range keyenv.AtMost(msg.WantedProofs, proofsInFrame) {
		if y.CheckPresent(request.Epoch) != nil { // first, since a backlog is mostly of past epochs
			continue
		}
		s := c.Validators.Get(request.PublicKey).Find(request.Digest)
		if s != nil && s.Share != nil {
			request.Unknown = "" // the peer must not choose the size of our frame
			reply.Proofs = append(reply.Proofs, shareProof{request, y.ourProof(s, request.Epoch)})
		}
	}
	if len(reply.Proofs) > 0 {
		y.send(from, reply)
	}
}
