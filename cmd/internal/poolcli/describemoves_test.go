package poolcli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// A thief of the drafting machine can seat its three operators by three drafts, each with one new member.
func TestTheNewMembersOfEarlierDraftsAreAddedUp(t *testing.T) {
	type members = []cluster.OperatorID
	key := &poolstate.Validator{Generations: []poollog.Generation{
		{Members: members{1, 2, 3, 4}}, {Members: members{1, 2, 3, 7}}, {Members: members{1, 2, 7, 8}},
	}}
	log := &poolstate.State{Validators: map[manifest.Digest]*poolstate.Validator{{}: key}}
	for last, isThreshold := range map[cluster.OperatorID]bool{9: true, 4: false} {
		var said strings.Builder
		cmd := new(cobra.Command)
		cmd.SetOut(&said)
		describeMoves(cmd, []mandate.Move{{Generation: 3, Members: members{1, 7, 8, last}}}, log)
		if strings.Contains(said.String(), "With the earlier resharings") != isThreshold {
			t.Errorf("a move to operator %d reads:\n%s", last, &said)
		}
	}
}
