package cluster

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
)

// IzarKey is the public part of a validator's leanXMSS key, in one generation.
type IzarKey struct {
	Key     xmss.PublicKey
	Layout  txmss.Layout
	VRFRoot vrf.Node
	Seats   [txmss.Members]OperatorID // the validator's operators, by seat
}

// SeatOf returns the seat of one of the validator's operators.
func (k *IzarKey) SeatOf(id OperatorID) txmss.Seat { return txmss.Seat(slices.Index(k.Seats[:], id)) }
