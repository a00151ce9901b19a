package invitation

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/big"
	"net"
	"net/http"
	"time"

	"github.com/splitkey/splitkey/internal/base/web"
)

const (
	// maxCallers bounds the open connections. The first operators of a pool all wait at once.
	maxCallers = 2048
	// patience is how long a caller may take to send a request, or to read an answer.
	patience = 20 * time.Second
)

// Desk is the pool's end of an invitation.
type Desk struct {
	link       Link
	terms      Terms
	server     *http.Server
	applicants chan *Applicant
	closed     chan struct{}
}

// CheckAddress fails unless a link could lead to this address.
func CheckAddress(address string) error {
	if !isAddress(address) {
		return fmt.Errorf("the address %.70q is not host:port", address)
	}
	return nil
}

// Open serves an invitation on a listener, until Close. The address is how operators reach that listener.
func Open(listener net.Listener, address string, terms Terms) (*Desk, error) {
	if err := CheckAddress(address); err != nil {
		return nil, err
	}
	certificate, err := newCertificate()
	if err != nil {
		return nil, err
	}
	d := &Desk{
		link:       Link{address: address, pin: pinOf(certificate.Leaf.RawSubjectPublicKeyInfo)},
		terms:      terms,
		applicants: make(chan *Applicant),
		closed:     make(chan struct{}),
	}
	rand.Read(d.link.secret[:])

	routes := http.NewServeMux()
	routes.HandleFunc("GET "+termsPath, d.tellTerms)
	routes.HandleFunc("POST "+applyPath, d.takeApplication)
	limits := web.Limits{Strangers: maxCallers / 2, HeaderBytes: 4 << 10, BodyBytes: maxRecord, Read: patience}
	d.server = web.NewServer(limits, d.onlyInvited(routes))
	d.server.ErrorLog = log.New(io.Discard, "", 0) // a port scanner is no news
	d.server.SetKeepAlivesEnabled(false)
	config := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}}
	go func() { _ = d.server.Serve(tls.NewListener(listener, config)) }()
	return d, nil
}

// newCertificate returns a certificate of a new key. It only carries the key, which the link pins.
func newCertificate() (tls.Certificate, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: private, Leaf: leaf}, err
}

// Link returns what to hand to the operators.
func (d *Desk) Link() Link { return d.link }

// Applicants delivers each operator that applies.
func (d *Desk) Applicants() <-chan *Applicant { return d.applicants }

// Close ends the invitation. An answer that has been given is still delivered.
func (d *Desk) Close() {
	close(d.closed)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if d.server.Shutdown(ctx) != nil {
		_ = d.server.Close()
	}
}

func (d *Desk) onlyInvited(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given := r.Header.Get("Authorization")
		if subtle.ConstantTimeCompare([]byte(given), []byte(d.link.authorization())) != 1 {
			http.Error(w, "the link's end is wrong: copy the link again", http.StatusUnauthorized)
			return
		}
		web.Welcome(r)
		next.ServeHTTP(w, r)
	})
}

func (d *Desk) tellTerms(w http.ResponseWriter, r *http.Request) {
	terms := d.terms
	terms.CallerHost, _, _ = net.SplitHostPort(r.RemoteAddr)
	_ = json.NewEncoder(w).Encode(terms) // the caller has gone
}

func (d *Desk) takeApplication(w http.ResponseWriter, r *http.Request) {
	record, err := io.ReadAll(r.Body)
	if err != nil {
		http.Error(w, "the operator record did not arrive whole", http.StatusBadRequest)
		return
	}
	// The applicant may wait for hours, until the pool's other operators have come.
	connection := http.NewResponseController(w)
	_ = connection.SetReadDeadline(time.Time{})
	given := d.awaitAnswer(&Applicant{Record: record, gone: r.Context().Done(), answers: make(chan answer, 1)})
	_ = connection.SetWriteDeadline(time.Now().Add(patience))
	if given.refusal != nil {
		http.Error(w, given.refusal.Error(), http.StatusForbidden)
		return
	}
	_, _ = w.Write(given.definition) // the caller can apply again
}

var errEnded = errors.New("the invitation has ended: ask the pool for a new link")

func (d *Desk) awaitAnswer(a *Applicant) answer {
	select {
	case d.applicants <- a:
	case <-a.gone:
	case <-d.closed:
	}
	select {
	case given := <-a.answers:
		return given
	case <-a.gone:
	case <-d.closed:
	}
	if len(a.answers) > 0 { // given just before the desk closed
		return <-a.answers
	}
	return answer{refusal: errEnded}
}

// Applicant is an operator that waits for the pool's answer. Call Accept or Refuse, once.
type Applicant struct {
	Record  []byte
	gone    <-chan struct{}
	answers chan answer
}

type answer struct {
	definition []byte
	refusal    error
}

// Accept sends the applicant the pool's definition.
func (a *Applicant) Accept(definition []byte) { a.answers <- answer{definition: definition} }

// Refuse tells the applicant why it gets no definition.
func (a *Applicant) Refuse(reason error) { a.answers <- answer{refusal: reason} }

// HasGone reports whether the applicant no longer waits.
func (a *Applicant) HasGone() bool {
	select {
	case <-a.gone:
		return true
	default:
		return false
	}
}
