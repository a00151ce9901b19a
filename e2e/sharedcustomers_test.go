package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

func TestCustomersOutlastASharedStoreAndAreNeverStaleInSilence(t *testing.T) {
	t.Parallel()
	s := startSharedPool(t, 60)
	first, second, third := s.folders[0], s.folders[1], s.folders[2]
	node := s.flags[slices.Index(s.flags, "--beacon")+1]
	list := func(folder string) string {
		output, _ := splitkey(t, "", "pool", "settings", "list", "--dir", folder, "--store", s.server.url, "--beacon", node)
		return output
	}
	do := func(folder string, args ...string) {
		if s.command(folder, args...) != 0 {
			t.Fatalf("pool %v has failed", args)
		}
	}
	sell := func(folder, customer string) {
		file := filepath.Join(t.TempDir(), "sale.csv")
		key := regexp.MustCompile(`0x[0-9a-f]{96}`).FindString(list(folder))
		check(os.WriteFile(file, []byte("pubkey,customer\n"+key+","+customer), 0o600))
		do(folder, "settings", "apply", file, "--yes")
	}

	sell(first, "Acme")
	id := s.definition.ID()
	s.server.sql(fmt.Sprintf(`DROP SCHEMA splitkey_%x CASCADE`, id[:8]))
	s.resume()
	if said := list(third); !strings.Contains(said, "Acme") {
		t.Errorf("beside a new store, a folder with no customers of its own lists:\n%s", said)
	}

	sell(second, "Globex")
	stale := must(folder.Open(t.Context(), first, folder.Access{ReadOnly: true, StoreURL: s.server.url}))
	defer func() { check(stale.Close()) }()
	nextHotKey := manifest.Key{1}
	if _, err := stale.Customers(nextHotKey); !errors.Is(err, folder.ErrForeignCustomers) {
		t.Errorf("under a new hot key, a folder that lacks the later sale reads its customers with %v", err)
	}
	check(os.Rename(filepath.Join(second, folder.CustomersFile), filepath.Join(first, folder.CustomersFile)))
	if _, err := stale.Customers(nextHotKey); err != nil {
		t.Errorf("with the other folder's file: %v", err)
	}
}
