// Package testpool makes a pool and its log with no network, for tests. It holds every key: the hot key, the
// guardian's, and each operator's. So it can also sign what no honest witness would.
package testpool

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Key returns the same key for the same name.
func Key(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// The keys that Definition names.
var (
	HotKey      = Key("hot")
	GuardianKey = Key("guardian")
)

// Identity returns an operator's identity.
func Identity(id cluster.OperatorID) ed25519.PrivateKey { return Key(fmt.Sprint("operator ", id)) }

// Network is the network of every record and definition here.
var Network = duty.Network{GenesisValidatorsRoot: duty.Root{7}, GenesisForkVersion: duty.Version{8}}

// Genesis is the time at which a testing/synctest bubble begins.
var Genesis = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// Epoch is the length of an epoch.
const Epoch = 32 * 12 * time.Second

// Must returns a value, and panics at an error.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Record returns an operator's signed record.
func Record(id cluster.OperatorID) manifest.OperatorRecord {
	name := fmt.Sprint("op", id)
	record := manifest.OperatorRecord{ID: id, Name: name, Network: Network, Address: name + ":1", Capacity: 1 << 20}
	return Must(record.Sign(Identity(id)))
}

// IDs returns the ids from first to last.
func IDs(first, last cluster.OperatorID) (ids []cluster.OperatorID) {
	for id := first; id <= last; id++ {
		ids = append(ids, id)
	}
	return ids
}

// Definition returns a pool of the operators from 1 to last, after some changes. Before those, the first four
// operators are the witnesses, and the delay is the default.
func Definition(last cluster.OperatorID, changes ...func(*manifest.PoolDefinition)) manifest.PoolDefinition {
	d := manifest.PoolDefinition{
		Name:    "tidewell",
		Network: Network,
		ChainSpec: duty.ChainSpec{
			GenesisTime:    uint32(Genesis.Unix()),
			SlotMS:         12_000,
			SlotsPerEpoch:  32,
			AttestationDue: duty.UsualAttestationDue,
			AggregateDue:   duty.UsualAggregateDue,
		},
		Withdrawal: duty.Address{1},
		Guardian:   manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(GuardianKey)}},
		Witnesses:  IDs(1, 4),
		Delay:      manifest.DefaultDelay,
		Policy:     manifest.Policy{FeeRecipient: duty.Address{2}},
	}
	for _, id := range IDs(1, last) {
		d.Operators = append(d.Operators, Record(id))
	}
	for _, change := range changes {
		change(&d)
	}
	return Must(d.Sign(HotKey))
}

// Disk is a poollog.Storage in memory. A copy of a Disk is a backup.
type Disk struct {
	Entries []poollog.Decided
	Notes   poollog.Notes
	Err     error // if set, nothing can be saved
}

// SaveEntries implements poollog.Storage.
func (d *Disk) SaveEntries(entries []poollog.Decided) error {
	if d.Err == nil {
		d.Entries = slices.Concat(d.Entries[:entries[0].Height-1], entries)
	}
	return d.Err
}

// SaveNotes implements poollog.Storage.
func (d *Disk) SaveNotes(notes *poollog.Notes) error {
	if d.Err == nil {
		d.Notes = *Must(poollog.NotesFormat.Decode(poollog.NotesFormat.Encode(notes)))
	}
	return d.Err
}

// Open returns the log on the disk, as after a start.
func (d *Disk) Open(definition manifest.PoolDefinition, now func() time.Time) *poollog.Log {
	return Must(poollog.Open(definition, d.Entries, d.Notes, d, now))
}

// Mandate returns the mandate for an order, after the state's last, and does not check it. With no keys, GuardianKey
// signs.
func Mandate(state *poollog.State, order poollog.Order, keys ...ed25519.PrivateKey) *poollog.Mandate {
	mandate := &poollog.Mandate{Pool: state.Pool, Order: order}
	if order.IsChained() {
		mandate.Previous = state.LastMandate
	}
	if len(order.Exit) > 0 {
		mandate.LimitExit(state.HotKey.Key, time.Now().AddDate(1, 0, 0))
	}
	if len(keys) == 0 {
		keys = append(keys, GuardianKey)
	}
	for _, key := range keys {
		mandate.Sign(key)
	}
	return mandate
}

// Next returns the entry that brings a change after a state.
func Next(state *poollog.State, change poollog.Change) poollog.Entry {
	return poollog.Entry{Height: state.Height + 1, Previous: state.Entry, Change: change}
}

// Votes returns these operators' votes.
func Votes(phase poollog.Phase, round poollog.Moment, entry poollog.Entry, by ...cluster.OperatorID) poollog.Quorum {
	quorum := poollog.Quorum{Round: round}
	digest := entry.Digest()
	for _, id := range by {
		quorum.Votes = append(quorum.Votes, poollog.SignVote(id, Identity(id), phase, round, digest))
	}
	return quorum
}

// Decide returns a change as 2f+1 of the state's witnesses would have decided it, with no regard to any rule.
func Decide(state *poollog.State, change poollog.Change) poollog.Decided {
	entry := Next(state, change)
	witnesses := state.Witnesses.IDs()[:state.Witnesses.Threshold()]
	return poollog.Decided{Entry: entry, Quorum: Votes(poollog.Commit, 1, entry, witnesses...)}
}

// Append decides a change, and offers it to a log.
func Append(log *poollog.Log, change poollog.Change) error {
	return log.Offer([]poollog.Decided{Decide(log.State(), change)})
}

// Order appends the mandate for an order.
func Order(log *poollog.Log, order poollog.Order) error {
	return Append(log, poollog.Change{Mandate: Mandate(log.State(), order)})
}

// Create returns an order for one new key of 32 ETH with each ticket.
func Create(members []cluster.OperatorID, tickets ...manifest.Digest) poollog.Order {
	create := &poollog.Create{Credentials: Must(deposit.NewCredentials(deposit.Execution, duty.Address{1})), Gwei: 32e9}
	for _, ticket := range tickets {
		create.Moves = append(create.Moves, poollog.Move{Ticket: ticket, Members: members})
	}
	return poollog.Order{Create: create}
}

// Import returns an order to import a key.
func Import(key tbls.PublicKey, members []cluster.OperatorID) poollog.Order {
	move := poollog.Move{Ticket: manifest.ImportTicket(key), PublicKey: key, Members: members}
	return poollog.Order{Import: &poollog.Import{Moves: []poollog.Move{move}}}
}

// Watermark returns the usual watermark of a resharing that begins in an epoch after the first.
func Watermark(epoch duty.Epoch) duty.Watermark {
	return duty.Watermark{Source: epoch - 2, Target: epoch, Slot: duty.Slot(epoch) * 32}
}
