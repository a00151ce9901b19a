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

// byteListRoot is the root of an SSZ list of bytes. limit is a power of two, and no less than the list's length.
func byteListRoot(list []byte, limit int) Root {
	level := make([]Root, limit/len(Root{}))
	for i := 0; i*len(Root{}) < len(list); i++ {
		copy(level[i][:], list[i*len(Root{}):])
	}
	for len(level) > 1 {
		for i := range len(level) / 2 {
			level[i] = merkle(level[2*i], level[2*i+1])
		}
		level = level[:len(level)/2]
	}
	return merkle(level[0], leaf(uint64(len(list))))
}

// must unwraps the encoding or hashing of a fixed-size container, which no input can make fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
