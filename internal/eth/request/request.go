// Package request writes the calls by which a withdrawal address acts on its validators: those of EIP-7002, EIP-7251 and
// EIP-8483. The contracts take any well-formed call. The beacon chain then ignores, in silence, one that breaks its rules.
package request

import (
	"encoding/binary"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

// The contracts, which have one address on every network. EIP-8483 is a draft, so its address may change.
var (
	Withdrawals    = address("0x00000961Ef480Eb55e80D19ad83579A64c007002")
	Consolidations = address("0x0000BBdDc7CE488642fb579F8B00f3a590007251")
	Registrations  = address("0x8b60B223EedAaffD3d87794C0233a8cB540a8483")
)

// The limits of a Safe's batch of requests. That is one transaction, which may have 2^24 gas and 128 KiB.
const (
	MostBatchCalls = 100
	MostBatchBytes = 64 << 10
)

func address(text string) (a duty.Address) {
	if err := a.UnmarshalText([]byte(text)); err != nil {
		panic(err) // the texts are constants
	}
	return a
}

// Name is how a request names a validator. It is the BLS key or, under Izar, eight zeros and the leanXMSS key.
type Name [48]byte

// Withdraw asks for a part of a validator's balance. An amount of zero is an exit.
// The contract keeps the whole fee, and refuses one that is under its present price.
func Withdraw(validator Name, gwei, feeWei uint64) anchor.Call {
	return anchor.Call{To: Withdrawals, Value: feeWei, Data: binary.BigEndian.AppendUint64(validator[:], gwei)}
}

// Consolidate has a source exit, and its balance go to a target. A validator that is its own target stays, and gets
// credentials of type 0x02. The fee is as for Withdraw.
func Consolidate(source, target Name, feeWei uint64) anchor.Call {
	return anchor.Call{To: Consolidations, Value: feeWei, Data: slices.Concat(source[:], target[:])}
}

// Register gives a validator its leanXMSS key for Izar.
func Register(r *izar.Registration, chainID uint64) (anchor.Call, error) {
	data, err := r.CallData(chainID)
	return anchor.Call{To: Registrations, Data: data}, err
}

// ConsolidateAtIzar has a source's balance go to a target at the fork. The target must have been registered before.
func ConsolidateAtIzar(source, target Name) anchor.Call {
	return anchor.Call{To: Registrations, Data: slices.Concat(source[:], make([]byte, 32), target[:])}
}
