package virtual_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/sharesync"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The key's old client runs, and the members cannot ask their nodes whether it does. The owner takes the key back.
// A liar then shows the members the import's certificate again. No doppelganger check has run.
func TestAnImportThatComesAfterItsStopStillNeedsItsCheck(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string][]uint32{"they run on": nil, "they go back to before its certificate": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var liar p2p.Links
			options := oneImport()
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
				if err := n.Lab.SetElsewhere(n.T.Context(), key, true); err != nil {
					n.T.Fatal(err)
				}
				for _, o := range n.Operators() {
					o.Nodes[0].Use(virtual.On("/liveness/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
						w.WriteHeader(http.StatusServiceUnavailable)
					}))
				}
				n.Pool.DieAtSwitch(importWith(secret, duty.Watermark{}))
				restore := takeImages(n, 1, 2, 3) // they have their shares, and no certificate
				n.Pool.Do(resume)
				imported := n.Operator(4).Shares().Validators[key].Newest().Certificate
				n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					_, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secret})
					return outcome, err
				})
				if restored != nil {
					killAll(n, restored...)
					restore()
					startAll(n, restored...)
					n.RunTo(n.Now() + 1)
				}
				for id := range p2p.ID(3) {
					liar.Send(id+1, certificateFrame(&imported))
				}

				n.RunTo(56)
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
