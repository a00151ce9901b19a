// Package testpool makes a pool and its records with no network, for tests. It holds every key: the hot key, the
// guardian's, each operator's and each validator's. So it can also sign what no honest party would.
package testpool

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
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

// Definition returns a pool of the operators from 1 to last, after some changes. Before those, the delay is the
// default.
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

// Watermark returns that of a handover for an epoch.
func Watermark(epoch duty.Epoch) duty.Watermark { return manifest.WatermarkOf(epoch, 32) }
