package virtual_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Three members go back to old disks, and their nodes to the source of that time. The fourth has collected later votes.
func TestAVouchGoesUnderNoSignatureThatAPeerCanShow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		forks string
		vouch func(*virtual.Network)
	}{
		"by their owners": {vouch: vouchAtTheFirstThree},
		"by the pool":     {vouch: vouchForAll},
		"under Izar":      {forks: ", gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0", vouch: vouchAtTheFirstThree},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := "{validators: 4, slots: 36, slots_per_epoch: 4, proposal_share: 0" + c.forks + "}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				restored, backups := n.Operators(1, 2, 3), []virtual.Backup(nil)
				n.RunTo(7.9)
				oldSource := n.Epoch() - 1
				for _, o := range restored {
					backups = append(backups, o.BackUp())
				}
				n.RunTo(19.9)
				for i, o := range restored {
					o.Kill()
					o.RestoreStore(backups[i])
					o.Nodes[0].Use(virtual.Edit("/validator/attestation_data", func(answer virtual.Object) {
						answer["data"].(virtual.Object)["source"].(virtual.Object)["epoch"] = fmt.Sprint(oldSource)
					}))
					o.Start()
				}
				n.RunTo(24.5)
				c.vouch(n)
				n.RunTo(35.5)
				if !strings.Contains(restored[0].Log(), "another member shows a signature") {
					n.T.Error("the log does not say why the vouch has no effect")
				}
			})
		})
	}
}

func vouchAtTheFirstThree(n *virtual.Network) {
	for _, o := range n.Operators(1, 2, 3) {
		must(0, o.Monitor().Vouch(n.T.Context()))
	}
}
