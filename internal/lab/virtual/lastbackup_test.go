package virtual_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestInAnOutageNoBackupWithAnErasedShareIsReplaced(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 2, slots_per_epoch: 4, slots: 32}", Allow: mayMissDuties}, func(n *virtual.Network) {
		o := n.Operator(1)
		file := filepath.Join(o.Dir, "backup")
		n.RunTo(0.8)
		must(operator.BackUpBeside(o.Dir, file, passwordOf(o), func(cluster.OperatorID) bool { return true }))
		must(operator.BackUp(o.Dir, file, passwordOf(o)))
		n.Pool.Do(refreshAll)
		n.RunTo(30)
		if _, err := operator.BackUp(o.Dir, file, passwordOf(o)); err == nil || !strings.Contains(err.Error(), "erased shares") {
			n.T.Errorf("the backup says %v", err)
		}
		must(operator.BackUpBeside(o.Dir, file, passwordOf(o), func(cluster.OperatorID) bool { return true }))
	})
}

func TestABackupWithErasedSharesIsReplacedOnlyBesideEnoughHolders(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 2, slots_per_epoch: 4, slots: 44}", Allow: mayMissDuties}, func(n *virtual.Network) {
		o := n.Operator(1)
		backUp := func() error {
			_, err := operator.BackUpBeside(o.Dir, filepath.Join(o.Dir, "backup"), passwordOf(o), must(o.Overview(time.Minute)).ShowsSharesAt)
			return err
		}
		n.RunTo(0.8)
		must(0, backUp())
		n.Pool.Do(refreshAll)
		n.RunTo(30)
		killAll(n, 3, 4)
		if n.RunTo(36); backUp() == nil {
			n.T.Error("it was replaced while two members are down")
		}
		must(os.Stat(filepath.Join(o.Dir, "backup.new")))
		startAll(n, 3)
		n.RunTo(42)
		old := must(os.ReadFile(filepath.Join(o.Dir, "backup")))
		must(0, backUp())
		if kept := must(filepath.Glob(filepath.Join(o.Dir, "backup.old-*"))); len(kept) != 1 || string(must(os.ReadFile(kept[0]))) != string(old) {
			n.T.Errorf("the old shares are in %v", kept)
		}
	})
}

func TestALeaversBackupDoesNotWaitForTheNewMembers(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 5, validators: 2, slots_per_epoch: 4, slots: 44}", Committee: []uint32{1, 2, 3, 4}}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(4)
		path := filepath.Join(o.Dir, "backup")
		n.RunTo(0.8)
		must(operator.BackUp(o.Dir, path, passwordOf(o)))
		old := must(os.ReadFile(path))
		n.Pool.Do(replaceFourWithFive)
		n.RunTo(42)
		if _, err := operator.BackUpBeside(o.Dir, path, passwordOf(o), must(o.Overview(time.Minute)).ShowsSharesAt); err != nil {
			n.T.Error(err)
		}
		if kept := must(filepath.Glob(path + ".old-*")); len(kept) != 1 || string(must(os.ReadFile(kept[0]))) != string(old) {
			n.T.Errorf("the old shares are in %v", kept)
		}
	})
}

func TestABackupTakesNoDamagedDefinition(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 1, slots: 4}"}, func(n *virtual.Network) {
		o, folder := n.Operator(1), n.T.TempDir()
		n.RunTo(0.8)
		must(operator.BackUp(o.Dir, filepath.Join(folder, "usual"), passwordOf(o)))
		must(0, os.Truncate(must(filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, "*.json")))[0], 1000))
		for name, want := range map[string]int{"usual": 1, "new": 0} {
			r := operator.Restoration{Dir: filepath.Join(folder, name+"-restored"), Backup: filepath.Join(folder, name), Password: passwordOf(o)}
			damage := must(operator.BackUp(o.Dir, r.Backup, r.Password)).Damage
			must(r.Restore())
			served := must(filepath.Glob(filepath.Join(r.Dir, operator.PoolsDir, "*.json")))
			if len(damage) != 1 || len(served) != want || len(operator.DamagedPoolFiles(r.Dir)) > 0 {
				n.T.Errorf("the %s backup says %v, and restores %v", name, damage, served)
			}
		}
	})
}

func TestABackupHasTheDefinitionOfEachSharesPool(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 1, slots: 4}"}, func(n *virtual.Network) {
		o, folder := n.Operator(1), n.T.TempDir()
		expect := func(backup string, warnings, definitions int) {
			r := operator.Restoration{Dir: n.T.TempDir(), Backup: filepath.Join(folder, backup), Password: passwordOf(o)}
			damage := must(operator.BackUp(o.Dir, r.Backup, r.Password)).Damage
			must(r.Restore())
			if stopped := must(filepath.Glob(filepath.Join(r.Dir, operator.PoolsDir, "*.stopped"))); len(damage) != warnings || len(stopped) != definitions {
				n.T.Errorf("the %s backup says %v, and restores %v", backup, damage, stopped)
			}
		}
		n.RunTo(0.8)
		stopServingPools(n, o)
		expect("usual", 0, 1)
		must(0, os.Remove(must(filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, "*.stopped")))[0]))
		expect("usual", 1, 1)
		expect("new", 1, 0)
	})
}
