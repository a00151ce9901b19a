// Package oldlog makes a log that witnesses have decided, for tests of the migration. It uses the keys of package testpool.
package oldlog

import (
	"crypto/ed25519"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Definition is testpool.Definition with the first four operators as the witnesses.
func Definition(last cluster.OperatorID, changes ...func(*manifest.PoolDefinition)) manifest.PoolDefinition {
	witnessed := func(d *manifest.PoolDefinition) { d.Witnesses = testpool.IDs(1, 4) }
	return testpool.Definition(last, slices.Insert(changes, 0, witnessed)...)
}

// Mandate returns the mandate for an order, after the state's last, and does not check it. With no keys, GuardianKey
// signs.
func Mandate(state *poollog.State, order poollog.Order, keys ...ed25519.PrivateKey) *poollog.Mandate {
	mandate := &poollog.Mandate{Pool: state.Pool, Order: order}
	if order.IsChained() {
		mandate.Previous = state.LastMandate
	}
	if len(keys) == 0 {
		keys = append(keys, testpool.GuardianKey)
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
		quorum.Votes = append(quorum.Votes, poollog.SignVote(id, testpool.Identity(id), phase, round, digest))
	}
	return quorum
}

// Decide returns a change as 2f+1 of the state's witnesses would have decided it, with no regard to any rule.
func Decide(state *poollog.State, change poollog.Change) poollog.Decided {
	entry := Next(state, change)
	witnesses := state.Witnesses.IDs()[:state.Witnesses.Threshold()]
	return poollog.Decided{Entry: entry, Quorum: Votes(poollog.Commit, 1, entry, witnesses...)}
}

// Create returns an order for one new key of 32 ETH with each validator id.
func Create(members []cluster.OperatorID, validatorIDs ...manifest.Digest) poollog.Order {
	create := &poollog.Create{Credentials: testpool.Must(deposit.NewCredentials(deposit.Execution, duty.Address{1})), Gwei: 32e9}
	for _, validatorID := range validatorIDs {
		create.Moves = append(create.Moves, poollog.Move{ValidatorID: validatorID, Members: members})
	}
	return poollog.Order{Create: create}
}

// Import returns an order to import a key.
func Import(key tbls.PublicKey, members []cluster.OperatorID) poollog.Order {
	move := poollog.Move{ValidatorID: manifest.ImportID(key), PublicKey: key, Members: members}
	return poollog.Order{Import: &poollog.Import{Moves: []poollog.Move{move}}}
}
