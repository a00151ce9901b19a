package poolcli

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestOtherMachinesReachTheServiceOnlyWithATokenAndItsJobsOnlyByTLS(t *testing.T) {
	local, public := &net.TCPAddr{IP: net.IPv6loopback}, &net.TCPAddr{IP: net.IPv4zero}
	for _, c := range []struct {
		at   net.Addr
		with listenOptions
		want string
	}{
		{local, listenOptions{apiToken: "a"}, "<nil>"},
		{public, listenOptions{}, "--token-file"},
		{public, listenOptions{token: "r"}, "<nil>"},
		{public, listenOptions{apiToken: "a", certificateFile: "c"}, "--token-file"},
		{public, listenOptions{token: "r", apiToken: "a"}, "--tls-cert"},
		{public, listenOptions{token: "r", apiToken: "a", certificateFile: "c"}, "<nil>"},
	} {
		if got := fmt.Sprint(c.with.checkReach(c.at)); !strings.Contains(got, c.want) {
			t.Errorf("%+v on %v: got %s, want %s", c.with, c.at, got, c.want)
		}
	}
}

func TestWhatServesAsAnAPIToken(t *testing.T) {
	const reading = "the token that reads"
	for text, want := range map[string]string{
		"\ufeffthe token that orders\r\n": "<nil>", reading + "\n": "another secret", "short": "16 characters", "": "16 characters",
		"a token that was\nwrapped": "one line",
	} {
		l := listenOptions{tokenFile: filepath.Join(t.TempDir(), "read"), apiTokenFile: filepath.Join(t.TempDir(), "api")}
		err := errors.Join(os.WriteFile(l.tokenFile, []byte(reading), 0o600), os.WriteFile(l.apiTokenFile, []byte(text), 0o600), l.readTokens())
		if !strings.Contains(fmt.Sprint(err), want) || err == nil && l.apiToken != "the token that orders" {
			t.Errorf("%q: got %q and %v, want %s", text, l.apiToken, err, want)
		}
	}
}

// issue writes a new certificate, and returns what trusts it alone.
func (l *listenOptions) issue(t *testing.T) *x509.CertPool {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, unsigned := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, unencoded := x509.MarshalPKCS8PrivateKey(private)
	chain := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	err := errors.Join(unsigned, unencoded, os.WriteFile(l.certificateFile, chain, 0o600),
		os.WriteFile(l.keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	roots := x509.NewCertPool()
	if err != nil || !roots.AppendCertsFromPEM(chain) {
		t.Fatal(err)
	}
	return roots
}

func TestACertificateIsRenewedWithNoRestart(t *testing.T) {
	tier.RealTime(t)
	l := listenOptions{address: "127.0.0.1:0", certificateFile: filepath.Join(t.TempDir(), "chain"), keyFile: filepath.Join(t.TempDir(), "key")}
	if _, _, err := l.listen(openSystemPort); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("with no files: %v", err)
	}
	first := l.issue(t)
	listener, url, err := l.listen(openSystemPort)
	if err != nil || !strings.HasPrefix(url, "https://") {
		t.Fatal(url, err)
	}
	defer func() { _ = listener.Close() }()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Read(make([]byte, 1))
			_ = conn.Close()
		}
	}()
	shakeHands := func(when string, roots *x509.CertPool) {
		conn, err := (&tls.Dialer{Config: &tls.Config{RootCAs: roots}}).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			t.Fatalf("%s: %v", when, err)
		}
		_ = conn.Close()
	}
	shakeHands("at first", first)
	second := l.issue(t)
	shakeHands("after a renewal", second)
	if err := os.Truncate(l.keyFile, 10); err != nil {
		t.Fatal(err)
	}
	shakeHands("during a renewal", second)
}
