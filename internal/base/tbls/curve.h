#include "comb.h"

// From blst.h, which a Go package cannot include from another.
void blst_uint64_from_scalar(uint64_t out[4], const uint8_t scalar[32]);
void blst_fp_cneg(uint64_t out[6], const uint64_t a[6], bool negate);
void blst_fp2_cneg(fp2 *out, const fp2 *a, bool negate);
void blst_fp2_sub(fp2 *out, const fp2 *a, const fp2 *b);
void blst_fp2_mul(fp2 *out, const fp2 *a, const fp2 *b);
void blst_fp2_sqr(fp2 *out, const fp2 *a);
void blst_fp2_inverse(fp2 *out, const fp2 *a);
void blst_p2_from_affine(jacobian *out, const affine *in);
void blst_p2_double(jacobian *out, const jacobian *a);
void blst_p2_add_or_double(jacobian *out, const jacobian *a, const jacobian *b);
void blst_p2_add_or_double_affine(jacobian *out, const jacobian *a, const affine *b);
void blst_p2_cneg(jacobian *p, bool negate);
void blst_p2s_to_affine(affine *out, const jacobian *const in[], size_t count);
void blst_p2_affine_serialize(uint8_t out[192], const affine *in);
void blst_p2_affine_compress(uint8_t out[96], const affine *in);
int blst_p2_deserialize(affine *out, const uint8_t in[192]);
void blst_fp2_add(fp2 *out, const fp2 *a, const fp2 *b);
void blst_fp2_mul_by_3(fp2 *out, const fp2 *a);
void blst_p2_to_affine(affine *out, const jacobian *in);
bool blst_p2_affine_is_inf(const affine *a);
bool blst_p2_is_equal(const jacobian *a, const jacobian *b);
