package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/earner"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// book gives the service the accounts of some epochs, which begin 300 before the last final one of largePool.
func (s *shownPool) book(t *testing.T, epochs duty.Epoch) (*earner.Pool, *accounts.Keeper) {
	const first = 412_002
	pool := earner.New(earner.Options{
		Validators: 400, Operators: 9, Customers: 1, First: first, Until: first + epochs, Balances: 1, BlockOdds: 400,
	})
	keeper := pool.Keeper(t.TempDir())
	check(keeper.CatchUp(t.Context()))
	s.books.Store(keeper)
	return pool, keeper
}

func TestPoolPagePlotsTheAccountsAndTheirGaps(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	s := showPool(t)
	facts, history := largePool(pleasantName)
	s.set(watch.Judge(facts), history)
	b.open(s.URL)
	b.see("#income-sums", "No epoch is booked yet")

	pool, keeper := s.book(t, 272)
	pool.Until, pool.Pruned = 412_302, 412_298
	if keeper.CatchUp(t.Context()) == nil {
		t.Fatal("there is no gap")
	}
	total := must(keeper.Report(t.Context(), accounts.Query{By: accounts.ByCustomer})).Total.Figures
	b.see("#income-sums", fmt.Sprintf("%.0f ETH: %.3g ETH to the validators", float64(total.Total())/1e9, float64(total.Consensus())/1e9),
		"leaves out 24 epochs", "Epochs 412,274 to 412,297: the node lacks")
	if bars := b.eval(`["data", "pale", "idle"].map(tone => document.querySelectorAll("#income rect." + tone).length)`); bars != "[69 69 6]" {
		t.Errorf("the chart has %s bars of income, of fees and of gaps", bars)
	}
	b.see("#income-readout", "Epochs 412,298 to 412,301", "to the validators")
	b.picture("income", 1280, 1500, "light")
	b.press("#income", "ArrowLeft", leftArrow)
	b.see("#income:has(.chosen) + p", "Epochs 412,294 to 412,297", "Not booked, so the income is not known")
	b.inspect()
	b.eval(`document.querySelector("#income-span").value = 225`)
	b.see("#income", "24 hours ago")

	pool.Down = errors.New(`<img src="//elsewhere.invalid/` + strings.Repeat("W", 60) + `">`)
	b.see("#income-sums", "not up to date", keeper.CatchUp(t.Context()).Error())
	b.inspect()
}
