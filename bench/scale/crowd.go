package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/forwarder"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// firstOfCrowd is the id of the first operator that is made up.
const firstOfCrowd = 1000

// crowd is the part of a pool that is made up. Its validators have whole keys, and no shares: a certificate names the
// validator's key in the place of each share's.
type crowd struct {
	node       *node
	records    []manifest.OperatorRecord
	identities map[cluster.OperatorID]ed25519.PrivateKey

	// fill sets these, before anybody calls.
	ordered   *poolstate.State // with every mandate, and no switch
	keys      []tbls.PublicKey
	sharings  []manifest.Digest
	byKey     map[tbls.PublicKey]int
	logged    int // records
	execution *execution.Client

	mu       sync.Mutex
	readings keyapi.Readings
	readAt   time.Time
}

// startCrowd has each operator listen.
func startCrowd(w *world) *crowd {
	const timeout = 3 * time.Second
	c := &crowd{node: w.node, identities: map[cluster.OperatorID]ed25519.PrivateKey{}}
	for i := range w.operators {
		id := cluster.OperatorID(firstOfCrowd + i)
		c.identities[id] = testpool.Identity(id)
		record := manifest.OperatorRecord{
			ID: id, Name: fmt.Sprint("op", id), Network: w.node.network, Address: w.node.freeAddress(), Capacity: 1 << 20,
			ConfirmedSpec: w.node.spec,
			Labels:        map[string]string{"provider": fmt.Sprint("p", i*i%23), "region": fmt.Sprint("r", i%4)},
		}
		c.records = append(c.records, must(record.Sign(c.identities[id])))
		caller := p2p.Caller{Key: c.identities[id], Network: w.node.network.GenesisValidatorsRoot}
		forwarders := forwarder.Start(forwarder.Config{
			Caller: caller, Sockets: sockets.TCP, Timeout: timeout, Notes: c, Admits: func(forwarder.Key) bool { return true },
		})
		must(p2p.Open(p2p.Config{
			Self: p2p.ID(id), Identity: caller.Key, Network: caller.Network,
			Listen: record.Address, Clients: c, Relays: forwarders, Timeout: timeout,
		}, c))
	}
	return c
}

// fill writes the records of the crowd's validators, and waits until those are final.
func (c *crowd) fill(w *world) {
	f := must(folder.Open(w.ctx, w.path("pool"), folder.Access{Password: vault.PasswordOf(password)}))
	defer func() { check(f.Close()) }()
	guardian := must(folder.LoadGuardianKey(w.path("guardian.vault"), vault.PasswordOf(guardianPassword)))
	drafts, ordered, err := must(poolstate.New(f.Definition, 0)).Rehearse(time.Now(), c.order(w, f.Definition.Withdrawal))
	c.ordered, c.execution = must(ordered, err), w.node.ledger.Connect(w.ctx, ledger.Faultless)
	c.keys, c.sharings = make([]tbls.PublicKey, w.validators), make([]manifest.Digest, w.validators)
	c.write(w, f.HotKey(), len(drafts), func(i int, expiry duty.Epoch) poolstate.Entry {
		drafts[i].Sign(guardian)
		return poolstate.Entry{Expiry: expiry, Mandate: &drafts[i]}
	})
	c.write(w, f.HotKey(), len(drafts), c.switches)
	c.byKey = make(map[tbls.PublicKey]int, len(c.keys))
	for number, key := range c.keys {
		c.byKey[key] = number
	}
	c.noteDeposits(f)
	w.until(func() bool { return c.read().Final.Count == uint64(c.logged) })
	w.node.crowd.Store(c)
}

// noteDeposits leaves in the folder what `pool create` would, but for the signatures.
func (c *crowd) noteDeposits(f *folder.Folder) {
	var signed []deposits.Signed
	for number := range c.keys {
		signed = append(signed, deposits.Signed{Data: deposit.Data{Message: c.sharing(number).Deposit()}, MadeNow: true})
	}
	check(must(deposits.OpenLedger(f, must(f.Notes()))).Write(signed, deposits.Recipient{Gets: func([]tbls.PublicKey) bool { return true }}, new(report.Outcome)))
}

// order draws committees as Tidewell has them: one in six has seven members.
func (c *crowd) order(w *world, withdrawal duty.Address) mandate.Order {
	order := testpool.Create(nil)
	order.Create.Credentials = must(deposit.NewCredentials(deposit.Execution, withdrawal))
	for number := range w.validators {
		size := 4
		if rand.N(6) == 0 {
			size = 7
		}
		var members []cluster.OperatorID
		for len(members) < size {
			members = cluster.Union(members, []cluster.OperatorID{c.records[rand.N(len(c.records))].ID})
		}
		order.Create.Keys = append(order.Create.Keys, mandate.NewKey{ValidatorID: testpool.ValidatorID(number), Members: members})
	}
	return order
}

// write sends some entries a few at a time, so that none expires while it waits for a block.
func (c *crowd) write(w *world, hotKey ed25519.PrivateKey, count int, entry func(i int, expiry duty.Epoch) poolstate.Entry) {
	const atOnce = 32
	for first := 0; first < count; first += atOnce {
		calls, expiry := make([]anchor.Call, min(atOnce, count-first)), c.ordered.Expiry(time.Now())
		fanout.Cores(len(calls), func(i int) { calls[i] = must(new(entry(first+i, expiry)).Write(c.ordered.Lane, hotKey)).Call() })
		w.until(func() bool { return int(c.read().Head.Count)+4*atOnce >= c.logged })
		w.node.ledger.Submit(calls...)
		c.logged += len(calls)
	}
}

// switches makes the keys of one mandate.
func (c *crowd) switches(record int, expiry duty.Epoch) poolstate.Entry {
	var list []poolstate.Switch
	var proofs []tbls.Signature
	for number := record * mandate.MaxItems; number < min((record+1)*mandate.MaxItems, len(c.keys)); number++ {
		secret := testpool.Secret(number)
		c.keys[number] = secret.PublicKey()
		one := must(c.ordered.SwitchOf(c.sharing(number), duty.Watermark{}))
		c.sharings[number] = one.Sharing
		list, proofs = append(list, one), append(proofs, secret.Sign(must(c.ordered.ProofMessage(one, expiry))))
	}
	return must(poolstate.NewSwitches(list, proofs, expiry))
}

func (c *crowd) sharing(number int) *manifest.Sharing {
	v := c.ordered.Validator(testpool.ValidatorID(number))
	return &manifest.Sharing{
		ValidatorParameters: v.ValidatorParameters, ValidatorID: v.ValidatorID, PublicKey: c.keys[number],
		Members: c.ordered.Committee(v.Open.Members), Shares: slices.Repeat(c.keys[number:number+1], len(v.Open.Members)),
	}
}

// read returns where the lane ends. All of the crowd share one reading.
func (c *crowd) read() keyapi.Readings {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.readAt) > 100*time.Millisecond {
		ctx, id := context.Background(), c.ordered.Lane.ID
		final := must(c.execution.Read(ctx, id, must(c.execution.Finalized(ctx))))
		head := must(c.execution.Read(ctx, id, must(c.execution.Head(ctx))))
		c.readings = keyapi.Readings{Lane: id, Final: final.Tip, Head: head.Tip, Reach: anchor.NewClock(c.node.spec).Reach(final.Block.Time)}
		c.readAt = time.Now()
	}
	return c.readings
}
