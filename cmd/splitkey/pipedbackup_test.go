package main

import (
	"errors"
	"fmt"
	"os"
	"testing"
)

func TestABackupIsRestoredFromAPipe(t *testing.T) {
	s := newShell(t)
	s.newOperator("a")
	s.ok("backup --dir a copy", "Wrote")
	out, in, err := os.Pipe()
	s.must(err)
	_, err = in.WriteString(s.read("copy")) // which fits into the pipe
	s.must(errors.Join(err, in.Close()))
	s.ok(fmt.Sprintf("restore /dev/fd/%d --dir back", out.Fd()), "Restored")
	s.must(out.Close())
}
