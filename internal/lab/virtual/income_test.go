package virtual_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/income"
)

// everyIndex has more indices than any of these chains has validators.
var everyIndex = []duty.ValidatorIndex{11, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}

func newIncomeReader(n *virtual.Network) *income.Reader {
	pool, node := n.Pool.Onlooker()
	_ = pool.Close()
	return &income.Reader{Node: node, Executions: []*execution.Client{pool.Execution}, Drafts: must(disk.OS(n.T.TempDir()))}
}

func epochAt(n *virtual.Network, slot int) duty.Epoch { return n.Chain.EpochOf(n.Slot(slot)) }

// draftUntil has a reader draft late in each slot.
func draftUntil(n *virtual.Network, r *income.Reader, end int) {
	for slot := max(int(n.Now())+1, 1); slot < end; slot++ {
		n.RunTo(float64(slot) + 0.8)
		if err := r.Draft(n.T.Context(), everyIndex); err != nil && !errors.Is(err, income.ErrUnsettled) {
			n.T.Errorf("slot %d: %v", slot, err)
		}
	}
}

// expectTheBooks holds each settled epoch to the chain's books, and fails unless each of some cases has come up.
func expectTheBooks(n *virtual.Network, r *income.Reader, cases ...string) {
	n.T.Helper()
	ctx, seen := n.T.Context(), map[string]bool{}
	// The last one may wait an epoch longer, for the payment of a bid.
	for epoch, end := epochAt(n, 0), must(r.Unsettled(ctx))-1; epoch < end; epoch++ {
		got, err := r.Read(ctx, epoch, everyIndex)
		if err != nil {
			n.T.Fatal(err)
		}
		want := must(n.Lab.Books(ctx, epoch, epoch))
		read := asBooks(got, len(want.Validators), seen)
		if fmt.Sprint(read) != fmt.Sprint(want) {
			n.T.Errorf("epoch %d:\n read %+v\n want %+v", epoch, read, want)
		}
	}
	for _, name := range cases {
		if !seen[name] {
			n.T.Errorf("the run has no case of %q, only %v", name, seen)
		}
	}
}

func asBooks(e *income.Epoch, validators int, seen map[string]bool) chain.Books {
	see := func(name string, is bool) { seen[name] = seen[name] || is }
	books := chain.Books{Validators: make([]chain.ValidatorBook, validators)}
	for _, v := range e.Validators {
		book := chain.ValidatorBook{
			Proposals: chain.Tally{Owed: v.BlocksDue, Landed: v.BlocksIncluded}, SyncBlocks: chain.Tally{Owed: v.SyncDue, Landed: v.SyncIncluded},
			AttestationGwei: v.AttestationGwei(), SyncGwei: v.SyncRewardGwei + v.SyncPenaltyGwei, BlockGwei: v.BlockGwei, SlashingGwei: v.SlashingGwei,
		}
		if v.Attestation != income.NotDue {
			book.Attestations.Owed = 1
		}
		if v.Attestation > income.Missed {
			book.Attestations.Landed = 1
		}
		books.Validators[v.Index] = book
		see("right head", v.Attestation == income.RightHead)
		see("wrong head", v.Attestation == income.WrongHead && !e.Leak)
		see("missed attestation", v.Attestation == income.Missed)
		see("sync reward", v.SyncRewardGwei > 0)
		see("sync penalty", v.SyncPenaltyGwei < 0)
		see("leak", e.Leak && v.InactivityGwei < 0)
		see("slashing", v.SlashingGwei == -32e9/4096)
		see("correlation penalty", v.SlashingGwei < 0 && v.SlashingGwei != -32e9/4096)
	}
	for _, p := range e.Proposals {
		books.Proposals = append(books.Proposals, chain.ProposalBook{
			Slot: p.Slot, Validator: p.Validator, Source: string(p.Source), NoPayload: p.PayloadMissed,
			Graffiti: duty.Root(p.Graffiti), FeeRecipient: p.FeeRecipient, Wei: p.Wei,
		})
		see("missed block", p.Missed)
		see(string(p.Source), !p.PayloadMissed && p.Wei.Sign() > 0)
		see("over 64 bits", !p.Wei.IsUint64())
		see("withheld and paid", p.PayloadMissed && p.Wei.Sign() > 0)
		see("withheld and unpaid", p.PayloadMissed && p.Source == income.Bid && p.Wei.Sign() == 0)
	}
	return books
}

// roughChain has empty slots, late blocks that are orphaned, and six slots in which the committee cannot sign.
const roughChain = `validators: 8, slots: 72, slots_per_epoch: 4, own_blocks: true, proposal_share: 0.4, builder_share: 0.67,
  sync_committee: 6, sync_period_epochs: 4, graffiti: "=1+1", empty_share: 0.15, block_ms: [500, 5000],
  events: [{at: 21, for: 6, who: {ids: [1, 2]}, do: kill}]`

func TestEachEpochsIncomeIsTheChainsThoughNodesPrune(t *testing.T) {
	t.Parallel()
	const bids = `, withheld_share: 0.5, unenforced_share: 0.2, listed_builders: 2`
	withheld := []string{"bid", "withheld and paid", "withheld and unpaid"}
	for name, c := range map[string]struct {
		scenario string
		cases    []string
	}{
		"fulu":           {roughChain, []string{"local", "builder", "missed block", "right head", "wrong head", "missed attestation", "sync reward", "sync penalty"}},
		"made-up blocks": {strings.Replace(roughChain, "own_blocks: true,", "", 1), []string{"local", "builder", "missed block"}},
		"gloas and heze": {
			roughChain + bids + `, seed: 2, gloas_epoch: 2, heze_epoch: 8, bid_gwei: [1000000000, 100000000000]`,
			append([]string{"local", "builder", "missed block", "over 64 bits", "sync reward"}, withheld...),
		},
		"equal bids": {
			`validators: 4, slots: 72, slots_per_epoch: 4, own_blocks: true, proposal_share: 1, builder_share: 1, gloas_epoch: 0,
  bid_gwei: [5000000, 5000000]` + bids, withheld,
		},
		"izar": {roughChain + bids + `, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 8`, withheld},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: "{" + c.scenario + "}"}, func(n *virtual.Network) {
				r := newIncomeReader(n)
				must(0, n.Lab.Prune(n.T.Context(), true))
				draftUntil(n, r, 71)
				expectTheBooks(n, r, c.cases...)
			})
		})
	}
}

func TestIncomeHasALeaksAndASlashingsPenalties(t *testing.T) {
	t.Parallel()
	options := virtual.Options{WithdrawalEpochs: 1, Scenario: `{validators: 2, slots: 64, slots_per_epoch: 2,
  events: [{at: 16, for: 16, do: no_finality}]}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		r, key := newIncomeReader(n), must(tbls.GenerateKey(rand.Reader)).PublicKey()
		must(0, n.Lab.Prune(n.T.Context(), true))
		must(n.Lab.Add(n.T.Context(), []tbls.PublicKey{key}))
		draftUntil(n, r, 8)
		n.RunTo(8.5)
		must(0, n.Lab.Depart(n.T.Context(), chain.Departure{Key: key, Slashed: true}))
		draftUntil(n, r, 63)
		expectTheBooks(n, r, "leak", "slashing", "correlation penalty")
	})
}

func TestIncomeThatANodeCannotGiveIsAnErrorAndNoZero(t *testing.T) {
	t.Parallel()
	scenario := `{validators: 4, slots: 32, slots_per_epoch: 4, own_blocks: true, proposal_share: 0.5, sync_committee: 2}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.RunTo(20.8)
		ctx, r, epoch := n.T.Context(), newIncomeReader(n), epochAt(n, 4)
		whole := must(r.Read(ctx, epoch, everyIndex))
		expect := func(what string, pruned bool) {
			if got, err := r.Read(ctx, epoch, everyIndex); err == nil || errors.Is(err, income.ErrPruned) != pruned {
				n.T.Errorf("%s: got %+v, %v", what, got, err)
			}
		}
		if _, err := r.Read(ctx, epoch+1, everyIndex); !errors.Is(err, income.ErrUnsettled) {
			n.T.Errorf("an epoch whose attestations a reorg can still drop: %v", err)
		}
		for _, c := range []struct {
			path, text string
			status     int
			pruned     bool
		}{
			{"/headers/" + whole.Proposals[0].Root.String(), "", 404, true},
			{"/rewards/blocks", "", 404, true},
			{"/rewards/sync_committee", "", 404, true},
			{"/blinded_blocks/", "", 404, true},
			{"/duties/proposer", "Trying to access a pruned historical state", 400, true},
			{"/rewards/attestations", "Invalid epoch range. Latest available epoch for reward calculation is 9", 400, true},
			{"/validators", "", 204, true},
			{"/rewards/attestations", "", 503, false},
			{"/rewards/attestations", `{"data":{"total_rewards":[]}}`, 200, false},
			{"/rewards/attestations", `{"data":{"total_rewards":[{},{"validator_index":"1"},{"validator_index":"2"},{"validator_index":"3"}]}}`, 200, false},
			{fmt.Sprint(n.Slot(7), "/validators"), `{"data":[]}`, 200, false},
			{"/rewards/sync_committee", `{"data":[]}`, 200, false},
			{"/rewards/blocks", `{"data":{}}`, 200, false},
			{"/finality_checkpoints", "", 404, false},
		} {
			remove := n.Pool.Node.Use(virtual.On(c.path, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				w.WriteHeader(c.status)
				fmt.Fprint(w, c.text)
			}))
			expect(fmt.Sprint(c), c.pruned)
			remove()
		}
		n.Ledger.SetFault(ledger.Faultless, ledger.Fault{NoHistory: true})
		expect("no receipts", true)
		n.Ledger.SetFault(ledger.Faultless, ledger.Fault{StuckAt: n.Slot(1)})
		expect("an execution node that syncs", false)
		n.Ledger.SetFault(ledger.Faultless, ledger.Fault{})

		remove := n.Pool.Node.Use(virtual.On("/headers/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if slices.ContainsFunc([]int{4, 5, 6, 7, 8}, func(s int) bool { return strings.HasSuffix(r.URL.Path, fmt.Sprint("/", n.Slot(s))) }) {
				next = http.NotFoundHandler()
			}
			next.ServeHTTP(w, r)
		}))
		if got, err := r.Read(ctx, epoch, everyIndex); !reflect.DeepEqual(got, whole) {
			n.T.Errorf("a node that finds no block by its slot: %+v, %v", got, err)
		}
		remove()

		must(0, n.Lab.Prune(ctx, true))
		expect("a node that prunes, and no draft", true)
		must(0, n.Lab.Prune(ctx, false))

		n.Pool.Node.Use(virtual.On("/rewards/", func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }))
		archive := n.Pool.AddSpare()
		r = newIncomeReader(n)
		if got, err := r.Read(ctx, epoch, everyIndex); !reflect.DeepEqual(got, whole) {
			n.T.Errorf("a second node with more history: %+v, %v", got, err)
		}
		archive.Stop()
		expect("that node is down", false)
	})
}

func TestADraftOfAnotherBranchOrOfFewerValidatorsIsNotTaken(t *testing.T) {
	t.Parallel()
	scenario := `{validators: 4, slots: 40, slots_per_epoch: 4, own_blocks: true, proposal_share: 0.5}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		r := newIncomeReader(n)
		n.RunTo(5.9)
		must(0, n.Lab.Diverge(n.T.Context(), true))
		draftUntil(n, r, 10)
		must(0, n.Lab.Diverge(n.T.Context(), false))
		must(r.Drafts.ReadFile(fmt.Sprint(epochAt(n, 0), "-whole.draft1")))
		n.RunTo(20.8)
		must(0, r.Draft(n.T.Context(), everyIndex[:3]))
		damaged := fmt.Sprint(epochAt(n, 12), "-whole.draft1")
		must(0, disk.Replace(r.Drafts, damaged, must(r.Drafts.ReadFile(damaged))[:100]))
		n.RunTo(38.8)
		expectTheBooks(n, r, "right head")
	})
}
