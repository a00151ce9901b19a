#include "comb.h"

enum { SUM = 13, REGISTERS }; // there is a register for each partial, and then one that ends with the result

// A step changes the register "to", or compares it. MINUS negates the register "from" for that step.
enum { SET, ADD, DOUBLE, COMPARE, MINUS = 4 };
typedef struct { uint8_t kind, to, from; } step;

// A workbench has the registers of up to BATCH sets of partials.
typedef struct {
	encoded_point partials[SUM][BATCH];
	affine registers[REGISTERS][BATCH];
	uint8_t signatures[BATCH][96]; // the sums, compressed
	bool fit[BATCH];
} workbench;

void follow_recipe(workbench *k, int sets, int partials, const step *steps, int count);
