#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum {
	TEETH = 5, BLOCKS = 4, SPACING = 13,
	DIGITS = TEETH * BLOCKS * SPACING, // at least 255
	ENTRIES = 1 << (TEETH - 1),
	LIMBS = 12, // of one coordinate
};

// These are blst_p2_affine and blst_p2.
typedef struct { uint64_t xy[2 * LIMBS]; } affine;
typedef struct { uint64_t xyz[3 * LIMBS]; } jacobian;

typedef struct { affine entries[BLOCKS * ENTRIES]; } comb;

void comb_fill(comb *c, const affine *base);
void comb_multiply(jacobian *out, const comb *c, const uint8_t digits[32]);
