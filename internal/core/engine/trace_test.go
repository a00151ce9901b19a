package engine_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// expectEnd wants a slot's one duty to have one trace: its reason or else its outcome, and its culprits.
func (n *network) expectEnd(m *member, s duty.Slot, want string) {
	n.t.Helper()
	n.runTo(s+1, -step)
	duties := m.duties.Duties(2, func(d duty.Duty, _ tracker.Outcome) bool { return d.Slot == s })
	if len(duties) != 1 {
		n.t.Fatalf("operator %d has %d traces of slot %d", m.Self, len(duties), s)
	}
	got := string(duties[0].Reason)
	if got == "" {
		got = string(duties[0].Outcome)
	}
	for _, conduct := range tracker.Faults {
		if ids := duties[0].Culprits(conduct); ids != nil {
			got += fmt.Sprint(" ", conduct, ids)
		}
	}
	if duties[0].Detail != "" {
		got += ", with a detail"
	}
	if got != want {
		n.t.Fatalf("operator %d, slot %d: %s, want %s\n%+v", m.Self, s, got, want, duties[0])
	}
}

// roles are the members as the first slot finds them. The first two collect.
type roles struct {
	*network
	collector, second, third, fourth *member
}

// withhold has the driver sit on one sort of action, for one member.
func withhold[A engine.Action](r roles, from *member) {
	r.intercept = func(m *member, action engine.Action) bool { _, is := action.(A); return is && m == from }
}

func (r roles) spoil(from *member, how func(wire.Frame)) {
	r.tamper = func(sender, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if sender == from.Self {
			how(f)
		}
		return f
	}
}

func TestEachDutyEndsWithItsReasonAndCulprits(t *testing.T) {
	blames := func(end string, m *member) string { return fmt.Sprintf("%s[%d]", end, m.Self) }
	for name, arrange := range map[string]func(r roles) (observer *member, want string){
		"a collector":  func(r roles) (*member, string) { return r.collector, "submitted" },
		"no collector": func(r roles) (*member, string) { return r.third, "signed" },
		"one dead": func(r roles) (*member, string) {
			r.kill(r.fourth.Self)
			return r.third, blames("signed absent", r.fourth)
		},
		"slow links": func(r roles) (*member, string) {
			r.fourth.lag = 3500 * time.Millisecond
			return r.third, blames("signed late", r.fourth)
		},
		"nobody heard": func(r roles) (*member, string) {
			r.tamper = func(_, _ cluster.OperatorID, _ wire.Frame) wire.Frame { return nil }
			return r.members[1], "cut_off absent[2 3 4]"
		},
		"votes lost": func(r roles) (*member, string) {
			r.tamper = func(_, _ cluster.OperatorID, f wire.Frame) wire.Frame {
				if vote, ok := f.(*wire.Consensus); ok && vote.Type == qbft.Commit {
					return nil
				}
				return f
			}
			return r.third, "no_agreement"
		},
		"a false vote": func(r roles) (*member, string) {
			r.spoil(r.fourth, func(f wire.Frame) {
				if vote, ok := f.(*wire.Consensus); ok {
					vote.Round = qbft.MaxRound + 1
				}
			})
			return r.third, blames("signed lying", r.fourth)
		},
		"a false partial, and one dead": func(r roles) (*member, string) {
			r.kill(r.fourth.Self)
			r.spoil(r.third, func(f wire.Frame) {
				if p, ok := f.(*wire.Partials); ok {
					p.Signatures[0].Point = tbls.Point{0x40}
				}
			})
			return r.collector, blames("too_few_partials absent", r.fourth) + blames(" lying", r.third)
		},
		"our slow disk": func(r roles) (*member, string) {
			withhold[engine.Sign](r, r.third)
			return r.third, "disk_slow"
		},
		"another's slow disk": func(r roles) (*member, string) {
			withhold[engine.Sign](r, r.third)
			return r.collector, blames("submitted late", r.third)
		},
		"a failing disk": func(r roles) (*member, string) {
			r.third.disk.SetHook(func(memdisk.Op) error { return errors.New("input/output error") })
			return r.third, "disk_failed, with a detail"
		},
		"a node that hangs": func(r roles) (*member, string) {
			withhold[engine.Fetch](r, r.third)
			return r.third, "beacon_node"
		},
		"a node that takes nothing": func(r roles) (*member, string) {
			withhold[engine.Submit](r, r.collector)
			return r.collector, "not_accepted"
		},
		"no time to check": func(r roles) (*member, string) {
			r.kill(r.fourth.Self)
			withhold[signing.Combine](r, r.collector)
			return r.collector, blames("too_late absent", r.fourth)
		},
		"a conflict": func(r roles) (*member, string) {
			v := r.third.Cluster.Validator(0)
			_ = r.third.Guard.SetSigningLimit(v, duty.Watermark{Target: 1}) // an empty store accepts any
			return r.third, "refused, with a detail"
		},
		"a wrong clock": func(r roles) (*member, string) {
			r.third.offset = -1200 * time.Millisecond
			r.runTo(firstSlot+1, time.Second)
			return r.third, "clock_wrong"
		},
		"a fresh start": func(r roles) (*member, string) { return r.start(r.third.Self, memdisk.New()), "starting" },
		"another source than planned": func(r roles) (*member, string) {
			r.third.answer = func(data duty.Attestation) duty.Attestation { data.Source.Epoch--; return data }
			r.third.Guard.WritePlan(r.third.Cluster.Validator(0), slashing.Plan{Slot: firstSlot, Source: chain.EpochOf(firstSlot) - 1})
			return r.third, "off_plan"
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4)
			first := n.collectors(firstSlot)[0]
			next := func(i cluster.OperatorID) *member { return n.members[(first+i-1)%4+1] }
			observer, want := arrange(roles{n, next(0), next(1), next(2), next(3)})
			n.expectEnd(observer, firstSlot, want)
		})
	}
}

func TestAPauseLosesNoTraceAndSpoilsNoneThatWasDone(t *testing.T) {
	n := newNetwork(t, 4)
	m := n.members[n.collectors(firstSlot)[0]]
	n.runTo(firstSlot, time.Second)
	m.paused = true
	n.runTo(firstSlot+2, 5*time.Second)
	m.paused = false
	n.expectEnd(m, firstSlot+2, "starting")
	n.expectEnd(m, firstSlot+1, "starting")
	n.expectEnd(m, firstSlot, "submitted")
}

func TestADutyWithNoPlanEndsAsFenced(t *testing.T) {
	n := newNetwork(t, 4)
	n.kill(4)
	n.runTo(firstSlot, time.Second)
	n.expectEnd(n.start(3, memdisk.New()), firstSlot+1, "fenced, with a detail")
}

func TestALieInARandaoRevealCountsAgainstItsSender(t *testing.T) {
	n := newNetwork(t, 4)
	n.kill(4) // so that every partial is needed, and checked
	n.intercept = func(_ *member, action engine.Action) bool { _, fetch := action.(engine.Fetch); return fetch }
	roles{network: n}.spoil(n.members[3], func(f wire.Frame) {
		if p, ok := f.(*wire.Partials); ok {
			p.Signatures[0].Point = tbls.Point{0x40}
		}
	})
	for id := cluster.OperatorID(1); id <= 3; id++ {
		n.post(id, engine.Duties{Kind: duty.KindProposal, Epoch: chain.EpochOf(firstSlot), Duties: []duty.Duty{{Kind: duty.KindProposal, Slot: firstSlot}}})
	}
	n.runTo(firstSlot, time.Second) // before any trace
	if peers := n.members[1].duties.Peers(nil); peers[3].Conduct != tracker.Lying || peers[3].Lies != 1 || peers[2].Lies != 0 {
		t.Errorf("%+v", peers)
	}
}
