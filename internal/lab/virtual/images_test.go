package virtual_test

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func copyOver(n *virtual.Network, to, from string) {
	if err := errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from))); err != nil {
		n.T.Fatal(err)
	}
}

func takeImages(n *virtual.Network, ids ...uint32) (restore func()) {
	var backups []virtual.Backup
	var logs []string
	for i, o := range n.Operators(ids...) {
		backups, logs = append(backups, o.BackUp()), append(logs, n.T.TempDir())
		copyOver(n, logs[i], filepath.Join(o.Dir, operator.PoolsDir))
	}
	return func() {
		for i, o := range n.Operators(ids...) {
			o.RestoreAll(backups[i])
			copyOver(n, filepath.Join(o.Dir, operator.PoolsDir), logs[i])
		}
	}
}
