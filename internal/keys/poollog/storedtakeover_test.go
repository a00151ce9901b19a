package poollog_test

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// The programs of v0.1.0 have written this log. Its first takeover keeps an open resharing, whose dropped sharings follow
// with no new mandate. The next mandate names one from before that takeover.
func TestALogWithTwoTakeoversThatAnEarlierBuildHasWrittenStillFolds(t *testing.T) {
	var entries []poollog.Decided
	for rest := testpool.Must(os.ReadFile("testdata/takeovers-log.cborseq")); len(rest) > 0; {
		entry, after, err := poollog.DecidedFormat.DecodeFirst(rest)
		if err != nil {
			t.Fatal(err)
		}
		entries, rest = append(entries, *entry), after
	}
	state, err := poollog.Fold(testpool.Must(manifest.LoadPoolDefinition("testdata/takeovers-definition.json")), entries)
	if err != nil {
		t.Fatal(err)
	}
	if state.Height != 9 || len(state.Validators) != 2 || state.ChainStart() != state.Pool {
		t.Errorf("it folds to entry %d, with %d validators, in the chain %v", state.Height, len(state.Validators), state.ChainStart())
	}
	for _, v := range state.Validators {
		if len(v.Generations) != 2 {
			t.Errorf("validator %v has %d generations", v.PublicKey, len(v.Generations))
		}
	}
}
