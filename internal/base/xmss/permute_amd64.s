#include "textflag.h"

// Keccak-f[1600] on eight states at once. Z0 to Z24 hold their words, and Z25 to Z29 the columns' parities.

#define PARITY(a, b, c, d, e, parity) \
	VMOVDQA64  a, parity;           \
	VPTERNLOGQ $0x96, b, c, parity; \
	VPTERNLOGQ $0x96, d, e, parity

#define THETA(a, b, c, d, e, left, right) \
	VPROLQ     $1, right, Z30;      \
	VPTERNLOGQ $0x96, left, Z30, a; \
	VPTERNLOGQ $0x96, left, Z30, b; \
	VPTERNLOGQ $0x96, left, Z30, c; \
	VPTERNLOGQ $0x96, left, Z30, d; \
	VPTERNLOGQ $0x96, left, Z30, e

#define CHI(a, b, c, d, e) \
	VMOVDQA64  a, Z30;           \
	VMOVDQA64  b, Z31;           \
	VPTERNLOGQ $0xd2, c, b, a;   \
	VPTERNLOGQ $0xd2, d, c, b;   \
	VPTERNLOGQ $0xd2, e, d, c;   \
	VPTERNLOGQ $0xd2, Z30, e, d; \
	VPTERNLOGQ $0xd2, Z31, Z30, e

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
	XORQ CX, CX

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

	// Rho and pi move 24 words round one cycle.
	VPROLQ $44, Z6, Z30
	VPROLQ $20, Z9, Z6
	VPROLQ $61, Z22, Z9
	VPROLQ $39, Z14, Z22
	VPROLQ $18, Z20, Z14
	VPROLQ $62, Z2, Z20
	VPROLQ $43, Z12, Z2
	VPROLQ $25, Z13, Z12
	VPROLQ $8, Z19, Z13
	VPROLQ $56, Z23, Z19
	VPROLQ $41, Z15, Z23
	VPROLQ $27, Z4, Z15
	VPROLQ $14, Z24, Z4
	VPROLQ $2, Z21, Z24
	VPROLQ $55, Z8, Z21
	VPROLQ $45, Z16, Z8
	VPROLQ $36, Z5, Z16
	VPROLQ $28, Z3, Z5
	VPROLQ $21, Z18, Z3
	VPROLQ $15, Z17, Z18
	VPROLQ $10, Z11, Z17
	VPROLQ $6, Z7, Z11
	VPROLQ $3, Z10, Z7
	VPROLQ $1, Z1, Z10
	VMOVDQA64 Z30, Z1

	CHI(Z0, Z1, Z2, Z3, Z4)
	CHI(Z5, Z6, Z7, Z8, Z9)
	CHI(Z10, Z11, Z12, Z13, Z14)
	CHI(Z15, Z16, Z17, Z18, Z19)
	CHI(Z20, Z21, Z22, Z23, Z24)
	VPXORQ.BCST (BX)(CX*8), Z0, Z0
	INCQ CX
	CMPQ CX, $24
	JNE  round

	VMOVDQU64 Z0, (DI)
	VMOVDQU64 Z1, 64(DI)
	VMOVDQU64 Z2, 128(DI)
	VZEROUPPER
	RET
