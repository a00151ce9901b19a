// Package rlp is as much of the execution chain's encoding as transactions, block headers and proofs need.
package rlp

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	stringBase = 0x80
	listBase   = 0xc0
	maxShort   = 55
)

// Uint encodes a number.
func Uint(n uint64) []byte { return Number(binary.BigEndian.AppendUint64(nil, n)) }

// Number encodes a number of any length.
func Number(bigEndian []byte) []byte { return String(bytes.TrimLeft(bigEndian, "\x00")) }

// String encodes some bytes.
func String(b []byte) []byte {
	if len(b) == 1 && b[0] < stringBase {
		return b
	}
	return frame(stringBase, b)
}

// List encodes a list of encoded items.
func List(items ...[]byte) []byte { return frame(listBase, slices.Concat(items...)) }

func frame(base byte, content []byte) []byte {
	if len(content) <= maxShort {
		return append([]byte{base + byte(len(content))}, content...)
	}
	size := bytes.TrimLeft(binary.BigEndian.AppendUint64(nil, uint64(len(content))), "\x00")
	return slices.Concat([]byte{base + maxShort + byte(len(size))}, size, content)
}

// Next returns the content of the first item, and what follows it. It cuts what is too long, so the caller must know
// the bytes by their hash, or else encode its result again, and compare.
func Next(b []byte) (content, rest []byte) {
	take := func(n uint64) []byte {
		n = min(n, uint64(len(b)))
		taken := b[:n]
		b = b[n:]
		return taken
	}
	first := take(1)
	if len(first) == 0 || first[0] < stringBase {
		return first, b
	}
	size := uint64(first[0]) % (listBase - stringBase)
	if size > maxShort {
		size = binary.BigEndian.Uint64(Padded(take(size-maxShort), 8))
	}
	content = take(size)
	return content, b
}

// Padded returns the last n bytes of a number, with zeros on the left.
func Padded(b []byte, n int) []byte {
	b = b[max(len(b)-n, 0):]
	return append(make([]byte, n-len(b), n), b...)
}
