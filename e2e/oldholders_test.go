package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The draft is made to halt every key. Only the holders that were wrongly called gone, and stay on v0.2.0, sign on.
func TestScriptAPoolsHaltStopsAllButHoldersOnTheSecondRelease(t *testing.T) {
	tier.Also(t, "migration", "-long-migration")
	if !*longMigration {
		t.Skip("skipped: `make migration` runs this")
	}
	second := released.Commits[1]
	f, ports := newFleet(t, second), must(machine.ReservePorts(2))
	t.Cleanup(ports.Close)
	for i, name := range []string{"frank", "grace"} {
		f.do(second, "splitkey", "init", "--dir", name, "--name", name, "--address", ports.Addresses[i],
			"--beacon", "http://"+f.address, "--capacity", "1000", "--label", "provider="+name)
		f.ok(disk.Save(f.path(name, "password"), []byte(stagePassword)))
		f.do(second, "splitkey", "serve", "--dir", name, "tidewell/definition.json")
		f.start(second, name)
	}
	f.guarded(second, "add", "frank/record.json", "grace/record.json")
	f.guarded(second, "move", importedKey, "--to", "alice,erin,frank,grace")
	f.follow(prepareStep)
	f.upgrade("alice", "bob", "carol", "dave")

	line := "splitkey pool migrate --dir tidewell --gone erin,frank,grace --stopped " + importedKey + " --draft opening.json"
	if out, err := f.try(thisRelease, strings.Fields(line)...); err == nil {
		f.Fatalf("it has migrated with no guardian:\n%s", out)
	}
	draft := must(mandatefile.Load(f.path("opening.json")))
	draft.Mandates[0].OpenLane.Halted = nil
	for position := range f.overview().Validators {
		draft.Mandates[0].OpenLane.Halted = append(draft.Mandates[0].OpenLane.Halted, uint32(position))
	}
	f.ok(disk.Save(f.path("opening.json"), draft.Text()))
	f.do(thisRelease, slices.Concat([]string{"splitkey", "pool", "sign", "opening.json", "--yes"}, guardianFlags)...)
	f.pool(thisRelease, "apply", "opening.json")

	halted := f.overview().Epoch
	f.eventually("five epochs have passed", func() bool { return f.overview().Epoch > halted+5 })
	for _, v := range f.overview().Validators {
		if attests := v.LastAttested > halted+2; attests != (v.PublicKey.String() == importedKey) {
			t.Errorf("the halted key %v attests: %v", v.PublicKey, attests)
		}
	}
}
