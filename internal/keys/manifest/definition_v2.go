package manifest

import (
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// definitionV2 is a pool definition whose log begins with version 1. It never changes.
type definitionV2 struct {
	Name       string               `codec:"1,name"`
	Network    duty.Network         `codec:"2,network"`
	ChainSpec  duty.ChainSpec       `codec:"10,chain_spec"`
	Withdrawal duty.Address         `codec:"5,withdrawal_address"`
	HotKey     Key                  `codec:"11,hot_key"`
	Guardian   Guardian             `codec:"12,guardian"`
	Operators  []OperatorRecord     `codec:"13,operators"`
	Witnesses  []cluster.OperatorID `codec:"14,witnesses"`
	Delay      time.Duration        `codec:"15,delay_ns"`
	Policy     Policy               `codec:"16,policy"`
	Signature  Signature            `codec:"8,signature,unsigned"`
	Unknown    codec.Unknown
}

func definitionFromV2(old definitionV2) PoolDefinition {
	return PoolDefinition{
		Name: old.Name, Network: old.Network, ChainSpec: old.ChainSpec, Withdrawal: old.Withdrawal, HotKey: old.HotKey,
		Guardian: old.Guardian, Operators: old.Operators, Witnesses: old.Witnesses, Delay: old.Delay, Policy: old.Policy,
		Signature: old.Signature, Unknown: old.Unknown,
	}
}

func definitionToV2(d PoolDefinition) (_ definitionV2, fits bool) {
	return definitionV2{
		d.Name, d.Network, d.ChainSpec, d.Withdrawal, d.HotKey, d.Guardian, d.Operators, d.Witnesses, d.Delay, d.Policy,
		d.Signature, d.Unknown,
	}, d.FoldVersion == 0
}
