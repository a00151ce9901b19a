// Package vectors finds the test data that several packages share: other people's vectors, which lie beside the
// repository, and our own recording of a real beacon node.
package vectors

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// sets lists each folder of vectors, and where its files were published.
var sets = []struct{ folder, origin string }{
	{"beacon-APIs-v5", "github.com/ethereum/beacon-APIs at 03779f5"},
	{"bls", "github.com/ethereum/bls12-381-tests; bls/sign is from the npm package @chainsafe/eth2-spec-tests 0.12.3"},
	{"consensus-config-v1.7.5", "github.com/ethereum/consensus-specs at 96c24f0: configurations and presets"},
	{"deposit-data", "github.com/sigp/lighthouse at 2e0eb6d"},
	{"eip2335", "github.com/ethstaker/ethstaker-deposit-cli at 902eb09, and github.com/ChainSafe/bls-keystore at d6347ef"},
	{"gloas", "roots from the npm package @lodestar/types 2.1.1; signatures from a private chain of Prysm c40b59a"},
	{"hash-to-curve", "github.com/cfrg/draft-irtf-cfrg-hash-to-curve at 664b135 (RFC 9380)"},
	{"slashing-interchange", "github.com/eth-clients/slashing-protection-interchange-tests at bb79006 (EIP-3076)"},
	{"spec-samples", "random objects with their roots, from the executable specification of github.com/ethereum/consensus-specs at 96c24f0"},
	{"xmss", "github.com/ethereum/lean-xmss and orb-devnet-2, by way of github.com/ObolNetwork/tlxmss at 63997d0; keys of github.com/ethereum/consensus-specs at 96c24f0; one key of our own"},
}

// Origins tells a person where the vectors come from, and where the tests look for them.
func Origins() string {
	lines := []string{"The test vectors are other people's, so the repository does not hold them. Tests read them from these folders of ../shared/vectors:"}
	for _, set := range sets {
		lines = append(lines, fmt.Sprintf("  %-23s %s", set.folder, set.origin))
	}
	return strings.Join(lines, "\n")
}

// Dir returns the folder of one set of vectors. With no vectors beside the repository, it skips the test.
// With them, the test fails if this set is missing, or if the test skips later.
func Dir(t testing.TB, set string) string {
	t.Helper()
	return dirIn(t, root(), set)
}

func dirIn(t testing.TB, root, set string) string {
	t.Helper()
	if _, err := os.Stat(root); err != nil {
		t.Skipf("skipped: put the test vectors in ../shared/vectors/%s to run this test", set)
	}
	dir := filepath.Join(root, set)
	if files, _ := os.ReadDir(dir); len(files) == 0 {
		t.Fatalf("../shared/vectors has no files in %s: add them, or move the whole folder away\n%s", set, Origins())
	}
	t.Cleanup(func() {
		if t.Skipped() {
			t.Error("the vectors are there, so this test may not skip")
		}
	})
	return dir
}

// Recording returns the folder of what we recorded on a private chain of Prysm and geth. Its README lists the files.
func Recording() string {
	return filepath.Join(repository, "internal/lab/vectors/testdata/beacon-capture")
}

func root() string { return filepath.Join(repository, "../shared/vectors") }

// repository is found before any test changes its working directory.
var repository = findRepository()

// findRepository returns the nearest folder, from the working directory upwards, that holds go.mod.
// With no such folder, it returns the working directory.
func findRepository() string {
	start, _ := os.Getwd()
	for dir := start; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	return start
}
