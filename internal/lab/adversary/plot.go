package adversary

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	collecting "github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// plot is the adversary's state in one instance. A plot checks no signature, since honest members forge none.
type plot struct {
	id          wire.Instance
	born        duty.Slot
	committee   *cluster.Committee
	voters      qbft.Committee
	self        qbft.Member
	keys        []ed25519.PrivateKey // by member; nil for the honest
	honest      []qbft.Member        // the honest members, in an order that the gang agrees on
	accomplices []qbft.Member        // the rest of the gang
	collectors  []qbft.Member        // the honest members that collect partials

	lies    lies
	duties  []duty.Duty // those that our own beacon node issued
	heard   bool        // an honest member takes part
	rerun   bool        // one has begun it again, after its block was signed
	query   duty.Query
	own     *value
	bait    *value
	stolen  *value       // what take_fees proposes
	decided duty.Message // what the honest members sign

	proposals []proposal // in a round with no leader, each value that an honest member chose
	reported  []proposal // what honest members told us, as leader, that they had prepared
	votes     []vote
	began     [qbft.MaxRound + 1]time.Time // when the honest started each round's timer
	done      map[move]bool

	// Under Izar.
	tosses []*toss
	orders []leafOrder
}

type proposal struct {
	round qbft.Round
	*value
}

// move names something that is done once in a plot.
type move struct {
	what   string
	round  qbft.Round
	digest qbft.Digest
}

// once reports whether a move is still to be made, and notes that it now is.
func (p *plot) once(m move) bool {
	fresh := !p.done[m]
	p.done[m] = true
	return fresh
}

func (p *plot) everyone() []qbft.Member { return slices.Concat(p.honest, p.accomplices) }

// enough returns the fewest honest members that make a quorum with the gang.
func (p *plot) enough() []qbft.Member {
	return p.honest[:max(1, p.voters.Quorum()-1-len(p.accomplices))]
}

func (p *plot) proposed(r qbft.Round) *value {
	if i := slices.IndexFunc(p.proposals, func(o proposal) bool { return o.round == r }); i >= 0 {
		return p.proposals[i].value
	}
	return nil
}

func (a *adversary) newPlot(id wire.Instance) *plot {
	committee := a.Cluster.Committee(id.Committee)
	p := &plot{
		id: id, born: a.slot, committee: committee, voters: agreement.Voters(a.Cluster, id),
		self: qbft.Member(committee.Position(a.Self)), keys: make([]ed25519.PrivateKey, len(committee.Members)), done: map[move]bool{},
	}
	for _, place := range a.gangRandom(id, "marks").Perm(len(committee.Members)) {
		member := committee.Members[place]
		switch p.keys[place] = a.gang[member].Identity; {
		case member == a.Self:
		case a.inGang(member):
			p.accomplices = append(p.accomplices, qbft.Member(place))
		default:
			p.honest = append(p.honest, qbft.Member(place))
			if slices.Contains(collecting.Collectors(committee, id), member) {
				p.collectors = append(p.collectors, qbft.Member(place))
			}
		}
	}
	return p
}

func (a *adversary) plot(id wire.Instance) *plot {
	p := a.plotByID[id]
	if p == nil {
		p = a.newPlot(id)
		a.plots, a.plotByID[id] = append(a.plots, p), p
	}
	return p
}

// join returns the plot of an instance that a peer speaks of, or nil. The gang's own noise starts none.
func (a *adversary) join(from cluster.OperatorID, id wire.Instance) *plot {
	committee := a.Cluster.Committee(id.Committee)
	if a.lies == 0 || committee == nil || committee.Position(from) < 0 || committee.Position(a.Self) < 0 || !id.Kind.Known() {
		return nil
	}
	if a.inGang(from) && id.Slot != a.slot && id.Slot != a.slot+1 {
		return a.plotByID[id]
	}
	p := a.plot(id)
	p.heard = p.heard || !a.inGang(from)
	return p
}

func (a *adversary) dropPlots(stale func(*plot) bool) {
	a.plots = slices.DeleteFunc(a.plots, stale)
	clear(a.plotByID)
	for _, p := range a.plots {
		a.plotByID[p.id] = p
	}
	clear(a.fetched)
}

// plan starts a plot for each of the slot's duties, and wakes them all when the attestations open.
func (a *adversary) plan() {
	opened := a.head >= a.slot || !a.now.Before(a.waitEnd())
	if a.planned && opened == a.opened || !a.Chain.InWindow(duty.KindAttestation, a.slot, a.now) {
		return
	}
	a.planned, a.opened = true, opened
	for _, p := range a.plots {
		if p.id.Slot == a.slot {
			p.duties = nil
		}
	}
	registers := func(d duty.Duty) bool {
		v := a.validator(d.Validator)
		return v != nil && v.PolicyAt(a.Chain.EpochOf(d.Slot)).Policy.Builder
	}
	agenda := a.Chain.Agenda(a.issued(a.slot), a.issued(a.slot+duty.SelectionLead), registers)
	agenda = append(agenda, duty.EarlyReveals(a.issued(a.slot+1))...)
	for _, d := range agenda {
		if v := a.validator(d.Validator); v != nil {
			p := a.plot(wire.InstanceOf(v.Committee(), d))
			p.duties = append(p.duties, d)
		}
	}
	a.advanceAll()
}

// issued returns the duties that our beacon node names for a slot.
func (a *adversary) issued(s duty.Slot) (duties []duty.Duty) {
	for _, kind := range issuedKinds {
		for _, d := range a.rosters[roster{kind, a.Chain.EpochOf(s)}] {
			if d.Slot == s {
				duties = append(duties, d)
			}
		}
	}
	return duties
}

func (a *adversary) advanceAll() {
	for _, p := range a.plots {
		a.advance(p)
	}
}

// advance makes every move that a plot is ready for. It is safe to call at any time.
func (a *adversary) advance(p *plot) {
	if len(p.honest) == 0 || !p.heard && (len(p.duties) == 0 || a.opensLater(p)) {
		return
	}
	p.lies = a.liesFor(p.id)
	a.greet(p)
	a.findOwnValue(p)
	if p.rerun && p.bait == nil && p.own != nil {
		p.bait = p.own.variant(len(p.committee.Members))
	}
	if p.bait != nil {
		a.pushBait(p)
		return
	}
	// Honest members ignore a peer for the rest of an instance once they catch it lying.
	// So the adversary tells no lie in an unexpected instance until it knows that the instance is not bait.
	if p.own == nil && (len(p.duties) == 0 || !p.heard) {
		return
	}
	if p.lies.has(silent) && p.once(move{what: "silence"}) {
		a.countLies(silent)
	}
	if p.lies.has(voting) {
		a.takePart(p)
	}
	if p.lies.has(roundSpam) && p.own != nil && p.id.Kind.Agreed() {
		a.spamRounds(p)
	}
	a.makeNoise(p)
}

// opensLater reports whether a plot's duty opens after the slot's attestations.
// For such duties the adversary follows the honest members, because they know which validators are selected.
func (a *adversary) opensLater(p *plot) bool {
	opens, _ := a.Chain.Window(p.id.Kind, p.id.Slot)
	return opens.After(a.Chain.Start(p.id.Slot))
}

// onlyMessage returns nil where a committee must agree on one.
func (a *adversary) onlyMessage(p *plot) duty.Message {
	if learntFromPartials(p.id.Kind) {
		return p.decided
	}
	d, proposer := duty.Duty{Kind: p.id.Kind, Slot: p.id.Slot}, duty.ProposerConfig{}
	if len(p.duties) > 0 {
		d = p.duties[0]
		if v := a.validator(d.Validator); v != nil {
			proposer = a.proposerConfig(v, d)
		}
	}
	return d.OnlyMessage(a.Chain, proposer)
}

// findOwnValue asks our beacon node for a value once the duty is open, and takes it when it is there.
func (a *adversary) findOwnValue(p *plot) {
	if p.own != nil {
		return
	}
	if only := a.onlyMessage(p); only != nil {
		p.own, p.decided = &value{message: only}, only
		p.proposals = []proposal{{value: p.own}}
		return
	}
	_, sums := p.id.Kind.SumsUp()
	if (sums || p.id.Kind == duty.KindPayloadAttestation) && len(p.proposals) > 0 {
		p.own, p.began[1] = p.proposals[0].value, a.now // an honest member's is as good as any
		return
	}
	if p.query.Kind == 0 && !a.prepareQuery(p) {
		return
	}
	own, asked := a.fetched[p.query]
	if !asked {
		a.fetched[p.query] = nil
		a.actions = append(a.actions, engine.Fetch{Query: p.query})
	}
	if own != nil && p.id.Kind.HasBody() {
		p.began[1] = a.now // the honest members' timers start once their own blocks are built
	}
	if p.own = own; own != nil && a.isBait(p, own, p.id.Slot) {
		p.bait = own
	}
}

// prepareQuery works out a plot's query, and reports whether the time for it has come.
func (a *adversary) prepareQuery(p *plot) bool {
	switch {
	case p.id.Kind.WaitsForHead() && (len(p.duties) == 0 || a.opened):
		d := duty.Duty{Kind: p.id.Kind, Slot: p.id.Slot}
		p.query = a.Chain.NewQuery(d, duty.ProposerConfig{}, tbls.Signature{}, duty.Root{})
	case p.id.Kind == duty.KindProposal && len(p.duties) > 0:
		d := p.duties[0]
		v := a.validator(d.Validator)
		if v == nil {
			return false
		}
		reveal, ok := a.complete(v, a.memory.signing(v.Index, d.As(duty.KindRandaoReveal).OnlyMessage(a.Chain, duty.ProposerConfig{})))
		if !ok && !a.signsAtLeaves(p) {
			return false
		}
		p.query = a.Chain.NewQuery(d, a.proposerConfig(v, d), reveal, duty.Root{})
		if v.Izar != nil {
			p.query.VRFRoot = &v.Izar.VRFRoot
		}
	default:
		return false
	}
	p.began[1] = a.now
	return true
}

func (a *adversary) onFetched(f engine.Fetched) {
	if f.Err != nil || f.Value == nil {
		delete(a.fetched, f.Query)
		return
	}
	block, _ := f.Value.(duty.Outlined)
	a.memory.seeBlock(block)
	if own, asked := a.fetched[f.Query]; asked && own == nil {
		a.fetched[f.Query] = valueOf(f.Value)
		a.advanceAll()
	}
}

func (a *adversary) proposerConfig(v *cluster.Validator, d duty.Duty) duty.ProposerConfig {
	epoch := a.Chain.EpochOf(d.Slot)
	return a.Preferences.For(v.PublicKey, v.PolicyAt(epoch), epoch)
}
