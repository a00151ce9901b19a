package virtual_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/sharesync"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The set-up is in secondimport_test.go.

// seesNoVote has a node say of every validator that it was not live.
func seesNoVote(node *virtual.Node) (end func()) {
	return node.Use(virtual.Edit("/liveness/", func(answer virtual.Object) {
		for _, entry := range answer["data"].([]any) {
			entry.(virtual.Object)["is_live"] = false
		}
	}))
}

// losesItsPeers has a node get no further block. All that it says is true: its head is old, and it has seen no vote
// since. As Prysm does when it has no peers, it goes on saying is_syncing=false.
func losesItsPeers(n *virtual.Network, node *virtual.Node) (end func()) {
	head, _ := n.Chain.SlotAt(time.Now())
	ends := []func(){
		seesNoVote(node),
		node.Use(virtual.Edit("/node/syncing", func(answer virtual.Object) {
			present, _ := n.Chain.SlotAt(time.Now())
			dataOf(answer)["head_slot"] = fmt.Sprint(head)
			dataOf(answer)["sync_distance"] = fmt.Sprint(present - head)
		})),
		node.Use(virtual.On("/events", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		})),
	}
	node.Stop()
	node.Start()
	return func() {
		for _, end := range ends {
			end()
		}
		node.Stop()
		node.Start()
	}
}

// tracksNoLiveness is Teku as it comes.
func tracksNoLiveness(node *virtual.Node) {
	node.Use(virtual.On("/liveness/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(w, `{"code":400,"message":"Validator liveness tracking is not enabled"}`, http.StatusBadRequest)
	}))
}

// The key's old client runs throughout. A node whose head lies before an epoch has seen nothing of that epoch,
// so its "not live" must not count.
func TestANodeThatHasNoBlockOfAnEpochDoesNotMakeItQuiet(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		nodes int
		fault func(*virtual.Network)
	}{
		"control: the spares answer, and are sound": {2, func(n *virtual.Network) {
			for _, o := range n.Operators() {
				tracksNoLiveness(o.Nodes[0])
			}
		}},
		"control: one member's node is stuck": {1, func(n *virtual.Network) {
			tracksNoLiveness(n.Operator(3).Nodes[0])
			end := losesItsPeers(n, n.Operator(1).Nodes[0])
			time.AfterFunc(16*n.Chain.SlotLength, end)
		}},
		"two members' nodes are stuck for four epochs": {1, func(n *virtual.Network) {
			tracksNoLiveness(n.Operator(3).Nodes[0])
			for _, o := range n.Operators(1, 2) {
				time.AfterFunc(16*n.Chain.SlotLength, losesItsPeers(n, o.Nodes[0]))
			}
		}},
		"every first node is healthy, and the spares are stuck": {2, func(n *virtual.Network) {
			for _, o := range n.Operators() {
				tracksNoLiveness(o.Nodes[0])
				losesItsPeers(n, o.Nodes[1])
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := oneImport()
			options.Nodes = c.nodes
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				if err := n.Lab.SetElsewhere(n.T.Context(), secret.PublicKey(), true); err != nil {
					n.T.Fatal(err)
				}
				n.Pool.Do(importWith(secret, duty.Watermark{}))
				c.fault(n)

				n.RunTo(56)
				for _, o := range n.Operators() {
					n.T.Logf("operator %d: %+v", o.ID, o.Shares().Count())
				}
				if votes := votesOfTheImport(n); len(votes) > 0 {
					n.T.Errorf("the key is live elsewhere in every epoch, and the committee votes with it from epoch %d on",
						votes[0].Target.Epoch)
				}
			})
		})
	}
}

// The old client's first vote comes at the very end of the check, and two members' nodes have it a moment too late.
// So the verdict is split, the committee does not sign, and the owner imports again. The old client is still running.
// Nobody lies, and every node shows the key as live throughout the second check.
func TestTheVerdictsOfAFirstCheckDoNotEndASecond(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]bool{"control: all are up": false, "one member is away for the second check": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := oneImport()
			options.Scenario = "{validators: 1, slots_per_epoch: 4, slots: 88, proposal_share: 0}"
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				key := secret.PublicKey()
				n.RunTo(8.7) // the validator is active
				n.Pool.Do(importWith(secret, duty.Watermark{}))
				first := n.Operator(1).Shares().Validators.Get(key).Current().Doppelganger.Epoch + sharedb.DoppelgangerEpochs
				for n.Epoch() < first-1 {
					n.RunTo(n.Now() + 1)
				}
				n.RunTo(n.Now() + 3)
				if err := n.Lab.SetElsewhere(n.T.Context(), key, true); err != nil {
					n.T.Fatal(err)
				}
				late := []func(){seesNoVote(n.Operator(1).Nodes[0]), seesNoVote(n.Operator(2).Nodes[0])}
				n.RunTo(n.Now() + 2)
				for _, end := range late {
					end()
				}

				n.RunTo(36.7)
				if votes := votesOfTheImport(n); len(votes) > 0 {
					n.T.Fatal("the committee signs after the first check")
				}
				for _, o := range n.Operators() {
					n.T.Logf("operator %d after the first check: %+v", o.ID, o.Shares().Validators.Get(key).Current().Doppelganger)
				}
				outcome, err := n.Pool.Try(importWith(secret, duty.Watermark{}))
				n.T.Logf("the second import: %v %v", err, outcome)
				if away {
					n.Operator(3).Restart(16 * n.Chain.SlotLength)
				}

				n.RunTo(88)
				for _, o := range n.Operators() {
					n.T.Logf("operator %d: %+v", o.ID, o.Shares().Count())
				}
				if votes := votesOfTheImport(n); len(votes) > 0 {
					n.T.Errorf("the key is live elsewhere since epoch %d, and the committee votes with it from epoch %d on",
						first-1, votes[0].Target.Epoch)
				}
			})
		})
	}
}

// checkPassedFrame returns a key manager's frame that says: "this key has passed my doppelganger check".
func checkPassedFrame(key tbls.PublicKey) []byte {
	type message struct {
		Counts       []bool           `codec:"3,generation_counts"`
		Certificates []bool           `codec:"4,certificates"`
		Cleared      []tbls.PublicKey `codec:"5,doppelganger_checks_passed"`
		WantedProofs []bool           `codec:"6,wanted_proofs"`
		Proofs       []bool           `codec:"7,proofs"`
	}
	header := append(codec.Marshal(sharesync.MessageFormat.Kind), codec.Marshal(sharesync.MessageFormat.Version)...)
	frame := append([]byte{keymanager.Tag, 0x83}, header...)
	return append(frame, codec.Marshal(message{Cleared: []tbls.PublicKey{key}})...)
}

// Operator 4 is the only liar, and every honest member's node tells the truth. Its set-up is in secondimport_test.go.
func TestOneLiarDoesNotEndTheDoppelgangerCheckOfASecondImport(t *testing.T) {
	t.Parallel()
	for name, lies := range map[string]bool{"with no lie": false, "with one frame to each": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var liar p2p.Links
			options := oneImport()
			options.Scenario = "{validators: 1, slots_per_epoch: 4, slots: 96, proposal_share: 0}"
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
				backups := map[uint32]virtual.Backup{3: n.Operator(3).BackUp(), 4: n.Operator(4).BackUp()}
				n.Pool.Do(importWith(secret, duty.Watermark{}))

				// Members 1 and 2 restart during the first check. So they end it later than member 3, and hear its word.
				n.Operator(4).Kill()
				n.RunTo(16.5)
				for _, o := range n.Operators(1, 2) {
					o.Restart(time.Second)
				}
				n.RunTo(36.5)
				if len(votesOfTheImport(n)) == 0 {
					n.T.Fatal("the first import has not passed its check")
				}

				// Member 3 loses its share, and the liar shows none. The owner runs the key elsewhere, and imports it again.
				n.Operator(3).Kill()
				for id, backup := range backups {
					n.Operator(id).RestoreAll(backup)
					n.Operator(id).Start()
				}
				n.RunTo(40.5)
				if err := n.Lab.SetElsewhere(n.T.Context(), key, true); err != nil {
					n.T.Fatal(err)
				}
				n.Operator(4).Nodes[0].Use(virtual.Edit("/liveness/", func(answer virtual.Object) {
					for _, entry := range answer["data"].([]any) {
						entry.(virtual.Object)["is_live"] = false // so that the liar signs
					}
				}))
				liveFrom := n.Epoch()
				n.Pool.Do(importWith(secret, duty.Watermark{}))
				if lies {
					liar.Send(1, checkPassedFrame(key))
					liar.Send(2, checkPassedFrame(key))
				}

				n.RunTo(96)
				for _, o := range n.Operators(1, 2, 3) {
					if o.Shares().Validators.Get(key).Current().Doppelganger.State == sharedb.DoppelgangerPassed {
						n.T.Errorf("operator %d has cleared a key that is live elsewhere", o.ID)
					}
				}
				votes := votesOfTheImport(n)
				if last := votes[len(votes)-1].Target.Epoch; last > liveFrom {
					n.T.Errorf("the key is live elsewhere since epoch %d, and the committee votes in %d", liveFrom, last)
				}
			})
		})
	}
}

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
				imported := n.Operator(4).Shares().Validators.Get(key).Newest().Certificate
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
