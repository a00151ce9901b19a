package accounts_test

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/income"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

func TestAnySpanHasWhatTheChainPaid(t *testing.T) {
	b := newBooks(t, 3830, 4110)
	b.ok(b.Keeper(b.dir).CatchUp(t.Context()))
	for _, span := range [][2]duty.Epoch{{0, 4109}, {3830, 4095}, {3840, 4095}, {3839, 4096}, {3841, 4094}, {4000, 4000}, {5, 9}} {
		b.check(span[0], span[1])
	}
	if reads := b.Reads.Load(); reads != 280 {
		t.Errorf("280 epochs took %d readings", reads)
	}
	b.ok(os.RemoveAll(filepath.Join(b.dir, "epochs")))
	b.Down = errors.New("no node")
	b.check(3830, 4095) // the sums alone, and with no node
}

func TestCustomersCanBeCorrectedLongAfterwards(t *testing.T) {
	b := newBooks(t, 236, 260)
	b.ok(b.Keeper(b.dir).CatchUp(t.Context()))
	b.Pruned = 260
	b.ok(os.Remove(filepath.Join(b.dir, "epochs/0/244")))
	for _, from := range []duty.Epoch{236, 237, 250, 255, 256} {
		b.Roll.Validators[2].Customers = []customers.Term{{Name: "first"}, {From: from, Name: "second"}, {From: 258, Name: "first"}}
		b.check(0, 259)
	}

	b.Until, b.Roll.NoCustomers = 262, errors.New("the customers are damaged")
	k := b.Keeper(b.dir)
	b.ok(k.CatchUp(t.Context()))
	if _, err := k.Report(t.Context(), accounts.Query{By: accounts.ByCustomer}); !errors.Is(err, b.Roll.NoCustomers) {
		t.Errorf("with no customers, a report gives %v", err)
	}
}

// lacking is a chain that does not list one key, and may say that Izar has come.
type lacking struct {
	accounts.Chain
	key tbls.PublicKey
	err error
}

func (l *lacking) Listings(
	ctx context.Context, keys []tbls.PublicKey, _ map[tbls.PublicKey]xmss.PublicKey,
) (map[tbls.PublicKey]accounts.Listing, error) {
	found, _ := l.Chain.Listings(ctx, keys, nil)
	found = maps.Clone(found)
	delete(found, l.key)
	return found, l.err
}

func (b books) keeperOn(chain accounts.Chain) *accounts.Keeper {
	k := accounts.NewKeeper(b.dir, [32]byte{byte(b.Seed)}, chain)
	k.SetRoll(b.Roll)
	return k
}

func TestValidatorsThatCannotBeFoundAreNotBookedAsIdle(t *testing.T) {
	b := newBooks(t, 0, 3)
	var names map[tbls.PublicKey]xmss.PublicKey
	b.Roll.IzarKeys = func(context.Context, []manifest.Digest) map[tbls.PublicKey]xmss.PublicKey { return names }
	chain := &lacking{b.Pool, b.Roll.Validators[0].PublicKey, accounts.ErrUnnamed}
	expect := func(when string, want error) {
		_, err := b.keeperOn(chain).Report(t.Context(), accounts.Query{By: accounts.ByCustomer, To: new(duty.Epoch(2))})
		if !errors.Is(err, want) || b.Down == nil && !errors.Is(b.keeperOn(chain).CatchUp(t.Context()), want) {
			t.Errorf("%s: got %v, want %v", when, err, want)
		}
	}
	expect("with no register", accounts.ErrUnnamed)
	expect("with a register of the others", accounts.ErrUnnamed)
	b.Down = errors.New("no node")
	expect("with no node", accounts.ErrUnnamed)
	b.Down = nil
	b.check(0, 2)
	b.Until++
	expect("once the register has it", nil)

	b.dir, names = t.TempDir(), map[tbls.PublicKey]xmss.PublicKey{chain.key: {}}
	expect("if it has no leanXMSS key", nil)
	names = nil
	expect("and its members are gone since", nil)
}

func TestEpochsThatLackAValidatorAreGapsUntilTheyAreBookedAgain(t *testing.T) {
	b := newBooks(t, 240, 262)
	b.Roll.Validators[0].Customers = []customers.Term{{Name: "first"}, {From: 250, Name: "second"}}
	chain := &lacking{Chain: b.Pool, key: b.Roll.Validators[0].PublicKey}
	k := b.keeperOn(chain)
	b.ok(k.CatchUp(t.Context()))
	b.ok(os.Remove(filepath.Join(b.dir, "epochs/0/252")))
	b.ok(b.keeperOn(chain).CatchUp(t.Context())) // from the sums, and so as partial as they are

	chain.key, b.Until, b.Pruned = tbls.PublicKey{}, 263, 258
	err := k.CatchUp(t.Context())
	if gaps := b.report(accounts.ByCustomer, 0, 262).Gaps; err == nil || accounts.Missing(gaps) != int64(258-b.Activation(0)) {
		t.Errorf("the service says %v, and a report has the gaps %v", err, gaps)
	}
	b.Until, b.Pruned = 264, 0
	b.ok(k.CatchUp(t.Context()))
	b.Down = errors.New("no node")
	b.check(0, 263)
	if total := k.Overview(0, 0).Total; total.Figures != b.report(accounts.ByCustomer, 0, 263).Total.Figures {
		t.Errorf("the overview has %s", b.json(total))
	}
}

// hasty is a chain whose last final epoch waits for a withheld bid.
type hasty struct{ accounts.Chain }

func (h hasty) Unsettled(ctx context.Context) (duty.Epoch, error) {
	first, err := h.Chain.Unsettled(ctx)
	return first + 1, err
}

func TestAnEpochThatIsNotFinalIsNoFailure(t *testing.T) {
	b := newBooks(t, 0, 3)
	k := b.keeperOn(hasty{b.Pool})
	b.ok(k.CatchUp(t.Context()))
	if gaps := k.Overview(0, 0).Gaps; len(gaps) != 1 || gaps[0].Detail != income.ErrUnsettled.Error() {
		t.Errorf("the gaps are %v", gaps)
	}
}

func TestOnlyThePoolsTenureCounts(t *testing.T) {
	b := newBooks(t, 10, 30)
	v := &b.Roll.Validators[0] // imported, moved and stopped
	v.Members = [][]cluster.OperatorID{{1, 2, 3, 9}, {1, 2, 3, 4}, nil}
	v.Tenures = []survey.Tenure{{From: 13}, {Generation: 1, From: 17}, {Generation: 2, From: 25}}
	b.check(0, 29)
	rows := b.report(accounts.ByValidator, 0, 29).Rows
	if due := rows[len(rows)-1].Figures[accounts.AttestationsDue]; due != 12 {
		t.Errorf("it owed the pool %d attestations", due)
	}
}

func TestGapsAreNamedAndFilledLater(t *testing.T) {
	b := newBooks(t, 100, 110)
	b.check(100, 109)
	b.Until, b.Pruned = 20_000, 19_987
	b.Reads.Store(0)
	r := b.report(accounts.ByCustomer, 0, 20_004)
	want := []accounts.Gap{
		{Span: accounts.Span{From: 110, To: 19_986}, Reason: accounts.Pruned, Detail: "the node lacks that epoch's history"},
		{Span: accounts.Span{From: 20_000, To: 20_004}, Reason: accounts.NotFinal, Detail: "not final yet"},
	}
	if b.json(r.Gaps) != b.json(want) || b.Reads.Load() > 60 {
		t.Errorf("after %d readings the gaps are %v", b.Reads.Load(), r.Gaps)
	}
	var text strings.Builder
	b.ok(r.WriteCSV(&text))
	if _, err := r.Payouts(accounts.Fees{}); !errors.Is(err, accounts.ErrGaps) || !strings.Contains(text.String(), ",0,20004,19882,") {
		t.Errorf("payouts give %v, and the CSV is\n%s", err, &text)
	}

	b.Pruned, b.Down = 0, errors.New("no node")
	if err := b.report(accounts.ByCustomer, 105, 115).Err(); err == nil || !strings.Contains(err.Error(), "epochs 110 to 115 (no node)") {
		t.Errorf("with no node: %v", err)
	}
	whole, err := b.Keeper(b.dir).Report(t.Context(), accounts.Query{By: accounts.ByCustomer, From: new(duty.Epoch(19_990))})
	if err != nil || whole.Err() == nil {
		t.Errorf("with no node, a report up to now ends quietly where the books do: %v", err)
	}
	b.Down = nil
	b.check(105, 115)
}

func TestDamageIsUndoneOrNamed(t *testing.T) {
	b := newBooks(t, 240, 262)
	b.ok(b.Keeper(b.dir).CatchUp(t.Context()))
	b.Pruned = 261
	path := func(name string) string { return filepath.Join(b.dir, name) }
	read := func(name string) []byte {
		data, err := os.ReadFile(path(name))
		b.ok(err)
		return data
	}
	for _, spoil := range []func([]byte) []byte{
		func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
		func(data []byte) []byte { return data[:len(data)-1] },
		func([]byte) []byte { return nil },
		func([]byte) []byte { return read("epochs/0/250") },
	} {
		for _, name := range []string{"epochs/0/240", "epochs/0/247", "epochs/0/255", "epochs/0/261", "sums/240-255"} {
			sound := string(read(name))
			b.ok(os.WriteFile(path(name), spoil(read(name)), 0o600))
			b.ok(os.WriteFile(path(name+".tmp"), []byte("left by a crash"), 0o600))
			b.ok(b.Keeper(b.dir).CatchUp(t.Context()))
			if string(read(name)) != sound || string(read(name+".damaged")) == sound {
				t.Errorf("%s did not come back", name)
			}
		}
	}
	b.ok(os.WriteFile(path("register"), nil, 0o600))
	b.check(241, 261)

	b.ok(os.WriteFile(path("epochs/0/258"), nil, 0o600)) // no sums cover it yet
	k := b.Keeper(b.dir)
	if err := k.CatchUp(t.Context()); err == nil || !strings.Contains(err.Error(), "epoch 258") {
		t.Errorf("a lost epoch gives %v", err)
	}
	if o := k.Overview(4, 2); len(o.Gaps) != 1 || o.Bars[0].Booked != 1 || o.Bars[1].Booked != 2 {
		t.Errorf("the overview is %s", b.json(o))
	}
}

func TestAnotherPoolsAccountsAreLeftAlone(t *testing.T) {
	b := newBooks(t, 0, 3)
	b.check(0, 2)
	b.Seed++
	for range 2 {
		if err := b.Keeper(b.dir).CatchUp(t.Context()); err == nil || !strings.Contains(err.Error(), "another pool") {
			t.Errorf("got %v", err)
		}
		b.ok(os.Remove(filepath.Join(b.dir, "register")))
	}
	b.Seed--
	b.Pruned = 3
	b.check(0, 2)
}

func TestProcessesThatBookAtOnceCountEachEpochOnce(t *testing.T) {
	b := newBooks(t, 230, 270)
	var running sync.WaitGroup
	for range 3 {
		running.Go(func() {
			k := b.Keeper(b.dir)
			running.Go(func() { k.Overview(100, 10) })
			if err := k.CatchUp(t.Context()); err != nil {
				t.Error(err)
			}
			if total := k.Overview(0, 0).Total; total.Figures.Missed() != b.paid(0, 269).missed {
				t.Errorf("the overview has %s", b.json(total))
			}
		})
	}
	b.check(0, 269)
	running.Wait()
	b.check(0, 269)
}

func TestAnOldLogBooksNothingPastItsEnd(t *testing.T) {
	b := newBooks(t, 0, 20)
	b.Roll.Until, b.Roll.Behind = 12, errors.New("the log is behind")
	if err := b.report(accounts.ByOperator, 0, 19).Err(); err == nil || !strings.Contains(err.Error(), "epochs 12 to 19 (the log is behind)") {
		t.Errorf("got %v", err)
	}
	b.Roll.Validators = b.Roll.Validators[:3]
	if _, err := b.Keeper(b.dir).Report(t.Context(), accounts.Query{By: accounts.ByOperator}); err == nil {
		t.Error("a log that lacks validators of the accounts gives a report")
	}
}

func TestCausesOutliveARestart(t *testing.T) {
	b := newBooks(t, 0, 4)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // less than a slot
		defer cancel()
		k := b.Keeper(b.dir)
		for _, cause := range []string{"down", "starting"} {
			stopped := map[tbls.PublicKey]string{}
			for _, v := range b.Roll.Validators {
				stopped[v.PublicKey] = cause
			}
			k.Observe(6, stopped)
		}
		k.Run(ctx, slog.New(slog.DiscardHandler))
	})
	b.Until = 9
	down := b.paid(6, 6).missed
	want := map[string]int64{"down": down, accounts.UnknownCause: b.paid(0, 8).missed - down}
	if got := b.report(accounts.ByValidator, 0, 8).Total.Causes; down == 0 || b.json(got) != b.json(want) {
		t.Errorf("the causes are %v, want %v", got, want)
	}
}
