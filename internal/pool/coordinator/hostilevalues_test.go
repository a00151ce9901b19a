package coordinator_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// forger makes hostile values of any type that has an encoding, and signs them. It goes by the types' layouts.
type forger struct {
	*rand.Rand
	seen       map[reflect.Type][]reflect.Value // of honest traffic; they never change
	fields     map[reflect.Type]int
	identities map[id]ed25519.PrivateKey // those that it holds
	guardian   ed25519.PrivateKey        // nil if it holds none
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// partsOf returns what lies directly inside a value. Bytes and maps count as whole.
func partsOf(v reflect.Value) (parts []reflect.Value) {
	switch {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		parts = append(parts, v.Elem())
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			parts = append(parts, v.Index(i))
		}
	case v.Kind() == reflect.Struct:
		for _, field := range codec.LayoutOf(v.Type()).Fields {
			parts = append(parts, v.Field(field.Index))
		}
	}
	return parts
}

func isBlank(v reflect.Value) bool { return v.IsZero() || v.Kind() == reflect.Slice && v.Len() == 0 }

// isChoice reports whether v looks like an order: a struct of which one field is set.
func isChoice(v reflect.Value) bool {
	isFixed := func(part reflect.Value) bool { return part.Kind() != reflect.Pointer && part.Kind() != reflect.Slice }
	return v.Kind() == reflect.Struct && len(partsOf(v)) > 0 && !slices.ContainsFunc(partsOf(v), isFixed)
}

// fieldsIn counts the fields of a type, at every depth.
func (f *forger) fieldsIn(t reflect.Type) int {
	if t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		return f.fieldsIn(t.Elem())
	}
	if f.fields[t] == 0 {
		f.fields[t] = 1
		for _, part := range partsOf(reflect.Zero(t)) {
			f.fields[t] += f.fieldsIn(part.Type())
		}
	}
	return f.fields[t]
}

// learn keeps a value and all its parts.
func (f *forger) learn(v reflect.Value) {
	const mostOfAType = 64
	if isBlank(v) {
		return
	}
	seen := f.seen[v.Type()]
	isSame := func(other reflect.Value) bool { return reflect.DeepEqual(v.Interface(), other.Interface()) }
	switch {
	case slices.ContainsFunc(seen, isSame):
		return
	case len(seen) < mostOfAType:
		f.seen[v.Type()] = append(seen, v)
	default:
		seen[f.IntN(len(seen))] = v
	}
	for _, part := range partsOf(v) {
		f.learn(part)
	}
}

// draw sets v to a value that was seen, or makes one up.
func (f *forger) draw(v reflect.Value) {
	if seen := f.seen[v.Type()]; len(seen) > 0 && f.IntN(2) > 0 {
		v.Set(oneOf(f.Rand, seen...))
	} else {
		f.makeUp(v)
	}
}

func (f *forger) number(was uint64) uint64 {
	now := uint64(time.Now().UnixMilli())
	return oneOf(f.Rand, 0, 0, f.Uint64N(8), f.Uint64N(8), was+1, was-1, now, 1<<f.IntN(64), math.MaxUint64, math.MaxInt64, 1<<63)
}

func (f *forger) makeUp(v reflect.Value) {
	switch t := v.Type(); {
	case v.CanUint():
		v.SetUint(f.number(v.Uint()))
	case v.CanInt():
		v.SetInt(int64(f.number(uint64(v.Int()))))
	case t.Kind() == reflect.Bool:
		v.SetBool(f.IntN(2) == 0)
	case t.Kind() == reflect.String:
		v.SetString(oneOf(f.Rand, "", "a", "host:1", "../\x00\n%s", strings.Repeat("é", 1<<f.IntN(10))))
	case t.Kind() == reflect.Array:
		v.SetZero()
		v.Bytes()[0] = oneOf(f.Rand, 0, 1, 0xc0, byte(f.Uint32())) // 0xc0 begins a curve's point at infinity
	case t.Kind() == reflect.Struct:
		v.SetZero()
		parts := partsOf(v)
		if isChoice(v) && f.IntN(4) > 0 {
			parts = []reflect.Value{oneOf(f.Rand, parts...)}
		}
		for _, part := range parts {
			f.draw(part)
		}
	case f.IntN(4) == 0:
		v.SetZero()
	case t.Kind() == reflect.Pointer:
		v.Set(reflect.New(t.Elem()))
		f.draw(v.Elem())
	case t.Kind() == reflect.Map:
		key, value := reflect.New(t.Key()).Elem(), reflect.New(t.Elem()).Elem()
		f.draw(key)
		f.draw(value)
		v.Set(reflect.MakeMap(t))
		v.SetMapIndex(key, value)
	default:
		length := oneOf(f.Rand, 1, 1, 1, 2, 4, v.Len()+1)
		v.Set(reflect.MakeSlice(t, length, length))
		for i := range length {
			f.draw(v.Index(i))
		}
	}
}

// bend changes one part of v, at any depth. It copies on its way down, since v may share memory with what was seen.
func (f *forger) bend(v reflect.Value) {
	if len(partsOf(v)) == 0 || f.IntN(16) == 0 || isChoice(v) && f.IntN(3) == 0 {
		oneOf(f.Rand, f.draw, f.makeUp, f.makeUp)(v)
		return
	}
	if v.Kind() == reflect.Pointer {
		copied := reflect.New(v.Type().Elem())
		copied.Elem().Set(v.Elem())
		v.Set(copied)
	}
	if v.Kind() == reflect.Slice {
		v.Set(reflect.AppendSlice(reflect.Zero(v.Type()), v))
		if f.IntN(6) == 0 { // shorter, or with the first item again, perhaps more often than any list may have it
			again := partsOf(v)[:f.IntN(2)]
			if f.IntN(64) == 0 {
				again = slices.Repeat(again, mandate.MaxItems/v.Len())
			}
			v.Set(reflect.Append(v.Slice(0, v.Len()-f.IntN(2)), again...))
			return
		}
	}
	parts := partsOf(v)
	if set := slices.DeleteFunc(slices.Clone(parts), isBlank); len(set) > 0 && f.IntN(8) > 0 {
		parts = set
	}
	chosen, total := parts[0], 0
	for _, part := range parts {
		weight := f.fieldsIn(part.Type())
		if total += weight; f.IntN(total) < weight {
			chosen = part
		}
	}
	f.bend(chosen)
}

// signature returns an operator's, or the one that is there if we lack that key.
func (f *forger) signature(by id, digest manifest.Digest, there manifest.Signature) manifest.Signature {
	if f.identities[by] == nil {
		return there
	}
	return manifest.Sign(f.identities[by], digest)
}

var schemas = codec.Schemas()

// digestOf hashes a statement as its format does. It is false for a type with no format.
func digestOf(statement any) (manifest.Digest, bool) {
	for _, s := range schemas {
		if s.Type == reflect.TypeOf(statement) {
			record := slices.Concat([]byte{0x83}, codec.Marshal(s.Kind), codec.Marshal(s.Version), codec.Marshal(statement))
			return sha256.Sum256(record), true
		}
	}
	return manifest.Digest{}, false
}

func (f *forger) receipts(s *manifest.Sharing, there []manifest.Signature) (receipts []manifest.Signature) {
	there = append(there, make([]manifest.Signature, len(s.Members))...)
	for place, member := range s.Members {
		receipts = append(receipts, f.signature(member.ID, s.Digest(), there[place]))
	}
	return receipts
}

// sign signs all statements in v again, from the inside out, with the keys that we hold. It mostly makes entries and
// mandates fit a log's state. A statement that names no signer is the sender's.
func (f *forger) sign(v reflect.Value, state *poolstate.State, sender id) {
	for _, part := range partsOf(v) {
		f.sign(part, state, sender)
	}
	if v.Kind() != reflect.Struct || f.IntN(32) == 0 {
		return
	}
	if pool := v.FieldByName("Pool"); pool.IsValid() && pool.Type() == reflect.TypeFor[manifest.Digest]() {
		pool.Set(reflect.ValueOf(state.Pool))
	}
	switch s := v.Addr().Interface().(type) {
	case *mandate.Mandate:
		if f.guardian != nil {
			s.Signatures = nil
			if s.IsChained() {
				s.Previous = state.LastMandate
			}
			s.Sign(f.guardian)
		}
	case *poolstate.Entry:
		s.Expiry = state.Expiry(time.Now())
	case *manifest.Certificate:
		s.Receipts = f.receipts(&s.Sharing, s.Receipts)
		for i, h := range s.Handovers {
			if f.identities[h.From] != nil {
				s.Handovers[i] = manifest.HandoverStatement{Sharing: s.Digest(), Watermark: s.LowWatermark}.Sign(h.From, f.identities[h.From])
			}
		}
	case *dkg.SealedDeal:
		unsigned := *s
		unsigned.Signature, unsigned.Request.Signature = manifest.Signature{}, manifest.Signature{}
		digest, _ := digestOf(unsigned)
		s.Signature = f.signature(s.Request.Dealer, digest, s.Signature)
	default:
		f.signItself(v, sender)
	}
}

// signItself signs a statement that holds its own signature. Its first operator is its signer.
func (f *forger) signItself(v reflect.Value, sender id) {
	var signature *manifest.Signature
	for _, part := range slices.Backward(partsOf(v)) {
		switch field := part.Addr().Interface().(type) {
		case *manifest.Signature:
			signature = field
		case *id:
			sender = *field
		}
	}
	if signature == nil {
		return
	}
	there := *signature
	*signature = manifest.Signature{}
	if digest, hasFormat := digestOf(v.Interface()); hasFormat {
		there = f.signature(sender, digest, there)
	}
	*signature = there
}
