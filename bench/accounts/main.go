// Command accounts books a made-up year of a large pool, epoch by epoch, and then times its reports.
// It checks each report's total against what was paid.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/earner"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/income"
)

func main() {
	o := earner.Options{Operators: 600, Customers: 2000, First: 410_000, BlockOdds: 32_000, Moves: 2}
	flag.Uint64Var(&o.Seed, "seed", 1, "what the pool and its income are drawn from")
	flag.IntVar(&o.Validators, "validators", 40_000, "how many validators the pool has")
	flag.IntVar(&o.Balances, "balances", 1, "how many different effective balances they have")
	flag.IntVar(&o.Sales, "sales", 2000, "how often some validator changes its customer")
	epochs := flag.Uint64("epochs", 365*225, "how many epochs are booked")
	flag.Parse()
	if *epochs < 1024 || o.Validators < 1 || o.Balances < 1 {
		log.Fatal("it takes 1,024 epochs, a validator and a balance at least")
	}
	o.Until = o.First + duty.Epoch(*epochs)
	dir, err := os.MkdirTemp("", "accounts")
	if err == nil {
		err = errors.Join(run(context.Background(), dir, o), os.RemoveAll(dir))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// payer adds up what its pool is paid in a span.
type payer struct {
	*earner.Pool
	dir  string
	span accounts.Span
	gwei atomic.Int64
}

func (p *payer) Read(ctx context.Context, epoch duty.Epoch, asked accounts.Asked) (*income.Epoch, error) {
	read, err := p.Pool.Read(ctx, epoch, asked)
	if err != nil || epoch < p.span.From || epoch > p.span.To {
		return read, err
	}
	var gwei int64
	for i := range read.Validators {
		gwei += read.Validators[i].ConsensusGwei()
	}
	p.gwei.Add(gwei)
	return read, nil
}

func (p *payer) keeper() *accounts.Keeper {
	k := accounts.NewKeeper(p.dir, manifest.Digest{}, p)
	k.SetRoll(p.Roll)
	return k
}

func run(ctx context.Context, dir string, o earner.Options) error {
	// The worst span: each end lacks one epoch of a sheet of sums, and so takes 255 sheets of its own.
	const sheet = 256
	p := &payer{Pool: earner.New(o), dir: dir}
	p.span = accounts.Span{From: o.First - o.First%sheet + sheet + 1, To: o.Until - o.Until%sheet - 2}

	began := time.Now()
	failures := make([]error, (o.Until-1)/sheet-o.First/sheet+1)
	fanout.Cores(len(failures), func(i int) {
		from := (o.First/sheet + duty.Epoch(i)) * sheet
		_, failures[i] = p.keeper().Report(ctx, accounts.Query{By: accounts.ByCustomer, From: &from, To: new(from + sheet - 1)})
	})
	if err := cmp.Or(errors.Join(failures...), p.keeper().CatchUp(ctx)); err != nil {
		return err
	}
	size, err := diskUse(dir)
	fmt.Printf("booked %d epochs of %d validators in %.0f s; they take %d MB of disk\n",
		o.Until-o.First, o.Validators, time.Since(began).Seconds(), size/1e6)
	began = time.Now()
	if err := cmp.Or(err, p.keeper().CatchUp(ctx)); err != nil {
		return err
	}
	fmt.Printf("checked every file in %.2f s\n", time.Since(began).Seconds())
	for range 3 {
		for _, by := range accounts.Groupings {
			if err := p.timeReport(ctx, by); err != nil {
				return err
			}
		}
	}
	return p.timeBackdating(ctx)
}

// timeBackdating gives each validator a new customer from one of some past epochs, and times the next two reports.
func (p *payer) timeBackdating(ctx context.Context) error {
	for _, dates := range []int{1, 12, 365} {
		fmt.Printf("all customers backdated, to %d dates:\n", dates)
		for position := range p.Roll.Validators {
			v := &p.Roll.Validators[position]
			from := p.span.From + duty.Epoch(p.span.Len()*int64(position%dates+1)/int64(dates+1))
			v.Customers = customers.Book{v.ID: {History: customers.History{Terms: v.Customers}}}.With(v.ID, customers.Term{From: from, Name: fmt.Sprint("heir ", dates)})
		}
		if err := cmp.Or(p.timeReport(ctx, accounts.ByCustomer), p.timeReport(ctx, accounts.ByCustomer)); err != nil {
			return err
		}
	}
	return nil
}

func (p *payer) timeReport(ctx context.Context, by accounts.Grouping) error {
	var r *accounts.Report
	fmt.Printf("%d epochs by %-9s", p.span.Len(), by)
	defer fmt.Println()
	for _, step := range []struct {
		name string
		do   func() error
	}{
		{"sums", func() (err error) {
			r, err = p.keeper().Report(ctx, accounts.Query{By: by, From: &p.span.From, To: &p.span.To})
			return err
		}},
		{"CSV", func() error { return r.WriteCSV(io.Discard) }},
		{"JSON", func() error { return json.NewEncoder(io.Discard).Encode(r) }},
		{"payouts", func() error { _, err := r.Payouts(accounts.Fees{Pool: 500, Operators: 500}); return err }},
	} {
		began := time.Now()
		if err := step.do(); err != nil {
			return err
		}
		fmt.Printf("  %s %.2f s", step.name, time.Since(began).Seconds())
	}
	var gwei int64
	for i := range r.Rows {
		gwei += r.Rows[i].Figures.Consensus()
	}
	if gwei != p.gwei.Load() {
		return fmt.Errorf("the rows add up to %d gwei, and the chain paid %d", gwei, p.gwei.Load())
	}
	return nil
}

func diskUse(dir string) (bytes int64, _ error) {
	err := filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		if stat, is := info.Sys().(*syscall.Stat_t); is {
			bytes += 512 * stat.Blocks
		}
		return nil
	})
	return bytes, err
}
