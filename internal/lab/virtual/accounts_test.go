package virtual_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// serveAccounts starts what `splitkey pool serve` does.
func serveAccounts(n *virtual.Network, dir string) (stop func()) {
	p, node := n.Pool.Onlooker()
	ctx, cancel := context.WithCancel(n.T.Context())
	watcher := &watch.Watcher{Node: node, History: new(watch.History), Log: slog.New(slog.NewTextHandler(n.T.Output(), nil))}
	stopBooking := accounts.Open(dir, p, node).Follow(ctx, p, watcher)
	var running sync.WaitGroup
	running.Go(func() { must(0, watcher.Run(ctx)) })
	return func() {
		cancel()
		running.Wait()
		stopBooking()
		must(0, p.Close())
	}
}

// reportAccounts does what `splitkey pool report` does.
func reportAccounts(n *virtual.Network, dir string, q accounts.Query) *accounts.Report {
	p, node := n.Pool.Onlooker()
	defer func() { must(0, p.Close()) }()
	keeper := accounts.Open(dir, p, node)
	must(0, keeper.Learn(must(p.Look(n.T.Context()))))
	return must(keeper.Report(n.T.Context(), q))
}

func TestAccountsExplainMissesAndKeepAnOperatorThatLeft(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: "{operators: 5, slots_per_epoch: 4, slots: 96}", Committee: []uint32{1, 2, 3, 4}, Allow: []audit.Rule{audit.Liveness},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		dir := n.T.TempDir()
		outage := func(from, to float64) {
			n.RunTo(from)
			n.Operator(3).Kill()
			n.Operator(4).Kill()
			n.RunTo(to)
			n.Operator(3).Start()
			n.Operator(4).Start()
		}
		stop := serveAccounts(n, dir)
		outage(7.9, 13.9)
		stop() // before the outage is final
		outage(23.9, 25.9)
		n.RunTo(32)
		defer serveAccounts(n, dir)()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Replace(ctx, 4, 5) })
		n.Operator(4).Stop()
		n.RunTo(95)

		first, validators := n.Chain.EpochOf(n.Slot(0)), int64(len(n.Pool.Keys()))
		for cause, span := range map[string]accounts.Span{"down": {From: 2, To: 3}, accounts.UnknownCause: {From: 6, To: 6}} {
			total := reportAccounts(n, dir, accounts.Query{By: accounts.ByCustomer, From: new(first + span.From), To: new(first + span.To)}).Total
			if missed := total.Figures.Missed(); missed == 0 || total.Causes[cause] != missed {
				n.T.Errorf("%v: %d misses have the causes %v, want %s", span, missed, total.Causes, cause)
			}
		}
		handover := n.Pool.Log().InOrder()[0].Newest().FirstEpoch
		for _, dir := range []string{dir, n.T.TempDir()} { // the second has only the chain and the log
			r := reportAccounts(n, dir, accounts.Query{By: accounts.ByOperator, From: &first})
			before := int64(handover - first)
			if r.Err() != nil || len(r.Rows) != 5 {
				n.T.Fatalf("%v: %+v", r.Err(), r.Rows)
			}
			for i, epochs := range []int64{r.Len(), r.Len(), r.Len(), before, r.Len() - before} {
				if row := r.Rows[i]; row.Operator == "" || row.Figures[accounts.AttestationsDue] != epochs*validators {
					n.T.Errorf("want %d epochs of %d validators, and got %+v", epochs, validators, row)
				}
			}
		}
	})
}

func TestAccountsTakeNoShortListOfValidatorsForZero(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{slots_per_epoch: 4, slots: 28, proposal_share: 0}"}, func(n *virtual.Network) {
		n.RunTo(26)
		dir, epoch := n.T.TempDir(), n.Chain.EpochOf(n.Slot(0))+1
		query := accounts.Query{By: accounts.ByValidator, From: &epoch, To: &epoch}
		for _, kept := range []int{0, 5} {
			remove := n.Pool.Node.Use(virtual.On("/validators", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				if !strings.Contains(r.URL.Path, "/head/") {
					next = virtual.Edit("", func(answer virtual.Object) { answer["data"] = answer["data"].([]any)[:kept] })(next)
				}
				next.ServeHTTP(w, r)
			}))
			if r := reportAccounts(n, dir, query); r.Err() == nil {
				n.T.Errorf("a node that lists %d validators of a past state gives %d rows, and no gap", kept, len(r.Rows))
			}
			remove()
		}
		if r := reportAccounts(n, dir, query); r.Err() != nil || len(r.Rows) != len(n.Pool.Keys()) {
			n.T.Errorf("once the node is well, there are %d rows: %v", len(r.Rows), r.Err())
		}
	})
}

func TestAccountsOfAnImportedKeyHaveJustTheEpochsInWhichThePoolSigned(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{validators: 2, slots_per_epoch: 4, slots: 68, proposal_share: 0}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		secrets, keys := importNew(n, 2)
		n.RunTo(28.7)
		must(0, n.Lab.Depart(n.T.Context(), chain.Departure{Key: keys[1], Caller: chain.BareKeysAddress}))
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, outcome, err := p.Stop(ctx, secrets[:1])
			return outcome, err
		})
		n.RunTo(67.7)
		first := n.Chain.EpochOf(n.Slot(0))
		r := reportAccounts(n, n.T.TempDir(), accounts.Query{By: accounts.ByValidator, From: &first})
		if r.Err() != nil || len(r.Rows) != 4 {
			n.T.Fatalf("%v: %+v", r.Err(), r.Rows)
		}
		books := must(n.Lab.Books(n.T.Context(), first, r.To))
		// The doppelganger check passes late in an epoch's first slot, in which the key that then exits was to attest.
		for i, missed := range []int64{0, 1} {
			row := r.Rows[2+i]
			landed := int64(books.Validators[*row.Index].Attestations.Landed)
			if row.Figures[accounts.AttestationsDue] != landed+missed || row.Figures.Missed() != missed {
				n.T.Errorf("validator %d has landed %d attestations, and has the figures %v", *row.Index, landed, row.Figures)
			}
		}
	})
}

func TestAccountsFindOrNameAValidatorThatIzarHasRenamed(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Allow: []audit.Rule{audit.Liveness}, Scenario: `{validators: 2, slots: 40, slots_per_epoch: 4,
  gloas_epoch: 0, heze_epoch: 0, izar_epoch: 2, proposal_share: 0}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(30)
		must(0, os.Remove(must(filepath.Glob(filepath.Join(n.Pool.Dir, "izar", "*.certificate")))[0]))
		query := accounts.Query{By: accounts.ByValidator, From: new(epochAt(n, 0)), To: new(epochAt(n, 12))}
		expect := func(when string, want error) {
			p, node := n.Pool.Onlooker()
			defer func() { must(0, p.Close()) }()
			keeper := accounts.Open(n.T.TempDir(), p, node)
			must(0, keeper.Learn(must(p.Look(n.T.Context()))))
			if r, err := keeper.Report(n.T.Context(), query); !errors.Is(err, want) {
				n.T.Errorf("%s the report gives %v, want %v", when, err, want)
			} else if err == nil && (r.Err() != nil || len(r.Rows) != 2) {
				n.T.Errorf("%s the report has %d rows: %v", when, len(r.Rows), r.Err())
			}
		}
		dropOldNames := func() (undo func()) {
			return n.Pool.Node.Use(virtual.On("/fork", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				if strings.HasSuffix(r.URL.Path, fmt.Sprintf("/%d/fork", n.Slot(7))) {
					next = http.NotFoundHandler()
				}
				next.ServeHTTP(w, r)
			}))
		}
		undo := dropOldNames()
		expect("by the members' word", nil)
		killAll(n, 1, 2, 3, 4)
		expect("with nobody to ask", accounts.ErrUnnamed)
		undo()
		expect("by the last state before Izar", nil)
	})
}

func TestAccountsBookAgainTheEpochsOfAValidatorThatANodeLeftOut(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 3, slots_per_epoch: 4, slots: 28, proposal_share: 0}"}, func(n *virtual.Network) {
		n.RunTo(26)
		dir, query := n.T.TempDir(), accounts.Query{By: accounts.ByValidator, From: new(epochAt(n, 0)), To: new(epochAt(n, 4))}
		remove := n.Pool.Node.Use(virtual.Edit("/validators", func(answer virtual.Object) {
			answer["data"] = slices.DeleteFunc(answer["data"].([]any), func(v any) bool { return v.(map[string]any)["index"] == "2" })
		}))
		if r := reportAccounts(n, dir, query); len(r.Rows) != 2 {
			n.T.Fatalf("a key that the node does not list should pass for one with no deposit: %+v", r)
		}
		remove()
		if r := reportAccounts(n, dir, query); r.Err() != nil || len(r.Rows) != 3 {
			n.T.Errorf("once the node is well, there are %d rows: %v", len(r.Rows), r.Err())
		}
	})
}
