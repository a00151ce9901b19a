package poolcli

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestADraftsFileHasTheTakeoversAndTheRiskedKeys(t *testing.T) {
	options := &poolOptions{draftFile: filepath.Join(t.TempDir(), "draft.json")}
	unsigned := &coordinator.UnsignedError{
		Mandates:  []mandate.Mandate{{Order: mandate.Order{Rule: &mandate.StandingRule{}}}},
		Takeovers: []manifest.Digest{{1}}, Risked: []tbls.PublicKey{{2}},
	}
	said := options.saveIfUnsigned(unsigned)
	draft, err := poollog.LoadMandateFile(options.draftFile)
	if err != nil || !slices.Equal(draft.Takeovers, unsigned.Takeovers) || !slices.Equal(draft.Risked, unsigned.Risked) {
		t.Errorf("the command says %q, and the draft is %+v, %v", said, draft, err)
	}
}
