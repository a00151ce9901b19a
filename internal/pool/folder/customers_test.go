package folder

import (
	"os"
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/customers"
)

// v0.3.1 has written the file. It has a customer that was named late, and a sale that awaits its fee recipient.
func TestTheCustomersOfV031AreRead(t *testing.T) {
	data, err := os.ReadFile("testdata/v0.3.1/customers.cbor")
	if err != nil {
		t.Fatal(err)
	}
	stored, err := customersFormat.Decode(data)
	if err != nil || !stored.isWhole(manifest.Digest{7}) {
		t.Fatalf("it is not whole: %v", err)
	}
	late, sold := stored.book()[manifest.Digest{1}], stored.book()[manifest.Digest{2}]
	got := []any{late.Terms, uint64(late.AssumedUntil), sold.Terms, sold.UnnotedUntil}
	want := []any{[]customers.Term{{Name: "late"}}, uint64(9), []customers.Term{{Name: "seller"}, {From: 20, Name: "buyer"}}, int64(200e9)}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
