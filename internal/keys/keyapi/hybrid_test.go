package keyapi

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/dkg"
)

func TestAnImportsDealTravelsOnlyUnderMLKEM(t *testing.T) {
	key, template := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	for exchange, travels := range map[tls.CurveID]bool{tls.X25519: false, tls.X25519MLKEM768: true} {
		config := &tls.Config{
			Certificates:     []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
			CurvePreferences: []tls.CurveID{exchange}, InsecureSkipVerify: true, SessionTicketsDisabled: true,
		}
		near, far := net.Pipe()
		arrived := make(chan bool)
		go func() {
			_, err := (&Conn{Conn: tls.Server(far, config)}).Next(time.Minute)
			_ = far.Close()
			arrived <- err == nil
		}()
		pool := tls.Client(near, config)
		if err := pool.Handshake(); err != nil {
			t.Fatal(err)
		}
		_, err := Open.AskOne(&Conn{Conn: pool}, Opening{Import: &dkg.Deal{Share: []byte("share")}}, time.Minute)
		_ = near.Close()
		if got := <-arrived; got != travels || errors.Is(err, errNotHybrid) == travels {
			t.Errorf("under %v the deal arrived: %v, with the error %v", exchange, got, err)
		}
	}
}
