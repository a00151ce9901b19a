package virtual_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet"
	"github.com/splitkey/splitkey/internal/lab/reconcile"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
)

var wrongBooksStep = flag.Int("wrong-books-step", 16, "of the accounts' cases of wrong fields, run one in `N`")

// possibleLies are the fields whose wrong values can be possible, so that the two nodes dispute them. They always run.
var possibleLies = regexp.MustCompile(`/headers/N.*parent_root.*another|/sync_committees.*validators\[\].*(another|far-too-high)|` +
	`/rewards/sync_committee/N.*reward.*far-too-high|/rewards/attestations/N body\.data\W*another|` +
	`/head/validators.*(activation_epoch\W*too-high|pubkey\W*another)|execution_payment\W*too-low`)

// wrongBooks are the accounts of a pool whose first node gives one field wrong in one way.
type wrongBooks struct {
	field
	how wrongness
	dir string
}

func (c *wrongBooks) lie(valid []any) rewrite {
	return func(f field, truth any) any {
		if f == c.field {
			if wrong := c.how.spoil(f, truth, valid); wrong != nil {
				return wrong
			}
		}
		return truth
	}
}

// rewritingCalls is rewriting, with each method of the execution node as a route of its own.
func rewritingCalls(change rewrite) virtual.Middleware {
	return virtual.On("", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		var call struct{ Method string }
		body := must(io.ReadAll(r.Body))
		r.Body, _ = io.NopCloser(bytes.NewReader(body)), json.Unmarshal(body, &call)
		rewriting(func(f field, truth any) any { return change(field{f.route + call.Method, f.part}, truth) })(next).ServeHTTP(w, r)
	})
}

func TestOneWrongFieldOfTheFirstNodeChangesNoBooks(t *testing.T) {
	t.Parallel()
	const scenario = `validators: 3, slots: 52, slots_per_epoch: 4, builder_share: 0.5, sync_committee: 2, `
	const ownBlocks = "own_blocks: true, proposal_share: 0.75"
	for name, rest := range map[string]string{
		"fulu":   ownBlocks,
		"gloas":  ownBlocks + ", gloas_epoch: 0, withheld_share: 0.4, unenforced_share: 0.3, listed_builders: 2",
		"outage": "proposal_share: 0.75, empty_share: 0.3, events: [{at: 23.9, for: 2, do: kill, who: {ids: [3, 4]}}]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: "{" + scenario + rest + "}"}, keepWrongBooks)
		})
	}
}

// Every case drafts first, and books only once both nodes have pruned its epoch.
func keepWrongBooks(n *virtual.Network) {
	ctx, dirs, spare := n.T.Context(), n.T.TempDir(), n.Pool.AddSpare()
	n.RunTo(27.9)
	p, node := n.Pool.Onlooker()
	defer func() { must(0, p.Close()) }()
	must(0, devnet.ConnectExecution(p, n.Pool.Seams().Sockets, spare.URL))
	p.Executions = append(p.Executions, p.Execution)
	must(0, devnet.ConnectExecution(p, n.Pool.Seams().Sockets, n.Pool.Node.URL))
	look := must(p.Look(ctx))
	keep := func(dir string, change rewrite, use func(*accounts.Keeper)) {
		keeper := accounts.Open(dir, p, node)
		must(0, keeper.Learn(look))
		defer n.Pool.Node.Use(rewritingCalls(change))()
		use(keeper)
	}

	var valid validValues
	keep(n.T.TempDir(), func(f field, truth any) any { valid.note(f, truth); return truth }, func(k *accounts.Keeper) {
		must(0, must(k.Report(ctx, epochQuery(accounts.ByValidator, epochAt(n, 0), epochAt(n, 4)))).Err())
	})
	cases := wrongBooksOf(&valid)
	must(0, n.Lab.Prune(ctx, true))
	for _, slot := range []float64{28.9, 32.9} {
		n.RunTo(slot)
		for _, c := range cases {
			drafting, stop := context.WithCancel(ctx)
			keep(filepath.Join(dirs, c.dir), c.lie(valid.values[c.field]), func(k *accounts.Keeper) {
				k.Progress = func(string, int, int) { stop() } // the drafts are made, and the older epochs are pruned already
				_ = k.CatchUp(drafting)
			})
			stop()
		}
	}
	n.RunTo(44.9)
	epoch := epochAt(n, 24)
	books := must(n.Lab.Books(ctx, epoch, epoch))
	look = must(p.Look(ctx))
	for _, c := range cases {
		name, dir := fmt.Sprint(c.route, " ", c.part, " ", c.how), filepath.Join(dirs, c.dir)
		keep(dir, c.lie(valid.values[c.field]), func(k *accounts.Keeper) {
			r, err := k.Report(ctx, epochQuery(accounts.ByValidator, epoch, epoch))
			if err == nil {
				err = cmp.Or(r.Err(), reconcile.Check(r, books))
			}
			if err != nil {
				n.T.Errorf("%s: %v", name, err)
			}
		})
	}
}

func wrongBooksOf(valid *validValues) (cases []*wrongBooks) {
	for f, values := range valid.values {
		for _, how := range wrongnesses {
			name := fmt.Append(nil, f, how)
			isDrawn := crc32.ChecksumIEEE(name)%uint32(*wrongBooksStep) == 0 || possibleLies.Match(name)
			if isDrawn && slices.ContainsFunc(values, func(truth any) bool { return how.spoil(f, truth, values) != nil }) {
				cases = append(cases, &wrongBooks{f, how, fmt.Sprint(len(cases))})
			}
		}
	}
	slices.SortFunc(cases, func(a, b *wrongBooks) int { return strings.Compare(fmt.Sprint(*a), fmt.Sprint(*b)) })
	return cases
}

// The span has every kind of block, so each field is wrong in a bid that was paid, withheld, unpaid and self-built.
func TestAWrongFieldOfABidChangesNoBooksWhateverBecameOfItsPayload(t *testing.T) {
	t.Parallel()
	const scenario = `{validators: 3, slots: 52, slots_per_epoch: 4, own_blocks: true, proposal_share: 0.5, builder_share: 0.7, block_kb: 4,
  gloas_epoch: 0, withheld_share: 0.5, unenforced_share: 0.3, listed_builders: 2}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.Pool.AddSpare()
		n.RunTo(51)
		query := epochQuery(accounts.ByValidator, epochAt(n, 4), epochAt(n, 28))
		books := must(n.Lab.Books(n.T.Context(), *query.From, *query.To))
		kinds := map[string]bool{}
		for _, p := range books.Proposals {
			kinds[fmt.Sprint(p.Source, p.NoPayload, p.Wei.Sign())] = true
		}
		if len(kinds) < 4 {
			n.T.Errorf("the span has only %v", kinds)
		}
		var valid validValues
		remove := n.Pool.Node.Use(rewriting(func(f field, truth any) any { valid.note(f, truth); return truth }))
		reportAccounts(n, n.T.TempDir(), query)
		remove()
		isRead := regexp.MustCompile(`payload_bid\.message\.(value|execution_payment|builder_index|fee_recipient|(parent_)?block_hash)$`)
		for f, values := range valid.values {
			for _, how := range []wrongness{farTooLow, tooHigh, another} {
				if !isRead.MatchString(f.part) || how.spoil(f, values[0], values) == nil {
					continue
				}
				remove := n.Pool.Node.Use(virtual.On("/v2/beacon/blocks/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
					rewriting((&wrongBooks{field: f, how: how}).lie(values))(next).ServeHTTP(w, r)
				}))
				if r := reportAccounts(n, n.T.TempDir(), query); cmp.Or(r.Err(), reconcile.Check(r, books)) != nil {
					n.T.Errorf("%s %s: %v", f.part, how, cmp.Or(r.Err(), reconcile.Check(r, books)))
				}
				remove()
			}
		}
	})
}

func TestAFallbackThatHangsCostsTheBooksNoEpoch(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: richChain}, func(n *virtual.Network) {
		must(0, n.Lab.Prune(n.T.Context(), true))
		n.Pool.AddSpare().Use(virtual.On("/rewards/blocks/", holdBack))
		dir := n.T.TempDir()
		stop := serveAccounts(n, dir)
		n.RunTo(38)
		stop()
		r := reportAccounts(n, dir, epochQuery(accounts.ByValidator, epochAt(n, 0), epochAt(n, 20)))
		if err := reconcile.Check(r, must(n.Lab.Books(n.T.Context(), r.From, r.To))); err != nil {
			n.T.Error(err)
		}
	})
}

func TestAFallbackWritesNothingUnderTheFirstNodesName(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: richChain}, func(n *virtual.Network) {
		slowly := func(delay time.Duration) virtual.Middleware {
			return virtual.On("/rewards/attestations/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				time.Sleep(delay)
				next.ServeHTTP(w, r)
			})
		}
		n.Pool.Node.Use(slowly(time.Second))
		spare := n.Pool.AddSpare()
		spare.Use(slowly(2 * time.Second))
		spare.Use(virtual.On("/rewards/blocks/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.WriteHeader(http.StatusInternalServerError)
		}))
		spare.Use(rewriting(func(f field, truth any) any {
			if gwei, err := strconv.Atoi(fmt.Sprint(truth)); err == nil && gwei > 10 && strings.HasSuffix(f.part, ".target") {
				return strconv.Itoa(gwei - 10)
			}
			return truth
		}))
		dir := n.T.TempDir()
		stop := serveAccounts(n, dir)
		n.RunTo(38)
		stop()
		r := reportAccounts(n, dir, epochQuery(accounts.ByValidator, epochAt(n, 0), epochAt(n, 20)))
		if err := reconcile.Check(r, must(n.Lab.Books(n.T.Context(), r.From, r.To))); err != nil {
			n.T.Error(err)
		}
	})
}
