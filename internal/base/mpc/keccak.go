package mpc

import "math/bits"

// This file has the steps of Keccak-f[1600], written out from FIPS 202. No library gives them apart.

const (
	rounds     = 24
	stateWords = 25
)

type state = [stateWords]uint64

// roundConstants come from FIPS 202's shift register.
var roundConstants = func() (constants [rounds]uint64) {
	register := byte(1)
	for round := range constants {
		for j := range 7 {
			constants[round] |= uint64(register&1) << (1<<j - 1)
			register = register<<1 ^ 0x71*(register>>7)
		}
	}
	return constants
}()

// linear is theta, rho and pi. b and a must differ.
func linear(b, a *state) {
	c0 := a[0] ^ a[5] ^ a[10] ^ a[15] ^ a[20]
	c1 := a[1] ^ a[6] ^ a[11] ^ a[16] ^ a[21]
	c2 := a[2] ^ a[7] ^ a[12] ^ a[17] ^ a[22]
	c3 := a[3] ^ a[8] ^ a[13] ^ a[18] ^ a[23]
	c4 := a[4] ^ a[9] ^ a[14] ^ a[19] ^ a[24]
	d0 := c4 ^ bits.RotateLeft64(c1, 1)
	d1 := c0 ^ bits.RotateLeft64(c2, 1)
	d2 := c1 ^ bits.RotateLeft64(c3, 1)
	d3 := c2 ^ bits.RotateLeft64(c4, 1)
	d4 := c3 ^ bits.RotateLeft64(c0, 1)
	b[0] = bits.RotateLeft64(a[0]^d0, 0)
	b[10] = bits.RotateLeft64(a[1]^d1, 1)
	b[20] = bits.RotateLeft64(a[2]^d2, 62)
	b[5] = bits.RotateLeft64(a[3]^d3, 28)
	b[15] = bits.RotateLeft64(a[4]^d4, 27)
	b[16] = bits.RotateLeft64(a[5]^d0, 36)
	b[1] = bits.RotateLeft64(a[6]^d1, 44)
	b[11] = bits.RotateLeft64(a[7]^d2, 6)
	b[21] = bits.RotateLeft64(a[8]^d3, 55)
	b[6] = bits.RotateLeft64(a[9]^d4, 20)
	b[7] = bits.RotateLeft64(a[10]^d0, 3)
	b[17] = bits.RotateLeft64(a[11]^d1, 10)
	b[2] = bits.RotateLeft64(a[12]^d2, 43)
	b[12] = bits.RotateLeft64(a[13]^d3, 25)
	b[22] = bits.RotateLeft64(a[14]^d4, 39)
	b[23] = bits.RotateLeft64(a[15]^d0, 41)
	b[8] = bits.RotateLeft64(a[16]^d1, 45)
	b[18] = bits.RotateLeft64(a[17]^d2, 15)
	b[3] = bits.RotateLeft64(a[18]^d3, 21)
	b[13] = bits.RotateLeft64(a[19]^d4, 8)
	b[14] = bits.RotateLeft64(a[20]^d0, 18)
	b[24] = bits.RotateLeft64(a[21]^d1, 2)
	b[9] = bits.RotateLeft64(a[22]^d2, 61)
	b[19] = bits.RotateLeft64(a[23]^d3, 56)
	b[4] = bits.RotateLeft64(a[24]^d4, 14)
}

// chi is the only step that is not linear.
func chi(o, a *state) {
	o[0] = a[0] ^ a[2]&^a[1]
	o[1] = a[1] ^ a[3]&^a[2]
	o[2] = a[2] ^ a[4]&^a[3]
	o[3] = a[3] ^ a[0]&^a[4]
	o[4] = a[4] ^ a[1]&^a[0]
	o[5] = a[5] ^ a[7]&^a[6]
	o[6] = a[6] ^ a[8]&^a[7]
	o[7] = a[7] ^ a[9]&^a[8]
	o[8] = a[8] ^ a[5]&^a[9]
	o[9] = a[9] ^ a[6]&^a[5]
	o[10] = a[10] ^ a[12]&^a[11]
	o[11] = a[11] ^ a[13]&^a[12]
	o[12] = a[12] ^ a[14]&^a[13]
	o[13] = a[13] ^ a[10]&^a[14]
	o[14] = a[14] ^ a[11]&^a[10]
	o[15] = a[15] ^ a[17]&^a[16]
	o[16] = a[16] ^ a[18]&^a[17]
	o[17] = a[17] ^ a[19]&^a[18]
	o[18] = a[18] ^ a[15]&^a[19]
	o[19] = a[19] ^ a[16]&^a[15]
	o[20] = a[20] ^ a[22]&^a[21]
	o[21] = a[21] ^ a[23]&^a[22]
	o[22] = a[22] ^ a[24]&^a[23]
	o[23] = a[23] ^ a[20]&^a[24]
	o[24] = a[24] ^ a[21]&^a[20]
}

// cross is bilinear, and chi(a^b) = chi(a) ^ chi(b) ^ cross(a, b).
func cross(o, a, b *state) {
	o[0] = a[1]&b[2] ^ a[2]&b[1]
	o[1] = a[2]&b[3] ^ a[3]&b[2]
	o[2] = a[3]&b[4] ^ a[4]&b[3]
	o[3] = a[4]&b[0] ^ a[0]&b[4]
	o[4] = a[0]&b[1] ^ a[1]&b[0]
	o[5] = a[6]&b[7] ^ a[7]&b[6]
	o[6] = a[7]&b[8] ^ a[8]&b[7]
	o[7] = a[8]&b[9] ^ a[9]&b[8]
	o[8] = a[9]&b[5] ^ a[5]&b[9]
	o[9] = a[5]&b[6] ^ a[6]&b[5]
	o[10] = a[11]&b[12] ^ a[12]&b[11]
	o[11] = a[12]&b[13] ^ a[13]&b[12]
	o[12] = a[13]&b[14] ^ a[14]&b[13]
	o[13] = a[14]&b[10] ^ a[10]&b[14]
	o[14] = a[10]&b[11] ^ a[11]&b[10]
	o[15] = a[16]&b[17] ^ a[17]&b[16]
	o[16] = a[17]&b[18] ^ a[18]&b[17]
	o[17] = a[18]&b[19] ^ a[19]&b[18]
	o[18] = a[19]&b[15] ^ a[15]&b[19]
	o[19] = a[15]&b[16] ^ a[16]&b[15]
	o[20] = a[21]&b[22] ^ a[22]&b[21]
	o[21] = a[22]&b[23] ^ a[23]&b[22]
	o[22] = a[23]&b[24] ^ a[24]&b[23]
	o[23] = a[24]&b[20] ^ a[20]&b[24]
	o[24] = a[20]&b[21] ^ a[21]&b[20]
}
