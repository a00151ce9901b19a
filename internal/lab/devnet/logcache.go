package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// Every operator reads its pool's whole log from its own execution node. Here the chain's machine is everybody's node, and
// would send 2,000 operators some 700 GB for 400,000 keys. So during the DKG of a large run, a host fetches each record's
// body once for all its operators. Each still checks and folds it. All else, and all after the DKG, passes through.

// logCache stands between a host's operators and their execution nodes.
type logCache struct {
	chain string // its URL
	pass  *httputil.ReverseProxy

	mu     sync.Mutex
	bodies map[string]*cachedBody // by the request's parameters; nil once the DKG is over
}

type cachedBody struct {
	mu     sync.Mutex
	result json.RawMessage
}

func newLogCache(chainAddress string) *logCache {
	target := &url.URL{Scheme: "http", Host: chainAddress}
	pass := httputil.NewSingleHostReverseProxy(target)
	pass.Transport = &http.Transport{MaxIdleConnsPerHost: 16}
	pass.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, err error) {
		http.Error(w, err.Error(), http.StatusBadGateway)
	}
	return &logCache{chain: target.String(), pass: pass, bodies: map[string]*cachedBody{}}
}

// serveLogCache has the installed operators read the log through a cache, until ctx ends.
func (cfg HostConfig) serveLogCache(ctx context.Context, cache *logCache) error {
	listener, err := net.Listen("tcp", anyLoopbackPort)
	if err != nil {
		return err
	}
	web := &http.Server{Handler: cache, ReadHeaderTimeout: cfg.Timeout}
	context.AfterFunc(ctx, func() { _ = web.Close() })
	go func() { _ = web.Serve(listener) }() // ends with Close
	return inParallel(ctx, cfg.Operators, func(id uint32) error {
		path := filepath.Join(record.OperatorDir(cfg.Data, id), operator.ConfigFile)
		config, err := operator.LoadConfig(path)
		if err != nil {
			return err
		}
		config.Execution = operator.URLs{chain.NewClient(listener.Addr().String()).BeaconURL(id)}
		return config.Save(path)
	})
}

func (c *logCache) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bodies = nil
}

func (c *logCache) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	text, err := io.ReadAll(r.Body)
	if err != nil {
		return // the caller has gone
	}
	var call struct {
		ID, Params json.RawMessage
		Method     string
	}
	if json.Unmarshal(text, &call) == nil && call.Method == "eth_getLogs" && bytes.Contains(call.Params, []byte(anchor.BodyTopic.String())) {
		if result := c.body(r, text, string(call.Params)); result != nil {
			w.Header().Set("Content-Type", "application/json")
			_, _ = fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%s}`, call.ID, result)
			return
		}
	}
	r.Body = io.NopCloser(bytes.NewReader(text))
	c.pass.ServeHTTP(w, r)
}

// body returns nil unless the node has the body, and the DKG still runs.
func (c *logCache) body(r *http.Request, request []byte, key string) json.RawMessage {
	c.mu.Lock()
	if c.bodies != nil && c.bodies[key] == nil {
		c.bodies[key] = new(cachedBody)
	}
	b := c.bodies[key]
	c.mu.Unlock()
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.result == nil {
		if result, err := c.fetch(r, request); err == nil && bytes.HasPrefix(result, []byte("[{")) {
			b.result = result
		}
	}
	return b.result
}

func (c *logCache) fetch(r *http.Request, text []byte) (json.RawMessage, error) {
	request, err := http.NewRequestWithContext(r.Context(), http.MethodPost, c.chain+r.URL.Path, bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	response, err := c.pass.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	var answer struct{ Result json.RawMessage }
	err = errors.Join(json.NewDecoder(response.Body).Decode(&answer), response.Body.Close())
	return answer.Result, err
}
