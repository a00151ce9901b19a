package interop

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/splitkey/splitkey/internal/lab/tekuproxy"
)

// A route is one way to the home node.
type route string

const (
	prysm      route = "Prysm"
	teku       route = "Teku"        // with its default settings
	hostedTeku route = "hosted Teku" // tracks liveness, and wants a token
)

// The hosted node's credentials.
const token, headerFile = "customer1234", "hosted.headers"

// operatorRoutes gives each operator its beacon nodes. No committee of 7 has a quorum without a Teku, and both harmed operators have only Teku.
var operatorRoutes = [operatorCount][]route{{teku}, {teku}, {teku}, {hostedTeku}, {teku, prysm}, {prysm, teku}, {prysm}}

// routes holds the address of each route, and the proxies behind them.
type routes struct {
	addresses map[route]string
	proxies   []*tekuproxy.Proxy
}

// startProxies puts a proxy before the home node for each route but the direct one, until ctx ends.
func startProxies(ctx context.Context, n *network) (routes, error) {
	r := routes{addresses: map[route]string{prysm: n.home.api.url()}}
	for name, options := range map[route]tekuproxy.Options{teku: {}, hostedTeku: {Liveness: true, Token: token}} {
		at := n.site.nextPort()
		listener, err := net.Listen("tcp", at.address())
		if err != nil {
			return r, err
		}
		options.Node = &url.URL{Scheme: "http", Host: n.home.api.address()}
		options.Slot = n.now
		proxy := tekuproxy.New(options)
		server := &http.Server{Handler: proxy}
		go func() { _ = server.Serve(listener) }()
		context.AfterFunc(ctx, func() { _ = server.Close() })
		r.addresses[name], r.proxies = at.url(), append(r.proxies, proxy)
	}
	r.addresses[hostedTeku] += "#headers=" + n.site.path(headerFile)
	return r, n.site.write(headerFile, []byte("Authorization: Bearer "+token+"\n"))
}

// flags returns the flags that name some nodes to splitkey.
func (r routes) flags(nodes ...route) (flags []string) {
	for _, name := range nodes {
		flags = append(flags, "--beacon="+r.addresses[name])
	}
	return flags
}

// streams counts the event streams that the proxies have opened.
func (r routes) streams() (opened int) {
	for _, proxy := range r.proxies {
		opened += proxy.Streams()
	}
	return opened
}

// judgeDialects holds each operator that was left alone to the third promise. The chain cannot: a committee does without one member.
// An operator has one stream for each node and start. A busy machine may cost each a second stream, but empty slots must not.
func (o *operators) judgeDialects(ctx context.Context) finding {
	worst, needed := 100.0, 2 // the harmed operators start twice
	for i, nodes := range operatorRoutes {
		for _, name := range nodes {
			if name != prysm {
				needed++
			}
		}
		if i == crashed || i == restored {
			continue
		}
		r, err := o.report(ctx, i)
		if err != nil {
			return outcome("dialects", fmt.Errorf("%s: %w", operatorDir(i), err), "")
		}
		worst = min(worst, 100*float64(r.Total.Done())/float64(max(r.Total.Done()+r.Total.Missed, 1)))
	}
	opened := o.routes.streams() - o.earlyStreams
	return find("dialects", worst >= promised && opened <= 2*needed,
		"each unharmed operator did %.1f%% of its duties or more; %d event streams were opened through Teku, where %d are needed", worst, opened, needed)
}
