// Package reconcile holds a pool's reports to the simulated chain's own books.
package reconcile

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/pool/accounts"
)

// duties and amounts are what both sides know of some validators.
type (
	duties struct {
		Attestations, Sync, Blocks chain.Tally
		PayloadsMissed             int64
	}
	amounts struct {
		Attestations, Sync, Blocks, Slashing int64 // in gwei
		Local, Builder, Bid                  int64 // likewise, with each block rounded down
		RemainderWei                         int64
	}
	entry struct {
		Duties  duties
		Amounts amounts
	}
)

// Check fails unless a report has no gap, its total equals the books, and its rows add up to that total.
// A validator's row must equal its own book.
func Check(report *accounts.Report, books chain.Books) error {
	var sum accounts.Figures
	differences := []error{report.Err()}
	expect := func(what string, got, want any) {
		if got != want {
			differences = append(differences, fmt.Errorf("by %s, %s:\n  the report has %+v\n  the books have %+v", report.By, what, got, want))
		}
	}
	for _, row := range report.Rows {
		for column, value := range row.Figures {
			sum[column] += value
		}
		if row.Index != nil {
			own := booked(books, func(v duty.ValidatorIndex) bool { return v == *row.Index })
			expect(fmt.Sprint("validator ", *row.Index), reported(row.Figures), own)
		}
	}
	all := booked(books, func(duty.ValidatorIndex) bool { return true })
	expect("the total", reported(report.Total.Figures), all)
	expect("the sum of the rows", reported(sum).Amounts, all.Amounts)
	return errors.Join(differences...)
}

func reported(f accounts.Figures) entry {
	tally := func(due, missed accounts.Column) chain.Tally {
		return chain.Tally{Owed: int(f[due]), Landed: int(f[due] - f[missed])}
	}
	return entry{
		duties{
			tally(accounts.AttestationsDue, accounts.AttestationsMissed), tally(accounts.SyncDue, accounts.SyncMissed),
			tally(accounts.BlocksDue, accounts.BlocksMissed), f[accounts.PayloadsMissed],
		},
		amounts{
			f[accounts.AttestationReward] + f[accounts.AttestationPenalty] + f[accounts.InactivityPenalty],
			f[accounts.SyncReward] + f[accounts.SyncPenalty], f[accounts.BlockReward], f[accounts.SlashingPenalty],
			f[accounts.LocalValue], f[accounts.BuilderValue], f[accounts.BidValue], f[accounts.RemainderWei],
		},
	}
}

func booked(books chain.Books, counts func(duty.ValidatorIndex) bool) (e entry) {
	add := func(sum *chain.Tally, more chain.Tally) {
		sum.Owed += more.Owed
		sum.Landed += more.Landed
	}
	for v, book := range books.Validators {
		if counts(duty.ValidatorIndex(v)) {
			add(&e.Duties.Attestations, book.Attestations)
			add(&e.Duties.Sync, book.SyncBlocks)
			add(&e.Duties.Blocks, book.Proposals)
			e.Amounts.Attestations += book.AttestationGwei
			e.Amounts.Sync += book.SyncGwei
			e.Amounts.Blocks += book.BlockGwei
			e.Amounts.Slashing += book.SlashingGwei
		}
	}
	sources := map[string]*int64{"local": &e.Amounts.Local, "builder": &e.Amounts.Builder, "bid": &e.Amounts.Bid}
	for _, p := range books.Proposals {
		if !counts(p.Validator) || p.Source == "" {
			continue
		}
		gwei, rest := new(big.Int).QuoRem(p.Wei, big.NewInt(1e9), new(big.Int))
		*sources[p.Source] += gwei.Int64()
		if e.Amounts.RemainderWei += rest.Int64(); p.NoPayload {
			e.Duties.PayloadsMissed++
		}
	}
	return e
}
