// The signed-digit multi-comb of Hamburg, "Fast and compact elliptic-curve cryptography" (2012), section 3.3,
// on a scalar split in four after Galbraith and Scott, "Exponentiation in pairing-friendly groups using homomorphisms" (2008).
// The field arithmetic is blst's. No branch and no address depends on the scalar, but for blst's check of its own inverse, which passes.
#include "curve.h"

#include <string.h>

// comb_times_z multiplies a point of G2 by Z. That is the negative of the map psi of RFC 9380, appendix G.3.
void comb_times_z(affine *out, const affine *in) {
	// 1 / (1 + i)^((p - 1) / 3) and -1 / (1 + i)^((p - 1) / 2), in Montgomery form.
	static const fp2 for_x = {{
		{0},
		{0x890dc9e4867545c3, 0x2af322533285a5d5, 0x50880866309b7e2c, 0xa20d1b8c7e881024, 0x14e4f04fe2db9068, 0x14e56d3f1564853a},
	}}, for_y = {{
		{0x7bcfa7a25aa30fda, 0xdc17dec12a927e7c, 0x2f088dd86b4ebef1, 0xd1ca2087da74d4a7, 0x2da2596696cebc1d, 0x0e2b7eedbbfd87d2},
		{0x3e2f585da55c9ad1, 0x4294213d86c18183, 0x382844c88b623732, 0x92ad2afd19103e18, 0x1d794e4fac7cf0b9, 0x0bd592fc7d825ec8},
	}};
	*out = *in;
	blst_fp_cneg(out->x.limbs[1], out->x.limbs[1], true);
	blst_fp_cneg(out->y.limbs[1], out->y.limbs[1], true);
	blst_fp2_mul(&out->x, &out->x, &for_x);
	blst_fp2_mul(&out->y, &out->y, &for_y);
}

// Tooth t is 2^(t * SPACING) times the base. Entry m of the first block is the sum of the teeth,
// each added if m has its bit, and else subtracted.
void comb_fill(comb *c, const affine *base) {
	jacobian sums[ENTRIES] = {0}, twice[TEETH], tooth;
	blst_p2_from_affine(&tooth, base);
	for (int t = 0; t < TEETH; t++) {
		for (int i = 1; i < SPACING && t > 0; i++)
			blst_p2_double(&tooth, &tooth);
		blst_p2_add_or_double(sums, sums, &tooth);
		blst_p2_double(&tooth, &tooth);
		twice[t] = tooth;
	}
	blst_p2_cneg(sums, true);
	for (int t = 0; t < TEETH - 1; t++)
		for (int m = 0; m < 1 << t; m++)
			blst_p2_add_or_double(&sums[m | 1 << t], &sums[m], &twice[t]);
	const jacobian *all[] = {sums, NULL};
	blst_p2s_to_affine(c->blocks[0], all, ENTRIES);
	for (int b = 1; b < PARTS; b++)
		for (int m = 0; m < ENTRIES; m++)
			comb_times_z(&c->blocks[b][m], &c->blocks[b - 1][m]);
}

// wipe clears what would give the scalar away. Single values left in registers, or on blst's stack, are out of its reach.
static void wipe(void *secret, size_t size) {
	memset(secret, 0, size);
	__asm__ volatile("" : : "r"(secret) : "memory"); // or the compiler would leave it out
}

// mask_of returns all ones for 1 and zero for 0, in a way that the compiler cannot make a branch of.
static uint64_t mask_of(uint64_t bit) {
	uint64_t mask = -bit;
	__asm__("" : "+r"(mask));
	return mask;
}

// divide returns (*rest * 2^64 + low) / Z and leaves the remainder in *rest, which must start below Z.
// It goes bit by bit, because the processor's division takes a time that depends on the numbers.
static uint64_t divide(uint64_t *rest, uint64_t low) {
	for (int i = 0; i < 64; i++) {
		unsigned __int128 less = ((unsigned __int128)*rest << 1 | low >> 63) - Z;
		uint64_t borrow = less >> 127;
		*rest = (uint64_t)less + (Z & mask_of(borrow));
		low = low << 1 | (borrow ^ 1);
	}
	return low;
}

// comb_split writes a scalar, which is below Z^4, in base Z, the lowest part first.
void comb_split(uint64_t parts[PARTS], const uint8_t scalar[32]) {
	blst_uint64_from_scalar(parts, scalar);
	for (int done = 0; done < PARTS - 1; done++) {
		uint64_t rest = parts[PARTS - 1];
		for (int i = PARTS - 2; i >= done; i--)
			parts[i + 1] = divide(&rest, parts[i]);
		parts[done] = rest;
	}
}

// pick reads the whole block, and keeps the entry for every SPACINGth bit of bits.
// With its top tooth added, a sum is the negative of the opposite entry.
static void pick(affine *out, const affine block[ENTRIES], uint64_t bits) {
	uint64_t teeth = 0;
	for (int t = 0; t < TEETH; t++)
		teeth |= (bits >> t * SPACING & 1) << t;
	uint64_t top = teeth >> (TEETH - 1), wanted = (teeth ^ -top) % ENTRIES;

	typedef uint64_t chunk __attribute__((vector_size(16), aligned(8), may_alias));
	enum { CHUNKS = sizeof(affine) / sizeof(chunk) };
	chunk picked[CHUNKS] = {0};
	for (uint64_t m = 0; m < ENTRIES; m++) {
		uint64_t mask = mask_of(((m ^ wanted) - 1) >> 63);
#pragma GCC unroll 12 // which keeps picked in registers
		for (int i = 0; i < CHUNKS; i++)
			picked[i] |= ((const chunk *)&block[m])[i] & mask;
	}
	memcpy(out, picked, sizeof *out);
	blst_fp2_cneg(&out->y, &out->y, top);
}

// invert_each inverts up to BATCH values that are not zero, for the price of one inversion and three products each.
void invert_each(fp2 *values, int count) {
	fp2 products[BATCH], inverse, value;
	products[0] = values[0];
	for (int i = 1; i < count; i++)
		blst_fp2_mul(&products[i], &products[i - 1], &values[i]);
	blst_fp2_inverse(&inverse, &products[count - 1]);
	for (int i = count - 1; i > 0; i--) { // inverse is that of products[i]
		value = values[i];
		blst_fp2_mul(&values[i], &inverse, &products[i - 1]);
		blst_fp2_mul(&inverse, &inverse, &value);
	}
	values[0] = inverse;
	wipe(products, count * sizeof *products);
	wipe(&inverse, sizeof inverse);
	wipe(&value, sizeof value);
}

// add_along adds to p the point at other_x on the line through p with this slope. It uses the slope up.
void add_along(affine *p, fp2 *slope, const fp2 *other_x) {
	fp2 x;
	blst_fp2_sqr(&x, slope);
	blst_fp2_sub(&x, &x, &p->x);
	blst_fp2_sub(&x, &x, other_x);
	blst_fp2_sub(&p->x, &p->x, &x);
	blst_fp2_mul(slope, slope, &p->x);
	blst_fp2_sub(&p->y, slope, &p->y);
	p->x = x;
	wipe(&x, sizeof x);
}

// add_each adds others[i] to points[i], for each i below count, with one inversion for all the slopes.
// That is half the work of the complete formula, but the two points of a pair must not have the same x.
void add_each(affine *points, const affine *others, int count) {
	fp2 runs[BATCH], slope;
	for (int i = 0; i < count; i++)
		blst_fp2_sub(&runs[i], &others[i].x, &points[i].x);
	invert_each(runs, count);
	for (int i = 0; i < count; i++) {
		blst_fp2_sub(&slope, &others[i].y, &points[i].y);
		blst_fp2_mul(&slope, &slope, &runs[i]);
		add_along(&points[i], &slope, &others[i].x);
	}
	wipe(runs, count * sizeof *runs);
	wipe(&slope, sizeof slope);
}

// comb_multiply adds 2^i Z^b times the base if bit i of part b of the scalar is set, and else subtracts it, for each i below DIGITS.
void comb_multiply(jacobian *out, const comb *c, const uint8_t scalar[32]) {
	uint64_t parts[PARTS];
	affine picked[PARTS * SPACING];
	comb_split(parts, scalar);
	for (int b = 0; b < PARTS; b++)
		for (int i = 0; i < SPACING; i++)
			pick(&picked[b * SPACING + i], c->blocks[b], parts[b] >> i);

	// An entry of block b is e Z^b times the base, with e odd and smaller than Z / 2. So a sum or difference of entries
	// of distinct blocks is a multiple that is not zero and is smaller than the group's order: no pair has the same x.
	_Static_assert((TEETH - 1) * SPACING + 1 < 63, "an entry must be smaller than Z / 2");
	add_each(picked, picked + 2 * SPACING, 2 * SPACING);
	add_each(picked, picked + SPACING, SPACING);

	blst_p2_from_affine(out, &picked[SPACING - 1]);
	for (int i = SPACING - 2; i >= 0; i--) {
		blst_p2_double(out, out);
		blst_p2_add_or_double_affine(out, out, &picked[i]);
	}
	wipe(parts, sizeof parts);
	wipe(picked, sizeof picked);
}

void comb_widen(wide_comb *w, const comb *c) {
	jacobian doubled[ENTRIES];
	const jacobian *all[] = {doubled, NULL};
	for (int m = 0; m < ENTRIES; m++)
		blst_p2_from_affine(&doubled[m], &c->blocks[0][m]);
	w->steps[0] = *c;
	for (comb *step = &w->steps[1]; step < &w->steps[SPACING]; step++) {
		for (int m = 0; m < ENTRIES; m++)
			blst_p2_double(&doubled[m], &doubled[m]);
		blst_p2s_to_affine(step->blocks[0], all, ENTRIES);
		for (int b = 1; b < PARTS; b++)
			for (int m = 0; m < ENTRIES; m++)
				comb_times_z(&step->blocks[b][m], &step->blocks[b - 1][m]);
	}
}

// sum_blocks adds up, for each scalar, what it picks from some neighbouring blocks in all steps.
//
// Count in multiples of the first of those blocks. The first entry is then odd, and so is each sum, while every later entry
// is even. With three blocks at most, all are far smaller than the group's order. So no pair has the same x.
static void sum_blocks(affine *sums, const wide_comb *w, uint64_t parts[][PARTS], int count, int from, int to) {
	affine picked[BATCH];
	for (int b = from; b < to; b++)
		for (int i = 0; i < SPACING; i++) {
			bool is_first = b == from && i == 0;
			for (int k = 0; k < count; k++)
				pick(is_first ? &sums[k] : &picked[k], w->steps[i].blocks[b], parts[k][b] >> i);
			if (!is_first)
				add_each(sums, picked, count);
		}
	wipe(picked, sizeof picked);
}

// comb_multiply_each is comb_multiply for up to BATCH scalars, with no doubling, and one inversion in each step for them all.
void comb_multiply_each(jacobian *out, const wide_comb *w, const uint8_t (*scalars)[32], int count) {
	uint64_t parts[BATCH][PARTS];
	affine sums[BATCH];
	for (int k = 0; k < count; k++)
		comb_split(parts[k], scalars[k]);
	sum_blocks(sums, w, parts, count, 0, PARTS - 1);
	for (int k = 0; k < count; k++)
		blst_p2_from_affine(&out[k], &sums[k]);
	sum_blocks(sums, w, parts, count, PARTS - 1, PARTS);
	for (int k = 0; k < count; k++)
		blst_p2_add_or_double_affine(&out[k], &out[k], &sums[k]);
	wipe(parts, sizeof parts);
	wipe(sums, sizeof sums);
}

// encode_each takes up to BATCH finite points.
void encode_each(encoded_point *out, const jacobian *points, int count) {
	affine plain[BATCH];
	const jacobian *all[] = {points, NULL};
	blst_p2s_to_affine(plain, all, count);
	for (int k = 0; k < count; k++)
		blst_p2_affine_serialize(out[k], &plain[k]);
}
