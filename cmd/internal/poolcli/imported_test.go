package poolcli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/pool/report"
)

// A member that has a later certificate begins no check for the first shares.
func TestAnImportThatOnlyCertifiesAgainPromisesNoCheck(t *testing.T) {
	for _, outcome := range []*report.Outcome{{Done: 1, Recertified: 1}, {Done: 2, Recertified: 1, Unchanged: 1}} {
		var said strings.Builder
		cmd := new(cobra.Command)
		cmd.SetOut(&said)
		sayImported(cmd, "some validators", outcome)
		text := said.String() + outcome.String()
		if strings.Contains(text, "unless the doppelganger check") || !strings.Contains(text, "MAY GET NO doppelganger check") {
			t.Errorf("the command says:\n%s", text)
		}
	}
}
