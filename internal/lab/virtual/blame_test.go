package virtual_test

import (
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func concernsOf(s monitor.Status) (names []monitor.ConcernName) {
	for _, c := range s.Concerns() {
		names = append(names, c.Name)
	}
	return names
}

// Operators 4 and 5 fail for over two epochs. In no slot from their return on may anything point at the other three.
func TestThoseWhoNeverFailedAreNotBlamedWhenOthersComeBack(t *testing.T) {
	t.Parallel()
	const scenario = "{operators: 5, validators: 8, committee_sizes: {4: 1}, slots_per_epoch: 8, slots: 44, proposal_share: 0}"
	for name, c := range map[string]struct {
		fail, mend func(*virtual.Operator)
		back       []uint32
	}{
		"both are started":     {(*virtual.Operator).Kill, (*virtual.Operator).Start, []uint32{4, 5}},
		"one is started":       {(*virtual.Operator).Kill, (*virtual.Operator).Start, []uint32{4}},
		"both are resumed":     {(*virtual.Operator).Pause, (*virtual.Operator).Resume, []uint32{4, 5}},
		"their nodes are back": {func(o *virtual.Operator) { o.Nodes[0].Stop() }, func(o *virtual.Operator) { o.Nodes[0].Start() }, []uint32{4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(7.9)
				c.fail(n.Operator(4))
				c.fail(n.Operator(5))
				n.RunTo(31.6)
				for _, o := range n.Operators(c.back...) {
					c.mend(o)
				}
				for at := 31.7; at < 42; at += 0.5 {
					n.RunTo(at)
					for _, o := range poolStatus(n).Operators {
						if o.ID <= 3 && o.Trouble != "" {
							n.T.Fatalf("in slot %.1f the pool says of %s: %s", at, o.Name, o.Trouble)
						}
					}
					for _, o := range n.Operators(1, 2, 3) {
						if names := concernsOf(o.Status()); slices.Contains(names, "nothing_signed") || slices.Contains(names, "no_agreement") {
							n.T.Fatalf("in slot %.1f operator %d has %v", at, o.ID, names)
						}
					}
				}
			})
		})
	}
}

func TestAValidatorIsStoppedIfOtherCommitteesShowThatItsMembersAreDown(t *testing.T) {
	t.Parallel()
	const scenario = "{operators: 5, validators: 12, committee_sizes: {4: 1}, slots_per_epoch: 4, slots: 16, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(5.9)
		killAll(n, 3, 4, 5)
		n.RunTo(8.5)
		if seen := poolStatus(n); seen.Headline != "12 of 12 validators cannot sign" {
			n.T.Errorf("with three dead: %s", seen.Headline)
		}
		killAll(n, 2)
		n.RunTo(11.5)
		if seen := poolStatus(n); seen.Verdict != watch.VerdictBad || seen.Findings[0].Severity != watch.Critical {
			n.T.Errorf("with four dead the verdict is %s, and the worst finding %+v", seen.Verdict, seen.Findings[0])
		}
	})
}

// With two peers dead no block lands. Our own node hangs too, so that an epoch's proposers are named late, or never.
func TestBlocksThatAreMissedWhileOurNodeHangsAreCountedOrSaidToBeUnjudged(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 4, slots_per_epoch: 8, slots: 56, proposal_share: 1, block_kb: 4}"
	for _, until := range []float64{27.5, 35.5} {
		virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
			n.RunTo(12.5)
			killAll(n, 3, 4)
			awake := make(chan struct{})
			n.Operator(1).Nodes[0].Use(virtual.On("/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				<-awake
				next.ServeHTTP(w, r)
			}))
			n.RunTo(until)
			close(awake)
			startAll(n, 3, 4)
			n.RunTo(55)
			ours, theirs := n.Operator(1).Status().OnChain.Proposals, n.Operator(2).Status().OnChain.Proposals
			if theirs.Missed < 7 || theirs.UnseenSlots > 0 || ours.Missed+ours.UnseenSlots != theirs.Missed || (ours.UnseenSlots > 0) != (until > 32) {
				n.T.Errorf("after a hang until slot %v we count %+v, and a member whose node was well %+v", until, ours, theirs)
			}
		})
	}
}

func TestAnOperatorNamesASlashedValidatorAndCountsNoneThatHasLeft(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 4, slots_per_epoch: 4, slots: 92, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(0.7)
		_, keys := importNew(n, 2)
		n.RunTo(24.7)
		must(0, n.Lab.Depart(n.T.Context(), chain.Departure{Key: keys[0], Slashed: true}))
		must(0, n.Lab.Depart(n.T.Context(), chain.Departure{Key: keys[1], Caller: chain.BareKeysAddress}))
		n.RunTo(84.5)
		status := n.Operator(1).Status()
		if said := strings.Join(status.ConcernLines(), "\n"); !strings.Contains(said, "warning slashed: 1 validator is SLASHED") || status.Ended != 2 {
			n.T.Errorf("%d have ended, and it says: %s", status.Ended, said)
		}
		killAll(n, 3, 4)
		n.RunTo(87.5)
		if risk := must(n.Operator(1).Overview(time.Second)).Risk; risk.Stopped != 4 || len(risk.Validators) != 4 {
			n.T.Errorf("with two peers dead: %+v", risk)
		}
	})
}

// The alert rules page for a stopped validator, and make a ticket of an operator's failing seat or lasting warning.
func TestAnImportThatTheChainDoesNotKnowIsNoOperatorsFault(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		secret, _ := tbls.GenerateKey(rand.Reader)
		n.Pool.GiveClaim(secret)
		n.Pool.Do(importWith(secret, duty.Watermark{}))
		n.RunTo(54)
		seen := poolStatus(n)
		if seen.Verdict != watch.VerdictLook || seen.Signing[watch.Stopped]+seen.Signing[watch.Unknown] > 0 || seen.Findings[0].Cause != "import_not_on_chain" {
			n.T.Errorf("%s: %s. %+v", seen.Verdict, seen.Headline, seen.Findings)
		}
		for _, o := range seen.Operators {
			own := slices.DeleteFunc(concernsOf(n.Operator(uint32(o.ID)).Status()), func(c monitor.ConcernName) bool { return c == "needs_backup" })
			if o.Failing > 0 || o.Trouble != "" || len(own) > 0 {
				n.T.Errorf("the pool says %+v, and the operator itself %v", o, own)
			}
		}
	})
}
