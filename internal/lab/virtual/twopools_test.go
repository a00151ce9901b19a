//go:build unported

package virtual_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The set-up is in secondimport_test.go and secondpool_test.go. Our pool imports a key to operators 1 to 4.

func twoCommittees() virtual.Options {
	options := oneImport()
	options.Scenario = "{operators: 8, validators: 1, slots_per_epoch: 4, slots: 32, proposal_share: 0}"
	options.Committee = []uint32{1, 2, 3, 4}
	return options
}

func importToFour(secret *tbls.SecretKey) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		members := planner.ValidatorOptions{Committee: []cluster.OperatorID{1, 2, 3, 4}}
		return p.Import(ctx, []coordinator.WholeKey{{Secret: secret}}, 4, 0, members)
	}
}

// dealTo has the second pool deal a key to some operators, and returns the certificate that none of them has yet.
func (p *secondPool) dealTo(key *tbls.SecretKey, members ...cluster.OperatorID) *manifest.Certificate {
	p.ok(testpool.Order(p.log, testpool.Import(key.PublicKey(), members)))
	conns := map[cluster.OperatorID]*keyapi.Conn{}
	for _, id := range members {
		conns[id] = p.call(id)
		p.push(conns[id])
	}
	return p.store(key, p.deal(key, conns), conns)
}

// logImport logs a certificate's sharing with a proof by some key, and gives the log to all operators.
func (p *secondPool) logImport(cert *manifest.Certificate, prover *tbls.SecretKey) {
	outcome := testpool.Must(p.log.State().Prove(poollog.OutcomeOf(&cert.Sharing, cert.LowWatermark), prover))
	p.ok(testpool.Append(p.log, poollog.Change{Sharings: []poollog.Outcome{outcome}}))
	for _, o := range p.n.Operators() {
		p.push(p.call(cluster.OperatorID(o.ID)))
	}
}

func TestAnOperatorRefusesAKeyThatAnotherOfItsPoolsHas(t *testing.T) {
	t.Parallel()
	for says, importThere := range map[string]func(*secondPool, *tbls.SecretKey){
		"another pool has dealt us a share": func(p *secondPool, key *tbls.SecretKey) { p.dealTo(key, 4, 5, 6, 7) },
		"imported into the pool":            func(p *secondPool, key *tbls.SecretKey) { p.logImport(p.dealTo(key, 5, 6, 7, 8), key) },
	} {
		t.Run(says, func(t *testing.T) {
			t.Parallel()
			options := twoCommittees()
			options.Scenario = "{operators: 8, validators: 4, slots_per_epoch: 4, slots: 4, proposal_share: 0}" // with more room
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
				cert := second.dealTo(secret, 5, 6, 7, 8)
				n.Pool.Do(importToFour(secret))
				second.logImport(cert, prover)
				for _, o := range n.Operators(1, 2) { // they stop serving it, and so tell their fellows that the check has ended
					second.ok(os.Remove(filepath.Join(o.Dir, operator.PoolsDir, "second.json")))
				}
				n.RunTo(32)
				if votes := votesOfTheImport(n); (len(votes) == 0) != byOwner {
					n.T.Errorf("the key has %d votes", len(votes))
				}
			})
		})
	}
}

// Neither pool logs a proof, so no member has more reason to wait than if it served only its own pool.
func TestTwoPoolsThatCannotSeeEachOtherDoNotBothClearAKey(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S54", "both committees may sign")
	virtual.Run(t, twoCommittees(), func(n *virtual.Network) {
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		second := serveSecondPool(n)
		cert := second.dealTo(secret, 5, 6, 7, 8)
		n.Operator(8).Kill() // so that our pool logs no proof
		n.Pool.Do(importToFour(secret))
		for _, id := range []cluster.OperatorID{5, 6, 7} {
			second.commit(cert, second.call(id))
		}
		n.RunTo(20)
		cleared := 0
		for _, o := range n.Operators(1, 2, 3, 5, 6, 7) {
			if o.Shares().Validators[secret.PublicKey()].Current().Doppelganger.State == sharedb.DoppelgangerPassed {
				cleared++
			}
		}
		if cleared == 6 {
			n.T.Errorf("both committees may sign from epoch %d", cert.LowWatermark.Target)
		}
	})
}
