// Package vectors finds the third-party test data that lies beside the repository.
package vectors

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// sets lists each folder of vectors, and where its files were published.
var sets = []struct{ folder, origin string }{
	{"beacon-APIs", "github.com/ethereum/beacon-APIs at 7a58b5a"},
	{"beacon-capture", "not published: requests and answers recorded on a private chain of Prysm v7.1.6"},
	{"bls", "github.com/ethereum/bls12-381-tests; bls/sign is from the npm package @chainsafe/eth2-spec-tests 0.12.3"},
	{"consensus-config", "github.com/ethereum/consensus-specs at a08d8a6: configurations and presets"},
	{"deposit-data", "github.com/sigp/lighthouse at 2e0eb6d"},
	{"eip2335", "github.com/ethstaker/ethstaker-deposit-cli at 902eb09, and github.com/ChainSafe/bls-keystore at d6347ef"},
	{"hash-to-curve", "github.com/cfrg/draft-irtf-cfrg-hash-to-curve at 664b135 (RFC 9380)"},
	{"slashing-interchange", "github.com/eth-clients/slashing-protection-interchange-tests at bb79006 (EIP-3076)"},
}

// Origins tells a person where the vectors come from, and where the tests look for them.
func Origins() string {
	lines := []string{"The test vectors are other people's, so the repository does not hold them. Tests read them from these folders of ../shared/vectors:"}
	for _, set := range sets {
		lines = append(lines, fmt.Sprintf("  %-21s %s", set.folder, set.origin))
	}
	return strings.Join(lines, "\n")
}

// Dir returns the folder of one set of vectors, and skips the test where it is absent.
func Dir(t testing.TB, set string) string {
	t.Helper()
	_, self, _, _ := runtime.Caller(0)
	dir := filepath.Join(filepath.Dir(self), "../../../../shared/vectors", set)
	if _, err := os.Stat(dir); err != nil {
		t.Skipf("skipped: put the test vectors in ../shared/vectors/%s to run this test", set)
	}
	return dir
}
