package testpool

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// ValidatorID returns the same validator id for the same number.
func ValidatorID(number int) manifest.Digest {
	return sha256.Sum256(fmt.Append(nil, "ticket ", number))
}

// Secret returns the same validator's key for the same number.
func Secret(number int) *tbls.SecretKey {
	return Must(tbls.GenerateKey(rand.NewChaCha8(ValidatorID(number))))
}

// Create returns an order for one new key of 32 ETH with each validator id.
func Create(members []cluster.OperatorID, validatorIDs ...manifest.Digest) mandate.Order {
	credentials := Must(deposit.NewCredentials(deposit.Execution, duty.Address{1}))
	create := &mandate.Create{Scheme: mandate.SchemeBLS, Credentials: credentials, Gwei: 32e9}
	for _, validatorID := range validatorIDs {
		create.Keys = append(create.Keys, mandate.NewKey{ValidatorID: validatorID, Members: members})
	}
	return mandate.Order{Create: create}
}

// Import returns an order for a key's first import.
func Import(key tbls.PublicKey, members []cluster.OperatorID) mandate.Order {
	move := mandate.Move{ValidatorID: manifest.ImportID(key), Key: mandate.BLS(key), Members: members}
	return mandate.Order{Import: &mandate.Import{Moves: []mandate.Move{move}}}
}

// Dealt is a sharing with all its secrets.
type Dealt struct {
	manifest.Sharing
	Whole   *tbls.SecretKey
	Secrets []*tbls.SecretKey // by place
	History duty.Watermark    // for the switch of an import
}

// Deal returns a sharing of a key for a validator id's open move. The same state gives the same sharing.
func (p *Pool) Deal(validatorID manifest.Digest, whole *tbls.SecretKey) *Dealt {
	v := p.State.Validator(validatorID)
	d := &Dealt{Sharing: p.State.StopSharing(v), Whole: whole}
	if v.Stopping() {
		return d
	}
	d.PublicKey, d.Members, d.Transcript = whole.PublicKey(), p.State.Committee(v.Open.Members), v.Open.Mandate
	d.Secrets = Must(tbls.Split(whole, len(d.Members), d.Members.Threshold(), rand.NewChaCha8(d.Digest())))
	for _, share := range d.Secrets {
		d.Shares = append(d.Shares, share.PublicKey())
	}
	return d
}

// Receipts returns every member's receipt.
func (d *Dealt) Receipts() (receipts []manifest.Signature) {
	digest := d.Digest()
	for _, member := range d.Members {
		receipts = append(receipts, manifest.Sign(Identity(member.ID), digest))
	}
	return receipts
}

// Handovers returns those of a threshold of the former members, or none for generation 0.
func (d *Dealt) Handovers(at duty.Watermark) (handovers []manifest.Handover) {
	for _, member := range d.Former[:min(len(d.Former), d.Former.Threshold())] {
		handovers = append(handovers, d.SignHandover(member.ID, Identity(member.ID), at))
	}
	return handovers
}

// Switches returns the proved entry for some sharings, and does not add it. Their moves must be open.
// Like an honest signer it takes a sharing's digest, and unlike one it does not compare the sharing with the move.
func (p *Pool) Switches(dealt ...*Dealt) poolstate.Entry {
	expiry := p.State.Expiry(p.Now)
	var list []poolstate.Switch
	var signatures []tbls.Signature
	for _, d := range dealt {
		sw := poolstate.Switch{
			ValidatorID: d.ValidatorID, Key: mandate.BLS(d.PublicKey), Generation: d.Generation, Sharing: d.Digest(), History: d.History,
		}
		list = append(list, sw)
		signatures = append(signatures, d.Whole.Sign(Must(p.State.ProofMessage(sw, expiry))))
	}
	return Must(poolstate.NewSwitches(list, signatures, expiry))
}

// Switch adds the switches of some sharings, in as many records as they take.
func (p *Pool) Switch(dealt ...*Dealt) error {
	for some := range slices.Chunk(dealt, mandate.MaxItems) {
		if err := p.Write(p.Switches(some...)); err != nil {
			return err
		}
	}
	return nil
}

// Certificate returns that of a sharing that the log has. Its handovers are for the earliest epoch.
func (p *Pool) Certificate(d *Dealt) *manifest.Certificate {
	epoch := max(Must(p.State.Find(&d.Sharing)).FirstEpoch, 1)
	return Must(p.State.Certify(d.Sharing, d.Receipts(), d.Handovers(p.State.Watermark(epoch)), epoch))
}

// The methods below add an order and its switches, and panic if either is void.

// Create makes new keys. Their validator ids and secrets are numbered by the log's count of validator ids.
func (p *Pool) Create(members []cluster.OperatorID, count int) (dealt []*Dealt) {
	first := p.State.ValidatorIDs
	var validatorIDs []manifest.Digest
	for i := range count {
		validatorIDs = append(validatorIDs, ValidatorID(first+i))
	}
	for _, part := range Create(members, validatorIDs...).Split() {
		Must(0, p.Order(part))
	}
	for i, validatorID := range validatorIDs {
		dealt = append(dealt, p.Deal(validatorID, Secret(first+i)))
	}
	return Must(dealt, p.Switch(dealt...))
}

// Import imports a key, for the first time or again.
func (p *Pool) Import(whole *tbls.SecretKey, members []cluster.OperatorID, history duty.Watermark) *Dealt {
	order := Import(whole.PublicKey(), members)
	move := &order.Import.Moves[0]
	move.Generation = p.State.Validator(move.ValidatorID).NextGeneration()
	return p.carryOut(order, whole, history)
}

// Reshare moves a key to some members.
func (p *Pool) Reshare(d *Dealt, members []cluster.OperatorID) *Dealt {
	move := p.State.Validator(d.ValidatorID).MoveTo(members)
	return p.carryOut(mandate.Order{Reshare: []mandate.Move{move}}, d.Whole, duty.Watermark{})
}

// Stop stops an imported key.
func (p *Pool) Stop(d *Dealt) *Dealt {
	move := p.State.Validator(d.ValidatorID).MoveTo(nil)
	return p.carryOut(mandate.Order{Stop: []mandate.Move{move}}, d.Whole, duty.Watermark{})
}

func (p *Pool) carryOut(order mandate.Order, whole *tbls.SecretKey, history duty.Watermark) *Dealt {
	Must(0, p.Order(order))
	d := p.Deal(order.Moves()[0].ValidatorID, whole)
	d.History = history
	return Must(d, p.Switch(d))
}

// Replacement returns the entry that gives a leaver's seat to a spare in some validators, and does not add it.
// All the other members accuse the leaver, now.
func (p *Pool) Replacement(leaver, spare cluster.OperatorID, validatorIDs ...manifest.Digest) poolstate.Entry {
	replacement := &poolstate.Replacement{Leaver: leaver, At: mandate.MomentOf(p.Now)}
	for _, validatorID := range validatorIDs {
		v := p.State.Validator(validatorID)
		staying := slices.DeleteFunc(slices.Clone(v.Members()), func(id cluster.OperatorID) bool { return id == leaver })
		seat := poolstate.ReplacedSeat{Move: v.MoveTo(cluster.Union(staying, []cluster.OperatorID{spare}))}
		digest := poolstate.Accusation{Rule: p.State.Rule.Mandate, Leaver: leaver, At: replacement.At, Move: seat.Move}.Digest()
		for _, id := range staying {
			seat.Accusers = append(seat.Accusers, poolstate.Accuser{Member: id, Signature: manifest.Sign(Identity(id), digest)})
		}
		replacement.Seats = append(replacement.Seats, seat)
	}
	return poolstate.Entry{Replacement: replacement}
}
