package monitor

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

func TestEveryCommandNeedsTheToken(t *testing.T) {
	contactFile := filepath.Join(t.TempDir(), "status.json")
	server, err := Serve(sockets.TCP, "127.0.0.1:0", nil, contactFile, seated(t, 1))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	client, err := Find(contactFile)
	if err != nil {
		t.Fatal(err)
	}
	if err := client.Vouch(t.Context()); err != nil {
		t.Fatalf("with the right token: %v", err)
	}

	for _, token := range []string{"", client.contact.Token + "x"} {
		client.contact.Token = token
		_, reloaded := client.Reload(t.Context())
		answers := map[string]error{
			"vouch":  client.Vouch(t.Context()),
			"reload": reloaded,
		}
		for command, err := range answers {
			if err == nil || !strings.Contains(err.Error(), "wrong token") {
				t.Errorf("%s with the token %q: %v", command, token, err)
			}
		}
	}
}
