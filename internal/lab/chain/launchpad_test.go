package chain

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func TestTheLaunchpadsOwnDeposits(t *testing.T) {
	holesky := duty.Version{1, 1, 0x70, 0}
	files := ok(filepath.Glob(filepath.Join(vectors.Dir(t, "deposit-data"), "holesky*", "*.json")))
	if len(files) == 0 {
		t.Fatal("no vectors")
	}
	for _, file := range files {
		var deposits []Deposit
		if err := json.Unmarshal(ok(os.ReadFile(file)), &deposits); err != nil {
			t.Fatal(err)
		}
		d := deposits[0]
		if _, err := d.check(holesky); err != nil {
			t.Errorf("%s: %v", file, err)
		}
		if _, err := d.check(ethspec.GenesisVersion); err == nil {
			t.Errorf("%s passed on another network", file)
		}
		d.Gwei++
		if _, err := d.check(holesky); err == nil {
			t.Errorf("%s passed with another amount", file)
		}
	}
}

func depositOf(key *tbls.SecretKey, version duty.Version) Deposit {
	public, credentials := key.PublicKey(), duty.Root{1}
	data := &phase0.DepositData{PublicKey: phase0.BLSPubKey(public), WithdrawalCredentials: credentials[:], Amount: stakeGwei}
	message := &phase0.DepositMessage{PublicKey: data.PublicKey, WithdrawalCredentials: credentials[:], Amount: stakeGwei}
	root := ethspec.SigningRoot(ethspec.Deposit, version, duty.Root{}, ethspec.RootOf(message))
	data.Signature = phase0.BLSSignature(key.Sign(tbls.Hash(root[:])))
	return Deposit{public.String()[2:], credentials.String()[2:], stakeGwei, fmt.Sprintf("%x", data.Signature[:]), ethspec.RootOf(data).String()[2:]}
}

func TestAValidatorComesAndGoes(t *testing.T) {
	tier.RealTime(t)
	b := newTestbed(t, "validators: 1, operators: 4, committee_sizes: {4: 1}, slots: 100000, slots_per_epoch: 1, slot_ms: 200, deadline_ms: 200").startNow(t)
	ctx, node, key := t.Context(), b.node(0), ok(tbls.GenerateKey(rand.Reader))
	chain := ok(node.Chain(ctx))
	exit := func(epoch duty.Epoch, root duty.Root) error {
		return node.SubmitExit(ctx, epoch, 1, key.Sign(tbls.Hash(root[:])))
	}
	await := func(want beacon.ValidatorStatus) {
		for end := time.Now().Add(time.Minute); ok(node.Validators(ctx, []tbls.PublicKey{key.PublicKey()}))[key.PublicKey()].Status != want; {
			if time.Sleep(10 * time.Millisecond); time.Now().After(end) {
				t.Fatalf("never %q", want)
			}
		}
	}

	if _, err := b.Deposit(ctx, []Deposit{depositOf(key, ethspec.GenesisVersion), depositOf(key, ethspec.FuluVersion)}); err == nil {
		t.Error("took a deposit for another network")
	}
	await("")
	for range 2 {
		if got := ok(b.Deposit(ctx, []Deposit{depositOf(key, ethspec.GenesisVersion)})); !slices.Equal(got, []duty.ValidatorIndex{1}) {
			t.Errorf("indices %v", got)
		}
	}
	await("active_ongoing")

	before := ok(b.Overview(ctx)).Epoch - 1
	if err := b.SetElsewhere(ctx, key.PublicKey(), true); err != nil {
		t.Fatal(err)
	}
	now, both := ok(b.Overview(ctx)).Epoch, []duty.ValidatorIndex{0, 1}
	if live := ok(node.Liveness(ctx, now, both)); live[0] || !live[1] || ok(node.Liveness(ctx, before, both))[1] {
		t.Errorf("live: %v", live)
	}
	if justified := ok(node.Justified(ctx, math.MaxUint32)); justified < before {
		t.Errorf("justified %d in epoch %d", justified, now)
	}

	wrongFork := &duty.Chain{GenesisValidatorsRoot: chain.GenesisValidatorsRoot, CapellaVersion: ethspec.FuluVersion}
	if exit(now, wrongFork.ExitRoot(now, 1)) == nil || exit(now+9999, chain.ExitRoot(now+9999, 1)) == nil {
		t.Error("took an exit of the wrong fork, or of the future")
	}
	if err := exit(now, chain.ExitRoot(now, 1)); err != nil {
		t.Fatal(err)
	}
	await("exited_unslashed")
	if err := exit(now, chain.ExitRoot(now, 1)); err == nil || !strings.Contains(err.Error(), "exited") {
		t.Errorf("a second exit: %v", err)
	}
	if s := ok(b.Overview(ctx)).Validators[1]; s.Attestations.Owed == 0 || s.Attestations.Landed != 0 || !s.Elsewhere {
		t.Errorf("%+v", s)
	}
}

func TestOnlyActiveValidatorsHaveDuties(t *testing.T) {
	calm, w := worldOf(""), worldOf("")
	w.active.join(firstEpoch + 2)
	w.active.leave(42, firstEpoch+4)
	asked := map[duty.Epoch]int{}
	for s := w.first; w.measured(s); s++ {
		if w.epochOf(s) < firstEpoch+2 && !slices.Equal(w.Owed(s), calm.Owed(s)) {
			t.Errorf("slot %d was drawn again", s)
		}
		shown, _ := w.View(1, 0).AttesterDuties(w.epochOf(s), []duty.ValidatorIndex{42})
		for _, d := range w.Owed(s) {
			if d.Validator == 42 && d.Kind == duty.KindAttestation && slices.Contains(shown, d) {
				asked[w.epochOf(s)]++
			}
		}
	}
	if len(asked) != 2 || asked[firstEpoch+2] != 1 || asked[firstEpoch+3] != 1 {
		t.Errorf("asked in %v", asked)
	}
}
