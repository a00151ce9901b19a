package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

// crossing is a pool's owner on the way to Izar. It types the pool's own commands while the scenario runs.
type crossing struct {
	Job
	programs Programs
	group    *machine.Group
	chain    *chain.Client
}

// run never ends a run. If it fails, the fork exits the validators, and the audit finds that.
func (c crossing) run(ctx context.Context) {
	if err := c.register(ctx); err != nil && ctx.Err() == nil {
		say(c.Out, "The pool could not get ready for Izar: %v", err)
	}
}

func (c crossing) register(ctx context.Context) error {
	zero, _, err := startTime(ctx, c.chain)
	if err != nil {
		return err
	}
	if err := machine.SleepUntil(ctx, zero); err != nil {
		return err
	}
	dir := filepath.Join(c.Dir, poolDir)
	layout := chain.LayoutFor(c.Plan)
	create := []string{
		"create", "--planned", "--leaves", fmt.Sprint(layout.Leaves), "--width", fmt.Sprint(layout.Width),
		"--guardian", filepath.Join(dir, guardianFile), "--guardian-password-file", filepath.Join(dir, passwordFile),
	}
	for _, words := range [][]string{{"plan"}, create, {"register"}} {
		if err := c.insist(ctx, c.Out, words...); err != nil {
			return err
		}
	}
	if err := c.recordKeys(); err != nil {
		return err
	}
	if err := c.backUp(); err != nil {
		return err
	}
	sets, err := os.ReadDir(filepath.Join(dir, requests.Dir))
	for _, set := range sets {
		err = errors.Join(err, Send(ctx, c.chain, filepath.Join(dir, requests.Dir, set.Name(), requests.TransactionsFile), c.Out))
	}
	if err != nil {
		return err
	}
	if err := c.insist(ctx, io.Discard, "check"); err != nil { // which waits for finality
		return err
	}
	return c.insist(ctx, c.Out, "check")
}

// insist runs one of the commands under `splitkey pool izar`, and again in each epoch until it succeeds.
func (c crossing) insist(ctx context.Context, out io.Writer, words ...string) error {
	dir := filepath.Join(c.Dir, poolDir)
	args := slices.Concat([]string{"pool", "izar"}, words, []string{"--cap", fmt.Sprint(c.Plan.IzarCapEther)})
	for {
		say(out, "$ splitkey %s", strings.Join(args, " "))
		cmd := exec.Command(c.programs.Splitkey, slices.Concat(args, []string{
			"--dir", dir, "--password-file", filepath.Join(dir, passwordFile), "--beacon", c.chain.BeaconURL(0),
		})...)
		cmd.Stdout, cmd.Stderr = out, out
		child, err := c.group.Start(cmd, machine.Nobody)
		if err != nil {
			return err
		}
		select {
		case <-child.Exited():
		case <-ctx.Done():
			return ctx.Err()
		}
		if child.State().Success() {
			return nil
		}
		if err := machine.SleepUntil(ctx, time.Now().Add(millis(c.Plan.SlotMS*int64(c.Plan.SlotsPerEpoch)))); err != nil {
			return err
		}
	}
}

// backUp has each operator that holds a key write the backup that `pool izar check` asks for.
func (c crossing) backUp() error {
	for _, id := range c.Plan.OperatorIDs() {
		dir := record.OperatorDir(c.Dir, id)
		if tables, _ := os.ReadDir(string(izarkey.TablesIn(dir))); len(tables) == 0 {
			continue
		}
		password, err := readPassword(filepath.Join(dir, passwordFile))
		if err == nil {
			_, err = operator.BackUp(dir, dir+".backup", password)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recordKeys gives the audit the keys that the members have certified.
func (c crossing) recordKeys() error {
	public, err := dealer.LoadCluster(filepath.Join(c.Dir, clusterFile))
	if err != nil {
		return err
	}
	made, err := izarkeys.Load(filepath.Join(c.Dir, poolDir))
	var keys []record.XMSSKey
	for i := range made {
		at := slices.IndexFunc(public.Validators(), func(v *cluster.Validator) bool { return v.PublicKey == made[i].Validator() })
		keys = append(keys, describeXMSSKey(public.Validators()[at].Index, &made[i].Certificate))
	}
	return errors.Join(err, record.XMSSKeys.Save(c.Dir, keys))
}

// Send stands in for the wallets of the withdrawal addresses, and sends a file of transactions that a pool has written.
func Send(ctx context.Context, client *chain.Client, path string, out io.Writer) error {
	text, err := typed.ReadFile(path)
	if err != nil {
		return err
	}
	var transactions []execution.Message
	if err := json.Unmarshal(text, &transactions); err != nil {
		return fmt.Errorf("%s is not a pool's %s: %w", path, requests.TransactionsFile, err)
	}
	if err := client.Send(ctx, transactions); err != nil {
		return err
	}
	say(out, "Sent %d transactions", len(transactions))
	return nil
}
