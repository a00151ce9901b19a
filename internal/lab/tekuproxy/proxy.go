// Package tekuproxy stands before a beacon node, and answers as Teku 26.8 does where the two may differ.
// The differences were read in Teku's source. internal/eth/beacon/README.md lists them.
package tekuproxy

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Options say which Teku a proxy plays. With no more than Node and Slot, it is one with the default settings.
type Options struct {
	Node     *url.URL
	Slot     func() duty.Slot // the node's current slot
	Liveness bool             // as with --beacon-liveness-tracking-enabled
	Token    string           // if set, the node is a hosted one, and wants this bearer token
}

// Proxy is an http.Handler.
type Proxy struct {
	options Options
	forward httputil.ReverseProxy
	streams atomic.Int64
}

// New returns a proxy for one node.
func New(o Options) *Proxy {
	p := &Proxy{options: o}
	p.forward = httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(o.Node)
			r.Out.Header.Del("Accept-Encoding") // some answers are read on their way back
		},
		Transport:      &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true},
		ModifyResponse: p.translate,
		ErrorLog:       log.New(io.Discard, "", 0), // a client may hang up at any time
	}
	return p
}

// Streams returns how many event streams have been opened so far.
func (p *Proxy) Streams() int { return int(p.streams.Load()) }

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	status, message := p.refusal(r)
	if status == 0 {
		p.forward.ServeHTTP(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]any{"code": status, "message": message})
}

// refusal returns a status of 0 for a request that Teku would serve.
func (p *Proxy) refusal(r *http.Request) (status int, message string) {
	host, credentials := (&url.URL{Host: r.Host}).Hostname(), r.Header.Get("Authorization")
	switch {
	case p.options.Token != "" && credentials != "Bearer "+p.options.Token:
		return http.StatusUnauthorized, "no account has the credentials " + credentials // a careless provider echoes them
	case host != "127.0.0.1" && host != "localhost":
		return http.StatusForbidden, "Host not authorized"
	case strings.HasPrefix(r.URL.Path, "/eth/v1/validator/liveness/") && !p.options.Liveness:
		return http.StatusBadRequest, "Validator liveness tracking is not enabled on this beacon node, cannot service request"
	case r.URL.Path == "/eth/v1/validator/attestation_data":
		if asked, _ := strconv.ParseUint(r.URL.Query().Get("slot"), 10, 64); duty.Slot(asked) > p.options.Slot() {
			return http.StatusBadRequest, fmt.Sprintf("slot %d has not begun", asked)
		}
	}
	return 0, ""
}

func (p *Proxy) translate(answer *http.Response) error {
	switch path := answer.Request.URL.Path; {
	case answer.StatusCode != http.StatusOK:
	case strings.HasSuffix(path, "/eth/v1/node/syncing"):
		return hideDistance(answer)
	case strings.HasSuffix(path, "/eth/v1/events"):
		p.streams.Add(1)
		answer.Body = &withoutKeepAlives{Closer: answer.Body, lines: bufio.NewReader(answer.Body), unread: []byte(": ready\n\n")}
	}
	return nil
}

// hideDistance gives a node that is in sync a sync_distance of 0, however old its head is.
func hideDistance(answer *http.Response) error {
	var syncing struct {
		Data map[string]any `json:"data"`
	}
	err := json.NewDecoder(answer.Body).Decode(&syncing)
	_ = answer.Body.Close()
	if err != nil {
		return err
	}
	if syncing.Data["is_syncing"] == false {
		syncing.Data["sync_distance"] = "0"
	}
	body, err := json.Marshal(syncing)
	answer.Body = io.NopCloser(bytes.NewReader(body))
	answer.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return err
}

// withoutKeepAlives is an event stream that has only its events. Teku sends a keep-alive every 30 s, which is too seldom to help.
type withoutKeepAlives struct {
	io.Closer
	lines   *bufio.Reader
	inEvent bool
	unread  []byte
}

func (s *withoutKeepAlives) Read(p []byte) (int, error) {
	for len(s.unread) == 0 {
		line, err := s.lines.ReadBytes('\n')
		if err != nil {
			return 0, err
		}
		blank := len(bytes.TrimSpace(line)) == 0
		if line[0] != ':' && (s.inEvent || !blank) {
			s.unread, s.inEvent = line, !blank
		}
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}
