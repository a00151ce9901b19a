#include "lanefield.h"

// multiply adds a product to the limbs of a sum, with no carry. Each limb grows by less than 2^56.
INLINE void multiply(vec sum[2 * LIMBS], const wide *a, const wide *b) {
	EACH(i, LIMBS) {
		EACH(j, LIMBS) sum[i + j] = _mm512_madd52lo_epu64(sum[i + j], a->limb[i], b->limb[j]);
		EACH(j, LIMBS) sum[i + j + 1] = _mm512_madd52hi_epu64(sum[i + j + 1], a->limb[i], b->limb[j]);
	}
}

// dot returns a sum of products, for one reduction.
static WIDE __attribute__((noinline)) void dot(wide *out, int count, const wide *const a[], const wide *const b[]) {
	const uint64_t minus_inverse = 0x3fffcfffcfffd; // of p, modulo 2^52
	vec sum[2 * LIMBS];
	EACH(i, 2 * LIMBS) sum[i] = all(0);
	BOUNDS(double most = 0);
	for (int k = 0; k < count; k++) {
		multiply(sum, a[k], b[k]);
		BOUNDS(most += a[k]->most * b[k]->most);
	}
	EACH(i, LIMBS) {
		vec times = _mm512_madd52lo_epu64(all(0), sum[i], all(minus_inverse));
		EACH(j, LIMBS) {
			sum[i + j] = _mm512_madd52lo_epu64(sum[i + j], times, all(MODULUS[j]));
			sum[i + j + 1] = _mm512_madd52hi_epu64(sum[i + j + 1], times, all(MODULUS[j]));
		}
		sum[i + 1] += _mm512_srli_epi64(sum[i], LIMB_BITS);
	}
	BOUNDS(assert(most <= 0x1p35); out->most = 2);
	carry(out, sum + LIMBS);
}

WIDE void wide_mul(wide *out, const wide *a, const wide *b) { dot(out, 1, &a, &b); }

// wide_shrink brings a value under 2p, for a tenth of the cost of a product.
// The top limb gives the quotient by p. That is never too high, and too low by less than 1.01.
WIDE void wide_shrink(wide *a) {
	vec quotient = _mm512_madd52hi_epu64(all(0), a->limb[LIMBS - 1], all((1ull << LIMB_BITS) / (MODULUS[LIMBS - 1] + 1)));
	vec rest[LIMBS], high = all(0);
	EACH(i, LIMBS) {
		rest[i] = a->limb[i] - _mm512_madd52lo_epu64(high, quotient, all(MODULUS[i]));
		high = _mm512_madd52hi_epu64(all(0), quotient, all(MODULUS[i]));
	}
	BOUNDS(assert(a->most <= 1024); a->most = 2);
	carry(a, rest);
}

// wide2_dot returns a sum of up to MOST_TERMS products.
WIDE void wide2_dot(wide2 *out, int count, const wide2 *const a[], const wide2 *const b[]) {
	wide minus_im[MOST_TERMS], re;
	const wide *left[2 * MOST_TERMS], *for_re[2 * MOST_TERMS], *for_im[2 * MOST_TERMS];
	for (int k = 0; k < count; k++) {
		wide_negate(&minus_im[k], &b[k]->im, 1024);
		left[2 * k] = &a[k]->re, left[2 * k + 1] = &a[k]->im;
		for_re[2 * k] = &b[k]->re, for_re[2 * k + 1] = &minus_im[k];
		for_im[2 * k] = &b[k]->im, for_im[2 * k + 1] = &b[k]->re;
	}
	dot(&re, 2 * count, left, for_re);
	dot(&out->im, 2 * count, left, for_im);
	EACH(i, LIMBS) out->re.limb[i] = re.limb[i];
	BOUNDS(out->re.most = re.most);
}

WIDE void wide2_square(wide2 *out, const wide2 *a) {
	wide sum, difference, twice;
	wide_add(&sum, &a->re, &a->im);
	wide_sub(&difference, &a->re, &a->im, 1024);
	wide_scale(&twice, &a->re, 2);
	wide_mul(&out->im, &twice, &a->im);
	wide_mul(&out->re, &sum, &difference);
}

INLINE void times_constant(wide *out, const wide *a, const uint64_t limbs[LIMBS]) {
	wide constant;
	EACH(i, LIMBS) constant.limb[i] = all(limbs[i]);
	BOUNDS(constant.most = 1);
	wide_mul(out, a, &constant);
}

INLINE vec offsets(size_t stride, int count) {
	return _mm512_mul_epu32(_mm512_min_epi64(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), all(count - 1)), all(stride));
}

enum { WORDS = 6 }; // of 64 bits, in blst's form. Its R is 2^384

WIDE void wide_load(wide *out, const void *first, size_t stride, int count) {
	static const uint64_t two_to_448[LIMBS] = {
		0x7fde37dba9366, 0x4e27525bc342b, 0x1f5b1e9778489, 0xb872b2b91b9dc, 0xb206f497dfcaf, 0x4137cc89a9b0b, 0xd9d20d7e39959, 0x411c,
	};
	vec words[WORDS + 1] = {0};
	EACH(i, WORDS) words[i] = _mm512_i64gather_epi64(offsets(stride, count), (const uint64_t *)first + i, 1);
	EACH(i, LIMBS) {
		int word = LIMB_BITS * i / 64, bit = LIMB_BITS * i % 64;
		out->limb[i] = (_mm512_srli_epi64(words[word], bit) | _mm512_slli_epi64(words[word + 1], 64 - bit)) & all(LIMB_MASK);
	}
	BOUNDS(out->most = 1);
	times_constant(out, out, two_to_448);
}

WIDE void wide2_load(wide2 *out, const fp2 *first, size_t stride, int count) {
	wide_load(&out->re, first->limbs[0], stride, count);
	wide_load(&out->im, first->limbs[1], stride, count);
}

static WIDE void store(uint64_t *first, size_t stride, const wide *a) {
	static const uint64_t two_to_384[LIMBS] = {
		0x900000002fffd, 0xbc40c0002760, 0x3c758baebf400, 0x57455f4898575, 0xd77ce58537052, 0x71a97a256ec6, 0xec3fa80e4935c, 0x15f65,
	};
	wide x;
	times_constant(&x, a, two_to_384);

	// Take p away, and give it back where that was too much.
	vec limbs[LIMBS];
	EACH(i, LIMBS) limbs[i] = x.limb[i] - all(MODULUS[i]);
	carry(&x, limbs);
	vec negative = _mm512_srai_epi64(x.limb[LIMBS - 1], 63);
	EACH(i, LIMBS) limbs[i] = x.limb[i] + (negative & all(MODULUS[i]));
	carry(&x, limbs);

	EACH(i, WORDS) {
		int limb = 64 * i / LIMB_BITS, bit = 64 * i % LIMB_BITS;
		vec word = _mm512_srli_epi64(x.limb[limb], bit) | _mm512_slli_epi64(x.limb[limb + 1], LIMB_BITS - bit);
		if (limb + 2 < LIMBS)
			word |= _mm512_slli_epi64(x.limb[limb + 2], 2 * LIMB_BITS - bit);
		_mm512_i64scatter_epi64(first + i, offsets(stride, LANES), word, 1);
	}
}

WIDE void wide2_store(fp2 *first, size_t stride, const wide2 *a) {
	store(first->limbs[0], stride, &a->re);
	store(first->limbs[1], stride, &a->im);
}
