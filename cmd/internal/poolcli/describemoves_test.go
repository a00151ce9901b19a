package poolcli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// A thief of the drafting machine can seat its three operators by three drafts, each with one new member.
func TestTheNewMembersOfEarlierDraftsAreAddedUp(t *testing.T) {
	type members = []cluster.OperatorID
	p := testpool.New(testpool.Definition(9)).InEpoch(10)
	key := p.Create(members{1, 2, 3, 4}, 1)[0]
	for _, committee := range []members{{1, 2, 3, 7}, {1, 2, 7, 8}} {
		key = p.Reshare(key, committee)
	}
	for last, isThreshold := range map[cluster.OperatorID]bool{9: true, 4: false} {
		var said strings.Builder
		cmd := new(cobra.Command)
		cmd.SetOut(&said)
		describeMoves(cmd, []mandate.Move{p.State.Validator(key.Sharing.ValidatorID).MoveTo(members{1, 7, 8, last})}, p.State)
		if strings.Contains(said.String(), "With the earlier resharings") != isThreshold {
			t.Errorf("a move to operator %d reads:\n%s", last, &said)
		}
	}
}
