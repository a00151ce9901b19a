package virtual_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/dashboard"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

var drawnOutages = flag.Int("drawn-outages", 4, "hold the pool's views against the chain in `N` drawn runs")

// servePage starts the page of `splitkey pool serve`, and returns a function that gets a path of it.
func servePage(n *virtual.Network) (get func(path string) []byte, stop func()) {
	watcher, stop := n.Pool.Watch()
	page := dashboard.Handler(dashboard.Config{Report: watcher.Report, History: watcher.History.Last})
	get = func(path string) []byte {
		answer := httptest.NewRecorder()
		page.ServeHTTP(answer, httptest.NewRequestWithContext(n.T.Context(), http.MethodGet, "http://localhost"+path, nil))
		return answer.Body.Bytes()
	}
	return get, stop
}

// poolStatus does what `splitkey pool status` does.
func poolStatus(n *virtual.Network) *watch.Report {
	p, node := n.Pool.Onlooker()
	defer func() { must(0, p.Close()) }()
	return must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), p)), node, time.Second))
}

// pageReport puts together what the page's script is given.
func pageReport(get func(string) []byte) *watch.Report {
	r := new(watch.Report)
	must(0, json.Unmarshal(get("/v1/pool"), r))
	must(0, json.Unmarshal(get("/v1/validators"), r))
	must(0, json.Unmarshal(get("/v1/operators"), &r.Operators))
	return r
}

// sighting is what the pool's views showed in one epoch of an outage.
type sighting struct {
	epoch   duty.Epoch
	dead    []uint32
	views   map[string]*watch.Report
	metrics string
}

func TestInDrawnOutagesThePoolsViewsAgreeWithTheChain(t *testing.T) {
	t.Parallel()
	for seed := range *drawnOutages {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 59))
			operators, sizes := 5+seed%4, "{4: 1}"
			if operators > 7 {
				sizes = "{4: 2, 7: 1}"
			}
			scenario := fmt.Sprintf("{seed: %d, operators: %d, validators: 8, committee_sizes: %s, slots_per_epoch: 4, slots: 54, "+
				"proposal_share: 0.5, block_kb: 4, own_blocks: %v}", seed+1, operators, sizes, (seed+seed/4)%2 == 1)
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				get, stop := servePage(n)
				defer stop()
				var seen []sighting
				look := func(slot int, dead []uint32) {
					n.RunTo(float64(slot) + 2*random.Float64())
					s := sighting{epochAt(n, slot), dead, map[string]*watch.Report{"the page": pageReport(get)}, string(get("/metrics"))}
					s.views["the status"] = poolStatus(n)
					seen = append(seen, s)
				}
				// All are up between the outages: one that starts beside dead peers is locked out, and so is not healthy.
				for _, first := range []int{8, 32} {
					var dead []uint32
					for _, i := range random.Perm(operators)[:2+random.IntN(2)] {
						dead = append(dead, uint32(i+1))
					}
					n.RunTo(float64(first) - 0.1)
					killAll(n, dead...)
					look(first+4, dead)
					look(first+8, dead)
					look(first+12, dead)
					n.RunTo(float64(first) + 15.9)
					startAll(n, dead...)
				}
				n.RunTo(53)
				for _, s := range seen {
					s.check(n)
				}
				checkBlocksOfPage(n, get)
			})
		})
	}
}

func (s sighting) isDead(id cluster.OperatorID) bool { return slices.Contains(s.dead, uint32(id)) }

// witnessedDead counts a validator's dead members that sit with more than f living ones in some committee.
func (s sighting) witnessedDead(r *watch.Report, v watch.Validator) (count int) {
	isDead := func(m watch.Member) bool { return s.isDead(m.ID) }
	for _, member := range v.Members {
		witnesses := func(other watch.Validator) bool {
			living := slices.DeleteFunc(slices.Clone(other.Members), isDead)
			return len(living) > cluster.Tolerated(len(other.Members)) &&
				slices.ContainsFunc(other.Members, func(m watch.Member) bool { return m.ID == member.ID })
		}
		if isDead(member) && slices.ContainsFunc(r.Validators, witnesses) {
			count++
		}
	}
	return count
}

func (s sighting) check(n *virtual.Network) {
	books := must(n.Lab.Books(n.T.Context(), s.epoch, s.epoch)).Validators
	for name, r := range s.views {
		fail := func(format string, args ...any) {
			n.T.Errorf("%s in epoch %d, with %v dead: %s", name, s.epoch, s.dead, fmt.Sprintf(format, args...))
		}
		paid := must(n.Lab.Books(n.T.Context(), *r.VotesEpoch, *r.VotesEpoch)).Validators
		signing, failing, included := map[watch.Signing]int{}, map[cluster.OperatorID]int{}, 0
		for _, v := range r.Validators {
			f, living := cluster.Tolerated(len(v.Members)), len(v.Members)
			for _, m := range v.Members {
				if s.isDead(m.ID) {
					living--
					failing[m.ID]++
				}
				if (m.Trouble != "") != s.isDead(m.ID) {
					fail("validator %d has the member %+v", *v.Index, m)
				}
			}
			want := watch.Safe
			switch {
			case living <= f && s.witnessedDead(r, v) <= f: // the others may be just cut off from the pool
				want = watch.Unknown
			case books[*v.Index].Attestations.Landed == 0:
				want = watch.Stopped
			case living == 2*f+1:
				want = watch.Brink
			}
			voted := paid[*v.Index].Attestations.Landed
			signing[want], included = signing[want]+1, included+voted
			if v.Signing != want || (v.Vote == watch.VoteMissed) != (voted == 0) {
				fail("validator %d is %s with the vote %q, want %s and %d votes", *v.Index, v.Signing, v.Vote, want, voted)
			}
		}
		if len(r.Validators) != len(books) || r.Votes.Owed != len(books) || r.Votes.Included != included {
			fail("%d validators and the votes %+v, want %d of %d", len(r.Validators), r.Votes, included, len(books))
		}
		metrics := []string{fmt.Sprint("votes_owed ", len(books)), fmt.Sprint("votes_included ", included)}
		for _, state := range watch.Signings {
			metrics = append(metrics, fmt.Sprintf("validators{signing=%q} %d", state, signing[state]))
			if r.Signing[state] != signing[state] {
				fail("%d are %s, want %d", r.Signing[state], state, signing[state])
			}
		}
		for _, o := range r.Operators {
			metrics = append(metrics, fmt.Sprintf(`operator_seats_failing{id="%d",operator=%q} %d`, o.ID, o.Name, failing[o.ID]))
			if o.Failing != failing[o.ID] || (o.Trouble != "") != s.isDead(o.ID) {
				fail("the operator %+v, want %d seats failing", o, failing[o.ID])
			}
		}
		for _, finding := range r.Findings {
			for _, c := range finding.Cases {
				if c.Operator != 0 && !s.isDead(c.Operator) {
					fail("%s blames a healthy operator: %s", finding.Cause, c.Text)
				}
			}
		}
		if name == "the page" {
			expectPoolMetrics(n, s.metrics, metrics...)
		}
	}
}

func expectPoolMetrics(n *virtual.Network, metrics string, lines ...string) {
	for _, line := range lines {
		if !strings.Contains(metrics, "\nsplitkey_pool_"+line+"\n") {
			n.T.Errorf("the metrics lack %s", line)
		}
	}
}

// checkBlocksOfPage holds each epoch that the chain has booked against the page, and the page's sums against the metrics.
func checkBlocksOfPage(n *virtual.Network, get func(string) []byte) {
	var history []watch.Epoch
	must(0, json.Unmarshal(get("/v1/history"), &history))
	shown, proposed, missed := map[duty.Epoch]chain.Tally{}, 0, 0
	for _, e := range history {
		if b := e.Blocks; b != nil {
			shown[e.Epoch] = chain.Tally{Owed: b.Proposed + len(b.Missed), Landed: b.Proposed}
			proposed, missed = proposed+b.Proposed, missed+len(b.Missed)
		}
	}
	expectPoolMetrics(n, string(get("/metrics")), fmt.Sprint(`blocks{outcome="proposed"} `, proposed), fmt.Sprint(`blocks{outcome="missed"} `, missed))
	for epoch := epochAt(n, 0); epoch+2 <= epochAt(n, int(n.Now())); epoch++ {
		var want chain.Tally
		for _, v := range must(n.Lab.Books(n.T.Context(), epoch, epoch)).Validators {
			want.Owed, want.Landed = want.Owed+v.Proposals.Owed, want.Landed+v.Proposals.Landed
		}
		if shown[epoch] != want {
			n.T.Errorf("the page has the blocks %+v in epoch %d, want %+v", shown[epoch], epoch, want)
		}
	}
}
