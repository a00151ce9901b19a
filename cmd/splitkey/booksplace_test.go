package main

import (
	"os"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAnotherHistoryFileLeavesTheBooksWhereTheReportLooks(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.runOperators("a", "b", "c", "d")
	s.formPool("p", "a", "b", "c", "d")
	s.ok("pool plan --dir p --validators 1", "")
	s.ok("pool create --dir p"+guardianOf("p"), "")
	s.must(os.MkdirAll("earlier/accounts", 0o700))
	const serve = "pool serve --dir p --listen 127.0.0.1:0 --history "
	s.start(serve+"earlier/history.json", "").await("The accounts are in earlier/accounts")

	s.start(serve+"history.json", "")
	for {
		if _, err := os.Stat("accounts"); err == nil {
			t.Fatal("new books were begun beside the history")
		}
		if _, err := os.Stat("p/accounts"); err == nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}
