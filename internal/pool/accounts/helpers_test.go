package accounts_test

import (
	"encoding/json"
	"math/big"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/earner"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// books is a made-up pool, and a folder for its accounts.
type books struct {
	*testing.T
	*earner.Pool
	dir string
}

func newBooks(t *testing.T, first, until duty.Epoch) books {
	t.Parallel()
	return books{t, earner.New(earner.Options{
		Seed: 7, Validators: 24, Operators: 9, Customers: 4, First: first, Until: until, Balances: 3, BlockOdds: 40, Moves: 3, Sales: 30,
	}), t.TempDir()}
}

func (b books) ok(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// report is that of a new process.
func (b books) report(by accounts.Grouping, from, to duty.Epoch) *accounts.Report {
	b.Helper()
	r, err := b.Keeper(b.dir).Report(b.Context(), accounts.Query{By: by, From: &from, To: &to})
	b.ok(err)
	return r
}

func (b books) json(value any) string {
	text, err := json.Marshal(value)
	b.ok(err)
	return string(text)
}

type account struct {
	index    duty.ValidatorIndex
	customer string
}

// paid is what the chain paid in a span, added up with none of the accounts' code.
type paid struct {
	gwei         map[account]int64
	customers    map[string]int64
	wei          big.Int
	missed       int64
	attestations map[cluster.OperatorID]int64
}

func (b books) paid(from, to duty.Epoch) *paid {
	p := &paid{gwei: map[account]int64{}, customers: map[string]int64{}, attestations: map[cluster.OperatorID]int64{}}
	for position, v := range b.Roll.Validators {
		for epoch := max(from, b.Activation(position)); epoch <= to; epoch++ {
			var members []cluster.OperatorID
			for _, tenure := range v.Tenures {
				if tenure.From <= epoch {
					members = v.Members[tenure.Generation]
				}
			}
			if members == nil {
				continue
			}
			earned, proposal := b.Earn(epoch, earner.Index(position))
			customer := customers.Book{v.ID: {History: customers.History{Terms: v.Customers}}}.At(v.ID, epoch)
			p.gwei[account{earned.Index, customer}] += earned.ConsensusGwei()
			p.customers[customer] += earned.ConsensusGwei()
			p.missed += int64(earned.SyncDue - earned.SyncIncluded + earned.BlocksDue - earned.BlocksIncluded)
			if earned.Attestation == income.Missed {
				p.missed++
			}
			if proposal != nil {
				p.wei.Add(&p.wei, proposal.Wei)
			}
			for _, id := range members {
				p.attestations[id]++
			}
		}
	}
	return p
}

// check holds every grouping of a span to what was paid.
func (b books) check(from, to duty.Epoch) {
	b.Helper()
	want := b.paid(from, to)
	for _, by := range accounts.Groupings {
		r := b.report(by, from, to)
		b.ok(r.Err())
		var sum accounts.Figures
		for _, row := range r.Rows {
			for column := accounts.AttestationReward; column <= accounts.RemainderWei; column++ {
				sum[column] += row.Figures[column]
			}
			if by == accounts.ByValidator && row.Figures.Consensus() != want.gwei[account{*row.Index, *row.Customer}] ||
				by == accounts.ByCustomer && row.Figures.Consensus() != want.customers[*row.Customer] ||
				by == accounts.ByOperator && row.Figures[accounts.AttestationsDue] != want.attestations[row.OperatorID] {
				b.Errorf("%v: the chain paid otherwise than %s", r.Span, b.json(row))
			}
		}
		total := &r.Total.Figures
		wei := new(big.Int).Mul(big.NewInt(total.Execution()), big.NewInt(1e9))
		wei.Add(wei, big.NewInt(total[accounts.RemainderWei]))
		copy(sum[:], total[:accounts.AttestationReward])
		if sum != *total || wei.Cmp(&want.wei) != 0 || total.Missed() != want.missed || by == accounts.ByValidator && len(r.Rows) != len(want.gwei) {
			b.Errorf("%v by %s: %d rows add up to %v, and the total is %v; want %v wei and %d misses",
				r.Span, by, len(r.Rows), sum, *total, &want.wei, want.missed)
		}
	}
}
