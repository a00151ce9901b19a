#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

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
