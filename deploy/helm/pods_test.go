package helm_test

import (
	"cmp"
	"encoding/base64"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const secret = "a password and a token"

type podSpec struct {
	Grace    int `yaml:"terminationGracePeriodSeconds"`
	Security struct {
		NonRoot bool `yaml:"runAsNonRoot"`
	} `yaml:"securityContext"`
	First      []container `yaml:"initContainers"`
	Containers []container
	Volumes    []struct {
		Name   string
		Secret struct {
			Name string `yaml:"secretName"`
		}
	}
}

type container struct {
	Command, Args []string
	Env           []struct {
		Name, Value string
		From        struct {
			Secret struct{ Name, Key string } `yaml:"secretKeyRef"`
		} `yaml:"valueFrom"`
	}
	Ports  []port
	Mounts []struct {
		Name string
		Path string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	Startup   probe `yaml:"startupProbe"`
	Liveness  probe `yaml:"livenessProbe"`
	Readiness probe `yaml:"readinessProbe"`
}

type port struct {
	Name, Protocol string
	Number         string `yaml:"containerPort"`
}

type probe struct {
	Get struct{ Path, Port string } `yaml:"httpGet"`
}

func (c container) port(name string) port {
	return c.Ports[slices.IndexFunc(c.Ports, func(p port) bool { return p.Name == name })]
}

// host stands in for a cluster's node. A pod's paths lie in a folder, and its ports on loopback.
type host struct {
	*testing.T
	bin       string
	group     *machine.Group
	addresses map[string]string // by a pod's port
}

func (h *host) write(path, text string, mode os.FileMode) {
	if err := cmp.Or(os.RemoveAll(path), os.WriteFile(path, []byte(text), mode), os.Chmod(path, mode)); err != nil {
		h.Fatal(err)
	}
}

func (h *host) run(program string, args ...string) {
	h.Helper()
	if output, err := exec.CommandContext(h.Context(), program, args...).CombinedOutput(); err != nil {
		h.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
}

type process struct {
	*machine.Process
	log string
}

func (p process) said() string { return string(must(os.ReadFile(p.log))) }

func (h *host) start(env []string, command ...string) process {
	log := must(os.Create(filepath.Join(h.TempDir(), "log")))
	defer log.Close() //nolint:errcheck // the process has its own copy
	cmd := exec.CommandContext(h.Context(), command[0], command[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = env, log, log
	return process{must(h.group.Start(cmd, machine.Nobody)), log.Name()}
}

func (h *host) await(p process, what string, holds func() bool) {
	h.Helper()
	for giveUp := time.After(3 * time.Minute); !holds(); {
		select {
		case <-time.After(100 * time.Millisecond):
			continue
		case <-p.Exited():
		case <-giveUp:
		}
		h.Fatalf("no sign of %s:\n%s", what, p.said())
	}
}

// awaitPage waits until a pod answers with a status and a text, such as "200 OK" and the body.
func (h *host) awaitPage(p process, port, path, pattern string) {
	h.Helper()
	h.await(p, path+" with "+pattern, func() bool {
		request := must(http.NewRequestWithContext(h.Context(), http.MethodGet, "http://"+h.addresses[port]+path, nil))
		request.Header.Set("Authorization", "Bearer "+secret)
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer answer.Body.Close() //nolint:errcheck // nothing was written
		return regexp.MustCompile("(?s)" + pattern).MatchString(answer.Status + string(must(io.ReadAll(answer.Body))))
	})
}

// startPod runs a StatefulSet's pod under a root folder, which keeps its volumes.
func (h *host) startPod(root string, objects map[string]object, name string) (process, container) {
	pod := objects["StatefulSet/"+name].Spec.Template.Spec
	main := pod.Containers[0]
	places := []string{"/bin/busybox", must(exec.LookPath("busybox")), "/splitkey ", filepath.Join(h.bin, "splitkey") + " "}
	for number, address := range h.addresses {
		places = append(places, ":"+number, address)
	}
	folders := map[string]string{}
	for _, mount := range main.Mounts {
		folders[mount.Name] = root + mount.Path
		places = append(places, mount.Path+"/", root+mount.Path+"/")
		h.run("mkdir", "-p", root+mount.Path)
	}
	here := strings.NewReplacer(places...).Replace
	secrets := map[string]map[string]string{"password": {"password": secret}, "token": {"token": secret}, name + "-config": {}}
	for key, encoded := range objects["Secret/"+name+"-config"].Data {
		secrets[name+"-config"][key] = here(string(must(base64.StdEncoding.DecodeString(encoded))))
	}
	h.run("chmod", "-R", "g+rw", root) // as fsGroup does
	for _, volume := range pod.Volumes {
		for key, text := range secrets[volume.Secret.Name] {
			h.write(filepath.Join(folders[volume.Name], key), text, 0o440)
		}
	}
	commandOf := func(c container) (words []string) {
		for _, word := range slices.Concat(c.Command, c.Args) {
			words = append(words, here(word))
		}
		return words
	}
	for _, first := range pod.First {
		h.run(commandOf(first)[0], commandOf(first)[1:]...)
	}
	var env []string
	for _, v := range main.Env {
		env = append(env, v.Name+"="+here(v.Value)+secrets[v.From.Secret.Name][v.From.Secret.Key])
	}
	return h.start(env, commandOf(main)...), main
}

// runOperator starts the operator's pod, sees its probes answered, and stops it. It returns the operator record.
func (h *host) runOperator(root string, flags ...string) string {
	h.Helper()
	p, main := h.startPod(root, render(h.T, flags...), operatorPrefix)
	for probe, answer := range map[probe]string{main.Startup: "^200", main.Liveness: "^200", main.Readiness: "^200|^503"} {
		h.awaitPage(p, main.port(probe.Get.Port).Number, probe.Get.Path, answer)
	}
	h.await(p, "a start, in JSON", func() bool { return strings.Contains(p.said(), `"msg":"started in slot`) })
	p.Terminate()
	if <-p.Exited(); !p.State().Success() {
		h.Errorf("the pod ended with %v:\n%s", p.State(), p.said())
	}
	return string(must(os.ReadFile(root + "/data/operator/record.json")))
}

func TestThePodsMakeRestartChangeAndRestoreAnOperatorAndServeAPool(t *testing.T) {
	tier.RealTime(t)
	if _, err := exec.LookPath("busybox"); err != nil {
		t.Skip("skipped: install busybox to run this test")
	}
	ports := must(machine.ReservePorts(4))
	defer ports.Close()
	h := &host{T: t, bin: must(filepath.Abs("../../bin")), group: must(machine.NewGroup())}
	defer h.group.Close()
	h.addresses = map[string]string{"7535": ports.Addresses[1], "9180": ports.Addresses[2], "9190": ports.Addresses[3]}
	chain, node := h.start(nil, filepath.Join(h.bin, "devnet"), "chain", "--listen", ports.Addresses[0]), "http://"+ports.Addresses[0]
	specLine := regexp.MustCompile(`Chain spec (\S+)`)
	h.await(chain, "the chain", func() bool { return specLine.MatchString(chain.said()) })
	spec := specLine.FindStringSubmatch(chain.said())[1]

	root := t.TempDir()
	values := []string{
		"--set", "operator.passwordSecret=password,operator.labels.region=eu,operator.address=" + h.addresses["7535"],
		"--set", "operator.config.beacon={" + node + "},operator.config.pool_log_mib=4096", "--set-string", "operator.chainSpec=" + spec,
	}
	first := h.runOperator(root, values...)
	if again := h.runOperator(root, values...); again != first || !strings.Contains(first, `"alice"`) || !strings.Contains(first, `"eu"`) {
		t.Errorf("the record is at first\n%s\nand after a restart\n%s", first, again)
	}

	definition := h.makePool(root, node, spec)
	values = append(values, "--set", "operator.capacity=4321", "--set-file", "operator.pools.ours="+definition)
	if changed := h.runOperator(root, values...); !strings.Contains(changed, ": 4321") {
		t.Errorf("the record lacks the new capacity:\n%s", changed)
	}

	restored := t.TempDir()
	h.run(filepath.Join(h.bin, "splitkey"), "backup", restored+"/data/restore.vault",
		"--dir", root+"/data/operator", "--password-file", root+"/private/password")
	record := h.runOperator(restored, append(values[:6:6], "--set", "operator.restore=true")...)
	identity := regexp.MustCompile(`"identity\w*": "\w+"`)
	_, err := os.Stat(restored + "/data/operator/pools/tidewell.json")
	if err != nil || !identity.MatchString(first) || identity.FindString(record) != identity.FindString(first) {
		t.Errorf("the restored operator is another, or serves no pool: %v\n%s", err, record)
	}

	retried := t.TempDir()
	h.run(filepath.Join(h.bin, "splitkey"), "backup", retried+"/data/upload",
		"--dir", root+"/data/operator", "--password-file", root+"/private/password")
	h.write(retried+"/data/restore.vault", "cut short", 0o600)
	waiting, _ := h.startPod(retried, render(t, append(values[:6:6], "--set", "operator.restore=true")...), operatorPrefix)
	h.await(waiting, "a second wait", func() bool { return strings.Count(waiting.said(), "Waiting for a backup") > 1 })
	h.run("mv", retried+"/data/upload", retried+"/data/restore.vault")
	h.await(waiting, "a start from the second upload", func() bool { return strings.Contains(waiting.said(), `"msg":"started in slot`) })
	waiting.Terminate()
	<-waiting.Exited()

	objects := render(t, "--set", "operator.enabled=false,pool.enabled=true,pool.tokenSecret=token,pool.beacon={"+node+"}",
		"--set-file", "pool.definition="+definition)
	page, main := h.startPod(t.TempDir(), objects, "alice-pool")
	h.awaitPage(page, main.port(objects["Service/alice-pool"].Spec.Ports[0].Target).Number, "/metrics", "^200.*splitkey_pool")
}

// makePool founds a pool of the operator under a root and three more, and returns the path of its definition.
func (h *host) makePool(root, node, spec string) string {
	const account = "0x1111111111111111111111111111111111111111"
	dir := h.TempDir()
	splitkey := func(args ...string) {
		common := []string{"--beacon", node, "--chain-spec", spec, "--password-file", root + "/private/password"}
		h.run(filepath.Join(h.bin, "splitkey"), append(args, common...)...)
	}
	records := []string{root + "/data/operator/record.json"}
	for _, name := range []string{"bob", "carol", "dave"} {
		splitkey("init", "--dir", dir+"/"+name, "--name", name, "--address", h.addresses["7535"], "--capacity", "1")
		records = append(records, dir+"/"+name+"/record.json")
	}
	h.write(dir+"/guardian.password", "guardian: "+secret, 0o600)
	splitkey(append([]string{
		"pool", "init", "--dir", dir + "/pool", "--name", "tidewell", "--fee-recipient", account, "--withdrawal-address", account,
		"--guardian", dir + "/guardian", "--guardian-password-file", dir + "/guardian.password",
	}, records...)...)
	return dir + "/pool/definition.json"
}
