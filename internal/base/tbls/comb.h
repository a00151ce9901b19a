#pragma once
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

enum {
	PARTS = 4, // of a key, written in base Z
	TEETH = 6, SPACING = 11,
	DIGITS = TEETH * SPACING, // of one part: at least 64
	ENTRIES = 1 << (TEETH - 1),
};

// Z is the size of the curve's parameter. The order of the group is Z^4 - Z^2 + 1.
#define Z 0xd201000000010000u

// These are blst_fp2, blst_p2_affine and blst_p2.
typedef struct { uint64_t limbs[2][6]; } fp2;
typedef struct { fp2 x, y; } affine;
typedef struct { fp2 x, y, z; } jacobian;

// Each block is Z times the one before.
typedef struct { affine blocks[PARTS][ENTRIES]; } comb;

void comb_fill(comb *c, const affine *base);
void comb_multiply(jacobian *out, const comb *c, const uint8_t scalar[32]);
void comb_split(uint64_t parts[PARTS], const uint8_t scalar[32]);
void comb_times_z(affine *out, const affine *in);

// From blst.h, which a Go package cannot include from another.
void blst_uint64_from_scalar(uint64_t out[4], const uint8_t scalar[32]);
void blst_fp_cneg(uint64_t out[6], const uint64_t a[6], bool negate);
void blst_fp2_cneg(fp2 *out, const fp2 *a, bool negate);
void blst_fp2_sub(fp2 *out, const fp2 *a, const fp2 *b);
void blst_fp2_mul(fp2 *out, const fp2 *a, const fp2 *b);
void blst_fp2_sqr(fp2 *out, const fp2 *a);
void blst_fp2_inverse(fp2 *out, const fp2 *a);
void blst_p2_from_affine(jacobian *out, const affine *in);
void blst_p2_double(jacobian *out, const jacobian *a);
void blst_p2_add_or_double(jacobian *out, const jacobian *a, const jacobian *b);
void blst_p2_add_or_double_affine(jacobian *out, const jacobian *a, const affine *b);
void blst_p2_cneg(jacobian *p, bool negate);
void blst_p2s_to_affine(affine *out, const jacobian *const in[], size_t count);

// wipe clears what would give the scalar away. Single values left in registers, or on blst's stack, are out of its reach.
static inline void wipe(void *secret, size_t size) {
	memset(secret, 0, size);
	__asm__ volatile("" : : "r"(secret) : "memory"); // or the compiler would leave it out
}
