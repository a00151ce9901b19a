package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/web"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/api"
	"github.com/splitkey/splitkey/internal/pool/autoreplace"
	"github.com/splitkey/splitkey/internal/pool/dashboard"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

const historyFile = "history.json"

type serveOptions struct {
	listenOptions
	history, accounts string
	jobs              jobs
	openPort          portOpener
}

// serveResult is what `pool serve` prints once it listens.
type serveResult struct {
	URL string `json:"url"`
}

func serveCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Serve a live page, an API and metrics for the whole pool",
		Long: `Watches the operators and the chain until interrupted.
It needs no password and takes no lock, so other commands can run meanwhile. The folder needs only definition.json.
Only --auto-replace and --api-token-file take the password and the hot key.
They lock the folder during a replacement or a job.

Problems, blocks and slashings show within two slots, balances each epoch, and attestations after two epochs.
A request may have 64 KiB of headers and 256 KiB of body. It has 10 s to arrive, and its answer 30 s to leave.
The port keeps 256 connections. Past 128 that have shown no token, the host with the most loses its oldest.`,
		Args: cobra.NoArgs,
	}
	s := serveOptions{openPort: o.openPort}
	s.addFlags(cmd)
	cmd.Flags().StringVar(&s.history, "history", "",
		"the `FILE` that keeps the last 30 days (default: "+historyFile+" in the pool's folder)")
	cmd.Flags().StringVar(&s.accounts, "accounts", "",
		"the `FOLDER` that keeps the pool's accounts for ever (default: "+accountsDir+" in the pool's folder, unless there is one beside the history)")
	mend := mendFlag(cmd)
	o.gasPriceFlag(cmd)
	cli.Returns[serveResult](cmd)
	serve := func(m *autoreplace.Replacer) error {
		o.readOnly = true
		o.mayBeBehind = true // the page says so
		s.history = cmp.Or(s.history, o.path(historyFile))
		s.accounts = cmp.Or(s.accounts, o.usualAccounts(s.history))
		if s.accounts != o.path(accountsDir) {
			cmd.PrintErrf("The accounts are in %s. Back that up, and give it to `splitkey pool report --accounts`.\n", s.accounts)
		}
		return o.withPool(cmd, func(ctx context.Context, p openPool) error { return s.serve(ctx, p, m) })
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if err := s.readTokens(); err != nil {
			return err
		}
		if s.apiToken != "" {
			if s.jobs, err = o.openJobs(cmd); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, s.jobs.queue.Close()) }()
		}
		if *mend {
			return o.withMender(cmd, s.jobs.worker.Turns, serve)
		}
		return serve(nil)
	}
	return cmd
}

// usualAccounts returns the folder in which `pool report` looks. But books that v0.3.0 began beside the history go on there.
func (o *poolOptions) usualAccounts(history string) string {
	beside := filepath.Join(filepath.Dir(history), accountsDir)
	if _, err := os.Stat(beside); err == nil {
		return beside
	}
	return o.path(accountsDir)
}

// serve runs until ctx ends. m is nil unless this process fixes the pool.
func (s serveOptions) serve(ctx context.Context, p openPool, m *autoreplace.Replacer) error {
	listener, url, err := s.listen(s.openPort)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	history, err := watch.OpenHistory(s.history, p.State().Pool)
	if err != nil {
		return fmt.Errorf("%w; name another file with --history", err)
	}
	p.Progress = func(string, int, int) {}
	watcher := &watch.Watcher{
		Node:    p.node,
		History: history,
		Log:     slog.New(slog.NewTextHandler(p.cmd.ErrOrStderr(), nil)),
	}
	if m != nil {
		watcher.Replacement = m.Lines
	}
	books := accounts.Open(s.accounts, p.Pool, p.node)
	stopBooking := books.Follow(ctx, p.Pool, watcher)
	defer stopBooking()
	views := dashboard.Handler(dashboard.Config{
		Report: watcher.Report, History: history.Last, Accounts: books.Overview, Token: s.token, APIToken: s.apiToken,
	})
	work := api.Config{Token: s.apiToken, Jobs: s.jobs.queue, Delegations: p.followDelegations(watcher)}
	server := web.NewServer(api.Limits, api.Handler(work, views))
	defer func() { _ = server.Close() }()
	watching, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(server.Serve(listener)) }()
	defer s.jobs.start(watching, watcher.Log)()
	cli.Say(p.cmd, "The pool's page is at %s, and its metrics at /metrics.", url)
	if err := cli.ReturnNow(p.cmd, serveResult{url}); err != nil {
		return err
	}

	err = watcher.Run(watching)
	if ctx.Err() == nil {
		return cmp.Or(context.Cause(watching), err)
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
