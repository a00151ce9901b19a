package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/vectors"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// relayVariable has this test program stand in for a beacon node. It holds the URL to pass requests on to.
const relayVariable = "SPLITKEY_E2E_RELAY"

// forwarder serves the listener that it inherits. The first forwarder to get a request that
// has a trap in its folder removes the trap, and is killed or stopped before it answers.
func forwarder(target string) error {
	to, err := url.Parse(target)
	if err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	proxy := httputil.NewSingleHostReverseProxy(to)
	return http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := path.Base(path.Dir(r.URL.Path)) + "-" + path.Base(r.URL.Path) + r.URL.Query().Get("slot")
		for harm, signal := range map[string]syscall.Signal{".kill": syscall.SIGKILL, ".hang": syscall.SIGSTOP} {
			if os.Remove(request+harm) == nil {
				_ = syscall.Kill(os.Getpid(), signal)
				select {}
			}
		}
		proxy.ServeHTTP(w, r)
	}))
}

func (r *run) startForwarder(target, traps string) (address string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	r.must(err)
	socket, err := listener.File()
	r.must(err)
	self, err := os.Executable()
	r.must(err)
	cmd := exec.CommandContext(r.Context(), self)
	cmd.Env, cmd.Dir, cmd.ExtraFiles = append(os.Environ(), relayVariable+"="+target), traps, []*os.File{socket}
	r.must(cmd.Start())
	r.Cleanup(func() { _ = cmd.Wait() })
	r.must(socket.Close())
	r.must(listener.Close())
	return "http://" + listener.Addr().String()
}

// Operator 1 restarts once, to take up four beacon nodes. With operator 4 dead, no duty lands without it.
// Three times, the node that it has turned to fails with the request in its hands.
func TestBeaconNodesFailMidDuty(t *testing.T) {
	t.Parallel()
	r := committee(t, `validators: 16
slots: 11
proposal_share: 1
events:
  - {at: 0, for: 0.3, who: {ids: [1]}, do: kill}
  - {at: 3.9, who: {ids: [4]}, do: kill}
`)
	r.await("cluster.json")
	first, traps := r.cluster().FirstSlot, t.TempDir()
	for _, trap := range []string{
		fmt.Sprintf("validator-attestation_data%d.kill", first+5),
		fmt.Sprintf("validator-attestation_data%d.hang", first+7),
		fmt.Sprintf("blocks-%d.hang", first+9),
	} {
		r.must(os.WriteFile(filepath.Join(traps, trap), nil, 0o600))
	}
	configFile := filepath.Join(record.OperatorDir(r.dir, 1), operator.ConfigFile)
	config, err := operator.LoadConfig(configFile)
	r.must(err)
	node := config.Beacon[0]
	config.Beacon = nil
	for range 4 {
		config.Beacon = append(config.Beacon, r.startForwarder(node, traps))
	}
	r.must(config.Save(configFile))

	everyDutyLanded(r, r.held())
	if left, _ := os.ReadDir(traps); len(left) > 0 {
		t.Errorf("no node fell into %v", left)
	}
	for slot := first + 4; slot < first+11; slot++ {
		if log := r.log(1); strings.Contains(log, fmt.Sprintf("slot %d: we could not", slot)) {
			t.Fatalf("the operator missed a duty in slot %d:\n%s", slot, log)
		}
	}
}

func TestForksAndNetworks(t *testing.T) {
	t.Parallel()
	r := committee(t, "validators: 16\nslots: 10\nproposal_share: 1\nfulu_epoch: 1\nunknown_fork_epoch: 2\n")
	report := r.held()
	everyDutyLanded(r, report)
	says(1, "upgrade splitkey before")(r, report)
	for partials, slot := r.partialsFrom(1), 0; slot < 10; slot++ {
		if signed := partials[slot] > 0; signed != (slot < 8) {
			t.Errorf("Electra and Fulu have four slots each, and the operator's partials are %v", partials)
		}
	}

	prysm := vectors.Recording()
	foreign := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeFile(w, r, filepath.Join(prysm, path.Base(r.URL.Path)+".json"))
	}))
	defer foreign.Close()
	output, code := splitkey(t, "", "run", "--dir", record.OperatorDir(r.dir, 1), "--beacon", foreign.URL)
	if code != 1 || !strings.Contains(output, "wrong network") {
		t.Errorf("with a node of another network, exit %d:\n%s", code, output)
	}
}
