package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/interop"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// twoPools forms the pools p and q, which have no operator in common, so that no member could refuse a second import.
// It writes a keystore in the folder keys, and returns its key.
func (s *shell) twoPools() tbls.PublicKey {
	s.runOperators("a", "b", "c", "d", "e", "f", "g", "h")
	s.formPool("p", "a", "b", "c", "d")
	s.formPool("q", "e", "f", "g", "h")
	key, err := tbls.GenerateKey(rand.Reader)
	s.must(err)
	keystore, err := interop.KeystoreOf(key, "the keystore's")
	s.must(err)
	s.must(os.Mkdir("keys", 0o700))
	s.must(manifest.Save("keys/keystore.json", keystore))
	s.write("keystore-password", "the keystore's")
	return key.PublicKey()
}

func keystoreIn(pool string) string {
	return " keys/keystore.json --keystore-password-file keystore-password --dir " + pool + guardianOf(pool)
}

func TestOneKeystoreIsNotImportedIntoTwoPools(t *testing.T) {
	tier.Slow(t)
	tier.RealTime(t)
	s := newShell(t)
	s.twoPools()
	s.ok("pool import --no-history"+keystoreIn("p"), "Imported 1 validator")
	if files, err := os.ReadDir("keys"); err != nil || len(files) != 1 {
		t.Fatalf("the keystore's folder has %v: %v", files, err)
	}
	s.fails("pool import --no-history"+keystoreIn("q"), "another pool has claimed it")
	s.ok("pool import --no-history"+keystoreIn("p"), "")
}

// The flag's file is as v0.3.1 takes it.
func TestRiskSlashingGivesNoKeyASecondCommittee(t *testing.T) {
	tier.Slow(t)
	tier.RealTime(t)
	s := newShell(t)
	s.write("stuck", fmt.Sprintln(s.twoPools()))
	s.ok("pool import --no-history --risk-slashing stuck"+keystoreIn("p"), "Imported 1 validator")
	s.fails("pool import --no-history --risk-slashing stuck"+keystoreIn("q"), "another pool has claimed it")
	s.script("pool status --dir q", "validators.#=0")
	s.ok("pool stop --yes --export stopped.json"+keystoreIn("p"), "Released 1 claim")
}

// A key that the earlier release has imported has no claim.
func TestTheNoteOfAnEarlierImportKeepsAKeyOutOfASecondPool(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	key := s.twoPools()
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("HOME", t.TempDir())
	settings, err := os.UserConfigDir()
	s.must(err)
	definition, err := manifest.LoadPoolDefinition(filepath.Join("p", folder.DefinitionFile))
	s.must(err)
	pool := definition.ID()
	for _, dir := range []string{"keys", filepath.Join(settings, "splitkey")} {
		note := filepath.Join(dir, fmt.Sprintf(".splitkey-import-%x.%x", key[:12], pool[:12]))
		s.must(os.MkdirAll(dir, 0o700))
		s.write(note, "")
		s.fails("pool import --no-history"+keystoreIn("q"), "was given to another pool")
		s.ok("pool import --no-history"+keystoreIn("p"), "")
		s.must(os.Remove(note))
	}
}

func TestAStopReleasesAKeyForAnotherPool(t *testing.T) {
	tier.Slow(t)
	tier.RealTime(t)
	s := newShell(t)
	key := s.twoPools()
	s.ok("pool import --no-history"+keystoreIn("p"), "Imported 1 validator")
	s.ok("pool stop --yes --export stopped.json"+keystoreIn("p"), "Released 1 claim")

	// The second import ends after its mandate and its claim, since the node takes no third transaction.
	var sent atomic.Int32
	node := s.proxy(func(w http.ResponseWriter, r *http.Request) (answered bool) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if answered = bytes.Contains(body, []byte("eth_sendRawTransaction")) && sent.Add(1) > 2; answered {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return answered
	})
	s.fails("pool import --history stopped.json --execution "+node+keystoreIn("q"), "cannot send the switches")
	said := s.run("pool stop --yes --export unused.json"+keystoreIn("q"), "This pool never signed for", false)
	if _, err := os.Stat("unused.json"); err == nil || !strings.Contains(said, "Released 1 claim") || strings.Contains(said, "Stopped") {
		t.Errorf("the stop of an unused claim has written a history (%v), or says: %s", err, said)
	}
	s.stopsAgainLate(key)
}

// stopsAgainLate runs p's stop once more, when the key's claim is free, and others may have signed since.
func (s *shell) stopsAgainLate(key tbls.PublicKey) {
	definition, err := manifest.LoadPoolDefinition(filepath.Join("p", folder.DefinitionFile))
	s.must(err)
	said := s.run("pool stop --yes --export late.json"+keystoreIn("p"), "Stopped 1 validator", false)
	first, err := cli.ReadHistory("stopped.json", definition.Network)
	s.must(err)
	late, err := cli.ReadHistory("late.json", definition.Network)
	s.must(err)
	const waitsForFinality = 6 // epochs, at the least, that q's commands have taken
	if late[key].Target < first[key].Target+waitsForFinality || strings.Contains(said, "start that client") {
		s.Errorf("a stop at %+v is exported much later as %+v, and says: %s", first[key], late[key], said)
	}

	s.write(fmt.Sprintf("keys/.splitkey-import-%x.%x", key[:12], "another pool"), "")
	s.fails("pool stop --yes --export noted.json"+keystoreIn("p"), "another pool has one of these keys")
	if _, err := os.Stat("noted.json"); err == nil {
		s.Error("a key that another pool has noted has got a history")
	}
}

func TestAStopKeepsTheDefinitionOfAnEarlierPoolOfThatName(t *testing.T) {
	s := newShell(t)
	for _, pool := range []string{"p", "q"} {
		s.ok(s.initPool(pool), "")
		s.ok("serve --dir f1 "+pool+"/definition.json", "now serves")
		s.ok("serve --dir f1 --stop tidewell", "now refused")
	}
	files, err := filepath.Glob("f1/pools/*.json.stopped")
	if err != nil || len(files) != 2 || s.read(files[0]) == s.read(files[1]) {
		t.Errorf("the stopped pools are %v: %v", files, err)
	}
}
