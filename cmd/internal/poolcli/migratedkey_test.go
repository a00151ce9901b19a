package poolcli

import (
	"context"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestAMigrationThatMadeNoHotKeyReportsNone(t *testing.T) {
	pool := testpool.Must(coordinator.Open(released.Unpack(t, "943b0e31").Path("pool"), released.Password))
	defer func() { _ = pool.Close() }()
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that it calls nobody
	var said strings.Builder
	cmd := new(cobra.Command)
	cmd.SetContext(ctx)
	cmd.SetOut(&said)
	if err := (openPool{Pool: pool, cmd: cmd}).sayMigrated(ctx, nil); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(said.String(), "replaces the hot key") {
		t.Errorf("the folder has its old key, but the report says that it is replaced:\n%s", &said)
	}
}
