package migration

import (
	"os"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// v0.2.0 refuses a pool.yaml with the key `execution`, and its commands must work until the witnesses have upgraded.
func TestTheUpgradeLeavesThePoolsSettingsAloneUntilTheMigration(t *testing.T) {
	_, steps, _ := strings.Cut(string(testpool.Must(os.ReadFile("../../../docs/pool.md"))), "## Migrate an old pool")
	before, after, _ := strings.Cut(steps, "The pool is migrated.")
	const edit = "`execution: URL`"
	if strings.Contains(before, edit) || !strings.Contains(before, "SPLITKEY_EXECUTION") || !strings.Contains(after, edit) {
		t.Error("the manual must name the execution node by its variable before the migration, and in pool.yaml only afterwards")
	}
}
