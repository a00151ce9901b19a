package monitor

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

func TestOnlyAddressesAndListedNamesAreAnswered(t *testing.T) {
	contactFile := filepath.Join(t.TempDir(), "status.json")
	server, err := Serve(sockets.TCP, "127.0.0.1:0", []string{"Splitkey.example.org"}, contactFile, seated(t, 1))
	client, missing := Find(contactFile)
	if err := errors.Join(err, missing); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	for host, answered := range map[string]bool{
		"127.0.0.1:9180": true, "10.0.0.7": true, "[::1]:9180": true, "localhost:9180": true, "splitkey.example.org": true, "SPLITKEY.example.org.:443": true,
		"rebound.example:9180": false, "127.0.0.1.rebound.example": false, "localhost.rebound.example": false, "splitkey.example.org.rebound.example": false,
	} {
		for _, path := range []string{"/", "/metrics", statusPath} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, client.URL()+path, nil)
			request.Host = host
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			if _ = response.Body.Close(); answered != (response.StatusCode == http.StatusOK) {
				t.Errorf("%s%s: %s", host, path, response.Status)
			}
		}
	}
}
