package interop

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	operatorCount = 7 // so each sits on every committee of 7, and the faults are sure to touch validator 0's blocks
	password      = "nothing here is secret"
	poolDir       = "pool"
	leaver        = index(ourValidators - 1)

	crashed, restored = 0, 1 // the operators that are harmed
)

// operators runs our validators with the product's own commands, and nothing else.
type operators struct {
	*network
	program string
	routes  routes
	running []*service
	page    port // of `splitkey pool serve`
}

func operatorDir(i int) string { return "operator-" + strconv.Itoa(i+1) }

func onFolder(dir string, args ...string) []string {
	return append(args, "--dir="+dir, "--password-file=password")
}

// command runs one of splitkey's commands on a party's folder.
func (o *operators) command(ctx context.Context, dir string, args ...string) error {
	return o.site.run(ctx, dir, o.program, onFolder(dir, args...)...)
}

// chainSpecFlag confirms the chain spec that a node of our own private chain gives.
func chainSpecFlag(ctx context.Context, nodeURL string) (string, error) {
	node, err := beacon.New(nodeURL)
	if err != nil {
		return "", err
	}
	claim, err := node.ReadClaims(ctx)
	return "--chain-spec=" + manifest.Fingerprint(claim.Network, claim.Spec), err
}

func (o *operators) start(ctx context.Context) (err error) {
	if o.routes, err = startProxies(ctx, o.network); err != nil {
		return err
	}
	var nodeFlags [][]string
	for i, nodes := range operatorRoutes {
		o.site.say("%s is on %s", operatorDir(i), nodes)
		nodeFlags = append(nodeFlags, o.routes.flags(nodes...))
	}
	if err := o.formPool(ctx, o.routes.flags(hostedTeku)[0], nodeFlags); err != nil {
		return err
	}
	if err := o.importKeys(ctx, 0, ourValidators/2, "--size=7", "--no-history"); err != nil {
		return err
	}
	if err := o.importKeys(ctx, ourValidators/2, ourValidators, "--size=4", "--no-history"); err != nil {
		return err
	}
	o.site.say("%d operators run, and `splitkey pool import` has put %d keys on committees of 7 and %[2]d on "+
		"committees of 4", operatorCount, ourValidators/2)
	return o.startServing()
}

// formPool makes a pool and starts its operators, one for each list of flags that name beacon nodes.
func (o *operators) formPool(ctx context.Context, poolsNodeFlag string, nodeFlags [][]string) error {
	o.running = make([]*service, len(nodeFlags))
	if err := errors.Join(o.site.write("password", []byte(password)), o.site.write("guardian-password", []byte(password+" either"))); err != nil {
		return err
	}
	confirmed, err := chainSpecFlag(ctx, strings.TrimPrefix(poolsNodeFlag, "--beacon="))
	if err != nil {
		return err
	}
	initPool := []string{
		"pool", "init", "--name=interop", confirmed, poolsNodeFlag,
		"--withdrawal-address=" + ourFeeRecipient, "--fee-recipient=" + ourFeeRecipient,
	}
	var making errgroup.Group
	for i := range o.running {
		dir := operatorDir(i)
		address := o.site.nextPort().address()
		initPool = append(initPool, filepath.Join(dir, operator.RecordFile))
		create := []string{"init", confirmed, "--name=" + dir, "--address=" + address,
			"--capacity=" + strconv.Itoa(validators)}
		making.Go(func() error { return o.command(ctx, dir, append(create, nodeFlags[i]...)...) })
	}
	if err := making.Wait(); err != nil {
		return err
	}
	if err := o.mandate(ctx, initPool...); err != nil {
		return err
	}
	var starting errgroup.Group
	for i := range o.running {
		starting.Go(func() error {
			dir := operatorDir(i)
			if err := o.command(ctx, dir, "serve", filepath.Join(poolDir, "definition.json")); err != nil {
				return err
			}
			if err := o.launch(i); err != nil {
				return err
			}
			return await(ctx, o.genesis, dir, func() error { _, err := o.report(ctx, i); return err })
		})
	}
	return starting.Wait()
}

// mandate runs one of the pool's commands, with the guardian's key at hand.
func (o *operators) mandate(ctx context.Context, args ...string) error {
	return o.command(ctx, poolDir,
		append(args, "--guardian=guardian.vault", "--guardian-password-file=guardian-password")...)
}

// importKeys moves the genesis validators from first up to end onto committees.
func (o *operators) importKeys(ctx context.Context, first, end index, flags ...string) error {
	keystores, err := o.site.writeKeystores("keystores", first, end)
	if err != nil {
		return err
	}
	args := slices.Concat([]string{"pool", "import", "--keystore-password-file=password"}, flags, keystores)
	return o.mandate(ctx, args...)
}

func (o *operators) launch(i int) (err error) {
	o.running[i], err = o.site.start(operatorDir(i), o.program, onFolder(operatorDir(i), "run")...)
	return err
}

// report returns the status of an operator whose engine runs.
func (o *operators) report(ctx context.Context, i int) (r monitor.Status, err error) {
	client, err := monitor.Find(o.site.path(operatorDir(i), operator.StatusFile))
	if err != nil {
		return r, err
	}
	if r, err = client.Status(ctx); err == nil && !r.Running {
		err = errors.New("it has not reached its beacon node")
	}
	return r, err
}

func (o *operators) plan(slots duty.Slot) ([]step, []index) {
	sixteenth := slots / 16
	folders := []string{".", operator.PoolsDir, operator.DataDir} // the first holds the others
	copies := make([]faults.Folder, len(folders))
	kill := func(i int) func(context.Context) error {
		return func(context.Context) error {
			o.running[i].stop(syscall.SIGKILL)
			return nil
		}
	}
	return []step{
		{2 * sixteenth, "copy the disk of " + operatorDir(restored), func(context.Context) (err error) {
			for i, name := range folders {
				if copies[i], err = faults.ReadFolder(o.site.path(operatorDir(restored), name)); err != nil {
					return err
				}
			}
			return nil
		}},
		{4 * sixteenth, "kill " + operatorDir(crashed), kill(crashed)},
		{5 * sixteenth,
			"start " + operatorDir(crashed) + " again", func(context.Context) error { return o.launch(crashed) }},
		{7 * sixteenth, fmt.Sprintf("exit validator %d", leaver), func(ctx context.Context) error {
			key, err := genesisKey(leaver)
			if err != nil {
				return err
			}
			return o.mandate(ctx, "pool", "exit", key.PublicKey().String(), "--yes")
		}},
		{11 * sixteenth, "kill " + operatorDir(restored), kill(restored)},
		{12 * sixteenth, "start " + operatorDir(restored) + " from the copy", func(context.Context) error {
			for i, name := range folders {
				if err := copies[i].Write(o.site.path(operatorDir(restored), name)); err != nil {
					return err
				}
			}
			return o.launch(restored)
		}},
	}, []index{leaver}
}

func (o *operators) finish(ctx context.Context, e *evidence) []finding {
	served := o.judgeService(ctx, e)
	back, spoken := o.allSign(ctx), o.judgeDialects(ctx)
	o.site.say("Exchanging signing histories with Prysm's client")
	return append(served,
		outcome("operators", back, "all sign at the end, and none has a validator behind its fence"),
		spoken,
		outcome("EIP-3076", o.exchangeHistories(ctx, e.slots),
			"we imported Prysm's history and it imported ours; each one's export then covers the other's"),
	)
}

// allSign sees that the harmed operators came back, which the chain cannot show: their committees do without them.
func (o *operators) allSign(ctx context.Context) error {
	for i := range o.running {
		r, err := o.report(ctx, i)
		if err == nil && (r.Fenced > 0 || r.Total.Done() == 0) {
			err = fmt.Errorf("%d duties done since its start, %d validators behind its fence",
				r.Total.Done(), r.Fenced)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", operatorDir(i), err)
		}
		o.site.say("%s, since its last start: %d duties done, %d missed, %d beacon errors",
			operatorDir(i), r.Total.Done(), r.Total.Missed, r.Counters.BeaconErrors)
	}
	return nil
}
