#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum {
	PARTS = 4, // of a key, written in base Z
	TEETH = 6, SPACING = 11,
	DIGITS = TEETH * SPACING, // of one part: at least 64
	ENTRIES = 1 << (TEETH - 1),
	BATCH = 64, // how many additions share an inversion, at most
};

// Z is the size of the curve's parameter. The order of the group is Z^4 - Z^2 + 1.
#define Z 0xd201000000010000u

// These are blst_fp2, blst_p2_affine and blst_p2.
typedef struct { uint64_t limbs[2][6]; } fp2;
typedef struct { fp2 x, y; } affine;
typedef struct { fp2 x, y, z; } jacobian;

// Each block is Z times the one before.
typedef struct { affine blocks[PARTS][ENTRIES]; } comb;

// Each comb is twice the one before.
typedef struct { comb steps[SPACING]; } wide_comb;

typedef uint8_t encoded_point[192];

void invert_each(fp2 *values, int count);
void add_along(affine *p, fp2 *slope, const fp2 *other_x);
void add_each(affine *points, const affine *others, int count);
void encode_each(encoded_point *out, const jacobian *points, int count);
void comb_widen(wide_comb *w, const comb *c);
void comb_multiply_each(jacobian *out, const wide_comb *w, const uint8_t (*scalars)[32], int count);
void comb_fill(comb *c, const affine *base);
void comb_multiply(jacobian *out, const comb *c, const uint8_t scalar[32]);
void comb_split(uint64_t parts[PARTS], const uint8_t scalar[32]);
void comb_times_z(affine *out, const affine *in);
