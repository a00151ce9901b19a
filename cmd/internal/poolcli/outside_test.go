package poolcli

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/reconcile"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
)

// depositOutside makes validators that another program runs. It writes their keys to a file, each in a form.
func (t *table) depositOutside(count int, address duty.Address, name, whole, each string) {
	var deposits []deposit.Data
	var items []string
	for range count {
		secret := must(tbls.GenerateKey(rand.Reader))
		m := deposit.Message{PublicKey: secret.PublicKey(), Credentials: must(deposit.NewCredentials(deposit.Execution, address)), Gwei: 32e9}
		root := m.SigningRoot(ethspec.GenesisVersion)
		deposits = append(deposits, deposit.Data{Message: m, Signature: secret.Sign(tbls.Hash(root[:])), GenesisForkVersion: ethspec.GenesisVersion})
		items = append(items, fmt.Sprintf(each, secret.PublicKey()))
	}
	var entries []chain.Deposit
	must(0, json.Unmarshal(must(json.Marshal(deposits)), &entries))
	must(t.Lab.Deposit(t.T.Context(), entries))
	for _, entry := range deposits {
		must(0, t.Lab.SetElsewhere(t.T.Context(), entry.PublicKey, true))
	}
	must(0, os.WriteFile(filepath.Join(t.tmp, name), fmt.Appendf(nil, whole, strings.Join(items, ",")), 0o600))
}

// send runs a command that writes so many transactions, and sends them.
func (t *table) send(line string, count int) {
	t.T.Helper()
	got := t.run(line, false)
	file, _ := got.document.(map[string]any)["file"].(string)
	if got.code != "" || file == "" {
		t.T.Fatalf("pool %s:\n%.2000s", line, got.text)
	}
	var transactions []execution.Message
	if must(0, json.Unmarshal(must(os.ReadFile(file)), &transactions)); len(transactions) != count {
		t.T.Errorf("pool %s wrote %d transactions, want %d", line, len(transactions), count)
	}
	must(0, t.Lab.Send(t.T.Context(), transactions))
}

func (t *table) runEpochs(count int) { t.RunTo(t.Now() + float64(count*slotsPerEpoch)) }

func TestOutsideValidatorsOfTwoAddressesArriveAtIzarAsNoIncome(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const fork, lists = 48, " --outside TMP/cluster-lock.json --outside TMP/keyshares.json"
	options := virtual.Options{
		Scenario: fmt.Sprintf("{validators: 2, operators: 5, slots: %d, slots_per_epoch: %d, proposal_share: 0, gloas_epoch: 0, heze_epoch: 0, izar_epoch: %d, izar_cap_eth: 8192}",
			(fork+4)*slotsPerEpoch, slotsPerEpoch, fork),
		Committee: []uint32{1, 2, 3, 4}, Allow: []audit.Rule{audit.Liveness},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		t := newTable(n)
		own := n.Pool.Keys()[0]
		onlooker, node := n.Pool.Onlooker()
		defer func() { must(0, onlooker.Close()) }()
		first := must(node.Validators(t.T.Context(), []tbls.PublicKey{own}))[own].Credentials.Address()
		var second duty.Address
		must(0, second.UnmarshalText([]byte(t.expand("ADDRESS"))))
		t.depositOutside(40, first, "cluster-lock.json",
			`{"cluster_definition": {"validators": [{}]}, "distributed_validators": [%s]}`, `{"distributed_public_key": "%v", "public_shares": ["0x00"]}`)
		t.depositOutside(24, second, "keyshares.json", `{"version": "v1.1.0", "shares": [%s]}`, `{"data": {"publicKey": "%[1]v"}, "payload": {"publicKey": "%[1]v"}}`)
		t.runEpochs(3)
		t.expect(row{line: "izar plan" + lists, code: cli.Failed, want: []string{"outside=40", "unplaced.#=24"}}, "make such a validator")

		t.expect(row{line: "withdrawal-address ADDRESS GUARDIAN"}, "")
		t.runEpochs(3)
		t.expect(row{line: "plan --validators 1 --withdrawal-address ADDRESS"}, "")
		t.expect(row{line: "create GUARDIAN"}, "")
		t.depositNewest()
		t.runEpochs(3)
		t.expect(row{line: "izar plan" + lists, want: []string{"targets.#=2", "outside=64"}}, "")
		t.expect(row{line: "izar create --planned --leaves 128 --width 1 GUARDIAN" + lists}, "needs no --outside")
		t.expect(row{line: "izar check --read-only", code: cli.Unhealthy, want: []string{"would_exit=67"}}, "")
		t.expect(row{line: "status", want: []string{"izar.would_exit=67"}}, "")
		t.send("izar register", 67)
		for _, o := range n.Operators(1, 2, 3, 4, 5) {
			must(operator.BackUp(o.Dir, filepath.Join(t.T.TempDir(), "backup"), must(vault.ReadPassword(filepath.Join(o.Dir, "password"), ""))))
		}
		t.runEpochs(4)
		t.expect(row{line: "izar check" + lists, want: []string{"fates.consolidated=65", "fates.crosses=2"}}, "")
		t.expect(row{line: "exit NEWKEY --yes GUARDIAN", code: cli.Failed}, "would be exited instead")

		t.noteIzarKeys()
		t.RunTo((fork + 8) * slotsPerEpoch)
		var staked []uint64
		for _, v := range must(t.Lab.Overview(t.T.Context())).Validators {
			if v.Status == "active_ongoing" && v.LastAttested > t.Chain.EpochOf(t.Slot(fork*slotsPerEpoch)) {
				staked = append(staked, v.Gwei/deposit.GweiPerEther)
			}
		}
		if fmt.Sprint(staked) != fmt.Sprint([]int{42 * 32, 25 * 32}) {
			t.T.Errorf("the validators that attest under Izar stake %v ETH", staked)
		}
		books := accounts.Open(t.tmp, onlooker, node)
		must(0, books.Learn(must(onlooker.Look(t.T.Context()))))
		izar := t.Chain.EpochOf(t.Slot(fork * slotsPerEpoch))
		report := must(books.Report(t.T.Context(), accounts.Query{By: accounts.ByValidator, From: new(izar - 2), To: new(izar + 2)}))
		paid := must(t.Lab.Books(t.T.Context(), izar-2, izar+2))
		for i := 2; i < 2+64; i++ { // the other program's
			paid.Validators[i] = chain.ValidatorBook{}
		}
		if err := reconcile.Check(report, paid); err != nil || len(report.Rows) != 3 {
			t.T.Errorf("the accounts have %d rows: %v", len(report.Rows), err)
		}
	})
}

// noteIzarKeys tells the audit of the pool's leanXMSS keys.
func (t *table) noteIzarKeys() {
	var recorded []record.XMSSKey
	for _, v := range must(t.Lab.Overview(t.T.Context())).Validators {
		for _, key := range must(izarkeys.Load(t.Pool.Dir)) {
			if r, layout := key.Registration(), key.Certificate.Charter.Layout; key.Validator() == v.PublicKey {
				recorded = append(recorded, record.XMSSKey{
					Validator: v.Index, Key: heze.Bytes40(r.Key), VRFRoot: heze.Bytes40(r.VRFRoot),
					Anchor: duty.Epoch(layout.Anchor), Leaves: layout.Leaves, Width: layout.Width,
				})
			}
		}
	}
	must(0, record.XMSSKeys.Save(t.Dir, recorded))
}
