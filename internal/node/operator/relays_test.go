package operator

import (
	"crypto/ed25519"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/forwarder"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// One of those that it was given is a founder that has moved, and the other came later.
func TestANewcomerTakesTheRelaysThatItWasGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), RelaysDir)
		founders := []forwarder.Operator{{Name: "gone", Addresses: []string{"gone:1"}}}
		for _, name := range []string{"founder", "later"} {
			_, identity, _ := ed25519.GenerateKey(nil)
			record, err := manifest.OperatorRecord{Name: name}.MovedTo([]string{name + ":2"}, time.Now()).Sign(identity)
			if err == nil {
				err = manifest.Save(filepath.Join(dir, name+".json"), record)
			}
			if err != nil {
				t.Fatal(err)
			}
			if name == "founder" {
				founders = append(founders, forwarder.Operator{Key: record.Identity, Addresses: []string{"founder:1"}})
			}
		}
		var addresses []string
		for _, o := range withFirstForwarders(founders, dir) {
			addresses = append(addresses, o.Addresses...)
		}
		if !slices.Equal(addresses, []string{"gone:1", "founder:1", "founder:2", "later:2"}) {
			t.Errorf("its forwarders are at %v", addresses)
		}
	})
}
