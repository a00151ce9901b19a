package e2e

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/tracker"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func TestStatusPageNamesDeadPeersAndShowsItsAge(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	o := monitor.Overview{SlotMS: 1000, DeadlineMS: 600, SlotsPerEpoch: 32, NowMS: 100_000, Peers: []monitor.Peer{{ID: 2, Name: "bob"}}}
	o.Misses = []tracker.Duty{{
		Kind: "attestation", Outcome: tracker.Missed, Reason: tracker.CutOff, Members: []tracker.Member{{ID: 2, Conduct: tracker.Absent}},
	}}
	o.OnChain.Proposals = tracker.Proposals{Included: 3, Unjudged: 2}
	front := httptest.NewServer(httputil.NewSingleHostReverseProxy(must(url.Parse(servePage(t, o)))))
	defer front.Close()
	b.open(front.URL)
	b.see("#misses", "bob absent")
	b.see("#figures", "2 more could not be judged")
	b.press("#pause", "Enter", enter)
	b.see("#verdict", "Paused at")
	front.Close()
	b.see("#verdict", "The operator does not answer")
}

func TestPoolPageFindsLooselyNamesItsSpansAndShowsItsAge(t *testing.T) {
	t.Parallel()
	b, s := newBrowser(t), showPool(t)
	nameOf := func(id cluster.OperatorID) string { return fmt.Sprintf("%s%03d", strings.Repeat("w", 61), id) }
	facts, history := largePool(nameOf)
	facts.Words[7].Condition.Halts = []string{"no_beacon_node"}
	history[len(history)-1].Blocks.Unjudged = 5
	s.set(watch.Judge(facts), history)
	b.open(s.URL)
	b.see("#operators th", fmt.Sprint("votes in epoch ", facts.Earnings.Epoch))
	b.see("#figures", "5 more went to other proposers")
	b.inspect()
	if lines := b.eval(`document.querySelector("#operators td .good").getClientRects().length`); lines != "1" {
		t.Errorf("the word ready takes %s lines", lines)
	}
	find := func(query string) {
		b.eval(fmt.Sprintf(`document.querySelector("#query").value = %q`, query))
		b.press("#query", "Enter", enter)
	}
	key := facts.Roster.Validators[9].PublicKey.String()
	find(strings.ToUpper(key[2:]))
	b.see("#validators", key)
	find(strings.ToUpper(nameOf(7)))
	b.see("#filters [aria-current]", nameOf(7))

	s.Close()
	b.see("#verdict", "The service does not answer")
	find("1")
	b.see("#validators", "this list is not known")
	if b.eval(`scrollTo(0, 1e6), scrollY > 0 && document.querySelector("#verdict").getBoundingClientRect().top >= 0`) != "true" {
		t.Error("the notice has scrolled out of sight")
	}
}
