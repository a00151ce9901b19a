//go:build ignore

// This program prints kernels_amd64.s. kernels_amd64.go says what each kernel does.
package main

import (
	"fmt"
	"math/big"
)

const (
	limbs, limbBits, words = 8, 52, 6
	vector                 = 64 // bytes
	fpSize                 = limbs * vector

	mask = "Z31" // the low limbBits of each lane
)

var p, _ = new(big.Int).SetString("1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab", 16)

func op(format string, args ...any) { fmt.Printf("\t"+format+"\n", args...) }

// kernel loads the arguments, which are pairs of a name and a register.
func kernel(name string, frame int, body func(), args ...string) {
	fmt.Printf("\nTEXT ·%s(SB), 0, $%d-%d\n", name, frame, 4*len(args))
	for i := 0; i < len(args); i += 2 {
		op("MOVQ %s+%d(FP), %s", args[i], 4*i, args[i+1])
	}
	op("VPBROADCASTQ mask<>(SB), %s", mask)
	body()
	op("VZEROUPPER")
	op("RET")
}

func constant(name string, value *big.Int, count int) {
	for i := range count {
		limb := new(big.Int).Rsh(value, uint(i*limbBits))
		fmt.Printf("DATA %s<>+%d(SB)/8, $%#x\n", name, 8*i, limb.And(limb, big.NewInt(1<<limbBits-1)))
	}
	fmt.Printf("GLOBL %s<>(SB), RODATA|NOPTR, $%d\n", name, 8*count)
}

func modulus(i int) string { return fmt.Sprintf("modulus<>+%d(SB)", 8*i) }

// A value in registers is named by the first of its eight.

func load(first int, base string, offset int) {
	for i := range limbs {
		op("VMOVDQU64 %d(%s), Z%d", offset+i*vector, base, first+i)
	}
}

func store(first int, base string, offset int) {
	for i := range limbs {
		op("VMOVDQU64 Z%d, %d(%s)", first+i, offset+i*vector, base)
	}
}

func zero(first, count int) {
	for z := first; z < first+count; z++ {
		op("VPXORQ Z%d, Z%[1]d, Z%[1]d", z)
	}
}

// carry takes signed limbs, and leaves the sign in the top one.
func carry(first int) {
	for z := first; z < first+limbs-1; z++ {
		op("VPSRAQ $%d, Z%d, Z30", limbBits, z)
		op("VPADDQ Z30, Z%d, Z%[1]d", z+1)
		op("VPANDQ %s, Z%d, Z%[2]d", mask, z)
	}
}

// accumulate adds Z16 times a value in memory to the sum in Z0 to Z15, with no carry. Each limb grows by less than 2^56.
func accumulate(base string, offset int) {
	for i := range limbs {
		op("VMOVDQU64 %d(%s), Z24", offset+i*vector, base)
		for half, name := range []string{"L", "H"} {
			for j := range limbs {
				op("VPMADD52%sUQ Z%d, Z24, Z%d", name, 16+j, i+j+half)
			}
		}
	}
}

// reduce divides that sum by R, into Z8.
func reduce() {
	for j := range limbs {
		op("VPBROADCASTQ %s, Z%d", modulus(j), 16+j)
	}
	for i := range limbs {
		zero(24, 1)
		op("VPMADD52LUQ.BCST minusInverse<>(SB), Z%d, Z24", i)
		for j := range limbs {
			op("VPMADD52LUQ Z%d, Z24, Z%d", 16+j, i+j)
			op("VPMADD52HUQ Z%d, Z24, Z%d", 16+j, i+j+1)
		}
		op("VPSRLQ $%d, Z%d, Z30", limbBits, i)
		op("VPADDQ Z30, Z%d, Z%[1]d", i+1)
	}
	carry(8)
}

func mul() {
	zero(0, 2*limbs)
	load(16, "BX", 0)
	accumulate("AX", 0)
	reduce()
	store(8, "DI", 0)
}

func dot() {
	sumOverTerms := func(label string, term func()) {
		zero(0, 2*limbs)
		op("MOVQ SI, R8")
		op("MOVQ CX, R9")
		fmt.Printf("%s:\n", label)
		op("MOVQ 0(R8), AX")
		op("MOVQ 8(R8), BX")
		term()
		op("ADDQ $16, R8")
		op("DECQ R9")
		op("JNZ %s", label)
		reduce()
	}
	sumOverTerms("real", func() {
		load(16, "BX", 0)
		accumulate("AX", 0)
		for i := range limbs {
			op("VPBROADCASTQ mostFactor<>+%d(SB), Z%d", 8*i, 16+i)
			op("VPSUBQ %d(BX), Z%d, Z%[2]d", fpSize+i*vector, 16+i)
		}
		carry(16)
		accumulate("AX", fpSize)
	})
	op("LEAQ %d(SP), DX", vector-1)
	op("ANDQ $%d, DX", -vector)
	store(8, "DX", 0) // the output may be an input
	sumOverTerms("imaginary", func() {
		load(16, "BX", fpSize)
		accumulate("AX", 0)
		load(16, "BX", 0)
		accumulate("AX", fpSize)
	})
	load(0, "DX", 0)
	store(0, "DI", 0)
	store(8, "DI", fpSize)
}

func mix() {
	op("VPBROADCASTQ R8, Z16")
	op("VPBROADCASTQ R9, Z17")
	op("VPBROADCASTQ R10, Z18")
	for i := range limbs {
		op("VPMULLQ.BCST %s, Z18, Z%d", modulus(i), i)
		op("VPMULLQ %d(AX), Z16, Z%d", i*vector, 8+i)
		op("VPMULLQ %d(BX), Z17, Z%d", i*vector, 20+i)
		op("VPADDQ Z%d, Z%d, Z%[2]d", 8+i, i)
		op("VPADDQ Z%d, Z%d, Z%[2]d", 20+i, i)
	}
	carry(0)
	store(0, "DI", 0)
}

// shrink takes the quotient by p from the top limb. That is never too high, and too low by less than 1.01.
func shrink() {
	load(0, "DI", 0)
	zero(8, limbs+1)
	op("VPMADD52HUQ.BCST reciprocal<>(SB), Z7, Z16")
	for i := range limbs {
		op("VPMADD52LUQ.BCST %s, Z16, Z%d", modulus(i), 8+i)
		if i > 0 {
			op("VPMADD52HUQ.BCST %s, Z16, Z%d", modulus(i-1), 8+i)
		}
		op("VPSUBQ Z%d, Z%d, Z%[2]d", 8+i, i)
	}
	carry(0)
	store(0, "DI", 0)
}

func shuffle() {
	op("VMOVDQU64 (CX), Z16")
	for i := range 2 * limbs {
		op("VMOVDQU64 %d(AX), Z0", i*vector)
		op("VPERMT2Q %d(BX), Z16, Z0", i*vector)
		op("VMOVDQU64 Z0, %d(DI)", i*vector)
	}
}

// lookUp loads all 32 entries, and chooses among registers.
func lookUp() {
	op("VMOVDQU64 (CX), Z16")
	op("VPSLLQ $59, Z16, Z17")
	op("VPSRAQ $63, Z17, Z17") // all ones for the upper 16 entries
	for i := range 2 * limbs {
		for half := range 2 {
			op("VMOVDQU64 %d(AX), Z%d", (4*i+2*half)*vector, half)
			op("VPERMT2Q %d(AX), Z16, Z%d", (4*i+2*half+1)*vector, half)
		}
		op("VPTERNLOGQ $0xb8, Z1, Z17, Z0") // Z1 where Z17 is set
		op("VMOVDQU64 Z0, %d(DI)", i*vector)
	}
}

// regroup cuts the pieces from Z0 on into pieces of another size, from Z8 on. Each keeps the bits above its own too.
func regroup(count, bits, newCount, newBits int) {
	zero(8, newCount)
	for to := range newCount {
		for from := range count {
			switch shift := from*bits - to*newBits; {
			case shift <= -bits || shift >= newBits:
				continue
			case shift < 0:
				op("VPSRLQ $%d, Z%d, Z30", -shift, from)
			default:
				op("VPSLLQ $%d, Z%d, Z30", shift, from)
			}
			op("VPORQ Z30, Z%d, Z%[1]d", 8+to)
		}
	}
}

func fromWords() {
	for i := range words {
		op("VMOVDQU64 %d(AX), Z%d", i*vector, i)
	}
	regroup(words, 64, limbs, limbBits)
	for i := range limbs {
		op("VPANDQ %s, Z%d, Z%[2]d", mask, 8+i)
	}
	store(8, "DI", 0)
}

// toWords takes p away, and gives it back where that was too much.
func toWords() {
	load(0, "AX", 0)
	for i := range limbs {
		op("VPSUBQ.BCST %s, Z%d, Z%[2]d", modulus(i), i)
	}
	carry(0)
	op("VPSRAQ $63, Z7, Z16")
	for i := range limbs {
		op("VPANDQ.BCST %s, Z16, Z17", modulus(i))
		op("VPADDQ Z17, Z%d, Z%[1]d", i)
	}
	carry(0)
	regroup(limbs, limbBits, words, 64)
	for i := range words {
		op("VMOVDQU64 Z%d, %d(DI)", 8+i, i*vector)
	}
}

func main() {
	fmt.Print("// Code generated by generate.go. DO NOT EDIT.\n\n#include \"textflag.h\"\n\n")
	base := big.NewInt(1 << limbBits)
	constant("mask", big.NewInt(1<<limbBits-1), 1)
	constant("modulus", p, limbs)
	constant("mostFactor", new(big.Int).Lsh(p, 10), limbs)
	constant("minusInverse", new(big.Int).Sub(base, new(big.Int).ModInverse(p, base)), 1)
	constant("reciprocal", big.NewInt(1<<limbBits/(new(big.Int).Rsh(p, (limbs-1)*limbBits).Int64()+1)), 1)

	kernel("mul", 0, mul, "out", "DI", "a", "AX", "b", "BX")
	kernel("dot", fpSize+vector, dot, "out", "DI", "factors", "SI", "pairs", "CX")
	kernel("mix", 0, mix, "out", "DI", "j", "R8", "a", "AX", "k", "R9", "b", "BX", "room", "R10")
	kernel("shrink", 0, shrink, "a", "DI")
	kernel("shuffle", 0, shuffle, "out", "DI", "a", "AX", "b", "BX", "from", "CX")
	kernel("lookUp", 0, lookUp, "out", "DI", "entries", "AX", "which", "CX")
	kernel("fromWords", 0, fromWords, "out", "DI", "in", "AX")
	kernel("toWords", 0, toWords, "out", "DI", "in", "AX")
}
