package testpool

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Pool is a lane in memory. A method that returns an error returns why its record is void, and that record is in the
// lane all the same.
type Pool struct {
	State   *poolstate.State
	Records []lane.Record
	// Now is in the slot of the next record. Before genesis, a record has time 0.
	Now time.Time
	// These sign unless a method is given other keys.
	HotKey   ed25519.PrivateKey
	Guardian []ed25519.PrivateKey
}

// New returns a pool with no records, before genesis. So all that it does is final and begun, until time passes.
func New(definition manifest.PoolDefinition) *Pool { return From(Must(poolstate.New(definition, 0))) }

// From is New for any state that has no records, such as a migrated pool's.
func From(state *poolstate.State) *Pool {
	return &Pool{State: state, HotKey: HotKey, Guardian: []ed25519.PrivateKey{GuardianKey}}
}

// Fork returns a copy, to which other records can be added.
func (p *Pool) Fork() *Pool {
	fork := *p
	fork.Records = slices.Clip(p.Records)
	return &fork
}

// InEpoch moves Now to the start of an epoch.
func (p *Pool) InEpoch(epoch duty.Epoch) *Pool {
	chain := p.State.Chain()
	p.Now = chain.Start(chain.FirstSlot(epoch))
	return p
}

// Wait moves Now on, by no less than a duration, to the start of a slot.
func (p *Pool) Wait(duration time.Duration) {
	chain := p.State.Chain()
	slot, _ := chain.SlotAt(p.Now)
	p.Now = chain.Start(slot + duty.Slot((duration+chain.SlotLength-1)/chain.SlotLength))
}

// BlockTime returns the time of the next record's block.
func (p *Pool) BlockTime() uint64 {
	if chain := p.State.Chain(); chain != nil {
		if slot, begun := chain.SlotAt(p.Now); begun {
			return anchor.NewClock(p.State.Definition.SpecWithGenesis(p.State.Genesis())).BlockTime(slot)
		}
	}
	return 0
}

// Land adds any record, in a block of its own.
func (p *Pool) Land(sent anchor.Append) error {
	header := anchor.NewHeader(p.State.Records+1, p.BlockTime(), sent.Seal, sent.Body)
	record := lane.Record{Header: header, Body: sent.Body}
	next, outcome, err := p.State.Apply(record)
	p.State = Must(next, err)
	p.Records = append(p.Records, record)
	return outcome.Void
}

// Sent returns the records as they were sent, for a simulated chain.
func (p *Pool) Sent() (sent []anchor.Append) {
	for _, record := range p.Records {
		sent = append(sent, anchor.Append{Lane: p.State.Lane.ID, Seal: record.Header.Seal, Body: record.Body})
	}
	return sent
}

// Seal returns an entry as a record, and does not add it. An entry with no expiry gets the usual one.
func (p *Pool) Seal(sealer ed25519.PrivateKey, entry poolstate.Entry) anchor.Append {
	if entry.Expiry == 0 {
		entry.Expiry = p.State.Expiry(p.Now)
	}
	return Must(entry.Write(p.State.Lane, sealer))
}

// Write adds an entry under the hot key's seal.
func (p *Pool) Write(entry poolstate.Entry) error { return p.Land(p.Seal(p.HotKey, entry)) }

// Mandate returns the mandate for an order, after the log's last, and does not check it.
func (p *Pool) Mandate(order mandate.Order, keys ...ed25519.PrivateKey) *mandate.Mandate {
	m := &mandate.Mandate{Pool: p.State.Pool, Order: order}
	if order.IsChained() {
		m.Previous = p.State.LastMandate
	}
	if len(keys) == 0 {
		keys = p.Guardian
	}
	for _, key := range keys {
		m.Sign(key)
	}
	return m
}

// Order adds the mandate for an order.
func (p *Pool) Order(order mandate.Order) error {
	return p.Write(poolstate.Entry{Mandate: p.Mandate(order)})
}

// OrderAndWait adds the mandate for an order that must wait, lets the delay pass, and adds the second record.
func (p *Pool) OrderAndWait(order mandate.Order) error {
	if err := p.Order(order); err != nil {
		return err
	}
	if p.State.Delay > 0 {
		p.Wait(p.State.Delay)
	}
	return p.Write(poolstate.Entry{Confirm: new(p.State.LastMandate)})
}

// Exit returns a mandate to exit some validators, which lasts for a year.
func (p *Pool) Exit(validators ...mandate.Named) *mandate.Mandate {
	until := mandate.MomentOf(time.Now().AddDate(1, 0, 0))
	exit := &mandate.Exit{Validators: validators, HotKey: mandate.Ed25519(p.State.HotKey.Key), Until: until}
	return p.Mandate(mandate.Order{Exit: exit})
}

// DelegatedKey is the key to which Delegation delegates.
var DelegatedKey = Key("delegate")

// Delegation lets DelegatedKey create two validators for the pool's first address on some operators, and exit one, for a year.
func (p *Pool) Delegation(operators ...cluster.OperatorID) *mandate.Delegation {
	return &mandate.Delegation{
		Key: mandate.Ed25519(manifest.KeyOf(DelegatedKey)), Until: mandate.MomentOf(p.State.Time.Time().AddDate(1, 0, 0)),
		Payees: []mandate.Payee{{Withdrawal: p.State.Definition.Withdrawal}}, Validators: 2, Operators: operators, Exits: 1,
	}
}

// Delegated is Mandate for DelegatedKey.
func (p *Pool) Delegated(order mandate.Order) *mandate.Mandate {
	m := p.Mandate(order, DelegatedKey)
	if d := p.State.DelegationOf(m); d != nil && order.IsChained() {
		m.Previous = d.Last
		m.Sign(DelegatedKey)
	}
	return m
}
