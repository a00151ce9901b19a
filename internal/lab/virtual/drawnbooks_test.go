package virtual_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/settings"
	"github.com/splitkey/splitkey/internal/pool/store"
)

var drawnBooks = flag.Int("drawn-books", 3, "how many histories the payouts are held to")

// poolHistory draws what happens to a pool, and keeps its own account of who is owed what.
type poolHistory struct {
	*virtual.Network
	*rand.Rand
	seed   uint64
	keys   []*historyKey // by index
	backup []byte        // of the store
}

type historyKey struct {
	public    tbls.PublicKey
	secret    *tbls.SecretKey // of an import
	isRefused bool
	isLeaving bool
	holders   map[uint32]historyHolders // by generation, as the members' vaults have shown them
	customers map[duty.Epoch]string
}

type historyHolders struct {
	from    duty.Epoch
	members []cluster.OperatorID
}

var ownRecipient = duty.Address{0x44}

var historySteps = map[string]func(*poolHistory, *historyKey){
	"a move": func(h *poolHistory, k *historyKey) { h.Pool.Do(h.move(k)) },
	"a late handover": func(h *poolHistory, k *historyKey) {
		away := k.latest().members[:2]
		due := h.Pool.DieAtSwitch(h.move(k))
		killAll(h.Network, uint32(away[0]), uint32(away[1]))
		h.RunTo(float64(h.StartOf(due + 2)))
		h.Operator(uint32(away[0])).Start()
		h.Operator(uint32(away[1])).Start()
		h.RunTo(h.Now() + 24)
	},
	"an exit and a freed seat": func(h *poolHistory, _ *historyKey) {
		k := h.importKey(false) // the chain never pays out a scenario's own validators
		if k.isLeaving = true; h.IntN(2) == 0 {
			h.Pool.Do(h.move(k))
			h.noteHolders()
		}
		h.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			exits, outcome, err := p.SignExits(ctx, []tbls.PublicKey{k.public})
			must(0, err)
			return outcome, p.Beacon.(*beacon.Client).SubmitExit(ctx, exits[0].Message.Epoch, exits[0].Message.Index, exits[0].Signature)
		})
		for isFreed := false; !isFreed; {
			if h.Now() > float64(h.Plan.Slots) {
				h.T.Fatal("the seat is never freed")
			}
			h.RunTo(h.Now() + 8)
			h.do(func(ctx context.Context, p *coordinator.Pool) { isFreed = len(must(p.Free(ctx, nil)).Freed) > 0 })
		}
	},
	"an import and a stop": func(h *poolHistory, _ *historyKey) {
		k := h.importKey(h.IntN(2) == 0)
		k.isLeaving = true
		h.do(func(ctx context.Context, p *coordinator.Pool) {
			_, _, err := p.Stop(ctx, []*tbls.SecretKey{k.secret})
			must(0, err)
		})
	},
	"a sale": func(h *poolHistory, k *historyKey) {
		from, name := h.Epoch()+2-duty.Epoch(h.IntN(6)), fmt.Sprint("buyer ", h.Now())
		maps.DeleteFunc(k.customers, func(later duty.Epoch, _ string) bool { return later >= from })
		k.customers[from] = name
		h.applySettings(fmt.Sprintf("pubkey,customer\n%v,%s", k.public, name), &from)
	},
	"an own fee recipient": func(h *poolHistory, k *historyKey) {
		h.applySettings(fmt.Sprintf("pubkey,fee_recipient\n%v,%v", k.public, ownRecipient), nil)
	},
	"an import and a top-up": func(h *poolHistory, _ *historyKey) {
		k := h.importKey(false)
		message := deposit.Message{PublicKey: k.public, Credentials: must(deposit.NewCredentials(1, chain.BareKeysAddress)), Gwei: 3e9}
		root := message.SigningRoot(ethspec.GenesisVersion)
		signed := deposit.Data{Message: message, Signature: k.secret.Sign(tbls.Hash(root[:])), GenesisForkVersion: ethspec.GenesisVersion}
		var entry chain.Deposit
		must(0, json.Unmarshal(must(json.Marshal(signed)), &entry))
		must(h.Lab.Deposit(h.T.Context(), []chain.Deposit{entry}))
	},
	"a lost store": func(h *poolHistory, _ *historyKey) { forgetCertificates(h.Pool) },
	"a new hot key": func(h *poolHistory, _ *historyKey) {
		h.do(func(ctx context.Context, p *coordinator.Pool) { must(p.ReplaceHotKey(ctx, vault.Light)) })
	},
}

func TestDrawnHistoriesPayWhatTheChainsBooksGive(t *testing.T) {
	t.Parallel()
	for seed := range *drawnBooks {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{
				Scenario: fmt.Sprintf(`{seed: %d, operators: 6, validators: 4, slots: 300, slots_per_epoch: 4,
  own_blocks: true, proposal_share: 0.3, builder_share: 0.5}`, seed+1),
				Committee: []uint32{1, 2, 3, 4}, WithdrawalEpochs: 1, Allow: mayMissDuties,
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				(&poolHistory{Network: n, seed: uint64(seed), Rand: rand.New(rand.NewPCG(uint64(seed), 1))}).play()
			})
		})
	}
}

func (h *poolHistory) play() {
	for _, key := range h.Pool.Keys() {
		h.add(&historyKey{public: key})
	}
	first, second, served, reported := h.Pool, h.Pool.Copy(), h.T.TempDir(), h.T.TempDir()
	defer serveAccounts(h.Network, served)()
	names, mishaps := slices.Sorted(maps.Keys(historySteps)), rand.New(rand.NewPCG(h.seed, 2))
	for _, i := range slices.Concat(h.Perm(len(names)), h.Perm(len(names))) {
		if h.RunTo(max(h.Now(), 0) + 4*h.Float64()); h.Now() > 150 {
			break
		}
		staying := slices.DeleteFunc(slices.Clone(h.keys), func(k *historyKey) bool { return k.isLeaving })
		k := staying[h.IntN(len(staying))]
		h.T.Logf("slot %.1f: %s, of validator %d", h.Now(), names[i], slices.Index(h.keys, k))
		historySteps[names[i]](h, k)
		h.harmStore(mishaps)
		if h.noteHolders(); h.Now() > 20 && h.IntN(4) == 0 {
			reportAccounts(h.Network, reported, accounts.Query{By: accounts.ByCustomer, From: new(epochAt(h.Network, 0))})
		}
	}
	h.RunTo(h.Now() + 24)
	h.noteHolders()
	h.expectPayouts("the service's books", served, false)
	h.expectPayouts("the books of some reports", reported, false)
	h.expectPayouts("books that are begun last", h.T.TempDir(), false)
	if sold, err := os.ReadFile(filepath.Join(first.Dir, folder.CustomersFile)); err == nil { // nobody else has the customers
		must(0, os.WriteFile(filepath.Join(second.Dir, folder.CustomersFile), sold, 0o600))
	}
	h.Pool = second
	h.expectPayouts("the books of another folder", h.T.TempDir(), true)
	h.Pool = first
}

// harmStore may lose the store, back it up, or restore it.
func (h *poolHistory) harmStore(random *rand.Rand) {
	path := filepath.Join(h.Pool.Dir, folder.StoreFile)
	switch choice := random.IntN(4); {
	case choice == 0:
		h.T.Log("the store is lost")
		pool := h.Pool.Log().Pool
		lost := must(store.Open(h.T.Context(), path, pool, nil))
		records := must(lost.OperatorRecords()) // which `pool add` gives back
		must(0, errors.Join(lost.Close(), os.Remove(path)))
		fresh := must(store.Open(h.T.Context(), path, pool, nil))
		must(0, errors.Join(fresh.SaveOperatorRecords(records), fresh.Close()))
	case choice == 1:
		h.backup, _ = os.ReadFile(path)
	case choice == 2 && h.backup != nil:
		h.T.Log("the store is restored")
		must(0, disk.Save(path, h.backup))
	}
}

func (h *poolHistory) add(k *historyKey) *historyKey {
	k.holders, k.customers, h.keys = map[uint32]historyHolders{}, map[duty.Epoch]string{}, append(h.keys, k)
	h.noteHolders()
	return k
}

func (h *poolHistory) do(command func(context.Context, *coordinator.Pool)) {
	h.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		command(ctx, p)
		return nil, nil
	})
}

func (h *poolHistory) move(k *historyKey) virtual.Command {
	members := slices.Clone(k.latest().members)
	spares := slices.DeleteFunc([]cluster.OperatorID{1, 2, 3, 4, 5, 6}, func(id cluster.OperatorID) bool { return slices.Contains(members, id) })
	members[h.IntN(len(members))] = spares[h.IntN(len(spares))]
	slices.Sort(members)
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.Move(ctx, []tbls.PublicKey{k.public}, members)
	}
}

func (h *poolHistory) importKey(isLiveElsewhere bool) *historyKey {
	secrets, keys := importNew(h.Network, 1)
	must(0, h.Lab.SetElsewhere(h.T.Context(), keys[0], isLiveElsewhere))
	k := h.add(&historyKey{public: keys[0], secret: secrets[0], isRefused: isLiveElsewhere})
	h.RunTo(h.Now() + 16)
	return k
}

func (h *poolHistory) applySettings(file string, customersFrom *duty.Epoch) {
	h.do(func(ctx context.Context, p *coordinator.Pool) {
		changes := must(settings.Compare(strings.NewReader(file), must(p.Settings(ctx)))).Changes
		must(p.ApplySettings(ctx, changes, coordinator.SettingsEpochs{Customers: customersFrom}))
	})
}

// noteHolders reads the members' vaults, before they drop a certificate.
func (h *poolHistory) noteHolders() {
	for _, o := range h.Operators() {
		vaulted := o.Shares().Validators
		for _, k := range h.keys {
			for _, g := range vaulted.Get(k.public).Generations {
				from := max(k.holders[g.Generation].from, g.LowWatermark.Target, g.Doppelganger.OwnFrom)
				k.holders[g.Generation] = historyHolders{from, g.Members.IDs()}
			}
		}
	}
}

func (k *historyKey) latest() historyHolders { return k.holders[uint32(len(k.holders)-1)] }

// in returns a key's customer and members of an epoch. It has no members while the pool does not run it.
func (k *historyKey) in(epoch duty.Epoch) (customer string, members []cluster.OperatorID) {
	for generation := range uint32(len(k.holders)) {
		if k.holders[generation].from <= epoch && !k.isRefused {
			members = k.holders[generation].members
		}
	}
	for _, from := range slices.Sorted(maps.Keys(k.customers)) {
		if from <= epoch {
			customer = k.customers[from]
		}
	}
	return customer, members
}

// expectPayouts holds each span between the gaps to the chain's books.
func (h *poolHistory) expectPayouts(name, dir string, mayHaveGaps bool) {
	whole := reportAccounts(h.Network, dir, accounts.Query{By: accounts.ByOperator, From: new(epochAt(h.Network, 0))})
	whole.Owners.Customers = []duty.Address{ownRecipient}
	if _, err := whole.Payouts(accounts.Fees{}); (err == nil) != (len(whole.Gaps) == 0) {
		h.T.Errorf("%s have the gaps %v, and their payouts give %v", name, whole.Gaps, err)
	}
	from := whole.From
	for _, gap := range whole.Gaps {
		if h.T.Log(name, "lack", gap); !mayHaveGaps || !strings.Contains(gap.Detail, "who held") {
			h.T.Errorf("%s may not lack %v", name, gap)
		}
		h.expectSpan(name, dir, from, gap.From-1)
		from = gap.To + 1
	}
	h.expectSpan(name, dir, from, whole.To)
}

func (h *poolHistory) expectSpan(name, dir string, from, to duty.Epoch) {
	if from > to {
		return
	}
	earned, sent := map[string]int64{}, map[string]int64{}
	paidUnder := map[int]map[string]bool{} // each key's customers, while its own fee recipient was paid
	votes, quarters := map[cluster.OperatorID]int64{}, map[cluster.OperatorID]int64{}
	for epoch := from; epoch <= to; epoch++ {
		books := must(h.Lab.Books(h.T.Context(), epoch, epoch))
		for index, k := range h.keys {
			customer, members := k.in(epoch)
			if len(members) == 0 {
				continue
			}
			gwei := books.Validators[index].Gwei()
			for _, p := range books.Proposals {
				if value := new(big.Int).Div(p.Wei, big.NewInt(1e9)).Int64(); int(p.Validator) == index {
					if gwei += value; p.FeeRecipient == ownRecipient {
						sent[customer] += value
						if paidUnder[index] == nil {
							paidUnder[index] = map[string]bool{}
						}
						paidUnder[index][customer] = true
					}
				}
			}
			earned[customer] += gwei
			for _, id := range members {
				votes[id] += int64(books.Validators[index].Attestations.Owed)
				quarters[id] += gwei
			}
		}
	}
	r := reportAccounts(h.Network, dir, epochQuery(accounts.ByOperator, from, to))
	const oddGwei = 50 // each column of each committee is divided by itself
	for _, row := range r.Rows {
		votes[row.OperatorID] -= row.Figures[accounts.AttestationsDue]
		if off := row.Figures.Total() - quarters[row.OperatorID]/4; max(off, -off) > oddGwei {
			h.T.Errorf("%s of %v give operator %d %d gwei, want %d", name, r.Span, row.OperatorID, row.Figures.Total(), quarters[row.OperatorID]/4)
		}
	}
	_, err := r.Payouts(accounts.Fees{})
	mayAsk := false
	for index, customers := range paidUnder {
		if mayAsk = mayAsk || len(h.keys[index].customers) > 0; len(customers) > 1 && err == nil {
			h.T.Errorf("%s of %v guess whose account validator %d has had under %v", name, r.Span, index, customers)
		}
	}
	if mayAsk && errors.Is(err, accounts.ErrUnknownOwner) {
		r.Owners.Customers = []duty.Address{ownRecipient}
	}
	owed := map[string]int64{}
	for customer, gwei := range earned {
		pools, operators := max(gwei, 0)/10, max(gwei, 0)/20
		owed["customer"+customer] = gwei - pools - operators - sent[customer]
		owed["pool"] += pools
		owed["operator"] += operators
	}
	for _, row := range must(r.Payouts(accounts.Fees{Pool: 1000, Operators: 500})).Rows {
		if row.Role != accounts.CustomerRole {
			row.Name = ""
		}
		owed[string(row.Role)+row.Name] -= row.Gwei
	}
	maps.DeleteFunc(owed, func(_ string, gwei int64) bool { return gwei == 0 })
	if maps.DeleteFunc(votes, func(_ cluster.OperatorID, count int64) bool { return count == 0 }); len(owed)+len(votes) > 0 {
		h.T.Errorf("%s of %v leave out the gwei %v, and the operators' attestations %v; unpaid: %v", name, r.Span, owed, votes, r.Unpaid)
	}
}
