package invitation

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
)

// Terms asks the link's desk what the pool offers.
func (l Link) Terms(ctx context.Context) (Terms, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var terms Terms
	body, err := l.request(ctx, http.MethodGet, termsPath, nil, maxTerms)
	if err != nil {
		return terms, err
	}
	if err := json.Unmarshal(body, &terms); err != nil {
		return terms, fmt.Errorf("the pool's terms cannot be read: %w", err)
	}
	return terms, nil
}

// Apply hands in an operator record, and waits until the pool answers with its definition.
func (l Link) Apply(ctx context.Context, record []byte) (definition []byte, _ error) {
	return l.request(ctx, http.MethodPost, applyPath, record, maxDefinition)
}

var errOtherDesk = errors.New("whoever answers there did not make this link. " +
	"A link ends with the pool's command that printed it: ask the pool for its latest")

func (l Link) request(ctx context.Context, method, path string, body []byte, maxAnswer int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+l.address+path, bytes.NewReader(body))
	if err != nil {
		return nil, errNoLink
	}
	request.Header.Set("Authorization", l.authorization())
	response, err := l.transport().RoundTrip(request)
	if err != nil {
		return nil, l.explain(err)
	}
	defer response.Body.Close() //nolint:errcheck // only read
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err != nil {
		return nil, l.explain(err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the pool refuses: %.400q", bytes.TrimSpace(answer))
	}
	return answer, nil
}

func (l Link) transport() *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: patience}).DialContext,
		TLSHandshakeTimeout: patience,
		DisableKeepAlives:   true,
		TLSClientConfig: &tls.Config{
			MinVersion:         tls.VersionTLS13,
			CurvePreferences:   []tls.CurveID{tls.X25519MLKEM768}, // the link's secret travels here
			InsecureSkipVerify: true,                              // the link's pin takes the place of an authority
			VerifyConnection: func(state tls.ConnectionState) error {
				if pinOf(state.PeerCertificates[0].RawSubjectPublicKeyInfo) != l.pin {
					return errOtherDesk
				}
				return nil
			},
		},
	}
}

func (l Link) explain(err error) error {
	if errors.Is(err, errOtherDesk) {
		return fmt.Errorf("%s: %w", l.address, errOtherDesk)
	}
	return fmt.Errorf("no answer from the pool at %s: %w. "+
		"The pool's command that printed the link must still be running, and its port must be open to this machine",
		l.address, err)
}
