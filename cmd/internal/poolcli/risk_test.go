package poolcli

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestTheFileForOverrulingAHistoryHasTheRefusedKeys(t *testing.T) {
	options := &poolOptions{dir: t.TempDir()}
	if err := os.Mkdir(options.path("mandates"), 0o700); err != nil {
		t.Fatal(err)
	}
	said := options.saveIfUnproved(&coordinator.UnprovedHistoryError{Keys: []tbls.PublicKey{{2}}}, []tbls.PublicKey{{1}})
	_, path, _ := strings.Cut(said.Error(), "--overrule-history ")
	if keys, err := loadKeys("overrule-history", path); err != nil || !slices.Equal(keys, []tbls.PublicKey{{1}, {2}}) {
		t.Errorf("the command says %q, and the file has %v, %v", said, keys, err)
	}
}
