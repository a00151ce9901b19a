package virtual_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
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
				for _, o := range n.Operators(1, 2) { // they stop serving it, and so tell their peers that the check has ended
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

// otherPool makes a pool of operators 5 to 8, which then serve no other, and opens it with its guardian.
func otherPool(n *virtual.Network) *coordinator.Pool {
	ours, dir, password := n.Pool.Log().Definition, n.T.TempDir(), vault.PasswordOf("the other pool's")
	guardian := filepath.Join(n.T.TempDir(), "guardian")
	definition := must(folder.Init(dir, folder.InitOptions{
		Definition: manifest.PoolDefinition{
			Name: "other", Network: ours.Network, ChainSpec: must(operator.LoadRecord(n.Operator(5).Dir)).ChainSpec(), Withdrawal: ours.Withdrawal,
			Operators: ours.Operators[4:], Policy: ours.Policy,
		},
		GuardianFile: guardian, Password: password, GuardianPassword: password, Cost: vault.Light,
	}))
	for _, o := range n.Operators(5, 6, 7, 8) {
		served := must(filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, "*.json")))
		if err := errors.Join(os.Remove(served[0]), manifest.Save(secondPoolsFile(o), definition)); err != nil {
			n.T.Fatal(err)
		}
	}
	n.RunFor(2 * time.Second)
	p := must(coordinator.Open(dir, password))
	if err := p.UnlockGuardian(guardian, password); err != nil {
		n.T.Fatal(err)
	}
	return p
}

// No member serves both pools, so none has more reason to wait than if the other pool did not exist. Only the claim
// stands between the two commands.
func TestTwoPoolsThatCannotSeeEachOtherDoNotBothClearAKey(t *testing.T) {
	t.Parallel()
	options := twoCommittees()
	options.Scenario = "{operators: 8, validators: 1, slots_per_epoch: 8, slots: 96, proposal_share: 0}" // both mandates in one epoch
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		secret, other := unclaimedKey(n), otherPool(n)
		defer func() { _ = other.Close() }()
		var ours, theirs *report.Outcome
		must(n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (_ *report.Outcome, err error) {
			other.Sockets, other.Beacon, other.Execution = p.Sockets, p.Beacon, p.Execution
			var both sync.WaitGroup
			defer both.Wait()
			both.Go(func() { theirs = must(importWith(secret, duty.Watermark{})(ctx, other)) })
			ours, err = importToFour(secret)(ctx, p)
			return ours, err
		}))
		n.RunTo(92)
		cleared := map[bool]int{}
		for _, o := range n.Operators() {
			if v, has := o.Shares().Validators[secret.PublicKey()]; has && v.Current().Doppelganger.State == sharedb.DoppelgangerPassed {
				cleared[o.ID <= 4]++
			}
		}
		if len(cleared) != 1 || cleared[ours.Done == 1] != 4 || len(votesOfTheImport(n)) == 0 {
			n.T.Errorf("%d and %d members may sign in epoch %d, and the key has %d votes",
				cleared[true], cleared[false], n.Epoch(), len(votesOfTheImport(n)))
		}
		if said := ours.String() + theirs.String(); ours.Done+theirs.Done != 1 || !strings.Contains(said, "another pool has claimed it") {
			n.T.Errorf("the commands say: %s", said)
		}
	})
}
