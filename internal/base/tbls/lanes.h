// What Go calls of the arithmetic in eight lanes. Each function needs AVX-512 IFMA.
#pragma once
#include "comb.h"

enum { LANES = 8, LIMBS = 8, CHECKS = LANES / 2 };

// lane_comb is a comb in which each limb of all entries of a block lies together.
typedef struct { uint64_t limbs[PARTS][4][LIMBS][ENTRIES]; } lane_comb;

// key_affine is blst_p1_affine.
typedef struct { uint64_t x[6], y[6]; } key_affine;
typedef struct { key_affine key; affine signature; } candidate;

void lanes_fill(lane_comb *out, const comb *c);

// lanes_sign is comb_multiply for up to LANES scalars, and writes each product as a Point.
void lanes_sign(uint8_t *out, const lane_comb *c, const uint8_t *scalars, int count);

// lanes_multiply is the part of lanes_sign that runs in lanes. parts[b][k] is part b of scalar k.
void lanes_multiply(jacobian out[LANES], const lane_comb *c, const uint64_t parts[PARTS][LANES]);

// lanes_in_group tells which of up to LANES signatures lie in G2. Each must be a finite point of the curve.
void lanes_in_group(bool *out, const candidate *candidates, int count);

// lanes_check tells which of up to CHECKS such signatures lie in G2, and are their keys' on the digest.
void lanes_check(bool *out, const affine *digest, const candidate *candidates, int count);
