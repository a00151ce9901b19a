package virtual_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

func TestAWrittenRegistrationForbidsAStopAndALateOneIsReported(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(20, 96), func(n *virtual.Network) {
		n.RunTo(0.7)
		secrets, keys := importNew(n, 1)
		n.Pool.Do(makeIzarKeys(64, time.Minute, keys...))
		n.RunTo(36.7)
		stakes := must(readStakes(n))
		all := must(stakes.Register(stakes.Plan(requests.LeastCap), ledger.ChainID, requests.Timing{}))
		written := must(requests.Write(n.Pool.Dir, "izar", ledger.ChainID, all))
		if _, err := n.Pool.Try(stopImported(secrets)); !strings.Contains(fmt.Sprint(err), written.Dir) {
			n.T.Fatalf("beside a written registration, the stop gave %v", err)
		}
		must(0, os.RemoveAll(written.Dir))
		n.Pool.Do(stopImported(secrets))
		expectPoolsCases(n, "izar_stranded", 0)
		registerIzarKey(n, 1, chain.BareKeysAddress)
		runEpochs(n, 1)
		if fates := must(readStakes(n)).Forecast(0).Fates; fates[requests.Stranded] != 1 {
			n.T.Errorf("the fates are %v", fates)
		}
		expectPoolsCases(n, "izar_stranded", 1)
		n.RunTo(88)
		expectPoolsCases(n, "izar_stranded", 1)
	})
}

func TestIzarKeysWithNoTableDoNotCross(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(14, 40), func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(makeIzarKeys(32, time.Minute, n.Pool.Keys()...))
		registerIzarKey(n, 0, must(readStakes(n)).Stakes[0].Credentials.Address())
		runEpochs(n, 4)
		expect := func(want requests.Fate) {
			if got := must(readStakes(n)).Forecast(0).Validators[0].Fate; got != want {
				n.T.Errorf("its fate is %s, want %s", got, want)
			}
		}
		expect(requests.Crosses)
		key := must(izarkeys.Load(n.Pool.Dir))[0]
		for _, o := range n.Operators(1, 2, 3, 4) {
			must(0, os.Remove(key.TablePath(o.Dir)))
		}
		expect(requests.KeyUnseen)
		must(0, os.Remove(key.TablePath(n.Pool.Dir)))
		expect(requests.KeyLost)
		must(0, os.RemoveAll(filepath.Join(n.Pool.Dir, izarkey.Dir)))
		if !must(readStakes(n)).Stakes[0].XMSSBegun {
			n.T.Error("a folder with no certificate does not learn that the members have a key")
		}
	})
}

func TestIzarKeysThatWouldEndBeforeTheForkAreNotMade(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(14, 8), func(n *virtual.Network) {
		n.RunTo(1)
		_, err := n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.MakeIzarKeys(ctx, n.Pool.Keys(), coordinator.CeremonyOptions{Leaves: 32, Width: 2})
		})
		if !strings.Contains(fmt.Sprint(err), "the keys would run out") {
			n.T.Errorf("a key of eight epochs gave %v", err)
		}
		n.Pool.Do(makeIzarKeys(32, time.Minute, n.Pool.Keys()...))
	})
}

func TestALeaverThatKeepsItsIzarKeyIsNotCalledErased(t *testing.T) {
	t.Parallel()
	options := izarSeats("slots: 96, proposal_share: 0")
	options.Allow = mayMissDuties
	virtual.Run(t, options, func(n *virtual.Network) {
		obstacle := filepath.Join(n.Operator(5).Dir, izarkey.Dir)
		must(0, os.WriteFile(obstacle, nil, 0o600))
		n.RunTo(1)
		n.Operator(4).Kill()
		_, _ = n.Pool.Try(replaceFourWithFive) // it fails, since the newcomer lacks its table
		n.Operator(4).Start()
		runEpochs(n, 6)
		expectPoolsCases(n, "unerased", 1)
		must(0, os.Remove(obstacle))
		runEpochs(n, 6)
		expectPoolsCases(n, "unerased", 0)
	})
}

func TestAFolderWithNoCertificateKnowsWhenAnIzarKeyEnds(t *testing.T) {
	t.Parallel()
	options := beforeIzar(14, 96)
	options.Allow = mayMissDuties
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(makeIzarKeys(32, time.Minute, n.Pool.Keys()...))
		made := must(readStakes(n)).Stakes[0]
		registerIzarKey(n, 0, made.Credentials.Address())
		n.RunTo(88)
		copied := n.Pool.Copy()
		must(0, os.RemoveAll(filepath.Join(copied.Dir, izarkey.Dir)))
		n.Pool, copied = copied, n.Pool
		defer func() { n.Pool = copied }()
		expectPoolsCases(n, "izar_key_spent", 1)
		must(n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			must(0, p.ReadLog(ctx))
			if end := must(p.ConfirmedStaking(ctx))[0].XMSSEnd; end != made.XMSSEnd || end == 0 {
				n.T.Errorf("the key ends in epoch %d, want %d", end, made.XMSSEnd)
			}
			return new(report.Outcome), nil
		}))
	})
}

func TestAnExitOfAllLeavesNoStoppedSourceWithoutItsTarget(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(30, 96), func(n *virtual.Network) {
		n.RunTo(0.7)
		target := must(readStakes(n)).Stakes[0]
		secrets, keys := importNew(n, 1)
		n.Pool.Do(makeIzarKeys(128, time.Minute, target.Key))
		registerIzarKey(n, 0, target.Credentials.Address())
		n.Ledger.SubmitFrom(chain.BareKeysAddress, request.ConsolidateAtIzar(request.Name(keys[0]), target.Name))
		n.RunTo(max(n.Now(), 36.7))
		n.Pool.Do(stopImported(secrets))
		_, err := n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return new(report.Outcome), p.CheckExits(ctx, nil)
		})
		if !strings.Contains(fmt.Sprint(err), "would be exited instead") {
			n.T.Error(err)
		}
	})
}

func TestOnlyTheTargetOfAStoppedSourceIsKeptFromAnExitOfAll(t *testing.T) {
	t.Parallel()
	options := beforeIzar(30, 96)
	options.Scenario = strings.Replace(options.Scenario, "validators: 1", "validators: 2", 1)
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		target := must(readStakes(n)).Stakes[0]
		secrets, keys := importNew(n, 1)
		n.Pool.Do(makeIzarKeys(128, time.Minute, target.Key))
		registerIzarKey(n, 0, target.Credentials.Address())
		n.Ledger.SubmitFrom(chain.BareKeysAddress, request.ConsolidateAtIzar(request.Name(keys[0]), target.Name))
		n.RunTo(max(n.Now(), 36.7))
		n.Pool.Do(stopImported(secrets))
		_, err := n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return new(report.Outcome), p.CheckExits(ctx, nil)
		})
		if needed, is := errors.AsType[*requests.HinderedError](err); !is || len(needed.Keys) != 1 || needed.Keys[0] != target.Key {
			n.T.Errorf("got %v, want only the target named", err)
		}
	})
}

func TestATargetIsNotExitedWithoutItsSources(t *testing.T) {
	t.Parallel()
	options := beforeIzar(14, 40)
	options.Scenario = strings.Replace(options.Scenario, "validators: 1", "validators: 2", 1)
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		stakes := must(readStakes(n)).Stakes
		target, source := stakes[0], stakes[1]
		n.Pool.Do(makeIzarKeys(32, time.Minute, target.Key))
		registerIzarKey(n, 0, target.Credentials.Address())
		n.Ledger.SubmitFrom(target.Credentials.Address(), request.ConsolidateAtIzar(source.Name, target.Name))
		runEpochs(n, 1)
		for _, ending := range [][]tbls.PublicKey{{target.Key}, {source.Key}, {target.Key, source.Key}} {
			_, err := n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				return new(report.Outcome), p.CheckExits(ctx, ending)
			})
			if isRefused := strings.Contains(fmt.Sprint(err), "would be exited instead"); isRefused == slices.Contains(ending, source.Key) {
				n.T.Errorf("the exit of %v gave %v", ending, err)
			}
		}
	})
}
