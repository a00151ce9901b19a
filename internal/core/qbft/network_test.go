package qbft_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// network joins real instances. Nothing is lost, but the test chooses when each message arrives.
type network struct {
	*cast
	faulty   []qbft.Member
	honest   []*actor
	sent     []letter // all that honest members said
	inFlight map[qbft.Member][]letter
}

// newNetwork starts every member that is not faulty, with the inputs in turn.
func newNetwork(c *cast, faulty []qbft.Member, inputs ...string) *network {
	n := &network{cast: c, faulty: faulty, inFlight: map[qbft.Member][]letter{}}
	for m := range qbft.Member(len(c.Keys)) {
		if !slices.Contains(faulty, m) {
			n.honest = append(n.honest, c.actor(m).offers(inputs[int(m)%len(inputs)]))
		}
	}
	return n
}

// post puts what the members said on its way.
func (n *network) post() {
	for _, from := range n.honest {
		for _, out := range from.said {
			n.sent = append(n.sent, letter{from.self, out.Message})
			for _, to := range n.honest {
				if to != from && (out.To == qbft.Everyone || out.To == to.self) {
					n.inFlight[to.self] = append(n.inFlight[to.self], letter{from.self, out.Message})
				}
			}
		}
		from.said = nil
	}
}

// deliver hands a member the chosen messages, none of which it may call a cheat. It reports whether there were any.
func (n *network) deliver(to *actor, chosen func(letter) bool) bool {
	n.post()
	waiting := len(n.inFlight[to.self])
	n.inFlight[to.self] = slices.DeleteFunc(n.inFlight[to.self], func(m letter) bool {
		if !chosen(m) {
			return false
		}
		to.receives(m, nil)
		return true
	})
	return len(n.inFlight[to.self]) < waiting
}

// drain delivers messages until there are none.
func (n *network) drain() {
	for busy := true; busy; {
		busy = false
		for _, a := range n.honest {
			busy = n.deliver(a, func(letter) bool { return true }) || busy
		}
	}
}

func (n *network) timeOut() {
	for _, a := range n.honest {
		a.timesOut()
	}
	n.drain()
}

func (n *network) decides(value string) {
	n.t.Helper()
	for _, a := range n.honest {
		a.decides(value)
	}
}

// seen returns the honest members' messages of one type and round.
func (n *network) seen(t qbft.Type, r qbft.Round) []letter {
	n.post()
	return slices.DeleteFunc(slices.Clone(n.sent), func(l letter) bool { return l.Type != t || l.Round != r })
}

// reports returns the honest members' RoundChanges to a round's leader, each member's once.
func (n *network) reports(r qbft.Round) (found []letter) {
	for _, l := range n.seen(qbft.RoundChange, r) {
		if len(l.Reports) > 0 && !slices.ContainsFunc(found, func(f letter) bool { return f.from == l.from }) {
			found = append(found, l)
		}
	}
	return found
}

func firstMembers(count int) (members []qbft.Member) {
	for m := range qbft.Member(count) {
		members = append(members, m)
	}
	return members
}

func TestFFaultyLeadersInARowCostFRounds(t *testing.T) {
	// What a faulty leader proposes to the k-th honest member.
	for how, proposes := range map[string]func(k int) string{
		"silent":       func(int) string { return nothing },
		"invalid":      func(int) string { return invalid },
		"equivocating": func(k int) string { return vocabulary[k%2] },
	} {
		for f := 1; f <= 4; f++ {
			t.Run(fmt.Sprintf("%s, n=%d", how, 3*f+1), func(t *testing.T) {
				n := newNetwork(newCast(t, 3*f+1), firstMembers(f), "a", "b")
				for r := qbft.Round(1); int(r) <= f; r++ {
					for k, a := range n.honest {
						if value := proposes(k); value != nothing {
							a.hears(n.proposal(r, value, n.reports(r)...))
						}
					}
					n.drain()
					n.decides(nothing)
					n.timeOut()
				}
				n.decides(vocabulary[f%2]) // the input of member f, the first honest leader
			})
		}
	}
}

func TestNothingIsDecidedWithFPlusOneSilent(t *testing.T) {
	for f := 1; f <= 4; f++ {
		c := newCast(t, 3*f+1)
		c.FirstLeader = qbft.Member(f + 1)
		for _, c := range []*cast{c, c.leaderless()} {
			n := newNetwork(c, firstMembers(f+1), "a")
			n.drain()
			for range f + 2 {
				n.timeOut()
			}
			n.decides(nothing)
		}
	}
}

// Up to f members that decided cannot convince the rest, who need their votes. More can, and need not vote again.
func TestMembersThatDecidedAloneBringTheOthersAlong(t *testing.T) {
	for f := 1; f <= 4; f++ {
		for lucky := 1; lucky <= 2*f; lucky++ {
			n := newNetwork(newCast(t, 3*f+1), firstMembers(f), "a")
			for _, a := range n.honest[:f+1] {
				a.hears(n.firstProposal("c")).hears(n.prepares(1, "c", n.faulty...)...)
			}
			for _, a := range n.honest[:lucky] {
				a.hears(n.firstProposal("c")).hears(n.commits(1, "c", n.faulty...)...)
			}
			n.post()
			for _, a := range n.honest[f+1:] {
				a.timesOut() // too soon to commit, so that the Byzantine members' Commits are needed
			}
			n.drain()
			for k, a := range n.honest {
				if (a.Decision() != nil) != (k < lucky) && lucky <= f {
					t.Fatalf("f = %d, %d lucky: member %d decided %q", f, lucky, a.self, a.Decision())
				}
			}
			for range f {
				n.timeOut()
			}
			n.decides("c")
		}
	}
}

func TestByzantineMembersCauseNoRoundChangeWhereTheHonestAgree(t *testing.T) {
	for how, lies := range map[string]func(*network, qbft.Member) []letter{
		"silent":    func(*network, qbft.Member) []letter { return nil },
		"as one":    func(n *network, m qbft.Member) []letter { return n.prepares(1, "b", m) },
		"invalid":   func(n *network, m qbft.Member) []letter { return n.prepares(1, invalid, m) },
		"scattered": func(n *network, m qbft.Member) []letter { return n.prepares(1, fmt.Sprint(m), m) },
		"impatient": func(n *network, m qbft.Member) []letter { return append(n.roundChanges(2, m), n.decided("b", m)...) },
	} {
		for f := 1; f <= 4; f++ {
			t.Run(fmt.Sprintf("%s, n=%d", how, 3*f+1), func(t *testing.T) {
				n := newNetwork(newCast(t, 3*f+1).leaderless(), firstMembers(f), nothing)
				for _, a := range n.honest {
					for _, byzantine := range n.faulty {
						a.hears(lies(n, byzantine)...)
					}
					a.offers("a")
				}
				n.drain()
				n.decides("a")
				for _, a := range n.honest {
					a.stands(qbft.Phase{Round: 1, Underway: true})
				}
			})
		}
	}
}

func TestSplitIsSettledByALeaderWithNoTimeout(t *testing.T) {
	for f := 1; f <= 4; f++ {
		n := newNetwork(newCast(t, 3*f+1).leaderless(), nil, "a", "b")
		n.drain()
		n.decides("b")
	}
}
