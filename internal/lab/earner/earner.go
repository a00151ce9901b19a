// Package earner makes up a pool and its income, for tests and benchmarks of the accounts that span more epochs than a
// simulated chain could run. Each epoch is drawn from the seed alone, so it reads the same every time.
package earner

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/income"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Options describe a pool.
type Options struct {
	Seed                             uint64
	Validators, Operators, Customers int        // at least 8 operators
	First, Until                     duty.Epoch // the first validator is active from the one; the other is not final
	Balances                         int        // how many different effective balances there are
	BlockOdds                        int        // a validator proposes in one of so many epochs
	Moves                            int        // each validator changes its members up to so often
	Sales                            int        // so often, some validator changes its customer
}

// Pool is an [accounts.Chain]. A test may change its fields between readings.
type Pool struct {
	Options
	Roll   *accounts.Roll
	Pruned duty.Epoch   // the epochs before this one cannot be read
	Down   error        // if set, nothing can
	Reads  atomic.Int64 // counts the readings of epochs, the failed ones too

	listings map[tbls.PublicKey]accounts.Listing
}

// Index returns the chain's index of the validator at a position of the roll.
func Index(position int) duty.ValidatorIndex { return duty.ValidatorIndex(3_000_000 - 7*position) }

// New draws a pool, on a chain with mainnet's clock. One validator in eight joins later.
func New(o Options) *Pool {
	random := rand.New(rand.NewPCG(o.Seed, 1<<63))
	someEpoch := func(from duty.Epoch) duty.Epoch { return from + duty.Epoch(random.Uint64N(uint64(o.Until-from))) }
	someCustomer := func() string { return fmt.Sprint("customer-", random.IntN(1+random.IntN(o.Customers))) }
	p := &Pool{Options: o, listings: map[tbls.PublicKey]accounts.Listing{}}
	p.Roll = &accounts.Roll{
		Chain:     duty.NewChain(duty.Network{}, duty.ChainSpec{SlotMS: 12_000, SlotsPerEpoch: 32, GenesisTime: 1606824023}),
		Operators: map[cluster.OperatorID]string{}, Until: 1 << 40,
		FeeRecipient: func(*accounts.Validator, duty.Epoch) duty.Address { return duty.Address{} },
	}
	for id := 1; id <= o.Operators; id++ {
		p.Roll.Operators[cluster.OperatorID(id)] = fmt.Sprint("operator-", id)
	}
	for position := range o.Validators {
		v := accounts.Validator{Customers: []customers.Term{{Name: someCustomer()}}, Graffiti: "splitkey"}
		binary.BigEndian.PutUint64(v.PublicKey[:], random.Uint64())
		from := duty.Epoch(0)
		for generation := range 1 + random.Uint32N(uint32(o.Moves)+1) {
			var members []cluster.OperatorID
			for size := 4 + 3*(position%5/4); len(members) < size; {
				members = cluster.Union(members, []cluster.OperatorID{cluster.OperatorID(1 + random.IntN(o.Operators))})
			}
			v.Members, v.Tenures = append(v.Members, members), append(v.Tenures, survey.Tenure{Generation: generation, From: from})
			from = someEpoch(max(from, o.First))
		}
		listing := accounts.Listing{Index: Index(position), Activation: o.First}
		if position%8 == 7 {
			listing.Activation = someEpoch(o.First)
		}
		p.Roll.Validators, p.listings[v.PublicKey] = append(p.Roll.Validators, v), listing
	}
	for range o.Sales {
		v := &p.Roll.Validators[random.IntN(o.Validators)]
		if from := max(v.Customers[len(v.Customers)-1].From+1, o.First); from < o.Until {
			v.Customers = append(v.Customers, customers.Term{From: someEpoch(from), Name: someCustomer()})
		}
	}
	return p
}

// Keeper returns a new keeper of the pool's accounts in a folder.
func (p *Pool) Keeper(dir string) *accounts.Keeper {
	k := accounts.NewKeeper(dir, [32]byte{byte(p.Seed)}, p)
	k.SetRoll(p.Roll)
	return k
}

// Activation returns the first epoch of the validator at a position.
func (p *Pool) Activation(position int) duty.Epoch {
	return p.listings[p.Roll.Validators[position].PublicKey].Activation
}

// Unsettled implements [accounts.Chain].
func (p *Pool) Unsettled(context.Context) (duty.Epoch, error) { return p.Until, p.Down }

// Draft implements [accounts.Chain].
func (p *Pool) Draft(context.Context, map[duty.ValidatorIndex]income.Life) error { return p.Down }

// Forget implements [accounts.Chain].
func (p *Pool) Forget(duty.Epoch) {}

// Listings implements [accounts.Chain].
func (p *Pool) Listings(
	context.Context, []tbls.PublicKey, map[tbls.PublicKey]xmss.PublicKey,
) (map[tbls.PublicKey]accounts.Listing, error) {
	return p.listings, p.Down
}

// Read implements [accounts.Chain].
func (p *Pool) Read(_ context.Context, epoch duty.Epoch, asked accounts.Asked) (*income.Epoch, error) {
	p.Reads.Add(1)
	switch {
	case p.Down != nil:
		return nil, p.Down
	case epoch < p.Pruned:
		return nil, income.ErrPruned
	case epoch >= p.Until:
		return nil, income.ErrUnsettled
	}
	read := &income.Epoch{Epoch: epoch, Validators: make([]income.Validator, len(asked.Indices))}
	for i, index := range asked.Indices {
		var proposal *income.Proposal
		if read.Validators[i], proposal = p.Earn(epoch, index); proposal != nil {
			read.Proposals = append(read.Proposals, *proposal)
		}
	}
	return read, nil
}

// Earn returns one active validator's epoch, and its proposal or nil. Of its attestations 3% are flawed, as on mainnet.
func (p *Pool) Earn(epoch duty.Epoch, index duty.ValidatorIndex) (income.Validator, *income.Proposal) {
	var source rand.PCG
	source.Seed(p.Seed<<32^uint64(epoch), uint64(index))
	draw := func(n int) int64 { return int64(source.Uint64() % uint64(n)) }
	ether := 32 + int64((uint64(index)*0x9e3779b97f4a7c15>>32)*uint64(index)>>16%uint64(p.Balances))
	base := ether * (340 + int64(epoch%17))
	v := income.Validator{
		Index: index, Attestation: income.RightHead, SourceGwei: base * 14 / 64, TargetGwei: base * 26 / 64, HeadGwei: base * 14 / 64,
	}
	switch flaw := draw(1000); {
	case flaw < 5:
		v.Attestation, v.SourceGwei, v.TargetGwei, v.HeadGwei = income.Missed, -v.SourceGwei, -v.TargetGwei, 0
	case flaw < 8:
		v.Attestation, v.TargetGwei, v.HeadGwei, v.InactivityGwei = income.WrongTarget, -v.TargetGwei, 0, -ether
	case flaw < 30:
		v.Attestation, v.HeadGwei = income.WrongHead, 0
	}
	if (uint64(index)+uint64(epoch/256))%uint64(1+p.BlockOdds/16) == 0 {
		v.SyncDue, v.SyncIncluded = 32, 32-int(draw(3))
		v.SyncRewardGwei, v.SyncPenaltyGwei = 23_000*int64(v.SyncIncluded), -23_000*int64(v.SyncDue-v.SyncIncluded)
	}
	if draw(p.BlockOdds) > 0 {
		return v, nil
	}
	v.BlocksDue = 1
	proposal := &income.Proposal{Validator: index, Missed: draw(50) == 0, Wei: new(big.Int)}
	if !proposal.Missed {
		v.BlocksIncluded, v.BlockGwei = 1, 45_000_000+draw(1e6)
		proposal.Source = accounts.BlockSources[draw(len(accounts.BlockSources))].Source
		proposal.Wei.Lsh(big.NewInt(draw(1e16)), uint(draw(13))) // up to 41 ETH, which is past 64 bits
	}
	return v, proposal
}
