package wire

import (
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"sync"
	"time"
)

// ErrMalformed says that bytes are no frame.
var ErrMalformed = errors.New("malformed frame")

// Encode returns a frame's bytes, stamped with the sender's clock to the millisecond.
func Encode(sent time.Time, f Frame) []byte {
	c := writers.Get().(*coder)
	defer writers.Put(c)
	*c = coder{bytes: append(c.bytes[:0], f.tag())}
	c.moment(&sent)
	f.code(c)
	return slices.Clone(c.bytes)
}

// writers keep their memory, so that a frame is allocated once, and at its size.
var writers = sync.Pool{New: func() any { return new(coder) }}

// Decode reads a frame and its stamp from untrusted bytes, which the frame may keep.
func Decode(b []byte) (f Frame, sent time.Time, err error) {
	if len(b) > 0 {
		f = blank(b[0])
	}
	if f == nil {
		return nil, sent, ErrMalformed
	}
	c := coder{reading: true, bytes: b[1:]}
	c.moment(&sent)
	f.code(&c)
	if c.err != nil || len(c.bytes) > 0 {
		return nil, sent, ErrMalformed
	}
	return f, sent, nil
}

// InstanceOfPartials returns the instance of a frame of partials, and reads no more of it. Other frames have none.
func InstanceOfPartials(b []byte) (id Instance, found bool) {
	if len(b) == 0 || b[0] != tagPartials && b[0] != tagLeafPartials {
		return id, false
	}
	return leadingInstance(b)
}

// InstanceOfVote is InstanceOfPartials for a message of consensus, too. For Votes, it has only the slot and the kind.
func InstanceOfVote(b []byte) (id Instance, found bool) {
	if is[*Votes](b) {
		c := coder{reading: true, bytes: b[1:]}
		c.moment(new(time.Time))
		number(&c, &id.Slot)
		number(&c, &id.Kind)
		return id, c.err == nil
	}
	if is[*Consensus](b) {
		return leadingInstance(b)
	}
	return InstanceOfPartials(b)
}

// IsAboutPlans reports whether a frame has the tag of a PlanFrame.
func IsAboutPlans(b []byte) bool { return is[PlanFrame](b) }

func is[F Frame](b []byte) (fits bool) {
	if len(b) > 0 {
		_, fits = blanks[b[0]].(F)
	}
	return fits
}

// blanks must not be decoded into.
var blanks = func() (byTag [256]Frame) {
	for tag := range byTag {
		byTag[tag] = blank(byte(tag))
	}
	return byTag
}()

func leadingInstance(b []byte) (id Instance, found bool) {
	c := coder{reading: true, bytes: b[1:]}
	c.moment(new(time.Time))
	id.code(&c)
	return id, c.err == nil
}

// coder appends fields to bytes or, when reading, takes them off the front.
// It never writes to a field unless it is reading.
type coder struct {
	reading bool
	bytes   []byte
	err     error
}

func (c *coder) take(n uint64) []byte {
	if c.err != nil || n > uint64(len(c.bytes)) {
		c.err = ErrMalformed
		return nil
	}
	taken := c.bytes[:n:n]
	c.bytes = c.bytes[n:]
	return taken
}

func (c *coder) fixed(field []byte) {
	if c.reading {
		copy(field, c.take(uint64(len(field))))
	} else {
		c.bytes = append(c.bytes, field...)
	}
}

// blob codes a length and the bytes. What it reads shares the frame's memory.
func (c *coder) blob(field *[]byte) {
	length := uint64(len(*field))
	number(c, &length)
	if !c.reading {
		c.bytes = append(c.bytes, *field...)
	} else if length > 0 {
		*field = c.take(length)
	}
}

func (c *coder) moment(field *time.Time) {
	ms := uint64(field.UnixMilli())
	if number(c, &ms); c.reading {
		*field = time.UnixMilli(int64(ms))
	}
}

// number codes a varint. One that does not fit the field is malformed.
func number[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *coder, field *T) {
	if !c.reading {
		c.bytes = binary.AppendUvarint(c.bytes, uint64(*field))
		return
	}
	value, length := binary.Uvarint(c.bytes)
	if length <= 0 || uint64(T(value)) != value {
		c.err = ErrMalformed
		return
	}
	*field, c.bytes = T(value), c.bytes[length:]
}

// flag codes 1 for true and 0 for false. Any other number is malformed.
func (c *coder) flag(field *bool) {
	var value uint8
	if *field {
		value = 1
	}
	number(c, &value)
	if value > 1 {
		c.err = ErrMalformed
	}
	if c.reading {
		*field = value == 1
	}
}

// list codes a count, and then each item.
func list[T any](c *coder, field *[]T, most uint64, item func(*coder, *T)) {
	count := uint64(len(*field))
	number(c, &count)
	if c.reading && count > most {
		c.err = ErrMalformed
	}
	if c.reading && c.err == nil && count > 1 { // a claimed count reserves no more than twice the bytes that are left
		*field = slices.Grow(*field, int(min(count, 2*uint64(len(c.bytes))/uint64(reflect.TypeFor[T]().Size()))))
	}
	for i := 0; uint64(i) < count && c.err == nil; i++ {
		if c.reading {
			*field = append(*field, *new(T))
		}
		item(c, &(*field)[i])
	}
}
