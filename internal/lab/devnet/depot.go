package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/parcel"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// recordsDir is where a depot keeps the hosts' record folders, in the prepared one.
const recordsDir = "records"

type depot struct {
	dir   string
	setup *setup
	out   io.Writer
	full  chan struct{}

	mu          sync.Mutex
	received    map[Range]bool
	freshVaults map[uint32]bool // the operators whose vaults have come back after the DKG
}

// Depot hands each host its part of the prepared folder dir, and takes in its record. It returns once it has them all.
// A large run's folders are too large to copy whole to every machine.
func Depot(ctx context.Context, dir string, listener net.Listener, out io.Writer) error {
	s, err := loadSetup(dir)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	d := &depot{dir: dir, setup: s, out: out, full: make(chan struct{}, 1), received: map[Range]bool{}}
	d.freshVaults = map[uint32]bool{}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /machines/{name}", d.handOutRange)
	mux.Handle("GET /hosts/{operators}", d.handler(d.handOut))
	mux.Handle("PUT /hosts/{operators}", d.handler(d.takeIn))
	mux.Handle("GET /hosts/{operators}"+vaultsPath, d.handler(d.handOutVaults))
	mux.Handle("PUT /hosts/{operators}"+vaultsPath, d.handler(d.takeInVaults))
	web := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	stopped := make(chan error, 1)
	go func() { stopped <- web.Serve(listener) }()
	say(out, "The depot is open at %v", listener.Addr())
	select {
	case <-d.full:
		say(out, "Every host's record is in %s", filepath.Join(dir, recordsDir))
		return web.Shutdown(ctx)
	case <-ctx.Done():
		return errors.Join(context.Cause(ctx), web.Close())
	case err := <-stopped:
		return err
	}
}

func (d *depot) handler(serve func(http.ResponseWriter, *http.Request, Range) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		operators, err := ParseRange(r.PathValue("operators"))
		if err == nil {
			err = operators.within(d.setup.Plan)
		}
		if err == nil {
			err = serve(w, r, operators)
		}
		if err != nil { // in the middle of a parcel, this spoils it
			say(d.out, "%s: %v", r.RemoteAddr, err)
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}
}

// handOut sends a host's operators, and the accomplices of any Byzantine operator among them.
func (d *depot) handOut(w http.ResponseWriter, _ *http.Request, operators Range) error {
	gang := d.setup.Plan.Byzantine()
	plots := len(d.setup.liarsAmong(operators)) > 0
	var paths []string
	for id := range everyone(d.setup.Plan).each {
		if operators.holds(id) || plots && gang[id] {
			paths = append(paths, record.OperatorDir("", id))
		}
	}
	return parcel.Pack(w, d.dir, append(paths, string(setupFile))...)
}

func (d *depot) takeIn(_ http.ResponseWriter, r *http.Request, operators Range) error {
	if r.URL.Query().Get("run") != d.setup.ID.String() {
		return errAnotherRun
	}
	if err := parcel.Unpack(r.Body, filepath.Join(d.dir, recordsDir, operators.String())); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.received[operators] = true
	say(d.out, "Took in the record of operators %v", operators)
	if coverOnce(d.setup.Plan, slices.Collect(maps.Keys(d.received))) == nil && len(d.full) == 0 {
		d.full <- struct{}{}
	}
	return nil
}

// fetch fills the host's prepared folder from the depot, unless an earlier start did. The folder appears whole or not at all.
func (cfg HostConfig) fetch(ctx context.Context) error {
	if _, err := os.Stat(cfg.Dir); err == nil || cfg.Depot == "" {
		return nil
	}
	say(cfg.Out, "Fetching operators %v from %s", cfg.Operators, cfg.Depot)
	fresh := filepath.Clean(cfg.Dir) + ".part"
	if err := cfg.callDepot(ctx, http.MethodGet, "", nil, func(answer io.Reader) error { return parcel.Unpack(answer, fresh) }); err != nil {
		return err
	}
	return os.Rename(fresh, cfg.Dir)
}

// handIn sends the finished record to the depot.
func (cfg HostConfig) handIn(ctx context.Context, s *setup) error {
	if cfg.Depot == "" {
		return nil
	}
	say(cfg.Out, "Sending the record to %s", cfg.Depot)
	body, packed := io.Pipe() // the request closes it
	go func() { packed.CloseWithError(parcel.Pack(packed, cfg.Record, ".")) }()
	return cfg.callDepot(ctx, http.MethodPut, "?run="+s.ID.String(), body, func(io.Reader) error { return nil })
}

func (cfg HostConfig) callDepot(ctx context.Context, method, suffix string, body io.Reader, read func(io.Reader) error) error {
	return cfg.callDepotAt(ctx, method, fmt.Sprintf("/hosts/%v%s", cfg.Operators, suffix), body, read)
}

func (cfg HostConfig) callDepotAt(ctx context.Context, method, path string, body io.Reader, read func(io.Reader) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("the depot: %w. See that `devnet depot` runs at %s, and give this command again", err, cfg.Depot)
		}
	}()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+cfg.Depot+path, body)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return fmt.Errorf("%s: %q", response.Status, why)
	}
	return read(response.Body)
}
