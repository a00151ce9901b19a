package virtual_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// serveAPoolWithAFullLog gives an operator a second pool, whose dropped entries fill a room of 1 MiB.
func serveAPoolWithAFullLog(n *virtual.Network, o *virtual.Operator) {
	o.Configure(func(c *operator.Config) { c.PoolLogMiB = 1 })
	second := must(manifest.LoadPoolDefinition(filepath.Join(n.Pool.Dir, folder.DefinitionFile)))
	second.Name = "second"
	second = must(second.Sign(testpool.HotKey))
	folder, id := filepath.Join(o.Dir, operator.PoolsDir), second.ID()
	overwrite(n, filepath.Join(folder, "second.json"), string(second.Text()))
	overwrite(n, filepath.Join(folder, fmt.Sprintf("%x.dropped", id[:])), strings.Repeat("\x00", 1<<20))
}

func serveAPoolWithUnreadableNotes(n *virtual.Network, o *virtual.Operator) {
	second := must(manifest.LoadPoolDefinition(filepath.Join(n.Pool.Dir, folder.DefinitionFile)))
	second.Name = "second"
	second = must(second.Sign(testpool.HotKey))
	folder, id := filepath.Join(o.Dir, operator.PoolsDir), second.ID()
	overwrite(n, filepath.Join(folder, "second.json"), string(second.Text()))
	if err := os.Mkdir(filepath.Join(folder, fmt.Sprintf("%x.notes", id[:])), 0o700); err != nil {
		n.T.Fatal(err)
	}
}
