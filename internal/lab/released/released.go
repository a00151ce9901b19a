// Package released holds a pool and its operators' folders as the programs of each earlier release left them.
// testdata/make.sh made them, and says what happened in them.
package released

import (
	"archive/zip"
	"bytes"
	"embed"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/lab/chain"
)

// Commits name the releases whose pools had witnesses, the earliest first.
var Commits = []string{"c99aaf23", "943b0e31"}

// Third is the first release whose pools have a lane.
const Third = "9dc43b6c"

// Fourth and Fifth are v0.3.1 and v0.4.0, the releases whose operators work beside ours.
const Fourth, Fifth = "3fefb753", "271d28d6"

// WithALane name the pools that Third, Fourth and Fifth have made, and those that the first two have migrated.
var WithALane = []string{Third, "943b0e31+" + Third, Fourth, "943b0e31+" + Fourth, Fifth}

// Operators name the operators' folders. Dave has been replaced, and has erased his shares.
var Operators = []string{"alice", "bob", "carol", "dave", "erin"}

// The passwords of the operators and the pool, and of the guardian.
var (
	Password         = vault.PasswordOf("not for real stake, only for tests")
	GuardianPassword = vault.PasswordOf("nor is this guardian for real stake")
)

//go:embed testdata/*.zip
var archives embed.FS

// Fixture is a copy of one release's folders, which a test may change.
type Fixture struct {
	Dir        string    // it has the operators' folders, pool/, guardian/, and the imported key's files in owner/
	ChainStart time.Time // when the chain began: that of `devnet chain`, with its defaults
	// Seen is what the chain showed once every operator had stopped.
	Seen chain.Overview
}

// Unpack copies a release's folders.
func Unpack(t testing.TB, commit string) Fixture {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatalf("the folders of %s: %v", commit, err)
		}
	}
	packed, err := archives.ReadFile("testdata/" + commit + ".zip")
	must(err)
	files, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	must(err)
	f := Fixture{Dir: filepath.Join(t.TempDir(), commit)}
	must(os.CopyFS(f.Dir, files))
	must(filepath.WalkDir(f.Dir, func(path string, _ fs.DirEntry, _ error) error {
		return os.Chmod(path, 0o700) // a vault that others can read is refused
	}))
	var start struct {
		UnixMS int64 `json:"start_ms"`
	}
	for name, into := range map[string]any{"seen/start.json": &start, "seen/validators.json": &f.Seen} {
		text, err := fs.ReadFile(files, name)
		must(err)
		must(json.Unmarshal(text, into))
	}
	f.ChainStart = time.UnixMilli(start.UnixMS)
	return f
}

// Path returns that of a file or folder of the fixture.
func (f Fixture) Path(names ...string) string {
	return filepath.Join(f.Dir, filepath.Join(names...))
}

// HistoryFile is what the release's `splitkey slashing export` wrote for a member, after its stop.
func (f Fixture) HistoryFile(operator string) string { return f.Path("seen", operator+".history.json") }
