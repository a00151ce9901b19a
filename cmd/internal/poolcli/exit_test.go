package poolcli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/pool/deposits"
)

func TestSavedExitsReplaceNoFileThatHasAppearedMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "exits.json")
	if err := saveNew(path, make([]deposits.Exit, 1)); err != nil {
		t.Fatal(err)
	}
	first, _ := os.ReadFile(path)
	err := saveNew(path, make([]deposits.Exit, 2))
	if now, _ := os.ReadFile(path); err == nil || string(now) != string(first) {
		t.Errorf("the first exits are lost, and the error is %v", err)
	}
}
