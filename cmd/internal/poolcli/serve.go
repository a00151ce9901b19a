package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/autoreplace"
	"github.com/splitkey/splitkey/internal/pool/dashboard"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

const (
	historyFile   = "history.json"
	shortestToken = 16
)

type serveOptions struct {
	listen, tokenFile, history, accounts string
}

// servingResult is printed once the server listens.
type servingResult struct {
	URL string `json:"url"`
}

func serveCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Serve a live page, an API and metrics for the whole pool, with no key",
		Long: "Watches the operators and the chain until interrupted.\n" +
			"It needs no password and takes no lock, so other commands can run meanwhile. " +
			"The folder needs only definition.json.\n" +
			"Only --mend takes the password and the hot key, and locks the folder while it replaces a member.",
		Args: cobra.NoArgs,
	}
	var s serveOptions
	cmd.Flags().StringVar(&s.listen, "listen", "127.0.0.1:9190",
		"the `ADDRESS` to serve on; any but a loopback address needs --token-file")
	// Keeps strangers from the page. Off, since the page is served on loopback by default. Set it for any other
	// address. Its gain was not measured, and it has no journal entry.
	cmd.Flags().StringVar(&s.tokenFile, "token-file", "", "a `FILE` with a secret that every request must give")
	cmd.Flags().StringVar(&s.history, "history", "",
		"the `FILE` that keeps the last 30 days (default: "+historyFile+" in the pool's folder)")
	cmd.Flags().StringVar(&s.accounts, "accounts", "",
		"the `FOLDER` that keeps the pool's accounts for ever (default: "+accountsDir+" beside the history)")
	mend := mendFlag(cmd)
	o.gasPriceFlag(cmd)
	serve := func(m *autoreplace.Replacer) error {
		o.readOnly = true
		o.mayBeBehind = true // the page says so
		s.history = cmp.Or(s.history, o.path(historyFile))
		s.accounts = cmp.Or(s.accounts, filepath.Join(filepath.Dir(s.history), accountsDir))
		return o.withPool(cmd, func(ctx context.Context, p openPool) error { return s.serve(ctx, p, m) })
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *mend {
			return o.withMender(cmd, serve)
		}
		return serve(nil)
	}
	cli.Returns[servingResult](cmd)
	return cmd
}

// serve runs until ctx ends. m is nil unless this process fixes the pool.
func (s serveOptions) serve(ctx context.Context, p openPool, m *autoreplace.Replacer) error {
	token, err := s.readToken()
	if err != nil {
		return err
	}
	listener, err := s.open(ctx, token)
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
	server := &http.Server{
		Handler:      dashboard.Handler(dashboard.Config{Report: watcher.Report, History: history.Last, Accounts: books.Overview, Token: token}),
		ReadTimeout:  10 * time.Second,
		WriteTimeout: 30 * time.Second,
	}
	defer func() { _ = server.Close() }()
	watching, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(server.Serve(listener)) }()
	if err := cli.ReturnNow(p.cmd, servingResult{fmt.Sprintf("http://%s/", listener.Addr())}); err != nil {
		return err
	}
	cli.Say(p.cmd, "The pool's page is at http://%s/, and its metrics at /metrics.", listener.Addr())

	err = watcher.Run(watching)
	if ctx.Err() == nil {
		return cmp.Or(context.Cause(watching), err)
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (s serveOptions) readToken() (string, error) {
	if s.tokenFile == "" {
		return "", nil
	}
	const recipe = "make it with `umask 077; head -c 24 /dev/urandom | base64 > %s`"
	text, err := typed.ReadFile(s.tokenFile)
	token := strings.TrimSpace(string(text))
	switch {
	case err != nil:
		return "", fmt.Errorf("%w; "+recipe, err, s.tokenFile)
	case len(token) < shortestToken:
		return "", fmt.Errorf("a token needs %d characters or more; "+recipe, shortestToken, s.tokenFile)
	case disk.Exposed(s.tokenFile):
		return "", fmt.Errorf("others can read the token: run `chmod 600 %s`", s.tokenFile)
	}
	return token, nil
}

// open goes by the address that the listener has got, since a name may stand for any.
func (s serveOptions) open(ctx context.Context, token string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", s.listen)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with --listen", err)
	}
	if at, isTCP := listener.Addr().(*net.TCPAddr); token != "" || isTCP && at.IP.IsLoopback() {
		return listener, nil
	}
	_ = listener.Close()
	return nil, fmt.Errorf("other machines can reach %s, and the page shows where the pool is weak: "+
		"give --token-file, or listen on 127.0.0.1", s.listen)
}
