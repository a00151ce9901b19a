package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// RestartLine is what a worker logs as it begins a restart.
const RestartLine = "a restart was asked for"

// Restart implements monitor.Operator. It begins an ordinary stop, after which Run returns keeper.ErrRestart.
func (o *operator) Restart(ctx context.Context) error {
	if err := o.checkRestart(ctx); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if !o.restarting.Swap(true) {
		o.log.Info(RestartLine)
		o.platform.Post(func() { o.driver.Stop(o.platform.stop) })
	}
	return nil
}

// checkRestart returns why the next worker would not start, or would not sign.
func (o *operator) checkRestart(ctx context.Context) error {
	if o.controls.Parent == nil {
		return errors.New("this operator runs with no keeper")
	}
	var inForce Config
	select {
	case inForce = <-o.inForce:
		defer func() { o.inForce <- inForce }()
	case <-ctx.Done():
		return ctx.Err()
	}
	config, err := LoadConfig(filepath.Join(o.dir, ConfigFile), o.controls.Overrides...)
	if err != nil {
		return err
	}
	next := &operator{dir: o.dir, config: config, seams: o.seams, log: o.log, shareDB: o.shareDB}
	if err := next.readSettings(); err != nil {
		return err
	}
	if err := cmp.Or(next.checkOwnRecord(), o.checkFiles(), o.checkDeadlines(config), o.tryPorts(config, inForce)); err != nil {
		return err
	}
	sameNodes, err := o.node.HasNodes(config.Beacon...)
	if err == nil && !sameNodes {
		_, err = o.tryNodes(ctx, config, inForce)
	}
	if err != nil {
		return err
	}
	return o.controls.Parent.CheckSuccessor(ctx)
}

// checkFiles fails if the vault or the slashing store has since become one that a start refuses.
func (o *operator) checkFiles() error {
	keys := filepath.Join(o.dir, sharedb.File)
	if _, err := os.Stat(keys); err != nil {
		return err
	}
	if disk.Exposed(keys) {
		return fmt.Errorf("%s: %w", keys, vault.ErrExposed)
	}
	return cmp.Or(disk.CheckReplaceable(keys), disk.CheckReplaceable(filepath.Join(o.dir, DataDir, slashing.File)))
}

func (o *operator) checkDeadlines(next Config) error {
	timing := o.specTiming.Load()
	if timing == nil {
		return nil // we sign nothing either
	}
	return next.SetDeadlines(timingOf(timing))
}

// timingOf copies what Config.SetDeadlines reads of a chain.
func timingOf(chain *duty.Chain) *duty.Chain {
	return &duty.Chain{SlotLength: chain.SlotLength, Deadline: chain.Deadline}
}

// tryPorts listens for a moment where the next worker would. On a port that we hold, it can try only the host.
func (o *operator) tryPorts(next, inForce Config) error {
	if port := portOf(next.Listen); port != "0" && port == portOf(next.StatusListen) &&
		(next.Listen != inForce.Listen || next.StatusListen != inForce.StatusListen) {
		return fmt.Errorf("listen and status_listen both have the port %s: give each its own", port)
	}
	trial := func(address string) string {
		if host, port, err := net.SplitHostPort(address); err == nil && (port == portOf(inForce.Listen) || port == portOf(inForce.StatusListen)) {
			return net.JoinHostPort(host, "0")
		}
		return address
	}
	err := closeAtOnce(o.seams.Sockets.Listen(trial(next.Listen)))
	if network, carriesUDP := o.seams.Sockets.(sockets.UDPNetwork); err == nil && carriesUDP {
		err = closeAtOnce(network.ListenUDP(trial(next.Listen)))
	}
	if err != nil {
		return fmt.Errorf("cannot listen for peers: %w; choose another listen", err)
	}
	if err := closeAtOnce(o.seams.Sockets.Listen(trial(next.StatusListen))); err != nil {
		return fmt.Errorf("cannot serve the status: %w; choose another status_listen", err)
	}
	return nil
}

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address) // a trial says what is wrong with it
	return port
}

func closeAtOnce(socket io.Closer, err error) error {
	if err != nil {
		return err
	}
	return socket.Close()
}
