#include "textflag.h"

// Keccak-f[1600] on eight states at once, step by step as in section 3.2 of FIPS 202. No generator makes this file: edit
// it here. TestEachWayOfEachPermuterIsAlike holds it to a library's permutation, on a processor with AVX-512.
//
// The word in column x and row y of all eight states is in Z(5y + x). Z25 to Z29 hold the columns' parities, and Z30 and
// Z31 are scratch. The last operand is the destination. VPTERNLOGQ's constant is a truth table:
//
//	VPTERNLOGQ $0x96, c, b, a    a ^= b ^ c
//	VPTERNLOGQ $0xd2, c, b, a    a ^= ^b & c

// PARITY adds up a column.
#define PARITY(a, b, c, d, e, parity) \
	VMOVDQA64  a, parity;           \
	VPTERNLOGQ $0x96, b, c, parity; \
	VPTERNLOGQ $0x96, d, e, parity

// THETA adds to a column the parity of the one on its left, and that of the one on its right, rotated by one.
#define THETA(a, b, c, d, e, left, right) \
	VPROLQ     $1, right, Z30;      \
	VPTERNLOGQ $0x96, left, Z30, a; \
	VPTERNLOGQ $0x96, left, Z30, b; \
	VPTERNLOGQ $0x96, left, Z30, c; \
	VPTERNLOGQ $0x96, left, Z30, d; \
	VPTERNLOGQ $0x96, left, Z30, e

// CHI changes a row in place. The last two words need the first two as they were.
#define CHI(a, b, c, d, e) \
	VMOVDQA64  a, Z30;           \
	VMOVDQA64  b, Z31;           \
	VPTERNLOGQ $0xd2, c, b, a;   \
	VPTERNLOGQ $0xd2, d, c, b;   \
	VPTERNLOGQ $0xd2, e, d, c;   \
	VPTERNLOGQ $0xd2, Z30, e, d; \
	VPTERNLOGQ $0xd2, Z31, Z30, e

// LOAD reads a row: five words of 64 bytes.
#define LOAD(row, a, b, c, d, e) \
	VMOVDQU64 (320*row)(SI), a;     \
	VMOVDQU64 (320*row+64)(SI), b;  \
	VMOVDQU64 (320*row+128)(SI), c; \
	VMOVDQU64 (320*row+192)(SI), d; \
	VMOVDQU64 (320*row+256)(SI), e

// func permuteAVX512(in *states, out *digests, constants *[24]uint64)
TEXT ·permuteAVX512(SB), NOSPLIT, $0-24
	MOVQ in+0(FP), SI
	MOVQ out+8(FP), DI
	MOVQ constants+16(FP), BX
	LOAD(0, Z0, Z1, Z2, Z3, Z4)
	LOAD(1, Z5, Z6, Z7, Z8, Z9)
	LOAD(2, Z10, Z11, Z12, Z13, Z14)
	LOAD(3, Z15, Z16, Z17, Z18, Z19)
	LOAD(4, Z20, Z21, Z22, Z23, Z24)
	XORQ CX, CX // counts the rounds

round:
	PARITY(Z0, Z5, Z10, Z15, Z20, Z25)
	PARITY(Z1, Z6, Z11, Z16, Z21, Z26)
	PARITY(Z2, Z7, Z12, Z17, Z22, Z27)
	PARITY(Z3, Z8, Z13, Z18, Z23, Z28)
	PARITY(Z4, Z9, Z14, Z19, Z24, Z29)
	THETA(Z0, Z5, Z10, Z15, Z20, Z29, Z26)
	THETA(Z1, Z6, Z11, Z16, Z21, Z25, Z27)
	THETA(Z2, Z7, Z12, Z17, Z22, Z26, Z28)
	THETA(Z3, Z8, Z13, Z18, Z23, Z27, Z29)
	THETA(Z4, Z9, Z14, Z19, Z24, Z28, Z25)

	// Rho rotates each word by its own offset, and pi moves it from (x, y) to (y, 2x + 3y mod 5). All words but (0, 0)
	// lie on one cycle, so each line fills the register that the line before has emptied. Z30 stands in for Z1.
	VPROLQ $44, Z6, Z30  // (1, 1) to (1, 0)
	VPROLQ $20, Z9, Z6   // (4, 1) to (1, 1)
	VPROLQ $61, Z22, Z9  // (2, 4) to (4, 1)
	VPROLQ $39, Z14, Z22 // (4, 2) to (2, 4)
	VPROLQ $18, Z20, Z14 // (0, 4) to (4, 2)
	VPROLQ $62, Z2, Z20  // (2, 0) to (0, 4)
	VPROLQ $43, Z12, Z2  // (2, 2) to (2, 0)
	VPROLQ $25, Z13, Z12 // (3, 2) to (2, 2)
	VPROLQ $8, Z19, Z13  // (4, 3) to (3, 2)
	VPROLQ $56, Z23, Z19 // (3, 4) to (4, 3)
	VPROLQ $41, Z15, Z23 // (0, 3) to (3, 4)
	VPROLQ $27, Z4, Z15  // (4, 0) to (0, 3)
	VPROLQ $14, Z24, Z4  // (4, 4) to (4, 0)
	VPROLQ $2, Z21, Z24  // (1, 4) to (4, 4)
	VPROLQ $55, Z8, Z21  // (3, 1) to (1, 4)
	VPROLQ $45, Z16, Z8  // (1, 3) to (3, 1)
	VPROLQ $36, Z5, Z16  // (0, 1) to (1, 3)
	VPROLQ $28, Z3, Z5   // (3, 0) to (0, 1)
	VPROLQ $21, Z18, Z3  // (3, 3) to (3, 0)
	VPROLQ $15, Z17, Z18 // (2, 3) to (3, 3)
	VPROLQ $10, Z11, Z17 // (1, 2) to (2, 3)
	VPROLQ $6, Z7, Z11   // (2, 1) to (1, 2)
	VPROLQ $3, Z10, Z7   // (0, 2) to (2, 1)
	VPROLQ $1, Z1, Z10   // (1, 0) to (0, 2)
	VMOVDQA64 Z30, Z1

	CHI(Z0, Z1, Z2, Z3, Z4)
	CHI(Z5, Z6, Z7, Z8, Z9)
	CHI(Z10, Z11, Z12, Z13, Z14)
	CHI(Z15, Z16, Z17, Z18, Z19)
	CHI(Z20, Z21, Z22, Z23, Z24)
	VPXORQ.BCST (BX)(CX*8), Z0, Z0 // iota
	INCQ CX
	CMPQ CX, $24
	JNE  round

	// A digest has 20 bytes, so three words are enough.
	VMOVDQU64 Z0, (DI)
	VMOVDQU64 Z1, 64(DI)
	VMOVDQU64 Z2, 128(DI)
	VZEROUPPER
	RET
