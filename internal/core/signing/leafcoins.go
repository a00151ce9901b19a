package signing

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A leanXMSS partial needs a randomizer that no member has chosen. So the members toss a coin, and grind from it.
// They send their coin shares as they vote, and grind while the votes are counted. The signer is then asked as soon as
// under BLS.
//
// A member sends a share for each leaf at which it could sign, and takes the newest of those that two others share.
// So members that differ on a lane's leaves, after a start or a failed duty, still find one in common.
// If none of those can get a coin, it sends shares for its reserves, and takes the newest that all three others share.

const (
	// mostEarlyTosses is for how many messages we send coin shares before the decision.
	mostEarlyTosses = 8
	// mostTosses is for how many signing roots we keep a member's coin shares.
	mostTosses = 2 * mostEarlyTosses
	// mostOffered is for how many leaves a member sends shares of one message, with its reserves.
	mostOffered = 2 * slashing.MostLeaves
	// leafGraces is for how many graces we wait for the last member, if it could give a newer leaf its coin.
	leafGraces = 2
)

// leafScheme is leanXMSS, signed by three of four.
type leafScheme struct {
	*Machine
	tosses    map[tossKey]*toss
	heardOf   map[cluster.OperatorID][]duty.Root // the signing roots that each member has named
	tossedFor duty.Message                       // the last that we have voted for, or the decided one
	root      duty.Root                          // its signing root
	messages  int                                // how many it has been
	greeted   bool
}

type tossKey struct {
	validator duty.ValidatorIndex
	root      duty.Root
}

// toss is the way of one validator's signature on one signing root.
type toss struct {
	leaves  []*leafState
	senders instance.Places // the other seats whose shares have come

	offered    []uint32 // the leaves of which we have sent shares, the newest first
	reserves   []uint32 // likewise
	err        error    // why there are none
	chosen     *leafState
	chooseFrom time.Time // when we wait no longer for a newer leaf
}

// leafState is what we have for one leaf of a toss.
type leafState struct {
	number   uint32
	coins    txmss.Shares
	hasCoin  bool
	grinding bool // or done with that
	opening  *slashing.Opening
	partials [txmss.Members]*wire.LeafPartial
}

func newLeafScheme(m *Machine) *leafScheme {
	s := &leafScheme{Machine: m, tosses: map[tossKey]*toss{}, heardOf: map[cluster.OperatorID][]duty.Root{}}
	if m.ID.Kind.Unhurried() {
		m.desk.lanes = append(m.desk.lanes, s)
	}
	return s
}

// The scheme has no spare collector, and never waits for a last partial.
func (*leafScheme) begin()    {}
func (*leafScheme) keepTime() {}

func (s *leafScheme) tossOf(validator duty.ValidatorIndex, root duty.Root) *toss {
	key := tossKey{validator, root}
	if s.tosses[key] == nil {
		s.tosses[key] = new(toss)
	}
	return s.tosses[key]
}

func (t *toss) leaf(number uint32) *leafState {
	for _, leaf := range t.leaves {
		if leaf.number == number {
			return leaf
		}
	}
	t.leaves = append(t.leaves, &leafState{number: number})
	return t.leaves[len(t.leaves)-1]
}

func (s *leafScheme) prepare() (newMessage bool) {
	if s.ID.Kind == duty.KindProposal && !s.greeted && s.task.MayBegin() {
		// The proposal's timer passes over a leader that has been silent. Under BLS, the RANDAO reveal is the sign of life.
		s.greet()
	}
	message := s.Message
	if message == nil && s.messages < mostEarlyTosses {
		message = s.task.VotedFor()
	}
	if message == nil || s.waitsForLane() {
		return false
	}
	isNew := message != s.tossedFor
	if isNew {
		s.tossedFor, s.root = message, s.Chain.SigningRoot(message)
		s.messages++
	}
	s.offer()
	s.task.DeliverHeld(func(frame wire.TaskFrame) bool {
		_, isCoins := frame.(*wire.Coins)
		return isCoins
	})
	for _, d := range s.Duties {
		s.choose(d)
	}
	return isNew
}

func (s *leafScheme) greet() {
	if !s.greeted {
		s.greeted = true
		s.Broadcast(s.Committee.Members, &wire.Coins{Instance: s.ID})
	}
}

// prepared has the signing roots of the preparations that have got a whole signature, each with its proposal's slot.
// Those are signed again at the same leaf. Any other may move to a newer one: a liar may have led two members to a leaf
// that the third lacks since its start.
type prepared map[tossKey]duty.Slot

func (p prepared) lacks(d duty.Duty, root duty.Root) bool {
	_, has := p[tossKey{d.Validator, root}]
	return d.Kind.Unhurried() && !has
}

func (p *prepared) note(d duty.Duty, root duty.Root) {
	if !d.Kind.Unhurried() {
		return
	}
	if *p == nil {
		*p = prepared{}
	}
	maps.DeleteFunc(*p, func(_ tossKey, proposal duty.Slot) bool { return proposal < d.Slot })
	(*p)[tossKey{d.Validator, root}] = d.ProposalSlot
}

// waitsForLane reports whether an earlier task of the slot has yet to take its leaf of the same lane, as when a proposer
// has several builders. Both would choose the same leaf. All members make a slot's tasks in the same order.
func (s *leafScheme) waitsForLane() bool {
	if !s.ID.Kind.Unhurried() {
		return false
	}
	validator := s.Duties[0].Validator
	isAhead := func(other *leafScheme) bool {
		if other.ID.Kind != s.ID.Kind || len(other.Duties) == 0 || other.Duties[0].Validator != validator {
			return false
		}
		set := other.sets[validator]
		return set == nil || set.answeredAt.IsZero() && set.err == nil
	}
	ahead := slices.ContainsFunc(s.desk.lanes[:max(0, slices.Index(s.desk.lanes, s))], isAhead)
	return ahead && !s.Awaited(s.Pace.Due.Add(-s.Pace.Due.Sub(s.Pace.Opens)/4))
}

// leaveLane wakes the tasks that may wait for ours to take its leaf.
func (s *leafScheme) leaveLane() {
	if at := slices.Index(s.desk.lanes, s); at >= 0 {
		for _, other := range s.desk.lanes[at+1:] {
			other.Wake()
		}
	}
}

func (s *leafScheme) refused() { s.leaveLane() }

// offer sends our coin shares for the present message, for each validator that has sent none yet.
func (s *leafScheme) offer() {
	var shares []wire.CoinShare
	for _, d := range s.Duties {
		v, toss := s.desk.validatorOf(d), s.tossOf(d.Validator, s.root)
		if toss.offered != nil || toss.chosen != nil {
			continue
		}
		toss.offered, toss.err = s.desk.guard.Leaves(v, d.Slot, d.Kind, xmss.Pad(s.root), s.desk.prepared.lacks(d, s.root))
		shares = append(shares, s.sharesAt(d, toss.offered)...)
	}
	s.sendShares(shares)
}

func (s *leafScheme) sharesAt(d duty.Duty, leaves []uint32) (shares []wire.CoinShare) {
	for _, number := range leaves {
		if share := s.ownCoinShare(s.desk.validatorOf(d), s.root, s.tossOf(d.Validator, s.root).leaf(number)); share != nil {
			shares = append(shares, wire.CoinShare{Validator: d.Validator, Leaf: number, Share: xmss.Value(share)})
		}
	}
	return shares
}

func (s *leafScheme) sendShares(shares []wire.CoinShare) {
	for chunk := range slices.Chunk(shares, wire.MaxItems) {
		s.Broadcast(s.Committee.Members, &wire.Coins{Instance: s.ID, Root: s.root, Shares: chunk})
	}
}

func (s *leafScheme) ownCoinShare(v *cluster.Validator, root duty.Root, leaf *leafState) []byte {
	own := &leaf.coins[v.Izar.SeatOf(s.Self)]
	if *own == nil {
		*own = s.desk.keys.CoinShare(v, leaf.number, xmss.Pad(root))
	}
	return *own
}

// admits reports whether a member may name one more signing root.
func (s *leafScheme) admits(from cluster.OperatorID, root duty.Root) bool {
	if roots := s.heardOf[from]; !slices.Contains(roots, root) && len(roots) < mostTosses {
		s.heardOf[from] = append(roots, root)
	}
	return slices.Contains(s.heardOf[from], root)
}

// dutyOf returns a validator's duty in a task. The generation is nil if it has none, or we lack its leanXMSS key.
func (s *leafScheme) dutyOf(validator duty.ValidatorIndex) (duty.Duty, *cluster.Validator) {
	for _, d := range s.Duties {
		if d.Validator == validator && s.desk.validatorOf(d).Izar != nil {
			return d, s.desk.validatorOf(d)
		}
	}
	return duty.Duty{}, nil
}

// hearCoins takes a member's coin shares. Only its first for each leaf counts, and for no more leaves than a member offers.
func (s *leafScheme) hearCoins(from cluster.OperatorID, frame *wire.Coins) {
	if len(frame.Shares) == 0 || !s.admits(from, frame.Root) {
		return
	}
	for _, share := range frame.Shares {
		d, v := s.dutyOf(share.Validator)
		if v == nil {
			continue
		}
		seat, toss := v.Izar.SeatOf(from), s.tossOf(d.Validator, frame.Root)
		if toss.count(func(leaf *leafState) bool { return leaf.coins[seat] != nil }) >= mostOffered {
			continue
		}
		toss.senders = toss.senders.With(int(seat))
		if leaf := toss.leaf(share.Leaf); leaf.coins[seat] == nil {
			leaf.coins[seat] = share.Share[:]
			s.ownCoinShare(v, frame.Root, leaf)
			leaf.hasCoin = leaf.hasCoin || leaf.coins.HaveCoin()
			s.collect(d, leaf, frame.Root)
		}
	}
}

func (t *toss) count(counts func(*leafState) bool) (leaves int) {
	for _, leaf := range t.leaves {
		if counts(leaf) {
			leaves++
		}
	}
	return leaves
}

// choose takes the newest of our leaves that has a coin, and has it ground.
func (s *leafScheme) choose(d duty.Duty) {
	toss := s.tossOf(d.Validator, s.root)
	if toss.chosen != nil {
		return
	}
	newerMayFollow := false
	for _, number := range toss.offered {
		leaf := toss.leaf(number)
		if !leaf.hasCoin {
			unheard := txmss.Members - 1 - toss.senders.Size()
			newerMayFollow = newerMayFollow || unheard > 0 && leaf.coins.Count()+unheard >= txmss.Threshold
			continue
		}
		if toss.chooseFrom.IsZero() {
			toss.chooseFrom = s.Now.Wall.Add(min(leafGraces*s.Chain.Span(duty.Grace), s.TimeLeft()/4))
		}
		if !newerMayFollow || s.Awaited(toss.chooseFrom) {
			toss.chosen = leaf
			s.grind(d, s.root, leaf)
		}
		return
	}
	if !newerMayFollow {
		s.chooseReserve(d, toss)
	}
}

// chooseReserve waits for a sign of each member. An offer beside an absent one would end our certificates for nothing.
func (s *leafScheme) chooseReserve(d duty.Duty, toss *toss) {
	if errors.Is(toss.err, slashing.ErrNoLeaf) || errors.Is(toss.err, slashing.ErrPromised) {
		s.greet()
	}
	if s.Heard.With(s.OwnPlace()).Size() < txmss.Members {
		return
	}
	if toss.reserves == nil {
		toss.reserves = s.desk.guard.OfferReserves(s.desk.validatorOf(d), d.Slot, d.Kind, xmss.Pad(s.root))
		s.sendShares(s.sharesAt(d, toss.reserves))
	}
	for _, number := range toss.reserves {
		toss.err = nil
		if leaf := toss.leaf(number); leaf.hasCoin && leaf.coins.Count() == txmss.Members {
			toss.chosen = leaf
			s.grind(d, s.root, leaf)
			return
		}
	}
}

func (s *leafScheme) request(set *partialSet, d duty.Duty) (_ slashing.SignRequest, ready bool) {
	if s.tossedFor != s.Message {
		return slashing.SignRequest{}, false
	}
	toss := s.tossOf(d.Validator, s.root)
	if set.err == nil && toss.err != nil {
		s.leaveLane()
	}
	set.err = toss.err
	if toss.chosen == nil || toss.chosen.opening == nil {
		return slashing.SignRequest{}, false
	}
	return slashing.SignRequest{Duty: d, Message: s.Message, Opening: toss.chosen.opening}, true
}

// Grind is the work of finding a leaf's randomizer, and of reading its part of the table. It runs beside the loop.
type Grind struct {
	Duty duty.Duty

	keys      slashing.LeafKeys
	validator *cluster.Validator
	root      duty.Root
	leaf      uint32
	coins     txmss.Shares
}

// Ground answers a Grind.
type Ground struct {
	Job     Grind
	opening *slashing.Opening
	err     error
}

func (Grind) IsAction() {}
func (Ground) IsEvent() {}

// Run does the work. It may be called anywhere.
func (g Grind) Run() Ground {
	opening, err := g.keys.Open(g.validator, g.leaf, xmss.Pad(g.root), &g.coins)
	return Ground{g, opening, err}
}

func (s *leafScheme) grind(d duty.Duty, root duty.Root, leaf *leafState) {
	if !leaf.grinding {
		leaf.grinding = true
		s.Do(Grind{d, s.desk.keys, s.desk.validatorOf(d), root, leaf.number, leaf.coins})
	}
}

// HearGround takes the answer to a Grind. advance is the task's, which may now ask the signer.
func (m *Machine) HearGround(answer Ground, advance func()) {
	s, hashBased := m.scheme.(*leafScheme)
	if !hashBased {
		return
	}
	job := answer.Job
	toss := s.tossOf(job.Duty.Validator, job.root)
	leaf := toss.leaf(job.leaf)
	leaf.opening = answer.opening
	if answer.err != nil {
		toss.err = answer.err
	}
	advance()
	s.collect(job.Duty, leaf, job.root)
}
