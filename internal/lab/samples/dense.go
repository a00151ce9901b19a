package samples

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

// denseItems is enough items to outweigh what a decoder may allocate for any input.
const denseItems = 4096

// shortestItems are values that CBOR writes in one byte:
// 0, no bytes, no text, an empty list, an empty map and null.
var shortestItems = []cbor.RawMessage{{0x00}, {0x40}, {0x60}, {0x80}, {0xa0}, {0xf6}}

// checkDense fills each list and map of a sample with the shortest items in turn, and bounds what decoding allocates.
// The tree is the sample as the library has decoded it, and encode writes the tree again.
func checkDense[T any](t *testing.T, format codec.Format[T], tree []any, encode func() []byte) {
	t.Helper()
	filled := map[reflect.Type]bool{}
	eachStruct(tree[2], format.Type, "", func(_ string, fields map[any]any, of reflect.Type) {
		for _, f := range codec.LayoutOf(of).Fields {
			container := of.Field(f.Index).Type
			original, present := fields[f.Number]
			if !present || filled[container] {
				continue
			}
			filled[container] = true
			for _, dense := range denseValues(container) {
				fields[f.Number] = dense
				input := encode()
				allocation.Check(t, input, func() { _, _ = format.Decode(input) })
			}
			fields[f.Number] = original
		}
	})
}

// denseValues returns hostile values for a list or a map, and none for other types.
func denseValues(container reflect.Type) (values []any) {
	isList := container.Kind() == reflect.Slice && container.Elem().Kind() != reflect.Uint8
	if !isList && container.Kind() != reflect.Map {
		return nil
	}
	item := container.Elem()
	if item.Kind() == reflect.Pointer {
		item = item.Elem()
	}
	shortestValid := cbor.RawMessage(codec.Marshal(reflect.Zero(item).Interface()))
	for _, item := range append(slices.Clone(shortestItems), shortestValid) {
		count := max(denseItems/len(item), 256)
		if isList {
			values = append(values, slices.Repeat([]cbor.RawMessage{item}, count))
			continue
		}
		entries := map[any]any{}
		for i := range count {
			if container.Key().Kind() == reflect.String {
				entries[fmt.Sprintf("%c%c", i/128, i%128)] = item
			} else {
				entries[i] = item
			}
		}
		values = append(values, entries)
	}
	return values
}
