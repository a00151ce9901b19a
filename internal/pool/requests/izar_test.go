package requests

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

// mistakes are ways to get the registrations of three validators wrong. Validator 0 has the pool's one key.
var mistakes = []struct {
	name  string
	make  func(*rig)
	fates []Fate
	ether []int // after the fork
}{
	{"none", func(r *rig) { r.send(r.own(96), r.source(1), r.source(2)) }, []Fate{Crosses, Consolidated, Consolidated}, []int{96, 0, 0}},
	{"nothing is sent", func(*rig) {}, []Fate{Unregistered, Unregistered, Unregistered}, []int{-32, -32, -32}},
	{"a source goes first", func(r *rig) { r.send(r.source(1), r.own(96), r.source(2)) },
		[]Fate{Crosses, Unregistered, Consolidated}, []int{64, -32, 0}},
	{"another address sends", func(r *rig) { r.ledger.SubmitFrom(duty.Address{9}, r.own(96), r.source(1)) },
		[]Fate{Unregistered, Unregistered, Unregistered}, []int{-32, -32, -32}},
	{"the default cap", func(r *rig) { r.send(r.own(0), r.source(1), r.source(2)) }, []Fate{WrongCap, NoRoom, NoRoom}, []int{32, -32, -32}},
	{"a cap past the limit", func(r *rig) { r.send(r.own(MostCap+1), r.source(1)) }, []Fate{WrongCap, NoRoom, Unregistered}, []int{32, -32, -32}},
	{"a low cap", func(r *rig) { r.send(r.own(64), r.source(2), r.source(1)) }, []Fate{WrongCap, NoRoom, Consolidated}, []int{64, -32, 0}},
	{"another VRF root", func(r *rig) {
		call := r.own(96)
		call.Data[100] ^= 1 // the proof of possession does not cover it
		r.send(call, r.source(1), r.source(2))
	}, []Fate{WrongVRFRoot, Consolidated, Consolidated}, []int{96, 0, 0}},
	{"a false proof", func(r *rig) {
		call := r.own(96)
		call.Data[500] ^= 1
		r.send(call, r.source(1))
	}, []Fate{Unregistered, Unregistered, Unregistered}, []int{-32, -32, -32}},
	{"another key", func(r *rig) {
		r.send(r.own(96), r.source(1))
		r.giveKeys(0)
	}, []Fate{WrongKey, TargetUnsigned, Unregistered}, []int{64, 0, -32}},
	{"the key ends too soon", func(r *rig) {
		r.send(r.own(96), r.source(1))
		r.validators[0].XMSSEnd = r.read().Izar
	}, []Fate{KeySpent, TargetUnsigned, Unregistered}, []int{64, 0, -32}},
	{"the members lose the key", func(r *rig) {
		r.send(r.own(96), r.source(1))
		r.validators[0].XMSSLost = true
	}, []Fate{KeyLost, TargetUnsigned, Unregistered}, []int{64, 0, -32}},
	{"the target exits", func(r *rig) {
		r.send(r.own(96), r.source(1), r.source(2))
		r.runTo(3)
		r.send(request.Withdraw(r.name(0), 0, 1))
	}, []Fate{Leaving, TargetUnfit, TargetUnfit}, []int{0, -32, -32}},
	{"a stranger is the target", func(r *rig) { r.send(r.own(96), request.ConsolidateAtIzar(r.name(1), r.stranger()), r.source(2)) },
		[]Fate{Crosses, GivenAway, Consolidated}, []int{64, 0, 0, 64}},
	{"a stranger takes the room", func(r *rig) {
		r.send(r.own(96))
		r.ledger.SubmitFrom(chain.BareKeysAddress, request.ConsolidateAtIzar(r.stranger(), r.name(0)))
		r.send(r.source(1), r.source(2))
	}, []Fate{Crosses, Consolidated, NoRoom}, []int{96, 0, -32, 0}},
}

func TestTheForecastNamesEachMistakeAndTheForkBearsItOut(t *testing.T) {
	for _, m := range mistakes {
		t.Run(m.name, func(t *testing.T) {
			onChain(t, 3, "", func(r *rig) {
				r.giveKeys(0)
				m.make(r)
				r.runTo(6.1)
				r.expectFates(96, m.fates...)
				if ether := r.cross(); !slices.Equal(ether, m.ether) {
					r.Errorf("after the fork: %v, want %v", ether, m.ether)
				}
			})
		})
	}
}

func TestOnePlanMendsEachMistake(t *testing.T) {
	for _, m := range mistakes {
		t.Run(m.name, func(t *testing.T) {
			onChain(t, 3, "", func(r *rig) {
				r.giveKeys(0)
				m.make(r)
				r.runTo(5)
				if sent := r.register(96); (sent == 0) != (m.name == "none") {
					r.Errorf("the plan took %d requests", sent)
				}
				r.runTo(9)
				if f := r.read().Forecast(96); f.Troubled > 0 || r.register(96) > 0 {
					r.Errorf("afterwards: %+v", f.Count)
				}
				staying := 3 - r.read().Forecast(96).Fates[Leaving]
				if ether := r.cross()[:3]; slices.Min(ether) < 0 || ether[0]+ether[1]+ether[2] < 32*staying {
					r.Errorf("after the fork: %v", ether)
				}
			})
		})
	}
}

func TestARegistrationThatIsWrittenAgainAndNotFinalExitsItsSourcesToo(t *testing.T) {
	for events, at := range map[string]float64{"": izarEpoch - 2, "{at: 28, do: no_finality}": 7} {
		onChain(t, 3, events, func(r *rig) {
			r.register(MostCap)
			r.runTo(1)
			r.expectFates(MostCap, NotFinal, NotFinal, NotFinal)
			r.runTo(at)
			r.expectFates(MostCap, Crosses, Consolidated, Consolidated)
			r.send(r.own(MostCap))
			r.runTo(izarEpoch - 0.1)
			if f := r.read().Forecast(0); f.WouldExit != 3 || !slices.Equal(r.cross(), []int{-32, -32, -32}) {
				r.Errorf("%q: %+v, and then %v", events, f.Count, r.cross())
			}
		})
	}
}

func TestTheSourcesOfAStoppedTargetGetAnother(t *testing.T) {
	onChain(t, 3, "", func(r *rig) {
		r.giveKeys(0)
		r.validators[0].Stopped = true
		r.send(r.own(96), r.source(1), r.source(2)) // a file from before the stop
		r.runTo(5)
		r.expectFates(96, TargetUnsigned, TargetUnsigned, Stranded)
		r.register(96)
		if ether := r.cross(); !slices.Equal(ether, []int{32, 64, 0}) {
			r.Errorf("after the fork: %v", ether)
		}
	})
}

func TestSixHundredValidatorsCrossAsThreeKeys(t *testing.T) {
	onChain(t, 600, "", func(r *rig) {
		r.register(MostCap)
		ether := slices.DeleteFunc(r.cross(), func(ether int) bool { return ether == 0 })
		if slices.Sort(ether); !slices.Equal(ether, []int{2816, 8192, 8192}) {
			r.Errorf("after the fork: %v", ether)
		}
	})
}

// madeUp returns a chain with validators of 32 ETH and some rewards, on committees of 600 operators.
func madeUp(validators int) *Chain {
	c, random := &Chain{Izar: Undated}, rand.New(rand.NewPCG(1, 2))
	for i := range validators {
		s := &Stake{Gwei: leastStakeGwei + random.Uint64N(20_000_000)}
		s.Index, s.Status, s.Credentials = duty.ValidatorIndex(i), "active_ongoing", must(deposit.NewCredentials(deposit.Execution, owner))
		s.Key = tbls.PublicKey{0x80, byte(i), byte(i >> 8)}
		for range []int{4, 4, 4, 4, 4, 7}[i%6] {
			s.Members = append(s.Members, cluster.OperatorID(1+random.IntN(600)))
		}
		c.Stakes = append(c.Stakes, s)
	}
	return c
}

func TestFortyThousandValidatorsNeed157KeysWhoseChoiceStands(t *testing.T) {
	c := madeUp(40_000)
	plan, load, placed := c.Plan(MostCap), map[cluster.OperatorID]int{}, 0
	for _, target := range plan.Targets {
		placed += 1 + len(target.Sources)
		for _, id := range target.Members {
			if load[id]++; load[id] > 2 || len(target.Members) != 4 || target.PlannedGwei > MostCap*1e9 {
				t.Fatalf("%v has %d Gwei and the members %v, of which %d has %d keys", target, target.PlannedGwei, target.Members, id, load[id])
			}
		}
	}
	if len(plan.Targets) != 157 || placed != 40_000 {
		t.Fatalf("%d targets hold %d validators", len(plan.Targets), placed)
	}
	for i := 0; i < len(plan.Targets); i += 3 {
		plan.Targets[i].XMSS = new(izar.Registration)
	}
	if !slices.Equal(c.Plan(MostCap).Keyless(), plan.Keyless()) {
		t.Error("the choice changed once some ceremonies had ended")
	}
}

func TestAPlanNeverMixesAddressesAndNamesWhatItCannotPlace(t *testing.T) {
	c := madeUp(12)
	for i, s := range c.Stakes {
		s.Credentials[31] = byte(i % 6) // so that one address has only committees of seven
	}
	c.Stakes[0].Credentials[0] = 0
	plan := c.Plan(MostCap)
	for _, target := range plan.Targets {
		for _, source := range target.Sources {
			if source.Credentials != target.Credentials {
				t.Errorf("%v goes into %v", source, target)
			}
		}
	}
	if len(plan.Targets) != 5 || len(plan.Unplaced) != 3 || c.Forecast(0).Fates[NoAddress] != 1 {
		t.Errorf("%d targets; unplaced: %v", len(plan.Targets), plan.Unplaced)
	}
}

func TestAPublicNetworkGetsNoOverwriteNearTheFork(t *testing.T) {
	c := madeUp(3)
	c.Stakes[0].XMSS = newRegistration(c.Stakes[0].Key)
	c.Epoch, c.Izar, c.Contract = 5000, 5000+ClosingEpochs+1, Open
	register := func(timing Timing) (int, error) {
		all, err := c.Register(c.Plan(MostCap), ledger.ChainID, timing)
		return len(all), err
	}
	if n, err := register(Timing{Public: true}); n != 3 {
		t.Errorf("in time: %d, %v", n, err)
	}
	c.Epoch++
	if _, err := register(Timing{Public: true}); !errors.Is(err, ErrClosing) {
		t.Errorf("late: %v", err)
	}
	if n, err := register(Timing{Public: true, FirstOnly: true}); n != 3 {
		t.Errorf("first ones: %d, %v", n, err)
	}
	for _, c.Contract = range []ContractState{Closed, ""} {
		if n, err := register(Timing{Public: true, FirstOnly: true}); n > 0 || err == nil {
			t.Errorf("with the contract %q: %d, %v", c.Contract, n, err)
		}
	}
	c.Contract = Open
	c.Registrations = c.withKeysRegistered(MostCap - 1).Registrations
	if n, err := register(Timing{Public: true, FirstOnly: true}); n != 0 || err != nil {
		t.Errorf("an overwrite: %d, %v", n, err)
	}
	for _, c.Epoch = range []duty.Epoch{c.Izar - 2, c.Izar} {
		if _, err := register(Timing{FirstOnly: true}); err == nil {
			t.Errorf("wrote in epoch %d", c.Epoch)
		}
	}
}
