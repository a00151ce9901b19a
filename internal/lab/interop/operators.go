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
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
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

	standIn      []string // the flag that names the simulated ledger, while that stands in for geth
	earlyStreams int      // how many event streams the operators opened meanwhile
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
		nodeFlags = append(nodeFlags, append(o.routes.flags(nodes...), o.home.executionFlag()))
	}
	err = o.beforeGenesis(ctx, func() error {
		defer func() { o.earlyStreams = o.routes.streams() }()
		if err := o.formPool(ctx, append(o.routes.flags(hostedTeku), o.home.executionFlag()), nodeFlags); err != nil {
			return err
		}
		if err := o.importKeys(ctx, 0, ourValidators/2, "--size=7", "--no-history"); err != nil {
			return err
		}
		return o.importKeys(ctx, ourValidators/2, ourValidators, "--size=4", "--no-history")
	})
	if err != nil {
		return err
	}
	o.site.say("%d operators run, and `splitkey pool import` has put %d keys on committees of 7 and %[2]d on "+
		"committees of 4", operatorCount, ourValidators/2)
	return o.startServing()
}

// formPool makes a pool and starts its operators, one for each list of flags that name nodes.
// The first of the pool's own flags names its beacon node.
func (o *operators) formPool(ctx context.Context, poolsNodeFlags []string, nodeFlags [][]string) error {
	o.running = make([]*service, len(nodeFlags))
	if err := errors.Join(o.site.write("password", []byte(password)), o.site.write("guardian-password", []byte(password+" either"))); err != nil {
		return err
	}
	confirmed, err := chainSpecFlag(ctx, strings.TrimPrefix(poolsNodeFlags[0], "--beacon="))
	if err != nil {
		return err
	}
	initPool := append([]string{
		"pool", "init", "--name=interop", confirmed,
		"--withdrawal-address=" + ourFeeRecipient, "--fee-recipient=" + ourFeeRecipient,
	}, poolsNodeFlags...)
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
			return o.launchAndAwait(ctx, i)
		})
	}
	return starting.Wait()
}

func withGuardian(args ...string) []string {
	return append(args, "--guardian=guardian.vault", "--guardian-password-file=guardian-password")
}

// mandate runs one of the pool's commands, with the guardian's key at hand.
func (o *operators) mandate(ctx context.Context, args ...string) error {
	return o.command(ctx, poolDir, withGuardian(args...)...)
}

// importKeys moves the genesis validators from first up to end onto committees.
func (o *operators) importKeys(ctx context.Context, first, end index, flags ...string) error {
	args, err := o.importCommand(first, end, flags...)
	if err != nil {
		return err
	}
	return o.mandate(ctx, args...)
}

// importCommand writes the keystores for importKeys, and returns its arguments.
func (o *operators) importCommand(first, end index, flags ...string) ([]string, error) {
	keystores, err := o.site.writeKeystores("keystores", first, end)
	return slices.Concat([]string{"pool", "import", "--keystore-password-file=password"}, o.standIn, flags, keystores), err
}

func (o *operators) launch(i int) (err error) {
	o.running[i], err = o.site.start(operatorDir(i), o.program, append(onFolder(operatorDir(i), "run"), o.standIn...)...)
	return err
}

func (o *operators) launchAndAwait(ctx context.Context, i int) error {
	if err := o.launch(i); err != nil {
		return err
	}
	return await(ctx, time.Now().Add(time.Minute), operatorDir(i), func() error { _, err := o.report(ctx, i); return err })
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
	var old disks
	kill := func(i int) func(context.Context) error {
		return func(context.Context) error {
			o.running[i].stop(syscall.SIGKILL)
			return nil
		}
	}
	return []step{
		{2 * sixteenth, "copy the disk of " + operatorDir(restored), func(context.Context) (err error) {
			old, err = o.copyDisks(restored)
			return err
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
			if err := o.restoreDisks(old); err != nil {
				return err
			}
			return o.launch(restored)
		}},
	}, []index{leaver}
}

func (o *operators) finish(ctx context.Context, e *evidence) []finding {
	served := append(o.judgeService(ctx, e), o.judgeAccounts(ctx)...)
	back, spoken := o.allSign(ctx), o.judgeDialects(ctx)
	rehearsed := o.judgeRehearsal(ctx, e)
	o.site.say("Exchanging signing histories with Prysm's client")
	return append(served,
		outcome("operators", back, "all sign at the end, and none has a validator that awaits an epoch plan"),
		spoken,
		rehearsed,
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
