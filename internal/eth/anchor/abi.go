package anchor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// This file has as much of Solidity's ABI as the two contracts need.

const cellSize = 32

var errMalformed = errors.New("not in the contract's encoding")

func selector(signature string) []byte {
	hash := Keccak([]byte(signature))
	return hash[:4]
}

// cell pads a value of at most 32 bytes on the left.
func cell(value []byte) []byte { return append(make([]byte, cellSize-len(value), cellSize), value...) }

func number(n uint64) []byte { return cell(binary.BigEndian.AppendUint64(nil, n)) }

// tail encodes a byte string of any length, as it follows the fixed cells.
func tail(b []byte) []byte {
	return slices.Concat(number(uint64(len(b))), b, make([]byte, -len(b)&(cellSize-1)))
}

// cells reads encoded values. What lies out of range reads as zero, and a number is cut to 64 bits. So a decoder must
// encode its result again, and compare.
type cells []byte

func (c cells) at(i int) (value [cellSize]byte) {
	if (i+1)*cellSize <= len(c) {
		copy(value[:], c[i*cellSize:])
	}
	return value
}

func (c cells) number(i int) uint64 {
	value := c.at(i)
	return binary.BigEndian.Uint64(value[cellSize-8:])
}

// bytes reads the byte string to which cell i points.
func (c cells) bytes(i int) []byte {
	rest := c[min(c.number(i), uint64(len(c))):]
	size := rest.number(0)
	rest = rest[min(cellSize, len(rest)):]
	return bytes.Clone(rest[:min(size, uint64(len(rest)))])
}

// arguments returns what follows a call's selector.
func arguments(data []byte) cells { return data[min(4, len(data)):] }

// list encodes the only argument or result of a function, if that is a list of items of a fixed size.
func list[T any](items []T, encode func(T) []byte) []byte {
	data := slices.Concat(number(cellSize), number(uint64(len(items))))
	for _, item := range items {
		data = append(data, encode(item)...)
	}
	return data
}

// readList undoes list, for items of so many cells.
func readList[T any](c cells, width int, decode func(cells) T) (items []T) {
	for item := range slices.Chunk(c[min(2*cellSize, len(c)):], width*cellSize) {
		items = append(items, decode(item))
	}
	return items
}

func same(read, encodedAgain []byte) error {
	if !bytes.Equal(read, encodedAgain) {
		return errMalformed
	}
	return nil
}
