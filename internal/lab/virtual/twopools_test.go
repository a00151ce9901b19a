package virtual_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// The set-up is in secondimport_test.go and secondpool_test.go. Our pool imports a key to operators 1 to 4.

func twoCommittees() virtual.Options {
	options := oneImport()
	options.Scenario = "{operators: 8, validators: 1, slots_per_epoch: 4, slots: 48, proposal_share: 0}"
	options.Committee = []uint32{1, 2, 3, 4}
	return options
}

func TestAnOperatorRefusesAKeyThatAnotherOfItsPoolsHas(t *testing.T) {
	t.Parallel()
	for says, importThere := range map[string]func(secondPool, *tbls.SecretKey){
		"another pool has dealt us a share": func(p secondPool, key *tbls.SecretKey) { p.deal(key, 4, 5, 6, 7) },
		"imported into the pool":            func(p secondPool, key *tbls.SecretKey) { p.ok(p.logSwitch(p.deal(key, 5, 6, 7, 8))) },
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			options := twoCommittees()
			options.Scenario = "{operators: 8, validators: 4, slots_per_epoch: 4, slots: 24, proposal_share: 0}" // with more room
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				importThere(serveSecondPool(n), secret)
				outcome, err := n.Pool.Try(importToFour(secret))
				if err != nil || !strings.Contains(outcome.String(), says) || strings.Contains(outcome.String(), "may sign") {
					n.T.Errorf("the import says: %v %v", outcome, err)
				}
			})
		})
	}
}

// Both pools deal before either logs its sharing. A claim with another key's proof must hold nothing up.
func TestNoCheckEndsWhileAnotherPoolProvesAnImportOfTheKey(t *testing.T) {
	t.Parallel()
	for name, byOwner := range map[string]bool{"by the owner": true, "by a pool without the key": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, twoCommittees(), func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				second, prover := serveSecondPool(n), secret
				if !byOwner {
					prover = keyOnTheChain(n)
				}
				dealt := second.deal(secret, 5, 6, 7, 8)
				n.Pool.DieAtSwitch(importToFour(secret))
				dealt.Whole = prover
				if void := second.logSwitch(dealt); (void == nil) != byOwner {
					n.T.Fatalf("the second pool's switch: %v", void)
				}
				n.Pool.Do(resume)
				for _, o := range n.Operators(1, 2) { // they stop serving it, and so tell their fellows that the check has ended
					second.ok(os.Remove(secondPoolsFile(o)))
				}
				n.RunTo(48)
				if votes := votesOfTheImport(n); (len(votes) == 0) != byOwner {
					n.T.Errorf("the key has %d votes", len(votes))
				}
			})
		})
	}
}

// No member serves both pools, so none has more reason to wait than if the other pool did not exist.
func TestTwoPoolsThatCannotSeeEachOtherDoNotBothClearAKey(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S54", "both committees may sign")
	options := twoCommittees()
	options.Scenario = "{operators: 8, validators: 1, slots_per_epoch: 8, slots: 64, proposal_share: 0}" // both switches in one epoch
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		second := serveSecondPool(n)
		for _, o := range n.Operators(firstFour...) {
			second.ok(os.Remove(secondPoolsFile(o)))
		}
		for _, o := range n.Operators(5, 6, 7, 8) {
			ours := slices.DeleteFunc(must(filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, "*.json"))),
				func(path string) bool { return path == secondPoolsFile(o) })
			second.ok(os.Remove(ours[0]))
		}
		dealt := second.deal(secret, 5, 6, 7, 8)
		n.Pool.DieAtSwitch(importToFour(secret))
		second.ok(second.logSwitch(dealt))
		n.Pool.Do(resume)
		second.commit(dealt, 5, 6, 7)
		n.RunTo(60)
		cleared := 0
		for _, o := range n.Operators(1, 2, 3, 5, 6, 7) {
			if o.Shares().Validators[secret.PublicKey()].Current().Doppelganger.State == sharedb.DoppelgangerPassed {
				cleared++
			}
		}
		if cleared == 6 {
			n.T.Errorf("both committees may sign in epoch %d", n.Epoch())
		}
	})
}
