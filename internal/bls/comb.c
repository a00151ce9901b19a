// The signed-digit multi-comb of Hamburg, "Fast and compact elliptic-curve cryptography" (2012), section 3.3.
// All arithmetic is blst's. No branch and no address depends on the digits.
#include "comb.h"

// From blst.h, which a Go package cannot include from another.
void blst_p2_from_affine(jacobian *out, const affine *in);
void blst_p2_double(jacobian *out, const jacobian *a);
void blst_p2_add_or_double(jacobian *out, const jacobian *a, const jacobian *b);
void blst_p2_add_or_double_affine(jacobian *out, const jacobian *a, const affine *b);
void blst_p2_cneg(jacobian *p, bool negate);
void blst_fp2_cneg(uint64_t *out, const uint64_t *a, bool negate);
void blst_p2s_to_affine(affine *out, const jacobian *const in[], size_t count);

// Entry m of a block is the sum of its teeth, each added if m has its bit, and else subtracted.
void comb_fill(comb *c, const affine *base) {
	jacobian sums[BLOCKS][ENTRIES] = {0}, twice[TEETH], tooth;
	blst_p2_from_affine(&tooth, base);
	for (int b = 0; b < BLOCKS; b++) {
		jacobian *sum = sums[b];
		for (int t = 0; t < TEETH; t++) {
			for (int i = 1; i < SPACING && (b > 0 || t > 0); i++)
				blst_p2_double(&tooth, &tooth);
			blst_p2_add_or_double(sum, sum, &tooth);
			blst_p2_double(&tooth, &tooth);
			twice[t] = tooth;
		}
		blst_p2_cneg(sum, true);
		for (int t = 0; t < TEETH - 1; t++)
			for (int m = 0; m < 1 << t; m++)
				blst_p2_add_or_double(&sum[m | 1 << t], &sum[m], &twice[t]);
	}
	const jacobian *all[] = {sums[0], NULL};
	blst_p2s_to_affine(c->entries, all, BLOCKS * ENTRIES);
}

// pick reads the whole block, and keeps one entry. With its top tooth added, a sum is the negative of the opposite entry.
static void pick(affine *out, const affine *block, uint64_t teeth) {
	uint64_t top = teeth >> (TEETH - 1), wanted = (teeth ^ -top) % ENTRIES;
	affine picked = {0};
	for (uint64_t m = 0; m < ENTRIES; m++) {
		uint64_t mask = -(((m ^ wanted) - 1) >> 63);
		__asm__("" : "+r"(mask)); // so that the compiler cannot make a branch of it
		for (int i = 0; i < 2 * LIMBS; i++)
			picked.xy[i] |= block[m].xy[i] & mask;
	}
	*out = picked;
	blst_fp2_cneg(out->xy + LIMBS, out->xy + LIMBS, top);
}

// comb_multiply adds 2^i times the base for each bit i of digits that is set, and subtracts it for each other i below DIGITS.
void comb_multiply(jacobian *out, const comb *c, const uint8_t digits[32]) {
	*out = (jacobian){0};
	for (int i = SPACING - 1; i >= 0; i--) {
		blst_p2_double(out, out);
		for (int b = 0; b < BLOCKS; b++) {
			uint64_t teeth = 0;
			for (int t = 0, at = b * TEETH * SPACING + i; t < TEETH && at < 256; t++, at += SPACING)
				teeth |= (uint64_t)(digits[at / 8] >> at % 8 & 1) << t;
			affine entry;
			pick(&entry, c->entries + b * ENTRIES, teeth);
			blst_p2_add_or_double_affine(out, out, &entry);
		}
	}
}
