package main

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

const nodeSecret = "Qx7hunter2Zk9Lm4Vb8Tr3Wn6Yp1Sd5Fg"

var jsonText = regexp.MustCompile(`:\s*"[^"]*"`)

// tattler is a hosted node that wants nodeSecret, and repeats it in some of its answers.
type tattler struct {
	chain http.Handler

	mu    sync.Mutex
	every int // it spoils one answer in so many, or none if this is zero
	count int
}

func (n *tattler) spoilEvery(every int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.every = every
}

func (n *tattler) draw() (lot int, spoils bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.count++
	return n.count / max(n.every, 1), n.every > 0 && n.count%n.every == 0
}

func (n *tattler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.URL.Path = strings.TrimPrefix(r.URL.Path, "/"+nodeSecret)
	query := r.URL.Query()
	query.Del("key")
	r.URL.RawQuery = query.Encode()
	lot, spoils := n.draw()
	switch {
	case !spoils:
		n.chain.ServeHTTP(w, r)
	case strings.HasSuffix(r.URL.Path, "/events"):
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprintf(w, "event: head\ndata: {\"slot\": %q}\n\nevent: %[1]s\ndata: %[1]s\n\n", nodeSecret)
	case lot%5 == 0:
		http.Error(w, "no such key: "+nodeSecret, http.StatusUnauthorized)
	case lot%5 == 1:
		w.Header().Set("Location", "https://node:$port/"+nodeSecret)
		w.WriteHeader(http.StatusMovedPermanently)
	default: // the true answer, with the secret in place of one text
		answer := httptest.NewRecorder()
		n.chain.ServeHTTP(answer, r)
		body := answer.Body.String()
		if texts := jsonText.FindAllStringIndex(body, -1); len(texts) > 0 {
			at := texts[lot%len(texts)]
			body = fmt.Sprintf("%s:%q%s", body[:at[0]], nodeSecret, body[at[1]:])
		}
		maps.Copy(w.Header(), answer.Header())
		w.Header().Del("Content-Length")
		w.WriteHeader(answer.Code)
		fmt.Fprint(w, body)
	}
}

func (s *shell) page(address string) string {
	request, err := http.NewRequestWithContext(s.Context(), http.MethodGet, "http://"+address, nil)
	s.must(err)
	answer, err := http.DefaultClient.Do(request)
	s.must(err)
	defer func() { _ = answer.Body.Close() }()
	text, err := io.ReadAll(answer.Body)
	s.must(err)
	return string(text)
}

func TestANodesSecretReachesNoOutputLogFileOrPage(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	chain, err := url.Parse(s.beacon)
	s.must(err)
	node := &tattler{chain: httputil.NewSingleHostReverseProxy(chain)}
	server := httptest.NewServer(node)
	s.Cleanup(server.Close)
	s.beacon = fmt.Sprintf("http://user:%[1]s@%s/%[1]s?key=%[1]s", nodeSecret, server.Listener.Addr()) + s.withToken(nodeSecret)
	ports := s.freeAddresses(2)
	s.runOperators("b", "c", "d")
	t.Setenv("SPLITKEY_STATUS_LISTEN", ports[0])
	s.runOperators("a")
	s.formPool("p", "a", "b", "c", "d")
	s.ok("pool plan --dir p --validators 1", "")
	s.ok("pool create --dir p"+guardianOf("p"), "")
	s.start("pool serve --dir p --listen "+ports[1], "").await("The pool's page is at")

	shown := map[string]string{}
	for _, every := range []int{11, 7, 3, 1} {
		node.spoilEvery(every)
		var jobs []*job
		for _, line := range []string{
			"status --dir a", "status --dir a --json", "doctor --dir a", "doctor --dir b --json", "reload --dir a", "validators --dir a",
			"pool status --dir p --read-only", "pool status --dir p --read-only --json", "pool log --dir p", "pool payer --dir p",
			"pool izar check --dir p --read-only", "pool report --dir p",
		} {
			jobs = append(jobs, s.start(line, ""))
		}
		patience := time.After(5 * time.Second)
		for _, j := range jobs {
			select {
			case <-j.ended:
			case <-patience:
				patience = time.After(0)
				j.interrupt()
			}
		}
		for _, path := range []string{"/v1/status", "/v1/overview", "/v1/duties", "/metrics"} {
			shown[path] += s.page(ports[0] + path)
		}
		for _, path := range []string{"/v1/pool", "/v1/validators", "/v1/operators", "/v1/accounts", "/metrics"} {
			shown[path] += s.page(ports[1] + path)
		}
	}
	maps.Copy(shown, s.liveFiles())
	if all := fmt.Sprint(shown); !strings.Contains(all, "no such key") || strings.Contains(all, "unknown flag") {
		t.Error("the node's failures have not reached the outputs")
	}
	for where, text := range shown {
		if name := filepath.Base(where); name == "config.yaml" || name == "pool.yaml" {
			continue
		}
		if at := strings.Index(text, nodeSecret[:12]); at >= 0 {
			t.Errorf("%s has the secret after %q", where, text[max(0, at-200):at])
		}
	}
}

// liveFiles is filesIn for a folder whose files come and go.
func (s *shell) liveFiles() map[string]string {
	files := map[string]string{}
	s.must(filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			text, _ := os.ReadFile(path)
			files[path] = string(text)
		}
		return nil
	}))
	return files
}
