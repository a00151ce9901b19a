package duty

import (
	"crypto/sha256"
	"encoding/binary"
)

// merkle is the root of an SSZ container of two 32-byte fields.
func merkle(left, right Root) Root { return sha256.Sum256(append(left[:], right[:]...)) }

// leaf is the root of a number.
func leaf[T ~uint64](n T) (root Root) {
	binary.LittleEndian.PutUint64(root[:], uint64(n))
	return root
}

// must unwraps the encoding or hashing of a fixed-size container, which no input can make fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
