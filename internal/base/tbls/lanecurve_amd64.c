// Eight points of the twisted curve y^2 = x^3 + b at once, and the comb of comb.c on them.
//
// The formulas are those of Renes, Costello and Batina, "Complete addition formulas for prime order elliptic curves"
// (2016). The curve has an odd number of points, so they hold for every pair of points, with no special case.
#include "lanefield.h"

void blst_p2_affine_serialize(uint8_t out[192], const affine *in);

// times_3b multiplies by 3b, which is 12 (1 + i).
static WIDE void times_3b(wide2 *out, const wide2 *a) {
	wide2_twist(out, a, 4);
	wide2_scale(out, out, 12);
}

WIDE void point_from_affine(wide_point *out, const wide_affine *q) {
	static const fp2 one = {{{
		0x760900000002fffd, 0xebf4000bc40c0002, 0x5f48985753c758ba, 0x77ce585370525745, 0x5c071a97a256ec6d, 0x15f65ec3fa80e493,
	}}};
	out->x = q->x;
	out->y = q->y;
	wide2_load(&out->z, &one, 0, 1);
}

// point_double also gives the tangent at p, unless that is NULL.
WIDE void point_double(wide_point *p, wide_line *tangent) {
	wide2 yy, yz, xy, u, below, above; // u is 3b z^2
	wide2_square(&yy, &p->y);
	wide2_square(&u, &p->z);
	wide2_mul(&yz, &p->y, &p->z);
	wide2_mul(&xy, &p->x, &p->y);
	times_3b(&u, &u);
	if (tangent) {
		wide2_sub(&tangent->constant, &yy, &u, 72);
		wide2_square(&tangent->of_x, &p->x);
		wide2_scale(&tangent->of_x, &tangent->of_x, 3);
		wide2_scale(&tangent->of_y, &yz, 2);
	}
	wide2_scale(&below, &u, 3);
	wide2_sub(&below, &yy, &below, 216);
	wide2_add(&above, &yy, &u);
	wide2_scale(&yy, &yy, 8);
	wide2_scale(&xy, &xy, 2);
	wide2_mul(&p->x, &xy, &below);
	wide2_mul_add(&p->y, &below, &above, &yy, &u);
	wide2_mul(&p->z, &yy, &yz);
}

WIDE void point_add(wide_point *p, const wide_affine *q) {
	wide2 xx, yy, xy, yz, xz, u, below, above; // xy is x1 y2 + x2 y1, and so on
	wide2_mul(&xx, &p->x, &q->x);
	wide2_mul(&yy, &p->y, &q->y);
	wide2_add(&xy, &p->x, &p->y);
	wide2_add(&u, &q->x, &q->y);
	wide2_mul(&xy, &xy, &u);
	wide2_mul(&yz, &p->z, &q->y);
	wide2_mul(&xz, &p->z, &q->x);
	wide2_add(&u, &xx, &yy);
	wide2_sub(&xy, &xy, &u, 4);
	wide2_add(&yz, &yz, &p->y);
	wide2_add(&xz, &xz, &p->x);

	times_3b(&u, &p->z);
	times_3b(&xz, &xz);
	wide2_sub(&below, &yy, &u, 72);
	wide2_add(&above, &yy, &u);
	wide2_scale(&xx, &xx, 3);
	wide2_negate(&u, &yz, 4);
	wide2_mul_add(&p->x, &xy, &below, &u, &xz);
	wide2_mul_add(&p->y, &above, &below, &xx, &xz);
	wide2_mul_add(&p->z, &yz, &above, &xx, &xy);
}

// point_is_z_times takes Z times each signature. Just the points of G2 have that equal to what comb_times_z makes of them:
// Scott, "A note on group membership tests for G1, G2 and GT on BLS pairing-friendly curves" (2021).
WIDE void point_is_z_times(bool *out, const wide_point *p, const candidate *candidates, int count) {
	affine got[LANES], want;
	fp2 z[LANES];
	wide2_store(&got->x, sizeof *got, &p->x);
	wide2_store(&got->y, sizeof *got, &p->y);
	wide2_store(z, sizeof *z, &p->z);
	for (int k = 0; k < count; k++) {
		comb_times_z(&want, &candidates[k].signature);
		blst_fp2_mul(&want.x, &want.x, &z[k]);
		blst_fp2_mul(&want.y, &want.y, &z[k]);
		out[k] = memcmp(&want, &got[k], sizeof want) == 0;
	}
}

WIDE void lanes_in_group(bool *out, const candidate *candidates, int count) {
	wide_affine q;
	wide_point p;
	wide2_load(&q.x, &candidates->signature.x, sizeof *candidates, count);
	wide2_load(&q.y, &candidates->signature.y, sizeof *candidates, count);
	point_from_affine(&p, &q);
	for (int bit = 62; bit >= 0; bit--) {
		point_double(&p, NULL);
		if (Z >> bit & 1)
			point_add(&p, &q);
	}
	point_is_z_times(out, &p, candidates, count);
}

WIDE void lanes_fill(lane_comb *out, const comb *c) {
	for (int b = 0; b < PARTS; b++)
		for (int m = 0; m < ENTRIES; m += LANES) {
			const affine *entry = &c->blocks[b][m];
			const uint64_t *values[] = {entry->x.limbs[0], entry->x.limbs[1], entry->y.limbs[0], entry->y.limbs[1]};
			for (int v = 0; v < 4; v++) {
				wide value;
				wide_load(&value, values[v], sizeof *entry, LANES);
				EACH(i, LIMBS) _mm512_storeu_si512(&out->limbs[b][v][i][m], value.limb[i]);
			}
		}
}

// choose takes yes where the mask is all ones, and no where it is zero. With a mask register, the compiler could make
// that a masked load, whose time may depend on the mask.
INLINE vec choose(vec mask, vec yes, vec no) { return _mm512_ternarylogic_epi64(mask, yes, no, 0xca); }

INLINE vec mask_of_bit(vec x, int bit) { return _mm512_srai_epi64(_mm512_slli_epi64(x, 63 - bit), 63); }

// pick is that of comb.c. It loads the whole block, and chooses among registers.
static WIDE void pick(wide_affine *out, const uint64_t block[4][LIMBS][ENTRIES], vec bits) {
	_Static_assert(ENTRIES == 4 * LANES, "two permutations must cover a block");
	vec teeth = all(0);
	EACH(t, TEETH) teeth |= _mm512_slli_epi64(_mm512_srli_epi64(bits, t * SPACING) & all(1), t);
	vec top = mask_of_bit(teeth, TEETH - 1), wanted = teeth ^ top, upper = mask_of_bit(wanted, TEETH - 2);

	wide *values[] = {&out->x.re, &out->x.im, &out->y.re, &out->y.im};
	for (int v = 0; v < 4; v++) {
		EACH(i, LIMBS) {
			vec quarter[4];
			EACH(k, 4) quarter[k] = _mm512_loadu_si512(&block[v][i][k * LANES]);
			values[v]->limb[i] = choose(upper, _mm512_permutex2var_epi64(quarter[2], wanted, quarter[3]),
				_mm512_permutex2var_epi64(quarter[0], wanted, quarter[1]));
		}
		BOUNDS(values[v]->most = 2);
	}
	for (int v = 2; v < 4; v++) {
		wide negative;
		wide_negate(&negative, values[v], 2);
		EACH(i, LIMBS) values[v]->limb[i] = choose(top, negative.limb[i], values[v]->limb[i]);
	}
}

WIDE __attribute__((noinline)) void lanes_multiply(jacobian out[LANES], const lane_comb *c, const uint64_t parts[PARTS][LANES]) {
	wide_point sum;
	wide_affine entry;
	for (int i = SPACING - 1; i >= 0; i--) {
		for (int b = 0; b < PARTS; b++) {
			pick(&entry, c->limbs[b], _mm512_srli_epi64(_mm512_loadu_si512(parts[b]), i));
			if (i == SPACING - 1 && b == 0)
				point_from_affine(&sum, &entry);
			else
				point_add(&sum, &entry);
		}
		if (i > 0)
			point_double(&sum, NULL);
	}
	// blst's points are (x / z^2, y / z^3).
	wide2_mul(&sum.x, &sum.x, &sum.z);
	wide2_mul(&sum.y, &sum.y, &sum.z);
	wide2_mul(&sum.y, &sum.y, &sum.z);
	wide2_store(&out->x, sizeof *out, &sum.x);
	wide2_store(&out->y, sizeof *out, &sum.y);
	wide2_store(&out->z, sizeof *out, &sum.z);
}

// wipe_stack clears what lanes_multiply and its callees have left, which is some 25 KiB.
static __attribute__((noinline)) void wipe_stack(void) {
	uint8_t left[40 << 10];
	wipe(left, sizeof left);
}

void lanes_sign(uint8_t *out, const lane_comb *c, const uint8_t *scalars, int count) {
	uint64_t parts[PARTS][LANES] = {0}, own[PARTS];
	for (int k = 0; k < count; k++) {
		comb_split(own, scalars + 32 * k);
		for (int b = 0; b < PARTS; b++)
			parts[b][k] = own[b];
	}
	jacobian products[LANES];
	lanes_multiply(products, c, parts);
	wipe_stack();
	wipe(parts, sizeof parts);
	wipe(own, sizeof own);

	affine points[LANES];
	blst_p2s_to_affine(points, (const jacobian *[]){products, NULL}, count);
	wipe(products, sizeof products);
	for (int k = 0; k < count; k++)
		blst_p2_affine_serialize(out + 192 * k, &points[k]);
}
