//go:build !amd64

// Only x86-64 has the lanes, so nothing calls these.
#include "lanes.h"

void lanes_fill(lane_comb *out, const comb *c) { __builtin_trap(); }
void lanes_sign(uint8_t *out, const lane_comb *c, const uint8_t *scalars, int count) { __builtin_trap(); }
void lanes_in_group(bool *out, const candidate *candidates, int count) { __builtin_trap(); }
void lanes_check(bool *out, const affine *digest, const candidate *candidates, int count) { __builtin_trap(); }
