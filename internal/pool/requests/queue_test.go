package requests

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const lateHeze = 6

// crowd has strangers queue some requests.
func (r *rig) crowd(count int) {
	r.ledger.SubmitFrom(duty.Address{0xcc}, slices.Repeat([]anchor.Call{request.ConsolidateAtIzar(request.Name{1}, request.Name{2})}, count)...)
}

func (r *rig) places() (all []uint64) {
	for _, v := range r.read().Forecast(0).Validators {
		if v.Place != nil {
			all = append(all, *v.Place)
		}
	}
	slices.Sort(all)
	return all
}

func TestAPoolThatRegistersBeforeHezeCrossesWithAllOfItsStake(t *testing.T) {
	onChainWithHeze(t, lateHeze, 3, "", func(r *rig) {
		r.crowd(1500)
		r.runTo(1.5)
		if sent := r.register(96); sent != 3 {
			r.Errorf("the plan took %d requests", sent)
		}
		r.crowd(7)
		r.runTo(lateHeze - 0.1)
		r.expectFates(96, Queued, Queued, Queued)
		c := r.read()
		queue := c.Queue(0)
		if !slices.Equal(r.places(), []uint64{1501, 1502, 1503}) || queue.Length != 1510 || queue.Ours != 3 || *queue.TakenIn != c.Heze {
			r.Errorf("the places are %v, in %+v", r.places(), queue)
		}
		for epoch := lateHeze - 0.1; epoch < lateHeze+2; epoch += 0.125 { // also as the requests pass from the queue to the state
			if r.runTo(epoch); r.register(96) > 0 {
				r.Fatalf("in epoch %v, requests were written again", epoch)
			}
		}
		r.runTo(10)
		if f := r.read().Forecast(96); f.Troubled > 0 || f.Queue.Ours > 0 {
			r.Errorf("afterwards: %+v, %+v", f.Count, f.Queue)
		}
		if ether := r.cross(); slices.Max(ether) != 96 || slices.Min(ether) != 0 {
			r.Errorf("after the fork: %v", ether)
		}
	})
}

// The chain has its own copy of each rule, and applies that only from Heze on.
func TestOnePlanMendsEachMistakeWhileThatIsQueued(t *testing.T) {
	for _, m := range mistakes {
		t.Run(m.name, func(t *testing.T) {
			onChainWithHeze(t, lateHeze, 3, "", func(r *rig) {
				r.giveKeys(0)
				m.make(r)
				r.runTo(5)
				isUnseen := m.name == "a stranger takes the room" // another address's requests show only once blocks have taken them
				if sent := r.register(96); (sent == 0) != (m.name == "none" || isUnseen) {
					r.Errorf("the plan took %d requests", sent)
				}
				r.runTo(9.5)
				if isUnseen {
					r.expectFates(96, Crosses, Consolidated, NoRoom)
					return
				}
				if f := r.read().Forecast(96); f.Troubled > 0 {
					r.Errorf("afterwards: %+v", f.Count)
				}
			})
		})
	}
}

func TestALongQueueIsReadInParts(t *testing.T) {
	tier.Slow(t)
	onChainWithHeze(t, izarEpoch-1, 3, "", func(r *rig) {
		r.giveKeys(0)
		for i, step := range []struct {
			ahead int
			ours  anchor.Call
		}{{4095, r.own(96)}, {0, r.source(1)}, {900, r.source(2)}} {
			r.crowd(step.ahead)
			r.runTo(float64(4 + 2*i))
			r.send(step.ours)
		}
		r.runTo(9)
		if !slices.Equal(r.places(), []uint64{4096, 4097, 4998}) {
			r.Errorf("the places are %v", r.places())
		}
		c := r.read()
		if _, err := c.Register(c.Plan(96), ledger.ChainID, Timing{}); !errors.Is(err, ErrTooLate) || !c.Queue(0).IsLate() {
			r.Errorf("with a queue that cannot be served in time: %v", err)
		}
	})
}

func TestAPoolThatIsTooLateIsToldSoAndWritesNothing(t *testing.T) {
	onChainWithHeze(t, lateHeze, 3, "", func(r *rig) {
		r.giveKeys(0)
		open := r.read()
		all := must(open.Register(open.Plan(96), ledger.ChainID, Timing{}))
		r.send(r.own(96))
		r.runTo(2)
		r.ledger.SetCalendar(ledger.Calendar{Heze: 1 << 40, Closes: 1})
		r.runTo(3)
		c := r.read()
		for _, timing := range []Timing{{}, {FirstOnly: true}, {Public: true, FirstOnly: true}} {
			if written, err := c.Register(c.Plan(96), ledger.ChainID, timing); len(written) > 0 || !errors.Is(err, ErrTooLate) {
				r.Errorf("%+v: %d requests, %v", timing, len(written), err)
			}
		}
		if err := CheckContractTakes(r.Context(), r.execution, all); err == nil {
			r.Error("the contract is said to take requests")
		}
		r.expectFates(96, Unregistered, Unregistered, Unregistered)
		if queue := c.Queue(0); queue.State != Closed || queue.Ours != 1 || !slices.Equal(r.cross(), []int{-32, -32, -32}) {
			r.Errorf("%+v, and then %v", queue, r.cross())
		}
	})
}

func TestNothingIsWrittenUnlessTheContractIsKnownToBeThere(t *testing.T) {
	onChainWithHeze(t, lateHeze, 1, "", func(r *rig) {
		r.giveKeys(0)
		r.ledger.SetCode(request.Registrations, false)
		c := r.read()
		if _, err := c.Register(c.Plan(96), ledger.ChainID, Timing{}); !strings.Contains(fmt.Sprint(err), "has not opened") {
			r.Errorf("with no contract: %v", err)
		}
		r.ledger.Miss(true)
		r.runTo(3)
		if err := c.ReadQueue(r.Context(), r.execution); !strings.Contains(fmt.Sprint(err), "stuck") {
			r.Errorf("with an old head: %v", err)
		}
	})
}

func TestAContractGetsItsPlainCalls(t *testing.T) {
	onChain(t, 2, "", func(r *rig) {
		r.giveKeys(0)
		c := r.read()
		plan := c.Plan(96)
		if contracts := must(plan.ContractAddresses(r.Context(), r.execution)); len(contracts) > 0 {
			r.Errorf("%v are called contracts", contracts)
		}
		r.ledger.SetCode(owner, true)
		if contracts := must(plan.ContractAddresses(r.Context(), r.execution)); !slices.Equal(contracts, []duty.Address{owner}) {
			r.Errorf("the contracts are %v", contracts)
		}
		all := must(c.Register(plan, ledger.ChainID, Timing{}))
		for i := range all {
			all[i].ByContract = true
		}
		written := must(Write(r.TempDir(), "izar", ledger.ChainID, all))
		for _, call := range must(typed.JSONList[plainCall](must(os.ReadFile(filepath.Join(written.Dir, CallsFile(owner)))))) {
			var to duty.Address
			must(0, to.UnmarshalText([]byte(call.To)))
			r.send(anchor.Call{To: to, Value: call.Value, Data: call.Data})
		}
		if ether := r.cross(); !slices.Equal(ether, []int{64, 0}) {
			r.Errorf("after the fork: %v", ether)
		}
	})
}
