package virtual_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/sharesync"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// An import reaches no member, and the key's old client runs. The owner takes the key back, as the command advises.
// The members get the import's certificate only after the stop's. No doppelganger check has run.
func TestAnImportThatComesAfterItsStopStillNeedsItsCheck(t *testing.T) {
	t.Parallel()
	resume := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Resume(ctx) }
	for _, name := range []string{"it comes first, as a control", "from a slow pool resume", "from one liar"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var liar p2p.Links
			options := oneImport()
			options.Scenario = "{validators: 1, slots_per_epoch: 16, slots: 84, proposal_share: 0}"
			options.Before = func(n *virtual.Network) {
				n.Operator(4).Seams = func(seams *operator.Seams) {
					open := seams.Links
					seams.Links = func(config p2p.Config, handler p2p.Handler) (_ p2p.Links, err error) {
						liar, err = open(config, handler)
						return liar, err
					}
				}
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				key := secret.PublicKey()
				var imported *manifest.Certificate
				interruptAtCommit(n, func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					outcome, err := importWith(secret, duty.Watermark{})(ctx, p)
					for _, c := range must(p.Validators()) {
						if c.PublicKey == key {
							imported = c
						}
					}
					return outcome, err
				}, 0)
				if err := n.Lab.SetElsewhere(n.T.Context(), key, true); err != nil {
					n.T.Fatal(err)
				}
				stop := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					_, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secret})
					return outcome, err
				}

				n.RunTo(49.6)
				switch name {
				case "it comes first, as a control":
					n.Pool.Do(resume)
					n.Pool.Do(stop)
				case "from a slow pool resume":
					var begun atomic.Bool
					stopped, over := false, make(chan struct{})
					stopFirst := func(cluster.OperatorID) error {
						if !begun.Swap(true) {
							stopped = try(n, n.Pool, stop)
							close(over)
						}
						<-over
						return nil
					}
					if try(n, n.Pool.Copy(), virtual.Before(keyapi.Commit.Name, stopFirst, resume)); !stopped {
						n.T.Fatal("the key was not stopped")
					}
				case "from one liar":
					n.Pool.Do(stop)
					for id := range p2p.ID(3) {
						liar.Send(id+1, certificateFrame(imported))
					}
				}

				n.RunTo(84)
				if votes := votesOfTheImport(n); len(votes) > 0 {
					n.T.Errorf("the key is live elsewhere, and the committee votes in epoch %d", votes[0].Target.Epoch)
				}
			})
		})
	}
}

// certificateFrame returns a key manager's frame with one certificate.
func certificateFrame(c *manifest.Certificate) []byte {
	type message struct {
		Counts       []bool                  `codec:"3,generation_counts"`
		Certificates []*manifest.Certificate `codec:"4,certificates"`
		Cleared      []bool                  `codec:"5,doppelganger_checks_passed"`
		WantedProofs []bool                  `codec:"6,wanted_proofs"`
		Proofs       []bool                  `codec:"7,proofs"`
	}
	header := append(codec.Marshal(sharesync.MessageFormat.Kind), codec.Marshal(sharesync.MessageFormat.Version)...)
	frame := append([]byte{keymanager.Tag, 0x83}, header...)
	return append(frame, codec.Marshal(message{Certificates: []*manifest.Certificate{c}})...)
}
