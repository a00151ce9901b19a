// Preloaded, this sets one process's wall clock apart, as libfaketime does for C. The program stays unchanged.
// The file $WRONG_CLOCK holds three int64: a true time, the clock's lag at that time, and by how many millionths the lag shrinks.
// Go reads the clock through the vDSO that its auxiliary vector names, so that is pointed at a copy with another symbol table.
#define _GNU_SOURCE
#include <elf.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*real)(clockid_t, struct timespec *);
static volatile int64_t *setting;

static int wrong(clockid_t id, struct timespec *t) {
	int r = real(id, t);
	if (id != CLOCK_REALTIME) return r;
	int64_t now = t->tv_sec * 1000000000LL + t->tv_nsec, lag = setting[1];
	if (setting[2] && now > setting[0]) {
		lag -= (now - setting[0]) / 1000 * setting[2] / 1000;
		if (lag < 0) lag = 0;
	}
	now -= lag;
	t->tv_sec = now / 1000000000, t->tv_nsec = now % 1000000000;
	return r;
}

__attribute__((constructor)) static void begin(int argc, char **argv, char **env) {
	char *name = getenv("WRONG_CLOCK");
	if (!name) return;
	int fd = open(name, O_RDONLY);
	if ((setting = mmap(0, 24, PROT_READ, MAP_SHARED, fd, 0)) == MAP_FAILED) abort();
	close(fd);
	while (*env++) {}
	for (Elf64_auxv_t *a = (void *)env; a->a_type; a++) {
		if (a->a_type != AT_SYSINFO_EHDR) continue;
		char *vdso = (char *)a->a_un.a_val;
		Elf64_Ehdr *h = (void *)vdso;
		size_t size = h->e_shoff + h->e_shnum * sizeof(Elf64_Shdr);
		char *copy = memcpy(aligned_alloc(4096, (size + 4095) & ~4095), vdso, size);
		Elf64_Shdr *s = (void *)(copy + h->e_shoff);
		for (int i = 0; i < h->e_shnum; i++) {
			if (s[i].sh_type != SHT_DYNSYM) continue;
			for (Elf64_Sym *y = (void *)(copy + s[i].sh_offset); (char *)y < copy + s[i].sh_offset + s[i].sh_size; y++) {
				if (ELF64_ST_TYPE(y->st_info) != STT_FUNC) continue;
				char *at = vdso + y->st_value;
				if (!strcmp(copy + s[s[i].sh_link].sh_offset + y->st_name, "__vdso_clock_gettime")) real = (void *)at, at = (char *)wrong;
				y->st_value = at - copy;
			}
		}
		a->a_un.a_val = (uint64_t)copy;
	}
}
