// Steps through lanes_multiply for two sets of secrets, and prints a hash of all that the processor's general
// registers, flags and instruction pointer held after each instruction. Valgrind cannot run AVX-512.
// If the hashes are equal, the secrets stayed in vector registers, and so chose no branch and no address.
//
// With CHECK_BOUNDS it instead runs every formula once.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <ucontext.h>

#include "lanes.h"

const affine *blst_p2_affine_generator(void);
const key_affine *blst_p1_affine_generator(void);

static volatile uint64_t hash, steps;

#ifndef MOST_STEPS
#define MOST_STEPS UINT64_MAX
#endif

static void on_step(int signal, siginfo_t *info, void *context) {
	for (int r = REG_R8; r <= REG_EFL; r++) {
		hash = (hash ^ ((ucontext_t *)context)->uc_mcontext.gregs[r]) * 0x9e3779b97f4a7c15;
		hash ^= hash >> 32;
	}
	if (++steps == MOST_STEPS)
		((ucontext_t *)context)->uc_mcontext.gregs[REG_EFL] &= ~0x100;
}

// step_through calls lanes_multiply with the trap flag set, and with all other registers cleared.
void step_through(jacobian *out, const lane_comb *c, const uint64_t parts[PARTS][LANES]);
__asm__(".text\nstep_through:\n"
	".irp r, rbx, rbp, r12, r13, r14, r15, rax\n push %\\r\n .endr\n"
	".irp r, rax, rbx, rcx, rbp, r8, r9, r10, r11, r12, r13, r14, r15\n xor %\\r, %\\r\n .endr\n"
	"pushf; orq $0x100, (%rsp); popf\n"
	"call lanes_multiply\n"
	"pushf; andq $~0x100, (%rsp); popf\n"
	".irp r, rax, r15, r14, r13, r12, rbp, rbx\n pop %\\r\n .endr\n"
	"ret");

int main(void) {
	static comb table;
	static lane_comb lanes;
	static uint64_t parts[PARTS][LANES];
	static jacobian products[LANES];
	comb_fill(&table, blst_p2_affine_generator());
	lanes_fill(&lanes, &table);
	lanes_multiply(products, &lanes, parts); // so that the loader has bound all that it calls

#ifdef CHECK_BOUNDS
	candidate of_one = {*blst_p1_affine_generator(), *blst_p2_affine_generator()};
	bool in_group, valid;
	lanes_in_group(&in_group, &of_one, 1);
	lanes_check(&valid, &of_one.signature, &of_one, 1);
	return !(in_group && valid);
#endif

	sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = on_step, .sa_flags = SA_SIGINFO}, NULL);
	uint64_t random = 1;
	for (int set = 0; set < 2; set++) { // no bits, and mixed ones
		for (int i = 0; i < PARTS * LANES; i++)
			parts[i / LANES][i % LANES] = set == 0 ? 0 : (random = random * 6364136223846793005 + 1442695040888963407);
		hash = steps = 0;
		step_through(products, &lanes, parts);
		printf("%lu:%016lx\n", steps, hash);
	}
	return 0;
}
