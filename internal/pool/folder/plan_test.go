package folder

import (
	"errors"
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/pool/store"
)

func TestAPlanFromBeforeTheMigrationOpensWhole(t *testing.T) {
	f, err := Open(t.Context(), released.Unpack(t, "943b0e31").Path("pool"), Access{Password: released.Password})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = f.Close() }()
	members := []cluster.OperatorID{1, 2, 3, 5}
	old := oldPlan{Order: *oldlog.Create(members, manifest.Digest{7}).Create}
	old.Order.Own.Graffiti = "own"
	old.Signature = manifest.Sign(f.HotKey(), manifest.SignedDigest(oldPlanFormat, old))
	want := mandate.Create{
		Scheme: mandate.SchemeBLS, Credentials: old.Order.Credentials, Gwei: 32e9, Own: old.Order.Own,
		Keys: []mandate.NewKey{{ValidatorID: manifest.Digest{7}, Members: members}},
	}
	after := func(err error) (mandate.Create, error) {
		if err != nil {
			t.Fatal(err)
		}
		return f.Plan()
	}
	if got, err := after(store.SaveDocument(f.Store, oldPlanFormat, &old)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
	old.Order.Gwei++
	if _, err := after(store.SaveDocument(f.Store, oldPlanFormat, &old)); !errors.Is(err, ErrForeignPlan) {
		t.Errorf("an edited plan gives %v", err)
	}
	if got, err := after(f.DropPlan()); err != nil || len(got.Keys) > 0 {
		t.Errorf("a dropped plan gives %+v and %v", got, err)
	}
}
