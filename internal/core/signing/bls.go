package signing

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// blsScheme is threshold BLS.
// With every member's partial, a signature needs no pairing check and costs a twentieth as much.
// So a collector waits a moment for the last partials, and only then asks the driver for a Combine.
type blsScheme struct {
	*Machine
	waiting []*partialSet // the sets that have a threshold of partials, and wait for the rest
}

func (*blsScheme) prepare() (newMessage bool) { return false }

// begin calls up a spare collector, if a far committee has just decided a vote without one of its collectors.
//
// If only one collector works, it may be the member that is farthest from the others. The spare is the next member in
// turn, which gets the collectors' partials anyway. Each member decides for itself, and no duty depends on the spare.
func (b *blsScheme) begin() {
	if !b.ID.Kind.WaitsForHead() || !b.IsFar() {
		return
	}
	b.desk.firstBorn = instance.Sooner(b.desk.firstBorn, b.Born())
	collectors := Collectors(b.Committee, b.ID)
	b.spareCalled = slices.ContainsFunc(collectors, func(id cluster.OperatorID) bool { return !b.concurs(id) || b.suspects(id) })
	if b.spareCalled && instance.InTurn(b.Committee, b.ID, len(collectors)+1)[len(collectors)] == b.Self {
		b.role = spare
	}
}

// concurs reports whether a member is likely to give its partial.
func (b *blsScheme) concurs(id cluster.OperatorID) bool { return id == b.Self || b.task.Concurs(id) }

// suspects reports whether a member has lately sent a bad partial.
func (b *blsScheme) suspects(id cluster.OperatorID) bool { return b.ID.Slot < b.desk.suspectUntil[id] }

func (b *blsScheme) request(_ *partialSet, d duty.Duty) (_ slashing.SignRequest, ready bool) {
	return slashing.SignRequest{Duty: d, Message: b.Message}, true
}

func (b *blsScheme) refused() {
	if len(b.waiting) > 0 {
		b.Wake() // a set may wait for this partial
	}
}

func (b *blsScheme) release(results []*slashing.SignResult) {
	signatures := make([]wire.PartialSignature, len(results))
	for i, r := range results {
		signatures[i] = wire.PartialSignature{
			Validator: r.Duty.Validator, Point: r.Partial,
			Basis: wire.BasisOf(r.SigningRoot, r.Sharing.Shares[r.Sharing.X(b.Self)-1]),
		}
		b.add(b.sets[r.Duty.Validator], b.Self, r.Partial)
	}
	for chunk := range slices.Chunk(signatures, wire.MaxItems) {
		b.Broadcast(b.recipients(), &wire.Partials{Instance: b.ID, Message: b.Message, Signatures: chunk})
	}
}

func (b *blsScheme) receive(from cluster.OperatorID, frame wire.SigningFrame) (taken bool) {
	partials, isOurs := frame.(*wire.Partials)
	switch {
	case !isOurs:
	case !b.HasBegun():
		return false
	case partials.Message != b.Message:
		b.Counters.BadPartials += uint64(len(partials.Signatures))
	default:
		b.hear(from, partials.Signatures)
	}
	return true
}

func (b *blsScheme) hear(from cluster.OperatorID, signatures []wire.PartialSignature) {
	root := b.desk.signingRoot(b.Message)
	counts := false
	for _, signature := range signatures {
		set := b.sets[signature.Validator]
		if set == nil {
			counts = true
			continue
		}
		set.goBy(root)
		place := set.validator.X(from) - 1
		if signature.Basis != wire.BasisOf(root, set.validator.Shares[place]) {
			continue // the sender goes by another fork or sharing, and either of us may be behind
		}
		counts = true
		if !set.senders.Has(place) {
			set.sameBasis = set.sameBasis.With(place)
		}
		b.doubt(set, from, tbls.Partial{X: place + 1, Point: signature.Point})
		b.add(set, from, signature.Point)
	}
	b.desk.reconcile()
	if counts {
		b.Mark(&b.MemberTrace(from).Partial)
	}
}

// goBy takes the signing root as it is now. If we have just heard of a fork, no earlier partial claims to be on that root.
func (set *partialSet) goBy(root duty.Root) {
	if set.root != root {
		set.root, set.sameBasis = root, 0
	}
}

// add takes a member's partial, if we collect.
func (b *blsScheme) add(set *partialSet, from cluster.OperatorID, partial tbls.Point) {
	x := set.validator.X(from)
	if b.role == bystander || set.senders.Has(x-1) || set.stage == complete {
		return
	}
	set.senders = set.senders.With(x - 1)
	if set.partials == nil {
		set.partials = make([]tbls.Partial, 0, len(b.Committee.Members))
	}
	set.partials = append(set.partials, tbls.Partial{X: x, Point: partial})
	if !b.reconcileSoon(set) {
		b.combine(set)
	}
}

// combine has a threshold of partials checked by a pairing, unless it pays to wait for more.
func (b *blsScheme) combine(set *partialSet) {
	if set.stage != collecting || len(set.partials) < b.Committee.Threshold() {
		return
	}
	isSuspect := func(partial tbls.Partial) bool { return b.suspects(set.validator.Operators[partial.X-1]) }
	trusted := 0
	for _, partial := range set.partials {
		if !isSuspect(partial) {
			trusted++
		}
	}
	wait := max(0, b.worthWaiting(set, trusted))
	if until := b.OnBeat(b.Now.Wall.Add(wait)); until.After(b.Now.Wall) {
		if set.waitUntil.IsZero() {
			set.waitUntil = until
			b.awaitTrial(set)
			b.waiting = append(b.waiting, set)
		} else if wait == 0 {
			set.waitUntil = instance.Earlier(set.waitUntil, until)
		}
		if !b.Reached(set.waitUntil) {
			b.WakeAt(set.waitUntil)
			return
		}
		if giveUp := set.waitUntil.Add(b.Chain.Span(duty.Grace)); b.awaitsVerdict(set) && !b.Reached(giveUp) {
			b.WakeAt(giveUp)
			return
		}
		halfTime := b.Began.Add(b.Pace.Due.Sub(b.Began) / 2)
		if wait > 0 && b.lacksOnlyOurs(set) && !b.Reached(halfTime) {
			b.WakeAt(halfTime) // a pairing would only add to our backlog
			return
		}
	}
	set.stage = combining
	job := Combine{Duty: set.duty, Message: set.message, Validator: set.validator, Again: set.tried}
	job.Trusted = slices.Grow(job.Trusted, trusted)
	for _, partial := range set.partials {
		if isSuspect(partial) {
			job.Suspect = append(job.Suspect, partial)
		} else {
			job.Trusted = append(job.Trusted, partial)
		}
	}
	if b.Busy && trusted == len(b.Committee.Members) && set.duty.Validator%2 == 0 {
		slices.Reverse(job.Trusted) // they do not fit, and only the first are used. A liar that is always last must be found too
	}
	job.Root = b.desk.signingRoot(set.message)
	set.goBy(job.Root)
	job.Alone = b.isAlone()
	b.Do(job)
}

// isAlone reports whether no other collector seems healthy.
func (b *blsScheme) isAlone() bool {
	seemsHealthy := func(id cluster.OperatorID) bool { return b.Heard.Has(b.Committee.Position(id)) && !b.suspects(id) }
	return !slices.ContainsFunc(Collectors(b.Committee, b.ID), seemsHealthy) // we never hear ourselves
}

// worthWaiting returns how long a set that has a threshold of partials should wait for more.
func (b *blsScheme) worthWaiting(set *partialSet, trusted int) time.Duration {
	switch {
	case set.senders.Size() == len(b.Committee.Members):
		return 0
	case trusted < b.Committee.Threshold():
		// A suspect's partial needs a pairing check of its own, which will most likely fail.
		return min(b.Chain.Span(duty.SuspectWait), b.TimeLeft()/2)
	case b.Busy && b.heedsConvicts() && b.role == collector && b.lacksOnlyTheLiving(set):
		return b.patience()
	case slices.ContainsFunc(b.Committee.Members, b.suspects) && !b.expectsAllOthers(set):
		return 0
	case b.ID.Kind.HasBody():
		return 0 // one pairing is nothing beside a later block
	case b.ID.Kind.Unhurried():
		return b.TimeLeft() / 2
	case b.expectsAll(), b.expectsAllOthers(set):
		// The member that was heard last may be a round trip behind the others.
		// It may also be a liar, so only a young duty waits longer than the grace.
		grace := b.Chain.Span(duty.Grace)
		youthLeft := instance.YoungGraces*grace - b.Now.Wall.Sub(b.Began)
		wanted := max(grace, min(2*b.LastHeard.Sub(b.Began), youthLeft))
		if b.ID.Kind.WaitsForHead() {
			wanted = max(wanted, b.allowanceForQueues())
		}
		return min(wanted, b.turnsSlow(set).Sub(b.Now.Wall), b.TimeLeft()/8)
	}
	return 0
}

// lacksOnlyTheLiving reports whether each member whose partial a set needs has sent us something since the duty opened.
func (b *blsScheme) lacksOnlyTheLiving(set *partialSet) bool {
	settled := set.senders | b.convicts(set)
	for place, id := range set.validator.Operators {
		if meter := b.Meters[b.Committee.Position(id)]; !settled.Has(place) && meter != nil && meter.SilentSince(b.Pace.Opens) {
			return false
		}
	}
	return settled.Size() < len(b.Committee.Members)
}

// patience is how long a busy collector waits for the last partials: as long as all its pairings would take instead.
// Its peers are busy too, and each signs its duties in another order. A collector with fewer duties gives up sooner.
func (b *blsScheme) patience() time.Duration {
	if b.ID.Kind.Unhurried() {
		return b.TimeLeft() / 2
	}
	const pairingsPerDuty = 75 * time.Microsecond // we collect half of them
	grace := b.Chain.Span(duty.Grace)
	return min(max(grace, time.Duration(b.Load)*pairingsPerDuty), instance.YoungGraces*grace, b.TimeLeft()/8)
}

// expectsAll reports whether every member is likely to give a partial.
func (b *blsScheme) expectsAll() bool {
	everyoneVoted := !slices.ContainsFunc(b.Committee.Members, func(id cluster.OperatorID) bool { return !b.concurs(id) })
	return everyoneVoted && b.role != spare || b.ID.Kind == duty.KindSelection || b.ID.Kind == duty.KindSyncSelection
}

// expectsAllOthers reports whether there are convicts, and every other member is likely to give a partial that we lack.
func (b *blsScheme) expectsAllOthers(set *partialSet) bool {
	convicts := b.convicts(set)
	for place, id := range set.validator.Operators {
		if !convicts.Has(place) && !b.concurs(id) && !b.ID.Kind.Unhurried() {
			return false
		}
	}
	return convicts != 0 && (set.senders|convicts).Size() < len(b.Committee.Members) && b.role != spare
}

// backlog returns how long our own partial took, or has taken so far.
// That time is mostly the queues for our processor, our disk and our loop.
func (b *blsScheme) backlog(set *partialSet) time.Duration {
	if set.answeredAt.IsZero() {
		return b.Now.Wall.Sub(set.requestedAt)
	}
	return set.answeredAt.Sub(set.requestedAt)
}

// lacksOnlyOurs reports whether a set has every other member's partial, and our own signer has yet to answer.
func (b *blsScheme) lacksOnlyOurs(set *partialSet) bool {
	return set.answeredAt.IsZero() && set.senders.Size() == len(b.Committee.Members)-1
}

// turnsSlow returns when a duty counts as slow, for another reason than our backlog. It then waits no longer.
// Few duties are slow, so a pairing for each costs little, and those duties can least afford to wait.
// A far committee's vote is slow once three hops and their queues are over, since a node must then have been late.
func (b *blsScheme) turnsSlow(set *partialSet) time.Time {
	const slowFrom, farSlowFrom = 8, 3
	grace := b.Chain.Span(duty.Grace)
	if b.ID.Kind.WaitsForHead() && b.IsFar() {
		hops := 3*b.Span()/2 + b.allowanceForQueues()
		return instance.Sooner(b.desk.firstBorn, b.Born()).Add(max(farSlowFrom*grace, hops, slowFrom*b.backlog(set)))
	}
	return b.Began.Add(slowFrom * max(grace, b.backlog(set)))
}

// allowanceForQueues is up to a hop. Where frames wait for processors, a pairing makes all the other votes wait too.
func (b *blsScheme) allowanceForQueues() time.Duration {
	const queuesOfAVote = 6 // at both ends of each hop
	return min(queuesOfAVote*b.Queueing(), b.Span()/2)
}

// keepTime combines the partial sets that have waited long enough.
func (b *blsScheme) keepTime() {
	b.waiting = slices.DeleteFunc(b.waiting, func(set *partialSet) bool {
		return set.stage != collecting || set.waitUntil.IsZero()
	})
	for _, set := range b.waiting {
		switch {
		case !b.Reached(set.waitUntil):
			b.WakeAt(set.waitUntil)
		case b.convicts(set) == 0 || !b.reconcileSoon(set): // a trial may have ended meanwhile
			b.combine(set)
		}
	}
	b.desk.reconcile()
}

// HearCombined takes the answer to a Combine.
func (m *Machine) HearCombined(answer Combined) {
	scheme, isBLS := m.scheme.(*blsScheme)
	if set := m.sets[answer.Duty.Validator]; isBLS && set != nil && m.Collects() && answer.Message == set.message {
		scheme.onCombined(set, answer)
	}
}

func (b *blsScheme) onCombined(set *partialSet, answer Combined) {
	for _, x := range answer.Bad {
		culprit := set.validator.Operators[x-1]
		b.desk.blame(culprit, answer.Duty)
		if set.sameBasis.Has(x - 1) {
			b.Catch(culprit, set.validator)
			b.convict(culprit)
		}
	}
	if answer.Trial {
		b.dismissTrial(set)
		return
	}
	set.tried = true
	set.waitUntil = time.Time{}
	isBad := func(p tbls.Partial) bool { return slices.Contains(answer.Bad, p.X) }
	set.partials = slices.DeleteFunc(set.partials, isBad)
	switch {
	case set.stage == complete:
		// The last partial came while the job ran.
	case answer.Signature != nil:
		set.signature = answer.Signature
		b.complete(set)
	case len(answer.Bad) > 0 || answer.HandedBack:
		set.stage = collecting
		b.combine(set)
	default:
		set.stage, set.err = failed, ErrBadShares
	}
}

func (*blsScheme) failure(set *partialSet) (lacking []cluster.OperatorID, refusal error) {
	for place, id := range set.validator.Operators {
		if !slices.ContainsFunc(set.partials, func(p tbls.Partial) bool { return p.X == place+1 }) {
			lacking = append(lacking, id)
		}
	}
	return lacking, set.err
}
