package e2e

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/tracker"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func TestStatusPageSaysFirstWhetherItSigns(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	o := monitor.Overview{SlotMS: 12_000, DeadlineMS: 4000, SlotsPerEpoch: 32}
	o.Ready, o.Warnings = true, []monitor.Concern{{Name: "node_unusable", Text: "beacon node spare:5052 is down"}}
	b.open(servePage(t, o))
	b.see("#headline", "No validators yet, and beacon node spare:5052 is down")

	o.Validators, o.Ended = 6, 2
	o.OnChain.Proposals = tracker.Proposals{Missed: 2, UnseenSlots: 8}
	b.open(servePage(t, o))
	b.see("#headline", "Ready to sign, but beacon node spare:5052 is down")
	b.see("#figures", "Validators 4 one share of each; 2 more exited or slashed", "the proposers of 8 slots are not known")
}

func TestOneDutyFitsTheNarrowestPhone(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	o := monitor.Overview{SlotMS: 12_000, DeadlineMS: 8000, SlotsPerEpoch: 32, Peers: []monitor.Peer{{ID: 2, Name: "operator-2"}}}
	o.Misses = []tracker.Duty{{
		Kind: "attestation", Outcome: tracker.Missed, Reason: tracker.NoQuorum,
		Members: []tracker.Member{{ID: 2, Conduct: tracker.Present, HeardMS: 11_999, PartialMS: 11_999}},
	}}
	b.call("Emulation.setDeviceMetricsOverride", `{"width":320,"height":800,"deviceScaleFactor":1,"mobile":false}`, nil)
	b.open(servePage(t, o))
	b.see("#duty", "present")
	if b.eval(`[...document.querySelectorAll("#duty table")].every(t => t.offsetWidth <= document.querySelector("#duty").offsetWidth)`) != "true" {
		t.Error("a table is wider than its card")
	}
}

func TestPoolPageNamesTheDeadFindsCustomersAndMendsAnOldAddress(t *testing.T) {
	t.Parallel()
	b, s := newBrowser(t), showPool(t)
	facts, history := largePool(pleasantName)
	takeDown(facts, 7, 8)
	report := watch.Judge(facts)
	for i := range 14 {
		report.Validators[i].Customer = "acme_ltd"
	}
	s.set(report, history)
	b.open(s.URL)
	b.see("#verdict", pleasantName(7), pleasantName(8))
	find := func(query, want string) {
		b.eval(fmt.Sprintf(`document.querySelector("#query").value = %q`, query))
		b.press("#query", "Enter", enter)
		b.see("#filters [aria-current]", want)
	}
	find(pleasantName(9)[:len(pleasantName(9))-1], pleasantName(9))
	find("acme_ltd", "acme_ltd")
	b.see("#validators", "1 to 12 of 14")
	b.eval(`location.hash = "customer=acme_ltd&offset=50"`)
	b.see("#validators", "13 to 14 of 14")
	s.Close()
	b.see("#verdict", "What follows is from", "/20")
}
