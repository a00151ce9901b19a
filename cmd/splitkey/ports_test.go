package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestTheStatusPortAndThePoolsPortKeepToTheirLimits(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	ports := s.freeAddresses(2)
	t.Setenv("SPLITKEY_STATUS_LISTEN", ports[0])
	s.runOperators("a")
	s.ok(s.initPool("p"), "")
	s.start("pool serve --dir p --listen "+ports[1], "").await("The pool's page is at")

	s.pressPort(ports[0], "/v1/duties", "slot", 64)
	s.pressPort(ports[1], "/v1/history", "epochs", 128)
}

// pressPort takes a path with a parameter that must be a number.
func (s *shell) pressPort(address, path, parameter string, mostConnections int) {
	call := func() net.Conn {
		conn, err := net.Dial("tcp", address)
		s.must(err)
		s.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	ask := func(conn net.Conn, header, body string) (status int) {
		s.must(conn.SetDeadline(time.Now().Add(time.Minute)))
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n%s\r\nContent-Length: %d\r\n\r\n%s", path, header, len(body), body)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			return 0
		}
		_ = answer.Body.Close()
		return answer.StatusCode
	}

	for ask(call(), "Connection: close", "") == http.StatusServiceUnavailable { // until the first look at the pool
		time.Sleep(100 * time.Millisecond)
	}
	form := "--b\r\nContent-Disposition: form-data; name=" + parameter + "\r\n\r\nno number\r\n--b--\r\n"
	if status := ask(call(), "Content-Type: multipart/form-data; boundary=b", form); status != http.StatusOK {
		s.Errorf("%s with a form got status %d, want its body ignored", path, status)
	}
	if status := ask(call(), "X: "+strings.Repeat("x", 80<<10), ""); status == http.StatusOK {
		s.Errorf("%s took 80 KiB of headers", path)
	}
	oldest := call()
	for i := range mostConnections {
		if status := ask(call(), "X: x", ""); status != http.StatusOK {
			s.Fatalf("%s gave connection %d status %d", path, i, status)
		}
	}
	if ask(oldest, "X: x", "") != 0 {
		s.Errorf("%s keeps over %d connections", path, mostConnections)
	}
}
