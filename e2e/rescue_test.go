package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

var replaced = flag.Int("replace.validators", 32, "the size of the run in which an operator is replaced; it sits in two of three")

const handoverScenario = `
validators: %d
operators: 8
committee_sizes: {4: 1, 7: 1}
slots: %d
slot_ms: 2000
slots_per_epoch: 2
deadline_ms: 1500
block_kb: 16
spare_ceremonies: true
events:
  - {at: 0, who: {ids: [1]}, do: kill}
  - {at: 0, who: {ids: [2]}, do: lie, how: mixed}
`

// Operator 1 is dead and operator 2 lies in its duties, while a pool moves all of the dead one's seats.
func TestReplacingRescuesACommitteeWithAByzantineAndADeadMember(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "replace.yaml")
	// The switch may land in any of the first five epochs, and then takes four.
	if err := os.WriteFile(path, fmt.Appendf(nil, handoverScenario, *replaced, 20+*replaced/20), 0o600); err != nil {
		t.Fatal(err)
	}
	r := start(t, path, "--keys", "dkg", "--no-partials") // the audit knows only the first share keys
	r.await("cluster.json")
	time.Sleep(100 * time.Millisecond) // for the rest of that file
	before := r.cluster()
	time.Sleep(time.Until(time.UnixMilli(before.StartMS(before.FirstSlot + 1))))

	dir := filepath.Join(r.dir, "pool")
	config, err := operator.LoadConfig(filepath.Join(record.OperatorDir(r.dir, 3), operator.ConfigFile))
	r.must(err)
	began := time.Now()
	output, code := splitkey(t, "", append([]string{"pool", "replace", "operator-1"}, r.poolFlags(config.Beacon[0])...)...)
	if t.Logf("after %v:\n%s", time.Since(began), output); code != 0 {
		t.Fatalf("pool replace: exit %d", code)
	}
	if report := r.held(); report.LiesTold == 0 {
		t.Error("the adversary told no lie")
	}

	after, err := clusterfile.Load(filepath.Join(dir, folder.ClusterFile))
	r.must(err)
	missed, _ := (&replacement{run: r, before: before, after: after}).attendance()
	moved, lost := 0, 0
	for i, v := range before.Validators {
		c, allowed := after.Validators[i], 0
		if slices.Contains(v.Operators, 1) {
			moved, allowed = moved+1, 1
			if end := before.FirstSlot + duty.Slot(before.Slots); c.Generation != 1 || c.Members.Place(1) >= 0 || c.LowWatermark.Slot+4 > end {
				t.Errorf("validator %d: generation %d, on %v from slot %d of %d", i, c.Generation, c.Members.IDs(), c.LowWatermark.Slot, end)
			}
		}
		// A committee of four with both has more than f faulty members, until it is rid of the dead one.
		slots := slices.DeleteFunc(missed[v.Index], func(s duty.Slot) bool {
			return len(v.Operators) == 4 && allowed == 1 && slices.Contains(v.Operators, 2) && s < c.LowWatermark.Slot
		})
		if lost += len(slots); len(slots) > allowed {
			t.Errorf("validator %d, on %v and from slot %d on %v, missed slots %v", i, v.Operators, c.LowWatermark.Slot, c.Members.IDs(), slots)
		}
	}
	t.Logf("%d seats were moved, and %d attestations lost", moved, lost)
	for id := uint32(3); id <= 8; id++ {
		if !strings.Contains(r.log(id), "erased the shares") {
			t.Errorf("operator %d kept its old shares", id)
		}
	}
}
