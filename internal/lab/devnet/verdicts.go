package devnet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// Every operator verifies the proof of every key that its pool makes. On a machine of its own that takes it seconds, but
// 600 operators and 40,000 keys take four hours of CPU. So during the set-up of a large run, the operators of one host
// verify each record's proof only once between them. Each still folds every record, and verifies all that follows genesis.

// mostProofs is how many proofs a run's operators verify in all before they share that work: about a minute of CPU.
const mostProofs = 100_000

func (s *setup) sharesVerdicts() bool {
	return s.DKG && s.Plan.Operators*s.Plan.Validators > mostProofs
}

// sharedVerdicts is a folder with an empty file for each proof that holds.
type sharedVerdicts string

// check verifies the proof itself if the folder fails it in any way.
func (dir sharedVerdicts) check(proof logkeeper.Proof, verify func() bool) bool {
	const pause = 50 * time.Millisecond
	if proof.Time != 0 || os.MkdirAll(string(dir), 0o755) != nil {
		return verify()
	}
	verdict := filepath.Join(string(dir), fmt.Sprintf("%x-%x", proof.Lane[:], proof.Word[:]))
	isKnown := func() bool {
		_, err := os.Stat(verdict)
		return err == nil
	}
	for !isKnown() {
		lock, err := disk.Lock(verdict + ".lock")
		if errors.Is(err, disk.ErrLocked) {
			time.Sleep(pause)
			continue
		}
		holds := isKnown() || verify()
		if holds {
			_ = os.WriteFile(verdict, nil, 0o644) // without it, the next operator verifies too
		}
		if err == nil {
			_ = lock.Close()
		}
		return holds
	}
	return true
}
