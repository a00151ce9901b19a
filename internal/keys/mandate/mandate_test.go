package mandate

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSample(t *testing.T) { samples.CheckFilled(t, Format) }

// A later scheme must need no other format.
func TestAKeyIsWrittenAsANumberAndAByteString(t *testing.T) {
	type anyKey struct {
		Scheme uint8  `codec:"1,scheme"`
		Bytes  []byte `codec:"2,bytes"`
	}
	key := tbls.PublicKey{7}
	if !bytes.Equal(codec.Marshal(BLS(key)), codec.Marshal(anyKey{2, key[:]})) ||
		!bytes.Equal(codec.Marshal(Ed25519([32]byte{7})), codec.Marshal(anyKey{1, key[:32]})) {
		t.Error("a key has another layout")
	}
}

// Each new field of Order must be added to CheckShape, Split and Summary.
func TestEveryKindOfOrderIsCountedSplitAndDescribed(t *testing.T) {
	all := samples.Fill[Order]()
	all.Ceremony = samples.Fill[*Ceremony]()
	all.Delegate, all.Revoke = samples.Fill[*Delegation](), samples.Fill[[]SigningKey]()
	all.OwnPolicies = samples.Fill[[]ValidatorsPolicy]()
	filled := reflect.ValueOf(all)
	summaries := map[string]bool{}
	for i := range filled.NumField() {
		var order Order
		reflect.ValueOf(&order).Elem().Field(i).Set(filled.Field(i))
		name := filled.Type().Field(i).Name
		parts := order.Split()
		if order.Placement == nil && !reflect.DeepEqual(parts, []Order{order}) {
			t.Errorf("%s is split into %+v", name, parts)
		}
		summaries[order.Summary()] = true
		if order.Vouch == nil {
			order.Vouch = &Vouch{}
			if err := order.CheckShape(); err == nil || err.Error() != "a mandate has one order, and this has 2" {
				t.Errorf("%s beside a vouch: %v", name, err)
			}
		}
	}
	if len(summaries) != filled.NumField() {
		t.Errorf("%d kinds have these summaries: %v", filled.NumField(), summaries)
	}
}

func TestALongOrderIsRefusedUntilItIsSplit(t *testing.T) {
	named := slices.Repeat([]Named{{Key: BLS(tbls.PublicKey{1})}}, MaxItems+1)
	for _, order := range []Order{
		{Create: &Create{Scheme: SchemeBLS, Keys: make([]NewKey, MaxItems+1)}},
		{Stop: make([]Move, MaxItems+1)},
		{Free: named},
		{TopUp: make([]TopUp, MaxItems+1)},
		{OwnPolicy: &ValidatorsPolicy{Validators: named}},
		{Exit: &Exit{Validators: named, HotKey: Ed25519([32]byte{1})}},
		{Cancel: slices.Repeat(samples.Fill[Order]().Cancel[:1], MaxCancelled+1)},
		{Placement: &PlacementChange{Corrections: make([]LabelCorrection, MaxItems+1)}},
	} {
		parts := order.Split()
		if order.CheckShape() == nil || len(parts) != 2 || parts[0].CheckShape() != nil || parts[1].CheckShape() != nil {
			t.Errorf("the order to %.60s has %d parts", order.Summary(), len(parts))
		}
	}
}

func TestTheGuardianSignsACeremonysTerms(t *testing.T) {
	m := Mandate{Order: Order{Ceremony: samples.Fill[*Ceremony]()}}
	read, err := Format.DecodeText(Format.EncodeText(&m))
	if err != nil || !reflect.DeepEqual(read.Ceremony, m.Ceremony) {
		t.Fatal(read, err)
	}
	samples.Same(t, "lane-mandate.v1.ceremony", Format.Encode(&m))
	if read.Ceremony.Leaves++; read.Digest() == m.Digest() {
		t.Error("the digest leaves the terms out")
	}
}
