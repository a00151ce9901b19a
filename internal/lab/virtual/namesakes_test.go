package virtual_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// A second pool knows another operator by the name of our peer 4. The status cannot know which of them a person would
// think of, so it must not blame that name alone.
func TestANameThatTwoOperatorsHaveIsShownWithTheIdentity(t *testing.T) {
	t.Parallel()
	virtual.Run(t, aCommitteeAndSpares(0, 10), func(n *virtual.Network) {
		o := n.Operator(1)
		own := must(operator.LoadRecord(o.Dir))
		definition := testpool.Definition(4, func(d *manifest.PoolDefinition) {
			d.Name, d.Network, d.ChainSpec = "second", own.Network, own.ChainSpec()
			d.Witnesses, d.Operators = testpool.IDs(101, 104), []manifest.OperatorRecord{own}
			for _, id := range d.Witnesses {
				record := testpool.Record(id)
				record.Network, record.Address = own.Network, fmt.Sprint("10.254.0.1:", id)
				if id == 104 {
					record.Name = "operator-4"
				}
				d.Operators = append(d.Operators, must(record.Sign(testpool.Identity(id))))
			}
		})
		must(0, manifest.Save(filepath.Join(o.Dir, operator.PoolsDir, "second.json"), definition))
		o.Restart(0)
		n.RunTo(6)
		n.Operator(4).Kill()
		n.RunTo(9)

		identity := must(operator.LoadRecord(n.Operator(4).Dir)).Identity
		said := fmt.Sprint(o.Status().ConcernLines())
		if !strings.Contains(said, fmt.Sprintf("operator-4@%x is not linked", identity[:8])) {
			t.Errorf("the status says: %s", said)
		}
		if name := peerOf(n, 1, 2).Name; name != "operator-2" {
			t.Errorf("peer 2 is called %s", name)
		}
	})
}
