package virtual_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/absences"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// An hour is so long that no epoch's edge speaks against it. It is reserved for 15 minutes, which are 75 slots.
func reserve(n *virtual.Network, id uint32) monitor.StopAdvice {
	return must(n.Operator(id).Monitor().ReserveStop(n.T.Context(), time.Hour))
}

func look(n *virtual.Network, id uint32) monitor.StopAdvice {
	return must(n.Operator(id).Monitor().CanStop(n.T.Context(), time.Hour))
}

func expectAdvice(n *virtual.Network, when string, advice monitor.StopAdvice, canStop bool, says string) {
	n.T.Helper()
	if advice.CanStop != canStop || !strings.Contains(strings.Join(slices.Concat(advice.Against, advice.Notes), "\n"), says) {
		n.T.Errorf("%s: want %v and %q, got %+v", when, canStop, says, advice)
	}
}

func quietEpochs(slots int) string {
	return fmt.Sprintf("slots: %d\nslots_per_epoch: 4\nvalidators: 4\nproposal_share: 0\n", slots)
}

// withLinks changes how an operator opens its links.
func withLinks(o *virtual.Operator, change func(*p2p.Config, p2p.Handler) p2p.Handler) {
	o.Seams = func(seams *operator.Seams) {
		open := seams.Links
		seams.Links = func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
			handler = change(&cfg, handler)
			return open(cfg, handler)
		}
	}
}

// deafToAbsences takes each frame about an absence from the operator.
type deafToAbsences struct {
	p2p.Handler
	took func()
}

func (d deafToAbsences) Frame(from p2p.ID, frame []byte) {
	if frame[0] == absences.Tag {
		d.took()
	} else {
		d.Handler.Frame(from, frame)
	}
}

func TestAYesReservesTheAbsenceUntilItEnds(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: quietEpochs(104)}, func(n *virtual.Network) {
		n.RunTo(10.5)
		expectAdvice(n, "a look", look(n, 2), true, "")
		expectAdvice(n, "after a look", reserve(n, 1), true, "")
		n.RunFor(time.Second)
		const held = "operator-1 has reserved its own absence, for another 14m5"
		expectAdvice(n, "a second look", look(n, 2), false, held)
		expectAdvice(n, "a second member", reserve(n, 2), false, held)
		expectAdvice(n, "the first again", reserve(n, 1), true, "")

		must(0, n.Operator(1).Monitor().CancelStop(n.T.Context()))
		expectAdvice(n, "after a cancellation", reserve(n, 2), true, "")
		n.Operator(2).Stop()
		expectAdvice(n, "while it is away", reserve(n, 3), false, "Wait for these peers: operator-2")
		n.Operator(2).Start()
		n.RunTo(24.5)
		expectAdvice(n, "a look after its return", look(n, 3), true, "")
		expectAdvice(n, "after its return", reserve(n, 3), true, "")

		n.Operator(4).Restart(time.Second) // it has forgotten all
		n.RunTo(98.5)
		expectAdvice(n, "a look before the end", look(n, 4), false, "operator-3 has reserved")
		expectAdvice(n, "before the end", reserve(n, 4), false, "operator-3 has reserved")
		n.RunTo(100.5)
		expectAdvice(n, "after the end", reserve(n, 4), true, "")
	})
}

func TestAReservationOutlastsACrashOfTheWorker(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: quietEpochs(28)}, func(n *virtual.Network) {
		n.RunTo(10.5)
		expectAdvice(n, "the first member", reserve(n, 1), true, "")
		n.Operator(1).KillWorker()
		n.RunFor(time.Second)
		n.Operator(1).Start()
		n.RunTo(24.5)
		expectAdvice(n, "a second member, after the crash", reserve(n, 2), false, "operator-1")
	})
}

func TestACommitteesOnlyTwoForwardersDoNotBothHearYes(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(2, 24)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(20.5)
		expectLinks(n, 3, n.Operator(1))
		expectAdvice(n, "the first forwarder", reserve(n, 5), true, "")
		n.RunFor(time.Second)
		expectAdvice(n, "the second forwarder", reserve(n, 6), false, "")
	})
}

func TestAForwardersReservationOutlastsRestartsOfItAndItsGuests(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(2, 24)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(10.5)
		expectAdvice(n, "the first forwarder", reserve(n, 5), true, "")
		n.Operator(5).KillWorker()
		n.Operator(5).Start()
		for _, o := range n.Operators(1, 2, 3, 4) {
			n.RunFor(2 * n.Chain.SlotLength)
			o.Restart(time.Second)
		}
		n.RunTo(21.5)
		expectAdvice(n, "a look by the second", look(n, 6), false, "another forwarder that stays: operator-1, operator-2, operator-3, operator-4")
		expectAdvice(n, "the second", reserve(n, 6), false, "another forwarder that stays")
		must(0, n.Operator(5).Monitor().CancelStop(n.T.Context()))
		n.RunFor(time.Second / 2)
		expectAdvice(n, "after a cancellation", reserve(n, 6), true, "")
	})
}

func TestOfForwardersThatAskAtOnceOneStays(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(3, 16)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		for slot := 10.5; slot < 15; slot++ {
			n.RunTo(slot)
			var all sync.WaitGroup
			for id := uint32(5); id <= 7; id++ {
				all.Go(func() { reserve(n, id) })
			}
			all.Wait()
			n.RunFor(time.Second)
			leavers := 0 // whoever has heard no asks again, alone
			for id := uint32(5); id <= 7; id++ {
				if n.Operator(id).Status().ReservedMS > 0 || reserve(n, id).CanStop {
					leavers++
				}
				n.RunFor(time.Second)
			}
			if leavers != 2 {
				n.T.Errorf("in slot %v, %d of 3 forwarders hear yes", slot, leavers)
			}
			for _, o := range n.Operators(5, 6, 7) {
				must(0, o.Monitor().CancelStop(n.T.Context()))
			}
		}
	})
}

func TestOfMembersThatAskAtOnceJustSoManyHearYesAsTheCommitteeCanSpare(t *testing.T) {
	t.Parallel()
	for size, spare := range map[uint32]int{4: 1, 7: 2} {
		scenario := quietEpochs(24) + fmt.Sprintf("operators: %d\ncommittee_sizes: {%[1]d: 1}\n", size)
		virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
			for slot := 10.5; slot < 20; slot++ {
				n.RunTo(slot)
				answers := make([]monitor.StopAdvice, size)
				var all sync.WaitGroup
				for id := range size {
					all.Go(func() { answers[id] = reserve(n, id+1) })
				}
				all.Wait()
				var leavers []uint32
				for id := range size {
					if answers[id].CanStop {
						leavers = append(leavers, id+1)
						must(0, n.Operator(id+1).Monitor().CancelStop(n.T.Context()))
					}
				}
				if len(leavers) != spare {
					n.T.Errorf("in slot %v, %v of %d hear yes: %+v", slot, leavers, size, answers)
				}
			}
		})
	}
}

// Neither costs a duty, which Run checks.
func TestAMemberThatBlocksEveryStopIsNamed(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: quietEpochs(16), Before: func(n *virtual.Network) {
		withLinks(n.Operator(4), func(_ *p2p.Config, h p2p.Handler) p2p.Handler { return deafToAbsences{h, func() {}} })
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(10.5)
		expectAdvice(n, "beside a silent member", reserve(n, 1), false, "together: operator-4 has not answered whether it stays.")
		if left := n.Operator(1).Status().ReservedMS; left != 0 {
			n.T.Errorf("a no has reserved %d ms", left)
		}
	})
}

// Operator 4 announces nothing, and so goes by the profiles alone, as v0.3.1 does.
func TestAMemberThatKnowsNoReservationHearsNoWhileOneLasts(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: quietEpochs(16), Before: func(n *virtual.Network) {
		withLinks(n.Operator(4), func(cfg *p2p.Config, h p2p.Handler) p2p.Handler {
			cfg.NewTags = onlyHails
			return deafToAbsences{h, func() { n.T.Error("it got a frame that it has not announced") }}
		})
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(10.5)
		expectAdvice(n, "before", look(n, 4), true, "")
		expectAdvice(n, "the reservation", reserve(n, 1), true, "reserves nothing: operator-4.")
		expectAdvice(n, "at once", look(n, 4), false, "operator-1")
		n.RunTo(13.5)
		expectAdvice(n, "later", look(n, 4), false, "operator-1")
		must(0, n.Operator(1).Monitor().CancelStop(n.T.Context()))
		n.RunFor(time.Second)
		expectAdvice(n, "after a cancellation", look(n, 4), true, "")
	})
}

// The committee links only through forwarders, and operator 4 goes back to a release that announces nothing.
func TestTheEngineLearnsWhatAPeerKnowsThroughForwardersAndADowngrade(t *testing.T) {
	t.Parallel()
	var knows atomic.Pointer[func(cluster.OperatorID, byte) bool]
	options := aCommitteeAndSpares(2, 16)
	options.Before = func(n *virtual.Network) {
		hideTheCommittee(n)
		n.Operator(1).Seams = func(seams *operator.Seams) {
			seams.Machine = func(honest *engine.Engine, cfg engine.Config) engine.Machine {
				knows.Store(&cfg.Knows)
				return honest
			}
		}
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		expect := func(at float64, want bool) {
			n.RunTo(at)
			expectLinks(n, 3, n.Operator(1))
			if ask := *knows.Load(); ask(4, absences.Tag) != want || !ask(3, absences.Tag) || ask(3, 0xf0) {
				n.T.Errorf("in slot %v operator 4 knows the frame: %v; and operator 3: %v", at, ask(4, absences.Tag), ask(3, absences.Tag))
			}
		}
		expect(4.5, true)
		withLinks(n.Operator(4), func(cfg *p2p.Config, h p2p.Handler) p2p.Handler {
			cfg.NewTags = onlyHails
			return h
		})
		n.Operator(4).Restart(time.Second)
		expect(8.5, false)
		n.Operator(4).Seams = nil
		n.Operator(4).Restart(time.Second)
		expect(12.5, true)
	})
}

// onlyHails is what a stand-in for an earlier release announces. Unlike that release it hails, and must get the answers.
var onlyHails = []byte{0x86}
