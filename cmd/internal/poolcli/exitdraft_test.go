package poolcli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/keys/mandatefile"
)

func TestApplyExtendsOnlyTheListThatItsDraftNames(t *testing.T) {
	dir := t.TempDir()
	list, link, other := filepath.Join(dir, "exits.json"), filepath.Join(dir, "link"), filepath.Join(dir, "other.json")
	if err := errors.Join(os.WriteFile(list, nil, 0o600), os.WriteFile(other, nil, 0o600), os.Symlink(dir, link)); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]bool{list: true, filepath.Join(link, "exits.json"): true, other: false} {
		cmd := new(cobra.Command)
		options := exitFlags(cmd)
		err := errors.Join(cmd.Flags().Set("save", path), options.takeFromDraft(cmd, &mandatefile.ExitUse{File: list, Extends: true}))
		if err != nil || options.files != (exitFiles{list: path, extends: want}) {
			t.Errorf("--save %s gives %+v and %v", path, options.files, err)
		}
	}
}
