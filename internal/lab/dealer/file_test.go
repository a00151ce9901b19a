package dealer

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// savedCluster returns the file of a cluster, which must load as it was saved.
func savedCluster(t testing.TB) []byte {
	t.Helper()
	keys := deal(t, 1)
	path := filepath.Join(t.TempDir(), "cluster.json")
	if err := SaveCluster(path, keys.Cluster); err != nil {
		t.Fatal(err)
	}
	if loaded, err := LoadCluster(path); !reflect.DeepEqual(loaded, keys.Cluster) {
		t.Fatalf("saving and loading changed the cluster: %v", err)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestBadFilesAreRefused(t *testing.T) {
	data := savedCluster(t)
	for _, c := range []struct{ old, new, want string }{
		{`"version": 1`, `"version": 2, "novelty": 1`, "version is 2"},
		{`"fee_recipient"`, `"fee_recipeint"`, "fee_recipeint"},
		{`"identity": "0x`, `"identity": "0x01`, "operator 1: identity"},
		{"\n}\n", "\n}{}", "after top-level value"},
	} {
		if _, err := parseCluster([]byte(strings.Replace(string(data), c.old, c.new, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func FuzzParseCluster(f *testing.F) {
	data := savedCluster(f)
	f.Add(data)
	f.Add([]byte(`{"version": 1, "operators": [null], "validators": [null]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := parseCluster(data)
		if err != nil {
			return
		}
		for _, o := range c.Operators() {
			own := c.For(o.ID)
			var validators []cluster.Validator
			for _, v := range own.Validators() {
				validators = append(validators, *v)
			}
			if _, err := cluster.New(own.Network, own.Operators(), validators); err != nil {
				t.Errorf("the part of operator %d is invalid: %v", o.ID, err)
			}
		}
	})
}
