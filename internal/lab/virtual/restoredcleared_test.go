//go:build unported

package virtual_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/tracker"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Member 3 alone sees the old client's last vote. Member 4 ends its check, gets no vote from its node, and dies. So the
// key has not signed when the owner imports it again, with its history. Members 1 and 2 are then restored to just after
// their checks, member 4 is back, and member 3 is off. The witnesses hold no seats, run all the time, and lose nothing.
func TestMembersThatHadEndedAnEarlierCheckKeepALoggedHistory(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ lost, away, unproved bool }{
		"they have their logs":                                  {},
		"only the witnesses have the entry":                     {lost: true},
		"an operator is away, so the first import has no proof": {away: true},
		"the second import ends before its proof":               {away: true, unproved: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.unproved {
				known.Bug(t, "S128", "the committee votes in epoch")
			}
			shape := farWitnesses{slots: 56, oneIsAway: c.away}
			shape.run(t, func(k *twoImports) {
				key := k.secret.PublicKey()
				state := func(id uint32) sharedb.DoppelgangerState {
					return k.Operator(id).Shares().Validators[key].Current().Doppelganger.State
				}
				remove := k.Operator(3).Nodes[0].Use(virtual.Edit("/liveness/", func(answer virtual.Object) {
					for _, entry := range answer["data"].([]any) {
						entry.(virtual.Object)["is_live"] = true
					}
				}))
				mend := k.Operator(4).Nodes[0].Use(virtual.On("/attestation_data", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
					w.WriteHeader(http.StatusBadRequest)
				}))
				k.RunTo(19)
				backups := []virtual.Backup{k.Operator(1).BackUp(), k.Operator(2).BackUp()}
				k.Operator(4).Kill()
				remove()
				mend()
				if state(3) != sharedb.DoppelgangerDetected || state(4) != sharedb.DoppelgangerPassed || len(votesOfTheImport(k.Network)) > 0 {
					k.T.Fatalf("the checks are in the states %d and %d, and the key has %d votes", state(3), state(4), len(votesOfTheImport(k.Network)))
				}

				again := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					p.Without = []cluster.OperatorID{4}
					return importWith(k.secret, k.history)(ctx, p)
				}
				if c.unproved {
					k.logHistoryUnproved()
					again = virtual.Before(keyapi.PrepareEntry.Name, func(cluster.OperatorID) error { return net.ErrClosed }, again)
				}
				try(k.Network, k.Pool, again) // it says that the members may have signed, and have now stopped
				if !c.unproved {
					k.Pool.Do(again)
				}
				k.RunTo(k.Now() + 4)

				killAll(k.Network, 1, 2, 3)
				for i, o := range k.Operators(1, 2) {
					o.RestoreAll(backups[i])
					if !c.lost {
						continue
					}
					if err := os.Remove(must(filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, "*.log")))[0]); err != nil {
						k.T.Fatal(err)
					}
				}
				startAll(k.Network, 1, 2, 4)
				k.RunTo(k.Now() + 20)
				k.keepsHistory()
			})
		})
	}
}

// The key signs already when the log gets its owner's history. All four members then refuse each of its duties,
// but agree on those of the committee's other validators.
func TestMembersThatAHistoryHoldsBackCallNoFellowAbsent(t *testing.T) {
	t.Parallel()
	farWitnesses{slots: 56, beside: 7}.run(t, func(k *twoImports) {
		k.RunTo(24)
		writer := steal(k.Network)
		defer writer.Close()
		outcome := poollog.OutcomeOf(&writer.certificates[len(writer.certificates)-1].Sharing, k.history)
		change := poollog.Change{Watermarks: []poollog.Outcome{must(writer.Log.State().Prove(outcome, k.secret))}}
		if err := writer.Append(k.T.Context(), func(*poollog.State) (*poollog.Change, error) { return &change, nil }); err != nil {
			k.T.Fatal(err)
		}
		for slot := 36.5; slot < 52; slot++ {
			k.RunTo(slot)
			for _, o := range k.Operators(firstFour...) {
				for _, peer := range must(o.Overview(time.Second)).Peers {
					if peer.Conduct == tracker.Absent || peer.Conduct == tracker.Late {
						k.T.Errorf("in slot %.0f operator %d calls operator %d %s", slot, o.ID, peer.ID, peer.Conduct)
					}
				}
			}
		}
		if k.Operator(1).Status().Total.Reasons[tracker.Refused] == 0 {
			k.T.Error("the key is not held back")
		}
	})
}
