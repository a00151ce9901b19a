// Multiplies by a scalar that Valgrind's memcheck takes for undefined.
// Memcheck then reports every branch and every address that depends on the scalar.
#include <valgrind/memcheck.h>

#include "comb.h"

const affine *blst_p2_affine_generator(void);

int main(void) {
	static comb table;
	comb_fill(&table, blst_p2_affine_generator());

	uint8_t scalar[32];
	for (int i = 0; i < 32; i++)
		scalar[i] = 3 * i + 1;
	VALGRIND_MAKE_MEM_UNDEFINED(scalar, sizeof scalar);

	jacobian product;
	comb_multiply(&product, &table, scalar);

	static wide_comb wide;
	comb_widen(&wide, &table);
	uint8_t scalars[2][32];
	for (int i = 0; i < 64; i++)
		scalars[i / 32][i % 32] = i + 1;
	VALGRIND_MAKE_MEM_UNDEFINED(scalars, sizeof scalars);

	jacobian products[2];
	comb_multiply_each(products, &wide, scalars, 2);
	return 0;
}
