package virtual_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestInAnOutageNoBackupWithAnErasedShareIsReplaced(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 2, slots_per_epoch: 4, slots: 32}", Allow: mayMissDuties}, func(n *virtual.Network) {
		o := n.Operator(1)
		file := filepath.Join(o.Dir, "backup")
		n.RunTo(0.8)
		must(operator.BackUpWhileHealthy(o.Dir, file, passwordOf(o)))
		must(operator.BackUp(o.Dir, file, passwordOf(o)))
		n.Pool.Do(refreshAll)
		n.RunTo(30)
		if _, err := operator.BackUp(o.Dir, file, passwordOf(o)); err == nil || !strings.Contains(err.Error(), "erased shares") {
			n.T.Errorf("the backup says %v", err)
		}
		must(operator.BackUpWhileHealthy(o.Dir, file, passwordOf(o)))
	})
}
