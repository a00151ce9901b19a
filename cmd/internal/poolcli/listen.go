package poolcli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/typed"
)

const shortestToken = 16

// portOpener listens on a host:port.
type portOpener func(address string) (net.Listener, error)

// openSystemPort leaves TCP's keep-alives on, by which a command learns that a waiting caller has gone.
func openSystemPort(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// listenOptions say where `pool serve` listens, and whom it answers.
type listenOptions struct {
	address, tokenFile, apiTokenFile, certificateFile, keyFile string

	token, apiToken string // set by readTokens
}

func (l *listenOptions) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&l.address, "listen", "127.0.0.1:9190",
		"the `ADDRESS` to serve on; any but a loopback address needs --token-file, and with --api-token-file also --tls-cert")
	cli.Check(cmd, "listen", func() error {
		_, _, err := net.SplitHostPort(l.address)
		return cmp.Or(typed.CheckPort(l.address), err)
	})
	// Keeps strangers from the page. Off, since the page is served on loopback by default. Set it for any other
	// address. Its gain was not measured, and it has no journal entry.
	cmd.Flags().StringVar(&l.tokenFile, "token-file", "", "a `FILE` with a secret that every request must give; it only reads")
	// Lets a program create and exit validators. Off, since it keeps the hot key and the delegated key in a process that runs
	// unattended. Set it once the guardian has delegated. Its gain was not measured: journal/decisions/delegation.md.
	cmd.Flags().StringVar(&l.apiTokenFile, "api-token-file", "",
		"a `FILE` with another secret, whose holder can also create and exit validators (see pool delegate). This takes the folder's password")
	cmd.Flags().StringVar(&l.certificateFile, "tls-cert", "", "serve HTTPS, with the certificate chain in this PEM `FILE`; a renewal needs no restart")
	cmd.Flags().StringVar(&l.keyFile, "tls-key", "", "the PEM `FILE` with that certificate's key")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
}

func (l *listenOptions) readTokens() (err error) {
	if l.token, err = readToken(l.tokenFile); err != nil {
		return err
	}
	if l.apiToken, err = readToken(l.apiTokenFile); l.apiToken != "" && l.apiToken == l.token {
		return errors.New("--api-token-file needs another secret than --token-file, or whoever may see the page could exit validators")
	}
	return err
}

func readToken(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	const recipe = "make it with `umask 077; head -c 24 /dev/urandom | base64 > %s`"
	text, err := typed.ReadFile(path)
	token := strings.TrimSpace(string(text))
	switch {
	case err != nil:
		return "", fmt.Errorf("%w; "+recipe, err, path)
	case len(token) < shortestToken:
		return "", fmt.Errorf("a token needs %d characters or more; "+recipe, shortestToken, path)
	case strings.ContainsAny(token, "\r\n\x00"):
		return "", fmt.Errorf("a token is one line of text; "+recipe, path)
	case disk.Exposed(path):
		return "", fmt.Errorf("others can read the token: run `chmod 600 %s`", path)
	}
	return token, nil
}

// listen goes by the address that the listener has got, since a name may stand for any.
func (l *listenOptions) listen(open portOpener) (_ net.Listener, url string, _ error) {
	secure, err := l.tlsConfig()
	if err != nil {
		return nil, "", err
	}
	listener, err := open(l.address)
	if err != nil {
		return nil, "", fmt.Errorf("%w; choose another address with --listen", err)
	}
	if err := l.checkReach(listener.Addr()); err != nil {
		return nil, "", errors.Join(err, listener.Close())
	}
	if secure == nil {
		return listener, fmt.Sprintf("http://%s/", listener.Addr()), nil
	}
	return tls.NewListener(listener, secure), fmt.Sprintf("https://%s/", listener.Addr()), nil
}

func (l *listenOptions) checkReach(address net.Addr) error {
	switch at, isTCP := address.(*net.TCPAddr); {
	case isTCP && at.IP.IsLoopback():
	case l.token == "":
		return cli.Usage.Errorf("other machines can reach %s, and the page shows where the pool is weak: "+
			"give --token-file, or listen on 127.0.0.1", l.address)
	case l.apiToken != "" && l.certificateFile == "":
		return cli.Usage.Errorf("other machines can reach %s, and could read the token or change a deposit on its way: "+
			"give --tls-cert and --tls-key, or listen on 127.0.0.1", l.address)
	}
	return nil
}

// tlsConfig is nil for plain HTTP. Each handshake reads the files again, and takes the last sound pair if they do not fit.
func (l *listenOptions) tlsConfig() (*tls.Config, error) {
	if l.certificateFile == "" && l.keyFile == "" {
		return nil, nil
	}
	var last atomic.Pointer[tls.Certificate]
	load := func() error {
		chain, noChain := typed.ReadFile(l.certificateFile)
		key, noKey := typed.ReadFile(l.keyFile)
		pair, err := tls.X509KeyPair(chain, key)
		if err == nil {
			last.Store(&pair)
		}
		return cmp.Or(noChain, noKey, err)
	}
	if err := load(); err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		_ = load()
		return last.Load(), nil
	}}, nil
}
