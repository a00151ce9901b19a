package migrate

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func scryptModules(n, r, p int) string {
	zeros := strings.Repeat("00", 32)
	return fmt.Sprintf(`"crypto":{"kdf":{"function":"scrypt","params":{"dklen":32,"n":%d,"r":%d,"p":%d}},
		"checksum":{"function":"sha256","message":%q},"cipher":{"function":"aes-128-ctr","params":{"iv":%q},"message":%[4]q}}`,
		n, r, p, zeros, zeros[32:])
}

func TestNoKeystoreTakesMuchMoreMemoryThanItsTable(t *testing.T) {
	for params, fits := range map[[3]int]bool{{1 << 21, 8, 1}: true, {1 << 18, 1, 8}: true, {2, 1 << 22, 1}: false, {2, 1, 1 << 23}: false} {
		_, err := parseKeystore([]byte(`{"version":4,` + scryptModules(params[0], params[1], params[2]) + "}"))
		if (err == nil) != fits {
			t.Errorf("n, r and p of %v: %v", params, err)
		}
	}
}

func TestLighthousesKeyCacheIsNoKeystore(t *testing.T) {
	dir := t.TempDir()
	for name, field := range map[string]string{"voting-keystore.json": `"version":4`, "validator_key_cache.json": `"uuids":[]`} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("{"+field+","+scryptModules(4, 1, 1)+"}"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if found, err := keystoresAt(dir, nil); err != nil || len(found) != 1 || filepath.Base(found[0].Path) != "voting-keystore.json" {
		t.Errorf("found %d keystores: %v", len(found), err)
	}
}
