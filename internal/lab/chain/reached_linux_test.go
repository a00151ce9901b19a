package chain

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestARequestThatIsReadLateHasStillComeInTime(t *testing.T) {
	tier.RealTime(t)
	const stall = 300 * time.Millisecond
	earlier := make(chan time.Duration, 1)
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		time.Sleep(stall)
		earlier <- time.Since(reachedAt(r))
	}))
	web.Config.ConnContext = withConn
	web.Start()
	defer web.Close()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", web.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	if _, err := conn.Write([]byte("POST / HTTP/1.1\r\nHost: chain\r\nContent-Length: 0\r\n\r\n")); err != nil {
		t.Fatal(err)
	}
	if got := <-earlier; got < stall/2 {
		t.Errorf("it is dated %v before it was read, after a stall of %v", got, stall)
	}
}
