package slashing

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func TestAStoreThatIsTidiedIsRewrittenByNoCommitAndLosesNothing(t *testing.T) {
	const validators = 5000 // more than one write takes
	fs, rewrites, target := memdisk.New(), 0, duty.Epoch(0)
	s, err := Open(fs, Owner{})
	if err != nil {
		t.Fatal(err)
	}
	fs.SetHook(func(op memdisk.Op) error {
		if op.Kind == memdisk.Rename {
			rewrites++
		}
		return nil
	})
	vote := func() (rewritten int) {
		target++
		for i := range validators {
			s.Raise(tbls.PublicKey{byte(i), byte(i >> 8)}, duty.Watermark{Target: target})
		}
		before := rewrites
		failure := s.Commit()
		stored, err := Read(fs.Durable())
		for _, watermark := range stored {
			if watermark.Target != target {
				t.Fatalf("the disk has %+v after epoch %d", watermark, target)
			}
		}
		if failure != nil || err != nil || len(stored) != validators {
			t.Fatalf("the disk has %d validators: %v, %v", len(stored), failure, err)
		}
		return rewrites - before
	}
	for range 6 {
		if s.Tidy(); vote() > 0 {
			t.Errorf("a commit has rewritten the log in epoch %d", target)
		}
	}
	if rewrites != 2 {
		t.Errorf("it was rewritten %d times", rewrites)
	}
	if vote()+vote()+vote() != 1 {
		t.Error("the log grows without bound once nobody tidies it")
	}
}
