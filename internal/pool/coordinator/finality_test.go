package coordinator_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/api"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

func TestAFallbackShowsTheFinalBlockThatTheFirstNodeLacks(t *testing.T) {
	for name, fault := range map[string]ledger.Fault{"none": {NoFinal: true}, "stuck": {FinalStuckAt: (firstEpoch - 2) * slotsPerEpoch}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.giveSpares(w.pool, poolsNode+1)
				w.ledger.SetFault(poolsNode, fault)
				w.plan(four)
				w.done(w.pool.Create(w.within(8)))
			})
		})
	}
}

func TestAnOnlyNodeWithNoFinalBlockFailsTheCommand(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ledger.SetFault(poolsNode, ledger.Fault{NoFinal: true})
		err := w.pool.Bar(w.within(8), []id{4})
		w.refused("finalized block not found", err)
		w.equal("behind", errors.Is(err, logcopy.ErrMayBeBehind), true)
	})
}

func TestACommandWaits64EpochsForFinality(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ledger.StallFinality(true)
		err := w.pool.Bar(w.within(70), []id{4})
		w.equal("no finality, and the wait", []bool{errors.Is(err, sender.ErrNoFinality), w.epoch() >= firstEpoch+64}, []bool{true, true})
		w.ledger.StallFinality(false)
		w.ok(w.pool.Bar(w.Context(), []id{4}))
		w.equal("transactions", w.paid(), 1)
	})
}

func TestAMoveThatBeginsInAStallDealsAfterIt(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		w.create(four)
		w.ledger.StallFinality(true)
		w.pass(6)
		time.AfterFunc(4*epochLength, func() { w.ledger.StallFinality(false) })
		outcome := w.done(w.pool.Replace(w.within(20), 4))
		w.equal("blamed, and records", []any{blamed(outcome), w.laneLength()}, []any{[]id{}, 5})
	})
}

func TestACreationBeforeTheDeploymentIsFinal(t *testing.T) {
	shape{operators: 4, undeployed: true}.run(t, func(w *world) {
		w.ledger.Submit(anchor.Anchor.DeployCall(), anchor.Claims.DeployCall())
		time.Sleep(slotLength)
		w.plan(four)
		w.equal("done", w.done(w.pool.Create(w.within(10))).Done, 1)
	})
}

func TestAFallbackServesBesideANodeThatMakesUpParents(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const top = 1 << 40
		liar := func(answer http.ResponseWriter, r *http.Request) {
			var call struct {
				Method string
				Params []any
			}
			_ = json.NewDecoder(r.Body).Decode(&call)
			asked, number := fmt.Sprint(call.Params), uint64(top)
			member := `"error":{"code":-32000,"message":"missing trie node"}`
			switch {
			case call.Method == "eth_chainId":
				member = fmt.Sprintf(`"result":"%#x"`, ledger.ChainID)
			case call.Method == "eth_call" && fmt.Sprint(call.Params[1]) == fmt.Sprintf("map[blockHash:0x%064x]", top):
				member = fmt.Sprintf(`"result":"%#x"`, ledger.EmptyLane(call.Params[0]))
			case call.Method != "eth_call":
				if _, err := fmt.Sscanf(asked, "[0x%x", &number); err != nil && asked != "[latest false]" {
					number = 1
				}
				time.Sleep(time.Second)
				member = fmt.Sprintf(`"result":{"number":"%#x","hash":"0x%064x","parentHash":"0x%064x","timestamp":"%#x"}`,
					number, number, number-1, time.Now().Unix())
			}
			_, _ = fmt.Fprintf(answer, `{"jsonrpc":"2.0","id":1,%s}`, member)
		}
		w.pool.Executions = []*execution.Client{ledger.Connect(w.Context(), ledger.ChainID, http.HandlerFunc(liar)), w.pool.Execution}
		w.pool.Execution = w.pool.Executions[0]
		w.ok(errors.Join(w.pool.ReadLog(w.within(2)), w.pool.CheckCurrent()))
	})
}

func TestTheAutoReplacerFreesTheFolderWhileFinalityStalls(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		before := w.laneLength()
		w.nodes[8].kill()
		var owner sync.WaitGroup
		owner.Go(func() {
			for w.laneLength() < before+2 { // the replacement, and its switch
				time.Sleep(slotLength)
			}
			w.ledger.StallFinality(true)
			time.Sleep(6 * epochLength)
			pool, err := w.openService(folder.Access{Password: password, Cost: vault.Light})(w.Context())
			if err != nil || pool.Close() != nil {
				w.Errorf("a command cannot have the folder: %v", err)
			}
			w.ledger.StallFinality(false)
		})
		w.runReplacer(20)
		owner.Wait()
		w.equal("operator 8 has a seat", slices.Contains(w.theValidator().Members(), 8), false)
	})
}

func TestAJobFreesTheFolderWhileFinalityStalls(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.copyFolder("service", folder.KeyFile, folder.StoreFile, folder.DelegatedKeyFile(w.delegate(delegation(1, 0))))
		worker := api.Worker{Open: w.openService(folder.Access{Password: password, Cost: vault.Light})}
		w.ledger.StallFinality(true)
		time.AfterFunc(10*epochLength, func() {
			if pool, err := worker.Open(w.Context()); err != nil || pool.Close() != nil {
				w.Errorf("a command cannot have the folder: %v", err)
			}
			w.ledger.StallFinality(false)
		})
		_, keys, err := worker.Do(w.within(20), api.Order{Name: "a", Create: &api.CreateRequest{Count: 1}}, func(string) {})
		w.equal("the error, keys and records", []any{err, len(keys), w.laneLength()}, []any{nil, 1, 3})
	})
}
