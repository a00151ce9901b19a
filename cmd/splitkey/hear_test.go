package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/node/operator"
)

// unheardHotKey replaces a pool's hot key while no operator answers, and returns the file that the command leaves.
func (s *shell) unheardHotKey(pool string) string {
	said := s.fails("pool hot-key --timeout 1ns --dir "+pool+guardianOf(pool), "to any one operator")
	found := regexp.MustCompile(`Send (\S+) to`).FindStringSubmatch(said)
	if found == nil {
		s.FailNow()
	}
	return found[1]
}

func TestARunningOperatorTakesANoticeFromAFile(t *testing.T) {
	s := newShell(t)
	s.runOperators("a")
	operators := append(s.founders()[:3], "a")
	s.formPool("p", operators...)
	s.ok(s.initPool("q"), "")
	earlier := s.unheardHotKey("p")
	file := s.unheardHotKey("p")
	for limit := time.Now().Add(time.Minute); time.Now().Before(limit); time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join("a", operator.StatusFile)); err == nil {
			break
		}
	}

	s.write("torn.json", s.read(file)[:100])
	s.refuses("hear --dir a", []mistake{
		{"torn.json", "torn.json"},
		{"p/definition.json", "is needed here"},
		{s.unheardHotKey("q"), "we do not serve this pool"},
	})
	s.fails("hear --dir f1 "+file, "splitkey run")
	for range 2 {
		s.ok("hear --dir a "+file, "has saved 1 notice")
	}
	s.fails("hear --dir a "+earlier, "a later hot key")
	notes, err := filepath.Glob("a/pools/*.notes")
	if err != nil || len(notes) != 1 {
		t.Errorf("the operator's notes are %v (%v)", notes, err)
	}
}

func TestAStrangerOnAStoppedOperatorsPortIsNotBelieved(t *testing.T) {
	s := newShell(t)
	s.formPool("p", s.founders()[:4]...)
	stranger := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer stranger.Close()
	if err := os.MkdirAll(filepath.Join("f1", operator.RunDir), 0o700); err != nil {
		t.Fatal(err)
	}
	s.write(filepath.Join("f1", operator.StatusFile), `{"url": "`+stranger.URL+`", "token": "old"}`)
	s.fails("hear --dir f1 "+s.unheardHotKey("p"), "splitkey run")
}
