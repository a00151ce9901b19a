// The pairing check, in lanes. It sees public values only.
//
// Most collectors check one or two signatures at a time, so the lanes are not those of eight checks. An element of
// Fp12 is a polynomial in w, with w^6 = 1 + i, and lane k holds its coefficient of w^k. The last two lanes are idle.
#include "lanefield.h"

enum { DEGREE = 6, OTHER = LANES }; // OTHER + k names lane k of a shuffle's second source

// This is blst_fp12. It has the even coefficients, and then the odd ones.
typedef struct { fp2 halves[2][3]; } fp12;

const key_affine *blst_p1_affine_generator(void);
const fp12 *blst_fp12_one(void);
bool blst_fp12_is_one(const fp12 *a);
void blst_fp12_conjugate(fp12 *a);
void blst_fp12_inverse(fp12 *out, const fp12 *a);
void blst_fp12_mul(fp12 *out, const fp12 *a, const fp12 *b);
void blst_fp12_frobenius_map(fp12 *out, const fp12 *a, size_t times);

#define FROM(a, b, c, d, e, f) _mm512_setr_epi64(a, b, c, d, e, f, 0, 0)

static WIDE void shuffle(wide2 *out, const wide2 *a, const wide2 *other, vec from) {
	EACH(i, LIMBS) {
		out->re.limb[i] = _mm512_permutex2var_epi64(a->re.limb[i], from, other->re.limb[i]);
		out->im.limb[i] = _mm512_permutex2var_epi64(a->im.limb[i], from, other->im.limb[i]);
	}
	BOUNDS(out->re.most = a->re.most > other->re.most ? a->re.most : other->re.most);
	BOUNDS(out->im.most = a->im.most > other->im.most ? a->im.most : other->im.most);
}

static WIDE void load12(wide2 *out, const fp12 *f) {
	wide2_load(out, &f->halves[0][0], sizeof(fp2), DEGREE);
	shuffle(out, out, out, FROM(0, 3, 1, 4, 2, 5));
}

static WIDE void store12(fp12 *out, const wide2 *f) {
	fp2 lanes[LANES];
	wide2_store(lanes, sizeof *lanes, f);
	for (int k = 0; k < DEGREE; k++)
		out->halves[k % 2][k / 2] = lanes[k];
}

// times_terms multiplies f by the sum of each coefficient, which fills its lanes, times w to its power.
static WIDE void times_terms(wide2 *f, int count, const wide2 coefficients[], const int powers[]) {
	static const uint64_t ring[] = {OTHER, OTHER + 1, OTHER + 2, OTHER + 3, OTHER + 4, OTHER + 5, 0, 1, 2, 3, 4, 5, 0, 0};
	wide2 wrapped, raised[DEGREE];
	const wide2 *left[DEGREE], *right[DEGREE];
	wide2_twist(&wrapped, f, 2);
	for (int k = 0; k < count; k++) {
		shuffle(&raised[k], f, &wrapped, _mm512_loadu_si512(ring + DEGREE - powers[k]));
		left[k] = &raised[k], right[k] = &coefficients[k];
	}
	wide2_dot(f, count, left, right);
}

// square12 adds up four products in each lane. A left factor is a coefficient or its double, and a right one is a
// coefficient or, where the powers pass w^5, that times 1 + i.
static WIDE void square12(wide2 *f) {
	enum { O = OTHER };
	static const uint64_t lefts[4][LANES] = {
		{0, O + 0, O + 0, O + 0, O + 0, O + 0},
		{O + 1, O + 2, 1, O + 1, O + 1, O + 1},
		{O + 2, 3, O + 3, 4, 2, 2},
		{3, 3, 4, 4, 5, 2},
	}, rights[4][LANES] = {
		{0, 1, 2, 3, 4, 5},
		{O + 5, O + 5, 1, 2, 3, 4},
		{O + 4, O + 4, O + 5, O + 5, 2, 3},
		{O + 3, O + 4, O + 4, O + 5, O + 5, 3},
	};
	wide2 doubled, wrapped, a[4], b[4];
	wide2_scale(&doubled, f, 2);
	wide2_twist(&wrapped, f, 2);
	for (int k = 0; k < 4; k++) {
		shuffle(&a[k], f, &doubled, _mm512_loadu_si512(lefts[k]));
		shuffle(&b[k], f, &wrapped, _mm512_loadu_si512(rights[k]));
	}
	wide2_dot(f, 4, (const wide2 *[]){a, a + 1, a + 2, a + 3}, (const wide2 *[]){b, b + 1, b + 2, b + 3});
}

// square_cyclotomic follows Granger and Scott, "Faster squaring in the cyclotomic subgroup of sixth degree extensions"
// (2010). It squares a + b w^3 for the three pairs of coefficients a = f[k] and b = f[k + 3], with two products each.
static WIDE void square_cyclotomic(wide2 *f) {
	wide2 a, b, x, y, products, ab, twisted;
	shuffle(&b, f, f, FROM(3, 4, 5, 0, 1, 2));
	wide2_add(&x, f, &b);
	wide2_twist(&y, &b, 2);
	wide2_add(&y, &y, f);
	vec halves = FROM(0, 1, 2, OTHER + 3, OTHER + 4, OTHER + 5);
	shuffle(&x, &x, f, halves);
	shuffle(&y, &y, &b, halves);
	wide2_mul(&products, &x, &y); // (a + b) (a + (1 + i) b), and then a b

	// Lanes 0, 2 and 4 get 3 (a^2 + (1 + i) b^2) - 2f. Lanes 3, 5 and 1 get 6ab + 2f, the last with 1 + i.
	shuffle(&ab, &products, &products, FROM(3, 5, 4, 3, 5, 4));
	shuffle(&a, &products, &products, FROM(0, 0, 1, 0, 2, 0));
	wide2_twist(&twisted, &ab, 2);
	wide2_add(&x, &ab, &twisted);
	wide2_sub(&x, &a, &x, 6);
	shuffle(&y, &ab, &twisted, FROM(0, OTHER + 1, 2, 3, 4, 5));
	const __mmask8 odd = 0xaa;
	wide *parts[][3] = {{&f->re, &x.re, &y.re}, {&f->im, &x.im, &y.im}};
	for (int k = 0; k < 2; k++) {
		wide *old = parts[k][0], *for_even = parts[k][1], *for_odd = parts[k][2];
		vec limbs[LIMBS];
		EACH(i, LIMBS) {
			vec thrice = _mm512_mask_add_epi64(for_even->limb[i], odd, for_odd->limb[i], for_odd->limb[i]);
			vec twice = _mm512_mask_blend_epi64(odd, all(2 * MODULUS[i]) - old->limb[i], old->limb[i]);
			limbs[i] = _mm512_slli_epi64(thrice + twice, 1) + thrice;
		}
		BOUNDS(assert(old->most <= 2); old->most = 3 * (for_even->most + 2 * for_odd->most) + 4);
		carry(old, limbs);
		wide_shrink(old);
	}
}

// raise_to_z takes an element of the cyclotomic subgroup to the curve's parameter, which is -Z.
static WIDE void raise_to_z(fp12 *out, const fp12 *in) {
	wide2 f, base[DEGREE];
	load12(&f, in);
	for (int k = 0; k < DEGREE; k++)
		shuffle(&base[k], &f, &f, all(k));
	for (int bit = 62; bit >= 0; bit--) {
		square_cyclotomic(&f);
		if (Z >> bit & 1)
			times_terms(&f, DEGREE, base, (const int[]){0, 1, 2, 3, 4, 5});
	}
	store12(out, &f);
	blst_fp12_conjugate(out);
}

static void times_conjugate(fp12 *out, const fp12 *a, const fp12 *b) {
	fp12 conjugate = *b;
	blst_fp12_conjugate(&conjugate);
	blst_fp12_mul(out, a, &conjugate);
}

static void times_frobenius(fp12 *out, const fp12 *a, const fp12 *b, size_t times) {
	fp12 image;
	blst_fp12_frobenius_map(&image, b, times);
	blst_fp12_mul(out, a, &image);
}

// ends_in_one raises f to (p^6 - 1) (p^2 + 1), and then to (z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3, for z = -Z.
// Together that is three times the pairing's final exponent. After the first part, the conjugate is the inverse.
static WIDE bool ends_in_one(const wide2 *miller) {
	fp12 f, a, b;
	store12(&a, miller);
	blst_fp12_inverse(&b, &a);
	times_conjugate(&a, &b, &a);
	times_frobenius(&f, &a, &a, 2);

	a = f;
	for (int twice = 0; twice < 2; twice++) {
		raise_to_z(&b, &a);
		times_conjugate(&a, &b, &a);
	}
	raise_to_z(&b, &a);
	times_frobenius(&a, &b, &a, 1);
	raise_to_z(&b, &a);
	raise_to_z(&b, &b);
	times_frobenius(&b, &b, &a, 2);
	times_conjugate(&a, &b, &a);
	for (int thrice = 0; thrice < 3; thrice++)
		blst_fp12_mul(&a, &a, &f);
	return blst_fp12_is_one(&a);
}

// chord gives the line through p and q.
static WIDE void chord(wide_line *line, const wide_point *p, const wide_affine *q) {
	wide2 minus_y;
	wide2_mul(&line->of_x, &q->y, &p->z);
	wide2_sub(&line->of_x, &p->y, &line->of_x, 2);
	wide2_mul(&line->of_y, &q->x, &p->z);
	wide2_sub(&line->of_y, &p->x, &line->of_y, 2);
	wide2_negate(&minus_y, &q->y, 2);
	wide2_mul_add(&line->constant, &line->of_x, &q->x, &line->of_y, &minus_y);
}

// times_lines multiplies each check's product by the values of its two lines.
static WIDE void times_lines(wide2 products[], int count, wide_line *line, const wide *minus_x, const wide *y) {
	wide_mul(&line->of_x.re, &line->of_x.re, minus_x);
	wide_mul(&line->of_x.im, &line->of_x.im, minus_x);
	wide_mul(&line->of_y.re, &line->of_y.re, y);
	wide_mul(&line->of_y.im, &line->of_y.im, y);
	for (int k = 0; k < count; k++)
		for (int lane = k; lane < LANES; lane += CHECKS) {
			wide2 terms[3];
			shuffle(&terms[0], &line->constant, &line->constant, all(lane));
			shuffle(&terms[1], &line->of_x, &line->of_x, all(lane));
			shuffle(&terms[2], &line->of_y, &line->of_y, all(lane));
			times_terms(&products[k], 3, terms, (const int[]){0, 2, 3});
		}
}

// Check k is that e(-generator, signature) e(key, digest) is one. Lanes k and CHECKS + k have the lines of those two.
// Miller's loop multiplies each signature by Z on its way, so the check of the subgroup costs nothing.
WIDE void lanes_check(bool *out, const affine *digest, const candidate *candidates, int count) {
	candidate pairs[LANES];
	for (int k = 0; k < CHECKS; k++) {
		pairs[k] = (candidate){*blst_p1_affine_generator(), candidates[k % count].signature};
		blst_fp_cneg(pairs[k].key.y, pairs[k].key.y, true);
		pairs[CHECKS + k] = (candidate){candidates[k % count].key, *digest};
	}
	wide minus_x, y;
	wide_affine q;
	wide_load(&minus_x, pairs->key.x, sizeof *pairs, LANES);
	wide_negate(&minus_x, &minus_x, 2);
	wide_load(&y, pairs->key.y, sizeof *pairs, LANES);
	wide2_load(&q.x, &pairs->signature.x, sizeof *pairs, LANES);
	wide2_load(&q.y, &pairs->signature.y, sizeof *pairs, LANES);

	wide2 products[CHECKS];
	wide_point p;
	wide_line line;
	for (int k = 0; k < count; k++)
		load12(&products[k], blst_fp12_one());
	point_from_affine(&p, &q);
	for (int bit = 62; bit >= 0; bit--) {
		for (int k = 0; k < count; k++)
			square12(&products[k]);
		point_double(&p, &line);
		times_lines(products, count, &line, &minus_x, &y);
		if (Z >> bit & 1) {
			chord(&line, &p, &q);
			point_add(&p, &q);
			times_lines(products, count, &line, &minus_x, &y);
		}
	}
	point_is_z_times(out, &p, candidates, count);
	for (int k = 0; k < count; k++)
		out[k] = out[k] && ends_in_one(&products[k]);
}
