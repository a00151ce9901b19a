package sharedb_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Our first pool has admitted operators 2 and 4. A second pool brings a later record of 4, under the name of 2.
// The operator's status takes its peers' names from these records.
func TestASecondPoolCannotLendAPeerAnothersName(t *testing.T) {
	known.Bug(t, "W34", `both called`)
	c := &sharedb.Contents{Record: testpool.Record(1), Peers: map[cluster.OperatorID]manifest.OperatorRecord{}}
	c.AddPeers(testpool.Record(2), testpool.Record(4))

	renamed := testpool.Record(4)
	renamed.Name, renamed.Sequence = c.Peers[2].Name, renamed.Sequence+1
	c.AddPeers(testpool.Must(renamed.Sign(testpool.Identity(4))))
	if c.Peers[4].Name == c.Peers[2].Name {
		t.Errorf("peers 2 and 4 are both called %q", c.Peers[2].Name)
	}
}
