// The fields Fp and Fp2, on eight values at once. A value is eight limbs of 52 bits, in Montgomery form with R = 2^416.
//
// R is 2^35 times p, so no sum or difference is reduced. A product is under 2p, and a difference adds the multiple of p
// that its caller names. With CHECK_BOUNDS each value carries the most that it could be, and each step checks that.
// No bound depends on the data, so one such run proves them for all inputs.
#pragma once
#include <immintrin.h>

#include "lanes.h"

#define WIDE __attribute__((target("avx512f,avx512ifma")))
#define INLINE static inline WIDE __attribute__((always_inline))
#define EACH(i, count) _Pragma("GCC unroll 16") for (int i = 0; i < (count); i++)

#ifdef CHECK_BOUNDS
#include <assert.h>
#define BOUNDS(...) __VA_ARGS__
#else
#define BOUNDS(...)
#endif

typedef __m512i vec;
typedef struct { vec limb[LIMBS]; BOUNDS(double most;) } wide; // most is in multiples of p
typedef struct { wide re, im; } wide2;

// A point of the twisted curve is (x / z, y / z). Each coordinate is under 2p.
typedef struct { wide2 x, y, z; } wide_point;
typedef struct { wide2 x, y; } wide_affine;

// A line's value at (x, y) is constant - of_x x w^2 + of_y y w^3.
typedef struct { wide2 constant, of_x, of_y; } wide_line;

enum { LIMB_BITS = 52, MOST_TERMS = 6 };
#define LIMB_MASK ((1ull << LIMB_BITS) - 1)

static const uint64_t MODULUS[LIMBS] = {
	0xeffffffffaaab, 0xfeb153ffffb9f, 0x6b0f6241eabff, 0x12bf6730d2a0f, 0x764774b84f385, 0x1ba7b6434bacd, 0x1ea397fe69a4b, 0x1a011,
};

// Any output below may be an input too.

WIDE void wide_mul(wide *out, const wide *a, const wide *b);
WIDE void wide_shrink(wide *a);
WIDE void wide2_dot(wide2 *out, int count, const wide2 *const a[], const wide2 *const b[]);
WIDE void wide2_square(wide2 *out, const wide2 *a);

// These convert from and to blst's form. Lane k is stride * k bytes on. Lanes from count on read as the last one.
WIDE void wide_load(wide *out, const void *first, size_t stride, int count);
WIDE void wide2_load(wide2 *out, const fp2 *first, size_t stride, int count);
WIDE void wide2_store(fp2 *first, size_t stride, const wide2 *a);

WIDE void point_from_affine(wide_point *out, const wide_affine *q);
WIDE void point_double(wide_point *p, wide_line *tangent);
WIDE void point_add(wide_point *p, const wide_affine *q);
WIDE void point_is_z_times(bool *out, const wide_point *p, const candidate *candidates, int count);

INLINE vec all(uint64_t x) { return _mm512_set1_epi64(x); }

// carry takes signed limbs whose value is not negative.
INLINE void carry(wide *out, vec limbs[LIMBS]) {
	EACH(i, LIMBS - 1) {
		limbs[i + 1] += _mm512_srai_epi64(limbs[i], LIMB_BITS);
		out->limb[i] = limbs[i] & all(LIMB_MASK);
	}
	out->limb[LIMBS - 1] = limbs[LIMBS - 1];
}

INLINE void wide_add(wide *out, const wide *a, const wide *b) {
	vec sum[LIMBS];
	EACH(i, LIMBS) sum[i] = a->limb[i] + b->limb[i];
	BOUNDS(out->most = a->most + b->most);
	carry(out, sum);
}

// wide_sub takes a b of at most room * p.
INLINE void wide_sub(wide *out, const wide *a, const wide *b, uint64_t room) {
	vec difference[LIMBS];
	EACH(i, LIMBS) difference[i] = a->limb[i] - b->limb[i] + all(room * MODULUS[i]);
	BOUNDS(assert(b->most <= room && room <= 1024); out->most = a->most + room);
	carry(out, difference);
}

INLINE void wide_negate(wide *out, const wide *a, uint64_t room) { wide_sub(out, &(wide){0}, a, room); }

INLINE void wide_scale(wide *out, const wide *a, unsigned factor) {
	vec product[LIMBS] = {0};
	EACH(bit, 4) if (factor >> bit & 1) {
		EACH(i, LIMBS) product[i] += _mm512_slli_epi64(a->limb[i], bit);
	}
	BOUNDS(assert(factor < 16); out->most = factor * a->most);
	carry(out, product);
}

INLINE void wide2_add(wide2 *out, const wide2 *a, const wide2 *b) {
	wide_add(&out->re, &a->re, &b->re);
	wide_add(&out->im, &a->im, &b->im);
}

INLINE void wide2_sub(wide2 *out, const wide2 *a, const wide2 *b, uint64_t room) {
	wide_sub(&out->re, &a->re, &b->re, room);
	wide_sub(&out->im, &a->im, &b->im, room);
}

INLINE void wide2_negate(wide2 *out, const wide2 *a, uint64_t room) {
	wide_negate(&out->re, &a->re, room);
	wide_negate(&out->im, &a->im, room);
}

INLINE void wide2_scale(wide2 *out, const wide2 *a, unsigned factor) {
	wide_scale(&out->re, &a->re, factor);
	wide_scale(&out->im, &a->im, factor);
}

// wide2_twist multiplies by 1 + i.
INLINE void wide2_twist(wide2 *out, const wide2 *a, uint64_t room) {
	wide re;
	wide_sub(&re, &a->re, &a->im, room);
	wide_add(&out->im, &a->re, &a->im);
	out->re = re;
}

INLINE void wide2_mul(wide2 *out, const wide2 *a, const wide2 *b) { wide2_dot(out, 1, &a, &b); }

// wide2_mul_add returns a b + c d.
INLINE void wide2_mul_add(wide2 *out, const wide2 *a, const wide2 *b, const wide2 *c, const wide2 *d) {
	wide2_dot(out, 2, (const wide2 *[]){a, c}, (const wide2 *[]){b, d});
}
