// Loads some memory, and forks workers that go on sharing it. It is called "ready" once they have all settled.
//
// usage: family MIB WORKERS [HABIT...]
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE, ANON = MAP_PRIVATE | MAP_ANONYMOUS };
#define need(condition) ((condition) ? (void)0 : (perror(#condition), abort()))

static char **habits;
static char *const model = (char *)(1L << 40);
static long size;
static int settled[2];

static int has(const char *habit) {
	for (char **h = habits; *h; h++)
		if (!strcmp(*h, habit)) return 1;
	return 0;
}

static void *rest(void *unused) {
	for (;;) pause();
}

// fill gives each page bytes that no other page has.
static void fill(char *at, long bytes, long step) {
	static uint32_t count;
	for (long i = 0; i < bytes; i += step) *(uint64_t *)(at + i) = (uint64_t)getpid() << 32 | ++count;
}

static void work(long number) {
	pthread_t thread;
	if (has("area-below")) need(mmap(model - 2 * PAGE, PAGE, RW, ANON | MAP_FIXED, -1, 0) != MAP_FAILED);
	if (!has("same-bounds")) need(munmap(model, (number + 1) * PAGE) == 0);
	char *own = mmap(model + size, size / 8, RW, ANON | MAP_FIXED, -1, 0);
	fill(own, size / 8, PAGE);
	fill(model + size / 2 + number * PAGE, size / 8, 3 * PAGE);
	need(madvise(model + size / 4 + number * PAGE, 5 * PAGE, MADV_DONTNEED) == 0);
	if (has("moves-it")) need(mremap(model + size / 2, size / 2, size / 2, MREMAP_MAYMOVE | MREMAP_FIXED, model + (number + 2) * size) != MAP_FAILED);
	if (has("generations")) {
		fill(model + size / 2, size / 2, PAGE);
		if (!fork()) rest(0);
	}
	need(pthread_create(&thread, 0, rest, 0) == 0);
	need(write(settled[1], "", 1) == 1);
	rest(0);
}

int main(int argc, char **argv) {
	size = atol(argv[1]) << 20, habits = argv + 3;
	sigset_t go;
	sigemptyset(&go), sigaddset(&go, SIGUSR1), sigprocmask(SIG_BLOCK, &go, 0);
	need(pipe(settled) == 0 && mmap(model, size, RW, ANON | MAP_FIXED, -1, 0) == model);
	if (has("file")) {
		int fd = open("/run/model", O_RDWR | O_CREAT, 0600);
		need(ftruncate(fd, size) == 0 && mmap(model, size, RW, MAP_PRIVATE | MAP_FIXED, fd, 0) == model);
	}
	if (has("huge")) madvise(model, size, MADV_HUGEPAGE);
	fill(model, size, PAGE);
	if (has("own-memory")) need(open("/proc/self/mem", O_RDWR) >= 0);
	if (has("later")) {
		prctl(PR_SET_NAME, "loaded");
		while (sigwaitinfo(&go, 0) < 0) {}
	}
	for (long i = 0; i < atol(argv[2]); i++) {
		char done;
		if (!fork()) work(i);
		need(read(settled[0], &done, 1) == 1);
	}
	if (has("parent-rewrites")) fill(model, size, PAGE);
	if (has("parent-frees")) need(munmap(model, size) == 0);
	if (has("watches-parent")) prctl(PR_SET_PDEATHSIG, SIGKILL);
	prctl(PR_SET_NAME, "ready");
	rest(0);
}
