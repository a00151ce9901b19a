package e2e

import (
	"debug/elf"
	"encoding/json"
	"flag"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

var releaseDir = flag.String("release", "", "test the release that `make release` has left in this folder")

// releaseFile returns the release's one file whose name ends so.
func releaseFile(t *testing.T, ending string) string {
	if *releaseDir == "" {
		t.Skip("skipped: `make release-test` runs this")
	}
	found := must(filepath.Glob(filepath.Join(*releaseDir, "*"+ending)))
	if len(found) != 1 {
		t.Fatalf("want one file that ends in %s, and found %v", ending, found)
	}
	return found[0]
}

func outputOf(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, output)
	}
	return string(output)
}

func TestReleasedProgramsAreStaticAndRun(t *testing.T) {
	tier.Also(t, "release-test", "-release=$RUNS/release/first")
	for arch, emulator := range map[string]string{"amd64": "qemu-x86_64", "arm64": "qemu-aarch64"} {
		dir := t.TempDir()
		archive := releaseFile(t, arch+".tar.gz")
		outputOf(t, exec.Command("tar", "-xf", archive, "--strip-components=1", "-C", dir))
		version := strings.TrimSuffix(strings.TrimPrefix(filepath.Base(archive), "splitkey-"), "-linux-"+arch+".tar.gz")
		for program, args := range map[string][]string{"splitkey": {"version"}, "splitkey-pool": {"pool", "version"}} {
			path := filepath.Join(dir, program)
			file := must(elf.Open(path))
			if slices.ContainsFunc(file.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
				t.Errorf("%s for %s is not static", program, arch)
			}
			check(file.Close())
			said := outputOf(t, exec.Command(emulator, append([]string{path}, args...)...))
			if !strings.Contains(said, "splitkey "+version+",") || !strings.Contains(said, "linux/"+arch) {
				t.Errorf("%s for %s should be %s, and says:\n%s", program, arch, version, said)
			}
		}
	}
}

// container runs an image's programs with the image's files, user and environment. It shares this machine's network.
type container struct {
	*testing.T
	root   string
	config struct {
		Env, Entrypoint, Cmd []string
		Healthcheck          struct{ Test []string }
	}
}

const imageUser = 65532

// unpack has two other people's tools read the image.
func unpack(t *testing.T, image string) *container {
	if os.Geteuid() != 0 {
		t.Skip("skipped: entering the image takes root")
	}
	dir := t.TempDir()
	source := "docker-archive:" + image
	outputOf(t, exec.Command("skopeo", "copy", source, "oci:"+dir+"/image:test"))
	outputOf(t, exec.Command("umoci", "unpack", "--image", dir+"/image:test", dir+"/bundle"))
	c := &container{T: t, root: dir + "/bundle/rootfs"}
	text := outputOf(t, exec.Command("skopeo", "inspect", "--raw", "--config", source))
	check(json.Unmarshal([]byte(text), &struct{ Config any }{&c.config}))
	return c
}

func (c *container) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(c.Context(), args[0], args[1:]...)
	cmd.Env = c.config.Env
	cmd.Dir = "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Chroot: c.root, Credential: &syscall.Credential{Uid: imageUser, Gid: imageUser}}
	return cmd
}

func TestReleasedImageRunsAnOperator(t *testing.T) {
	tier.Also(t, "release-test", "-release=$RUNS/release/first")
	c := unpack(t, releaseFile(t, "amd64.image.tar"))
	password := filepath.Join(c.root, "run/secrets/password")
	check(os.MkdirAll(filepath.Dir(password), 0o755))
	check(os.WriteFile(password, []byte(stagePassword), 0o400))
	check(os.Chown(password, imageUser, imageUser))

	ports := must(machine.ReservePorts(2))
	defer ports.Close()
	chain := exec.CommandContext(t.Context(), filepath.Join(bin, "devnet"), "chain", "--listen", ports.Addresses[0])
	said := must(chain.StdoutPipe())
	check(chain.Start())
	greeting := make([]byte, 0, 1024)
	for !strings.Contains(string(greeting), "Stop with") {
		greeting = greeting[:len(greeting)+must(said.Read(greeting[len(greeting):cap(greeting)]))]
	}
	_, spec, _ := strings.Cut(string(greeting), "Chain spec ")
	outputOf(t, c.command(append(c.config.Entrypoint, "init", "--name", "alice", "--capacity", "1",
		"--address", ports.Addresses[1], "--beacon", "http://"+ports.Addresses[0], "--chain-spec", strings.Fields(spec)[0])...))

	healthy := func() bool { return c.command(c.config.Healthcheck.Test[1:]...).Run() == nil }
	if healthy() {
		t.Error("the health check passes with no operator")
	}
	operator := c.command(slices.Concat(c.config.Entrypoint, c.config.Cmd)...)
	operator.Stderr = t.Output()
	check(operator.Start())
	defer func() {
		check(operator.Process.Kill())
		_ = operator.Wait() // it was killed
	}()
	for limit := time.Now().Add(time.Minute); !healthy(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the health check never passes")
		}
	}
	// This address reaches only a port that is open to more than the container's own 127.0.0.1.
	response, err := http.Get("http://127.0.0.2:9180/metrics")
	check(err)
	metrics := must(io.ReadAll(response.Body))
	check(response.Body.Close())
	if !strings.Contains(string(metrics), "splitkey_") {
		t.Errorf("the metrics are:\n%s", metrics)
	}
}
