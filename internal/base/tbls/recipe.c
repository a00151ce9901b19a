// This file follows one recipe of recipe.go for many sets of partials at once. Partials are public, so it may branch on them.
#include "recipe.h"

#include <string.h>

#include "curve.h"

// With fewer sets, an inversion in each step costs more than affine points save.
enum { FEWEST_AFFINE = 6 };

// read_partials marks the sets that have only points of the curve, and reports whether all are such points, and finite.
static bool read_partials(workbench *k, int sets, int partials) {
	bool plain = true;
	for (int s = 0; s < sets; s++) {
		k->fit[s] = true;
		for (int p = 0; p < partials && k->fit[s]; p++) {
			const uint8_t *bytes = k->partials[p][s];
			bool compressed = bytes[0] & 0x80; // blst would take a square root, and ignore half of the bytes
			k->fit[s] = !compressed && blst_p2_deserialize(&k->registers[p][s], bytes) == 0;
			plain = plain && k->fit[s] && !blst_p2_affine_is_inf(&k->registers[p][s]);
		}
	}
	return plain;
}

// double_each takes finite points. The curve has an odd number of points, so no y is zero.
static void double_each(affine *points, int count) {
	fp2 runs[BATCH], slope;
	for (int i = 0; i < count; i++)
		blst_fp2_add(&runs[i], &points[i].y, &points[i].y);
	invert_each(runs, count);
	for (int i = 0; i < count; i++) {
		blst_fp2_sqr(&slope, &points[i].x);
		blst_fp2_mul_by_3(&slope, &slope);
		blst_fp2_mul(&slope, &slope, &runs[i]);
		add_along(&points[i], &slope, &points[i].x);
	}
}

// follow_in_affine gives up if two points that it must add have the same x. It has then spoilt the registers.
// blst keeps each coordinate reduced, so equal ones have equal bytes.
static bool follow_in_affine(workbench *k, int sets, const step *steps, int count) {
	affine others[BATCH];
	for (const step *t = steps; t < steps + count; t++) {
		affine *to = k->registers[t->to];
		memcpy(others, k->registers[t->from], sets * sizeof *others);
		for (int s = 0; s < sets && t->kind & MINUS; s++)
			blst_fp2_cneg(&others[s].y, &others[s].y, true);
		switch (t->kind & ~MINUS) {
		case SET:
			memcpy(to, others, sets * sizeof *others);
			break;
		case ADD:
			for (int s = 0; s < sets; s++)
				if (memcmp(&to[s].x, &others[s].x, sizeof to->x) == 0)
					return false;
			add_each(to, others, sets);
			break;
		case DOUBLE:
			double_each(to, sets);
			break;
		case COMPARE:
			for (int s = 0; s < sets; s++)
				k->fit[s] = k->fit[s] && memcmp(&to[s], &others[s], sizeof *to) == 0;
		}
	}
	return true;
}

// follow_alone takes one set, whose points may be any of the curve.
static bool follow_alone(workbench *k, int s, int partials, const step *steps, int count) {
	jacobian registers[REGISTERS];
	for (int p = 0; p < partials; p++)
		blst_p2_from_affine(&registers[p], &k->registers[p][s]);
	for (const step *t = steps; t < steps + count; t++) {
		jacobian *to = &registers[t->to], other = registers[t->from];
		blst_p2_cneg(&other, t->kind & MINUS);
		switch (t->kind & ~MINUS) {
		case SET:
			*to = other;
			break;
		case ADD:
			blst_p2_add_or_double(to, to, &other);
			break;
		case DOUBLE:
			blst_p2_double(to, to);
			break;
		case COMPARE:
			if (!blst_p2_is_equal(to, &other))
				return false;
		}
	}
	blst_p2_to_affine(&k->registers[SUM][s], &registers[SUM]);
	return true;
}

// follow_recipe says which sets pass each comparison, and gives those their results.
void follow_recipe(workbench *k, int sets, int partials, const step *steps, int count) {
	bool together = read_partials(k, sets, partials) && sets >= FEWEST_AFFINE;
	if (together && !(together = follow_in_affine(k, sets, steps, count)))
		read_partials(k, sets, partials);
	for (int s = 0; s < sets; s++) {
		if (k->fit[s] && !together)
			k->fit[s] = follow_alone(k, s, partials, steps, count);
		if (k->fit[s])
			blst_p2_affine_compress(k->signatures[s], &k->registers[SUM][s]);
	}
}
