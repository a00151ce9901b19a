package web

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

const mostStrangers = 4

type caller struct {
	net.Conn
	answers *bufio.Reader
}

// serve returns how to call a server that welcomes whoever asks for /secret.
func serve(t *testing.T) (call func() caller) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	limits := Limits{Strangers: mostStrangers, HeaderBytes: 1 << 10, BodyBytes: 10, Read: time.Hour}
	server := NewServer(limits, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/secret" {
			Welcome(r)
		}
		if _, err := io.ReadAll(r.Body); err != nil {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	}))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return func() caller {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return caller{conn, bufio.NewReader(conn)}
	}
}

// ask returns the answer's status, or zero if the server has cut the caller off.
func (c caller) ask(path, header, body string) int {
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: h\r\nX: %s\r\nContent-Length: %d\r\n\r\n%s", path, header, len(body), body)
	answer, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return 0
	}
	_ = answer.Body.Close()
	return answer.StatusCode
}

func TestAPortRefusesLargeHeadersAndBodies(t *testing.T) {
	tier.RealTime(t)
	call := serve(t)
	for _, c := range []struct{ header, body, want int }{
		{500, 10, http.StatusOK},
		{6 << 10, 0, http.StatusRequestHeaderFieldsTooLarge},
		{1, 11, http.StatusRequestEntityTooLarge},
	} {
		if got := call().ask("/", strings.Repeat("h", c.header), strings.Repeat("b", c.body)); got != c.want {
			t.Errorf("%+v: the status is %d", c, got)
		}
	}
}

func TestAStrangerTakesOnlyTheOldestStrangersPlace(t *testing.T) {
	tier.RealTime(t)
	call := serve(t)
	owner := call()
	owner.ask("/secret", "", "")
	var strangers []caller
	for i := range mostStrangers + 2 {
		strangers = append(strangers, call())
		if got := strangers[i].ask("/", "", ""); got != http.StatusOK {
			t.Fatalf("new stranger %d got status %d", i, got)
		}
	}
	for i, stranger := range strangers {
		if isServed := stranger.ask("/", "", "") != 0; isServed != (i >= 2) {
			t.Errorf("stranger %d is still served: %v", i, isServed)
		}
	}
	if got := owner.ask("/", "", ""); got != http.StatusOK {
		t.Errorf("the caller with the secret got status %d", got)
	}
}

func TestCallersWithTheSecretAreBoundedToo(t *testing.T) {
	tier.RealTime(t)
	call := serve(t)
	for i := range 2*mostStrangers + 1 {
		if isServed := call().ask("/secret", "", "") != 0; isServed != (i < 2*mostStrangers) {
			t.Errorf("caller %d is served: %v", i, isServed)
		}
	}
}
