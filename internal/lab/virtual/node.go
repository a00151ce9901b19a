package virtual

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/lab/memnet"
)

const nodePort = 5052

// Middleware stands before a beacon node. It sees the paths of the Beacon API, such as /eth/v1/beacon/genesis.
type Middleware func(next http.Handler) http.Handler

// Node is a beacon node: an HTTP server of its own, which answers from the simulated chain.
type Node struct {
	URL string

	network *Network
	at      netip.AddrPort
	view    uint32 // the operator whose faults the chain shows here, or 0 for none

	mu          sync.Mutex
	host        *memnet.Host // nil while the node is stopped
	middleware  []*Middleware
	clockOffset time.Duration
}

func (n *Network) newNode(ip netip.Addr, view uint32) *Node {
	at := netip.AddrPortFrom(ip, nodePort)
	node := &Node{URL: "http://" + at.String(), network: n, at: at, view: view}
	n.nodes = append(n.nodes, node)
	node.Start()
	return node
}

// Use puts middleware before the node, and before all earlier middleware, until remove is called.
// A request that is under way, such as the event stream, is not touched: Stop and Start end those.
func (node *Node) Use(middleware Middleware) (remove func()) {
	node.mu.Lock()
	defer node.mu.Unlock()
	node.middleware = append(node.middleware, &middleware)
	return func() {
		node.mu.Lock()
		defer node.mu.Unlock()
		node.middleware = slices.DeleteFunc(node.middleware, func(m *Middleware) bool { return m == &middleware })
	}
}

// SetClock puts the node's Date header off by an offset. The chain that the node shows keeps the true time.
func (node *Node) SetClock(offset time.Duration) {
	node.mu.Lock()
	defer node.mu.Unlock()
	node.clockOffset = offset
}

// Stop ends the node's connections, and refuses new ones. A scenario's beacon_down is different: that node hangs.
func (node *Node) Stop() {
	node.mu.Lock()
	defer node.mu.Unlock()
	if node.host != nil {
		node.host.Close()
		node.host = nil
	}
}

// Start starts a node that was stopped.
func (node *Node) Start() {
	node.mu.Lock()
	defer node.mu.Unlock()
	host := node.network.wires.Host(node.at.Addr())
	listener, err := host.Listen(node.at.String())
	node.network.must(err)
	node.host = host
	server := &http.Server{Handler: http.HandlerFunc(node.serve), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // ends with the host
}

func (node *Node) serve(w http.ResponseWriter, r *http.Request) {
	var handler http.Handler = http.HandlerFunc(node.askChain)
	node.mu.Lock()
	for _, middleware := range node.middleware {
		handler = (*middleware)(handler)
	}
	offset := node.clockOffset
	node.mu.Unlock()
	if offset != 0 {
		w.Header().Set("Date", time.Now().Add(offset).UTC().Format(http.TimeFormat))
	}
	handler.ServeHTTP(w, r)
}

func (node *Node) askChain(w http.ResponseWriter, r *http.Request) {
	select {
	case <-node.network.chainUp:
	default:
		node.answerBeforeGenesis(w, r)
		return
	}
	r = r.Clone(r.Context())
	r.URL.Path = fmt.Sprintf("/operators/%d%s", node.view, r.URL.Path)
	node.network.api.ServeHTTP(w, r)
}

func (node *Node) answerBeforeGenesis(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/":
		node.network.Ledger.Node(node.view).ServeHTTP(w, r)
	case "/eth/v1/config/deposit_contract":
		node.network.Ledger.DepositContract(w, r)
	default:
		http.Error(w, "chain genesis info is not yet known", http.StatusNotFound)
	}
}

// On returns middleware that gives serve each request whose path contains a text. serve may call next, or not.
func On(path string, serve func(w http.ResponseWriter, r *http.Request, next http.Handler)) Middleware {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.Path, path) {
				serve(w, r, next)
			} else {
				next.ServeHTTP(w, r)
			}
		})
	}
}

// Object is a JSON object.
type Object = map[string]any

// Edit returns middleware that lets edit change each successful JSON answer to a request whose path contains a text.
// The event stream never ends, so Edit leaves that alone.
func Edit(path string, edit func(answer Object)) Middleware {
	return On(path, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.URL.Path == "/eth/v1/events" {
			next.ServeHTTP(w, r)
			return
		}
		recorded := httptest.NewRecorder()
		next.ServeHTTP(recorded, r)
		body := recorded.Body.Bytes()
		var answer Object
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.UseNumber()
		if recorded.Code == http.StatusOK && decoder.Decode(&answer) == nil {
			edit(answer)
			edited, err := json.Marshal(answer)
			if err != nil {
				panic(err) // the test put something into the answer that is not JSON
			}
			body = edited
		}
		maps.Copy(w.Header(), recorded.Header())
		w.WriteHeader(recorded.Code)
		_, _ = w.Write(body) // fails only if the client has gone
	})
}
