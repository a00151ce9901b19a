package poollog

import (
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// mandateV1 is a mandate of version 1, which knew fewer orders. The structs in this file never change again.
type mandateV1 struct {
	Pool       manifest.Digest     `codec:"1,pool_id"`
	Previous   manifest.Digest     `codec:"2,previous_mandate"`
	Order      orderV1             `codec:"3,order"`
	Signatures []GuardianSignature `codec:"4,signatures,unsigned"`
}

type orderV1 struct {
	Create    *Create                   `codec:"1,create"`
	Import    *Import                   `codec:"2,import"`
	Reshare   []Move                    `codec:"3,reshare"`
	Withdraw  []manifest.Digest         `codec:"4,withdraw"`
	GiveUp    []manifest.Digest         `codec:"5,give_up"`
	Policy    *PoolPolicy               `codec:"6,policy"`
	OwnPolicy *ValidatorsPolicy         `codec:"7,validators_policy"`
	Vouch     *Vouch                    `codec:"8,vouch"`
	Witnesses []cluster.OperatorID      `codec:"9,witnesses"`
	Retire    []cluster.OperatorID      `codec:"10,retire"`
	Admit     []manifest.OperatorRecord `codec:"11,admit"`
	Guardian  *manifest.Guardian        `codec:"12,guardian"`
	Delay     *time.Duration            `codec:"13,delay_ns"`
	HotKey    *HotKey                   `codec:"14,hot_key"`
	Cancel    []manifest.Digest         `codec:"15,cancel"`
	Takeover  *Takeover                 `codec:"16,takeover"`
	Exit      []tbls.PublicKey          `codec:"17,exit"`
}

func mandateFromV1(old mandateV1) Mandate {
	order := Order{
		Create:    old.Order.Create,
		Import:    old.Order.Import,
		Reshare:   old.Order.Reshare,
		Withdraw:  old.Order.Withdraw,
		GiveUp:    old.Order.GiveUp,
		Policy:    old.Order.Policy,
		OwnPolicy: old.Order.OwnPolicy,
		Vouch:     old.Order.Vouch,
		Witnesses: old.Order.Witnesses,
		Retire:    old.Order.Retire,
		Admit:     old.Order.Admit,
		Guardian:  old.Order.Guardian,
		Delay:     old.Order.Delay,
		HotKey:    old.Order.HotKey,
		Cancel:    old.Order.Cancel,
		Takeover:  old.Order.Takeover,
		Exit:      old.Order.Exit,
	}
	return Mandate{Pool: old.Pool, Previous: old.Previous, Order: order, Signatures: old.Signatures}
}
