package poolstate_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// The fold borrows structs and checks from other packages. A change to one of those would make two builds fold one lane
// differently. If a test here fails, keep the old verdicts for the fold, and give the new ones only to a new Version.

// An optional field is safe only if the fold never judges it: earlier builds take any value.
func TestNoStructInAnEntryGainsAField(t *testing.T) {
	var fields []byte
	var list func(path string, of reflect.Type)
	list = func(path string, of reflect.Type) {
		switch of.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Map:
			list(path, of.Elem())
		case reflect.Struct:
			for _, field := range codec.LayoutOf(of).Fields {
				if field.Optional() {
					fields = fmt.Appendf(fields, "%s %d\n", path, field.Number)
				}
				list(path+"."+field.Name, of.Field(field.Index).Type)
			}
		}
	}
	list("entry", reflect.TypeFor[Entry]())
	samples.Same(t, "optional-fields.v1.txt", fields)
}

func TestTheBorrowedChecksKeepTheirBounds(t *testing.T) {
	p := newPool(t)
	var verdicts []byte
	judge := func(order Order, format string, args ...any) {
		err := p.Fork().Order(order)
		verdicts = fmt.Appendf(verdicts, "%s: %t\n", fmt.Sprintf(format, args...), err == nil)
	}
	for size := range cluster.OperatorID(15) {
		judge(testpool.Create(testpool.IDs(1, size), manifest.Digest{1}), "%d members", size)
	}
	for kind := range byte(4) {
		for _, gwei := range []uint64{1e9 - 1, 1e9, 32e9, 32e9 + 1, 2048e9, 2048e9 + 1} {
			order := testpool.Create(firstFour, manifest.Digest{1})
			order.Create.Credentials[0], order.Create.Gwei = kind, gwei
			judge(order, "%d Gwei with credentials of type %d", gwei, kind)
		}
	}
	policy := func(change func(*manifest.Policy)) Order {
		order := poolPolicy(20, 1)
		change(&order.Policy.Policy)
		return order
	}
	for _, ms := range []time.Duration{-1, 0, 1499, 1500, 1501, 8000, 8001} {
		judge(policy(func(p *manifest.Policy) { p.AttestationWait = ms * time.Millisecond }), "a wait of %d ms", ms)
		judge(policy(func(p *manifest.Policy) { p.BlockDelay = ms * time.Millisecond }), "a block delay of %d ms", ms)
	}
	for _, size := range []int{32, 33} {
		judge(policy(func(p *manifest.Policy) { p.Graffiti = strings.Repeat("x", size) }), "graffiti of %d bytes", size)
	}
	for count := range 18 {
		builders := duty.BuilderList(strings.Repeat("https://b.example ", count))
		judge(policy(func(p *manifest.Policy) { p.Builders = builders }), "%d builders", count)
	}
	for _, text := range []string{"a", "A.b_c-9", "-a", "a b", "é", strings.Repeat("a", 64), strings.Repeat("a", 65), "a:1", "[::1]:1", ":1"} {
		named, placed := testpool.Record(20), testpool.Record(20)
		named.Name, placed.Address = text, text
		for i, record := range []manifest.OperatorRecord{named, placed} {
			record, _ = record.Sign(testpool.Identity(20)) // it signs a malformed one too
			judge(Order{Admit: []manifest.OperatorRecord{record}}, "the %s %q", []string{"name", "address"}[i], text)
		}
		corrections := []mandate.LabelCorrection{{Operator: 1, Key: "key", Value: text}}
		judge(Order{Placement: &mandate.PlacementChange{Corrections: corrections}}, "the label %q", text)
	}
	samples.Same(t, "bounds.v1.txt", verdicts)
}

func TestOnlyADraftJudgesABuildersURL(t *testing.T) {
	p := newPool(t)
	order := poolPolicy(20, 1)
	order.Policy.Policy.Builders = "ftp://b.example"
	_, err := p.State.Draft(p.Now, order)
	expect(t, err, "not a builder's URL")
	p.orders(order, nil)
}
