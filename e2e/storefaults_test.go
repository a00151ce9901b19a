package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/store"
)

func TestAStoreThatWeMayNotUseIsNotCalledDamaged(t *testing.T) {
	server, pool := startPostgres(t), manifest.Digest{1}
	check(must(store.Open(t.Context(), server.url, pool, nil)).Close())
	server.sql(`CREATE ROLE ann LOGIN`)
	for want, location := range map[string]string{
		"lacks the right USAGE": strings.Replace(server.url, "tidewell@", "ann@", 1),
		"read-only transaction": server.url + "?default_transaction_read_only=on",
	} {
		_, err := store.Open(t.Context(), location, pool, nil)
		if said := fmt.Sprint(err); !strings.Contains(said, want) || strings.Contains(said, "rename the schema") {
			t.Errorf("want %q, and no advice to drop the store; got: %v", want, err)
		}
	}
}

func TestASnapshotGetsOverALostConnection(t *testing.T) {
	server, pool := startPostgres(t), manifest.Digest{1}
	format := codec.Define[struct{}]("empty document", 1)
	check(must(store.Open(t.Context(), server.url, pool, nil)).Close())
	snapshot := must(store.Snapshot(t.Context(), server.url, pool))
	defer func() { check(snapshot.Close()) }()

	inSchema := fmt.Sprintf("SET search_path = splitkey_%x;", pool[:8])
	server.sql(inSchema + `ALTER TABLE documents ENABLE ROW LEVEL SECURITY; INSERT INTO documents VALUES ('other', '');
		CREATE ROLE reader IN ROLE pg_read_all_data; ALTER ROLE tidewell SET role = reader;
		CREATE FUNCTION hang_up() RETURNS boolean SECURITY DEFINER LANGUAGE sql AS 'SELECT pg_terminate_backend(pg_backend_pid(), 1000)';
		CREATE POLICY cut ON documents USING (hang_up())`)
	if _, err := store.LatestDocument(snapshot, format); !errors.Is(err, store.ErrDisconnected) {
		t.Fatalf("the connection was not cut: %v", err)
	}
	server.sql(`SET role = none; ALTER ROLE tidewell RESET role`)
	if _, err := store.LatestDocument(snapshot, format); err != nil || snapshot.Failed() {
		t.Errorf("with the server back, the snapshot has failed: %v, %v", snapshot.Failed(), err)
	}
}

// interruptAt sends SIGTERM to a command once it has said some words, and returns its document.
func (s *sharedPool) interruptAt(words string, args ...string) (document string) {
	cmd := exec.CommandContext(s.Context(), filepath.Join(bin, "splitkey"),
		slices.Concat([]string{"pool"}, args, s.commonFlags())...)
	var out strings.Builder
	cmd.Stdout = &out
	said := must(cmd.StderrPipe())
	check(cmd.Start())
	defer time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() }).Stop()
	for lines := bufio.NewScanner(said); !strings.Contains(lines.Text(), words); {
		if !lines.Scan() {
			s.Fatalf("pool %s never said %q", args[0], words)
		}
	}
	check(cmd.Process.Signal(syscall.SIGTERM))
	must(io.Copy(io.Discard, said))
	_ = cmd.Wait() // the document says how it has ended
	return out.String()
}

// commonFlags are those that every command takes.
func (s *sharedPool) commonFlags() []string {
	flags := []string{"--json", "--dir", s.folders[0]}
	for _, name := range []string{"--store", "--beacon", "--password-file"} {
		flags = append(flags, name, s.flags[slices.Index(s.flags, name)+1])
	}
	return flags
}

func TestCommandsBesideAStoreThatIsBusyOrCrashes(t *testing.T) {
	t.Parallel()
	s := startSharedPool(t, 20)
	writer := must(store.Open(t.Context(), s.server.url, s.definition.ID(), func() {}))
	if document := s.interruptAt("Waiting for it to end", "resume"); !strings.Contains(document, `"code":"interrupted"`) {
		t.Errorf("a command that waited for the store has printed %q at a signal", document)
	}
	token := filepath.Join(t.TempDir(), "token")
	check(os.WriteFile(token, []byte(strings.Repeat("token", 8)), 0o600))
	s.interruptAt("http://127.0.0.1:", "serve", "--listen", "127.0.0.1:0", "--mend", "--api-token-file", token)
	check(writer.Close())

	node := httputil.NewSingleHostReverseProxy(must(url.Parse(s.flags[slices.Index(s.flags, "--beacon")+1])))
	crash := sync.OnceFunc(func() {
		s.server.sql(`SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
			WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()`)
	})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		crash()
		node.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	output, _ := splitkey(t, "", slices.Concat([]string{"pool", "create", "--batch", "any", "--execution", proxy.URL}, s.commonFlags())...)
	if !strings.Contains(output, `"message":"cannot read the store`) {
		t.Errorf("a command whose store has crashed answers about its batch: %s", output)
	}
}
