package txmss

import (
	"encoding/binary"
	"math/bits"
)

const (
	// Members is the size of a committee.
	Members = 4
	// Threshold is how many of them sign.
	Threshold = 3
)

// Seat is a number from 0 to 3. It never changes, however the members are sorted.
type Seat uint8

func (s Seat) point() byte { return byte(s) + 1 }

// Seats has a bit for each seat.
type Seats uint8

func (s Seats) has(seat Seat) bool { return s>>seat&1 == 1 }

func setsOf(size int) (sets []Seats) {
	for set := range Seats(1 << Members) {
		if bits.OnesCount8(uint8(set)) == size {
			sets = append(sets, set)
		}
	}
	return sets
}

// multiply works in AES's field of 256 elements, in constant time.
func multiply(a, b byte) (product byte) {
	for range 8 {
		product ^= a & -(b & 1)
		a, b = a<<1^0x1b&-(a>>7), b>>1
	}
	return product
}

// invert raises to the power of 254.
func invert(a byte) byte {
	power := byte(1)
	for range 7 {
		a = multiply(a, a)
		power = multiply(power, a)
	}
	return power
}

func addScaled(sum, term []byte, factor byte) {
	const lowBits = 0x0101010101010101
	for ; len(sum) >= 8; sum, term = sum[8:], term[8:] { // eight bytes at once. The factor is public
		product, power := binary.LittleEndian.Uint64(sum), binary.LittleEndian.Uint64(term)
		for rest := factor; rest != 0; rest >>= 1 {
			product ^= power & -uint64(rest&1)
			power = power<<1&^lowBits ^ power>>7&lowBits*0x1b
		}
		binary.LittleEndian.PutUint64(sum, product)
	}
	for i := range sum {
		sum[i] ^= multiply(term[i], factor)
	}
}

// basis is, at x, the lowest polynomial that is 0 at some seats' points, and 1 at the point one.
func basis(zeros Seats, one, x byte) byte {
	value := byte(1)
	for seat := range Seat(Members) {
		if zeros.has(seat) {
			value = multiply(value, multiply(x^seat.point(), invert(one^seat.point())))
		}
	}
	return value
}

// Shares has what each seat has sent, which may be anything or nothing.
type Shares [Members][]byte

// Count returns how many seats have sent something.
func (s *Shares) Count() (seats int) {
	for _, share := range s {
		if share != nil {
			seats++
		}
	}
	return seats
}

// quorums returns each set of three seats whose shares have this size.
func (s *Shares) quorums(size int) (quorums []Seats) {
	var whole Seats
	for seat, share := range s {
		if len(share) == size {
			whole |= 1 << seat
		}
	}
	for _, set := range setsOf(Threshold) {
		if set&^whole == 0 {
			quorums = append(quorums, set)
		}
	}
	return quorums
}

// secret interpolates some seats' shares at zero.
func (s *Shares) secret(from Seats, size int) []byte {
	secret := make([]byte, size)
	for seat := range Seat(Members) {
		if from.has(seat) {
			addScaled(secret, s[seat], basis(from&^(1<<seat), seat.point(), 0))
		}
	}
	return secret
}
