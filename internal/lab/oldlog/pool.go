package oldlog

import (
	"crypto/ed25519"
	"math/rand/v2"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Pool is an old log in memory. Its methods panic if the log refuses an entry.
type Pool struct {
	State   *poollog.State
	Entries []poollog.Decided
	// Shares has the secrets of each sharing that a method has dealt, by its digest and then by place.
	Shares map[manifest.Digest][]*tbls.SecretKey
}

// New returns a pool with no entries.
func New(definition manifest.PoolDefinition) *Pool {
	return &Pool{State: poollog.NewState(definition), Shares: map[manifest.Digest][]*tbls.SecretKey{}}
}

// Append has the witnesses decide a change.
func (p *Pool) Append(change poollog.Change) {
	decided := Decide(p.State, change)
	p.State = testpool.Must(p.State.Next(&decided.Entry))
	p.Entries = append(p.Entries, decided)
}

// Order appends the mandate for an order.
func (p *Pool) Order(order poollog.Order) { p.Append(poollog.Change{Mandate: Mandate(p.State, order)}) }

// Lane returns the pool's lane, which is not opened yet.
func (p *Pool) Lane() *testpool.Pool {
	return testpool.From(testpool.Must(poollog.Begin(*p.State.Definition, 0, p.Entries)))
}

// Opening returns the order that opens the lane after the last entry, with the signatures of 2f+1 witnesses.
func (p *Pool) Opening() *mandate.OpenLane {
	order := &mandate.OpenLane{End: p.State.Entry, HotKey: mandate.Ed25519(manifest.KeyOf(testpool.HotKey)), Lineage: poollog.Lineage(p.Entries)}
	for _, id := range p.State.Witnesses.IDs()[:p.State.Witnesses.Threshold()] {
		signature := poollog.SignEnd(testpool.Identity(id), order.End)
		order.Witnesses = append(order.Witnesses, mandate.SignedEnd{Witness: id, Signature: signature})
	}
	return order
}

// Seal returns an opening as a record that one guardian key has signed and sealed.
func Seal(lane *testpool.Pool, order *mandate.OpenLane, guardian ed25519.PrivateKey) anchor.Append {
	return lane.Seal(guardian, poolstate.Entry{Mandate: lane.Mandate(mandate.Order{OpenLane: order}, guardian)})
}

// Open returns the pool's lane, with an opening as its one record.
func (p *Pool) Open(order *mandate.OpenLane) *testpool.Pool {
	lane := p.Lane()
	testpool.Must(0, lane.Land(Seal(lane, order, testpool.GuardianKey)))
	return lane
}

// Create makes a key, and returns its certificate.
func (p *Pool) Create(validatorID manifest.Digest, whole *tbls.SecretKey, members []cluster.OperatorID) *manifest.Certificate {
	p.Order(Create(members, validatorID))
	c := p.deal(validatorID, whole, nil)
	p.Append(poollog.Change{Sharings: []poollog.Outcome{poollog.OutcomeOf(&c.Sharing, duty.Watermark{})}})
	return c
}

// Import imports a key with a proved history, and returns its certificate.
func (p *Pool) Import(whole *tbls.SecretKey, members []cluster.OperatorID, history duty.Watermark) *manifest.Certificate {
	p.Order(Import(whole.PublicKey(), members))
	c := p.deal(manifest.ImportID(whole.PublicKey()), whole, nil)
	testpool.Must(0, c.SetLowWatermark(history, whole))
	proved := testpool.Must(p.State.Prove(poollog.OutcomeOf(&c.Sharing, history), whole))
	p.Append(poollog.Change{Sharings: []poollog.Outcome{proved}})
	return c
}

// Reshare deals the generation after a certificate's, for the first time or again, and hands over for an epoch.
func (p *Pool) Reshare(
	from *manifest.Certificate, whole *tbls.SecretKey, members []cluster.OperatorID, epoch duty.Epoch,
) *manifest.Certificate {
	move := poollog.Move{ValidatorID: from.ValidatorID, PublicKey: from.PublicKey, Generation: from.Generation + 1, Members: members}
	p.Order(poollog.Order{Reshare: []poollog.Move{move}})
	c := p.deal(from.ValidatorID, whole, from.Members)
	c.LowWatermark = testpool.Watermark(epoch)
	for _, member := range c.Former {
		c.Handovers = append(c.Handovers, c.SignOldHandover(member.ID, testpool.Identity(member.ID), c.LowWatermark))
	}
	p.Append(poollog.Change{Sharings: []poollog.Outcome{poollog.OutcomeOf(&c.Sharing, c.LowWatermark)}})
	return c
}

// deal returns a sharing for a validator id's open move, with its receipts.
func (p *Pool) deal(validatorID manifest.Digest, whole *tbls.SecretKey, former manifest.Committee) *manifest.Certificate {
	v := p.State.Validators[validatorID]
	dealt := testpool.Dealt{Sharing: manifest.Sharing{
		ValidatorParameters: v.ValidatorParameters, ValidatorID: validatorID, PublicKey: whole.PublicKey(), Generation: v.Open.Generation,
		Members: testpool.Must(p.State.Operators.Committee(v.Open.Members)), Former: former, Transcript: v.Open.Mandate,
	}}
	secrets := testpool.Must(tbls.Split(whole, len(dealt.Members), dealt.Members.Threshold(), rand.NewChaCha8(dealt.Digest())))
	for _, share := range secrets {
		dealt.Shares = append(dealt.Shares, share.PublicKey())
	}
	p.Shares[dealt.Digest()] = secrets
	return &manifest.Certificate{Sharing: dealt.Sharing, Receipts: dealt.Receipts(), OfOldLog: true}
}
