package virtual_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

func TestAnIzarKeyCountsAsBackedUpOnlyWithThreeBackupsOfIt(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(20, 64), func(n *virtual.Network) {
		backUp := func(ids ...uint32) {
			for _, o := range n.Operators(ids...) {
				must(operator.BackUp(o.Dir, filepath.Join(n.T.TempDir(), "backup"), passwordOf(o)))
			}
		}
		expect := func(want ...cluster.OperatorID) {
			n.T.Helper()
			if got := must(readStakes(n)).Forecast(0).Validators[0].Unbacked; !slices.Equal(got, want) {
				n.T.Errorf("%v lack a backup, want %v", got, want)
			}
		}
		n.RunTo(1)
		backUp(1, 2, 3, 4)
		n.Pool.Do(makeIzarKeys(64, time.Minute, n.Pool.Keys()...))
		registerIzarKey(n, 0, must(readStakes(n)).Stakes[0].Credentials.Address())
		runEpochs(n, 1)
		expect(1, 2, 3, 4)
		backUp(1, 2)
		expect(3, 4)
		backUp(3)
		expect()
		importNew(n, 1) // the vaults change, and their backups keep the key
		expect()
	})
}

func TestABackupFromBeforeAResharingDoesNotCountForAnIzarKey(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(30, 64), func(n *virtual.Network) {
		backUpAndExpect := func(ids []uint32, want ...cluster.OperatorID) {
			for _, id := range ids {
				must(operator.BackUp(n.Operator(id).Dir, filepath.Join(n.T.TempDir(), "backup"), passwordOf(n.Operator(id))))
			}
			if got := must(readStakes(n)).Forecast(0).Validators[0].Unbacked; !slices.Equal(got, want) {
				n.T.Errorf("after the backups of %v, %v lack one, want %v", ids, got, want)
			}
		}
		n.RunTo(1)
		n.Pool.Do(makeIzarKeys(128, time.Minute, n.Pool.Keys()...))
		registerIzarKey(n, 0, must(readStakes(n)).Stakes[0].Credentials.Address())
		runEpochs(n, 1)
		backUpAndExpect([]uint32{1, 2, 3, 4})
		refreshFirstKey(n)
		backUpAndExpect([]uint32{1}, 2, 3, 4)
		runEpochs(n, 5) // the old shares are erased
		backUpAndExpect([]uint32{2, 3})
	})
}

func TestQueuedRegistrationsForbidAStopAndATargetsExit(t *testing.T) {
	t.Parallel()
	options := beforeIzar(40, 64)
	options.Scenario = strings.Replace(options.Scenario, "heze_epoch: 0", "heze_epoch: 30", 1)
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		source := n.Pool.Keys()[0]
		secrets, keys := importNew(n, 1)
		n.Pool.Do(makeIzarKeys(128, time.Minute, keys[0]))
		n.RunTo(36.7)
		registerIzarKey(n, 1, chain.BareKeysAddress)
		sender := must(readStakes(n)).Stakes[0].Credentials.Address()
		runEpochs(n, 1)
		n.Ledger.SubmitFrom(sender, request.ConsolidateAtIzar(request.Name(source), request.Name(keys[0])))
		runEpochs(n, 1)
		if _, err := n.Pool.Try(stopImported(secrets)); !strings.Contains(fmt.Sprint(err), "only its leanXMSS key signs") {
			n.T.Errorf("the stop gave %v", err)
		}
		pool, _ := n.Pool.Onlooker()
		defer func() { _ = pool.Close() }()
		err := pool.CheckExits(n.T.Context(), keys)
		if _, isNeeded := errors.AsType[*requests.HinderedError](err); !isNeeded {
			n.T.Errorf("the target's exit gave %v", err)
		}
	})
}
