package sharedb_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Our first pool has admitted operators 2 and 4. A second pool brings a later record of 4, under the name of 2.
// The operator's status takes its peers' names from these records.
func TestASecondPoolCannotLendAPeerAnothersName(t *testing.T) {
	c := &sharedb.Contents{Record: testpool.Record(1), Peers: map[cluster.OperatorID]manifest.OperatorRecord{}}
	c.AddPeers(testpool.Record(2), testpool.Record(4))

	renamed := testpool.Record(4)
	renamed.Name, renamed.Sequence = c.Peers[2].Name, renamed.Sequence+1
	c.AddPeers(testpool.Must(renamed.Sign(testpool.Identity(4))))
	if c.Peers[4].Name == c.Peers[2].Name {
		t.Errorf("peers 2 and 4 are both called %q", c.Peers[2].Name)
	}
}

// The second pool may bring its record first, or give the borrower our own name.
func TestPeersThatCameUnderOneNameAreToldApart(t *testing.T) {
	for _, lender := range []cluster.OperatorID{1, 2} {
		c := &sharedb.Contents{Record: testpool.Record(1), Peers: map[cluster.OperatorID]manifest.OperatorRecord{}}
		borrower := testpool.Record(4)
		borrower.Name = testpool.Record(lender).Name
		c.AddPeers(testpool.Must(borrower.Sign(testpool.Identity(4))), testpool.Record(2), testpool.Record(3))

		names := c.Names()
		if name := names.Of(c.Peers[4]); name == borrower.Name || name == names.Of(c.Peers[2]) {
			t.Errorf("the borrower is called %q", name)
		}
		if name := names.Of(c.Peers[3]); name != c.Peers[3].Name {
			t.Errorf("a bystander is called %q", name)
		}
	}
}
