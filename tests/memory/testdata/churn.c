// Changes its memory in every way that a tracker could miss, and checks it against a model. It aborts at a wrong byte.
// Its name is the number of checks that every thread has finished.
//
// usage: churn SEED MIB [HABIT...]
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 1024, SIZE = PAGE * PAGES, AREAS = 3, CHURNERS = 2, GUARD_INSTALL = 102, GUARD_REMOVE = 103 };
enum { RW = PROT_READ | PROT_WRITE, ANON = MAP_PRIVATE | MAP_ANONYMOUS };
#define need(condition) ((condition) ? (void)0 : (perror(#condition), abort()))

static char **habits;
static unsigned first_seed;
static volatile long *sweeps; // of each churner, in any process
static char *bulk, *shared, *mapped, *loaded;
static long bulk_size;
static volatile long reads; // the rounds of read_asynchronously

static int has(const char *habit) {
	for (char **h = habits; *h; h++)
		if (!strcmp(*h, habit)) return 1;
	return 0;
}

struct area { char *at; uint64_t model[PAGES]; };

static void fill(char *p, uint64_t v) {
	for (int i = 0; i < PAGE / 8; i++) ((uint64_t *)p)[i] = v;
}

static void check(struct area *a) {
	for (long i = 0; i < PAGES; i++) {
		uint64_t *p = (uint64_t *)(a->at + i * PAGE);
		need(p[0] == a->model[i] && p[511] == a->model[i]);
	}
}

// move keeps the pages. It goes by halves, since an area may be several of the kernel's.
static void move(char *from, char *to, long size) {
	if (mremap(from, size, size + PAGE, 0) != MAP_FAILED) munmap(from + size, PAGE); // which fails with EFAULT across areas
	else if (errno == EFAULT) return move(from, to, size / 2), move(from + size / 2, to + size / 2, size / 2);
	// A tracker may split the area even now, and a move of several may fail halfway. So the model follows what happened.
	mremap(from, size, size, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, to);
}

// diverge_from_family writes, frees or protects a few of the pages that its process has shared since a fork.
static void diverge_from_family(long i, uint64_t v) {
	char *at = loaded + i * PAGE;
	if (v % 3 == 0) madvise(at, (1 + v % 8) * PAGE, MADV_DONTNEED);
	else if (v % 31 == 0) madvise(at, 8 * PAGE, v % 2 ? MADV_DONTDUMP : MADV_RANDOM);
	else fill(at, v);
}

static void *churn(void *number) {
	unsigned seed = first_seed + (long)number;
	struct area all[AREAS] = {0};
	char buffer[PAGE];
	int ends[2];
	need(pipe(ends) == 0);
	for (int i = 0; i < AREAS; i++) all[i].at = mmap(0, SIZE, RW, ANON, -1, 0);
	for (long step = 1;; step++) {
		struct area *a = &all[rand_r(&seed) % AREAS], *b = &all[rand_r(&seed) % AREAS];
		long i = rand_r(&seed) % PAGES, n = 1 + rand_r(&seed) % (PAGES - i);
		char *at = a->at + i * PAGE, *fresh;
		uint64_t v = rand_r(&seed) + 1L;
		pid_t child;
		int status;
		switch (rand_r(&seed) % 400) {
		case 0: madvise(at, n * PAGE, MADV_DONTNEED), memset(a->model + i, 0, n * 8); break;
		case 1: mmap(at, n * PAGE, RW, ANON | MAP_FIXED, -1, 0), memset(a->model + i, 0, n * 8); break;
		case 2:
		case 3:
			if (a == b) break;
			check(a), check(b), move(a->at, b->at, SIZE);
			if (v % 2) move(b->at, a->at, SIZE);
			for (long j = 0; j < PAGES; j++) a->model[j] = *(uint64_t *)(a->at + j * PAGE), b->model[j] = *(uint64_t *)(b->at + j * PAGE);
			break;
		case 4: mprotect(at, n * PAGE, v % 2 ? PROT_NONE : PROT_READ), usleep(2000), mprotect(at, n * PAGE, RW); break;
		case 5:
		case 6: for (long j = i; j < i + n; j++) fill(a->at + j * PAGE, a->model[j] = v + j); break;
		case 7: madvise(at, PAGE, MADV_FREE), fill(at, a->model[i] = v); break;
		case 8:
			if (!has("forks") || v % 4) break;
			if (!(child = fork())) check(a), fill(shared ? shared + i * PAGE : at, v), usleep(3000), _exit(0);
			while (waitpid(child, &status, 0) < 0) {}
			need(status == 0);
			break;
		case 9: fresh = mmap(0, SIZE, RW, ANON, -1, 0), munmap(a->at, SIZE), a->at = fresh, memset(a->model, 0, sizeof a->model); break;
		case 10: madvise(at, n * PAGE, (int[]){MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_DONTDUMP, MADV_DODUMP, MADV_RANDOM, MADV_NORMAL}[v % 6]); break;
		case 11:
			if (madvise(at, PAGE, GUARD_INSTALL) == 0) usleep(2000), madvise(at, PAGE, GUARD_REMOVE), a->model[i] = 0;
			break;
		case 13: need(!mapped || madvise(mapped + i * PAGE, PAGE, MADV_DONTNEED) == 0); break;
		case 14:
			if (loaded) diverge_from_family(v % (bulk_size / PAGE - 8), v);
			break;
		case 12:
			if (shared && !has("idle")) need(madvise(shared + i * PAGE, n * PAGE, MADV_REMOVE) == 0);
			break;
		default:
			if (shared && !has("idle")) shared[v % bulk_size] = v;
			if (mapped) mapped[v % SIZE] = v;
			if (v % 2) fill(at, a->model[i] = v);
			else fill(buffer, a->model[i] = v), need(write(ends[1], buffer, PAGE) == PAGE && read(ends[0], at, PAGE) == PAGE);
			if (!has("idle")) bulk[v % bulk_size] = v;
		}
		if (step % 20 == 0) usleep(1000);
		if (step % 200 == 0) {
			for (int j = 0; j < AREAS; j++) check(&all[j]);
			sweeps[(long)number]++;
		}
	}
}

static void *rewrite(void *unused) {
	for (long i = 0;; i += PAGE) ((volatile char *)bulk)[i % bulk_size]++;
}

static void *read_directly(void *unused) {
	int fd = open("/proc/self/exe", O_RDONLY | O_DIRECT);
	for (long i = 0;; i += PAGE) need(pread(fd, bulk + i % bulk_size, PAGE, 0) == PAGE), usleep(100);
}

// read_asynchronously keeps direct reads under way, and checks each. It hangs if one never ends.
static void *read_asynchronously(void *unused) {
	enum { AT_ONCE = 16, LENGTH = 16 * PAGE };
	int fd = open(getenv("LARGE_FILE"), O_RDONLY | O_DIRECT);
	char *file = mmap(0, SIZE, PROT_READ, MAP_PRIVATE, fd, 0), *buffers = mmap(0, SIZE, RW, ANON, -1, 0);
	aio_context_t context = 0;
	need(syscall(SYS_io_setup, AT_ONCE, &context) == 0);
	for (long step = 0;; step++) {
		struct iocb requests[AT_ONCE];
		for (int i = 0; i < AT_ONCE; i++) {
			long to = (step * AT_ONCE + i) * LENGTH % SIZE, from = (step * 7 + i) * LENGTH % SIZE;
			requests[i] = (struct iocb){.aio_fildes = fd, .aio_buf = (long)buffers + to, .aio_nbytes = LENGTH, .aio_offset = from, .aio_data = i};
			need(syscall(SYS_io_submit, context, 1, &(struct iocb *){requests + i}) == 1);
		}
		for (int left = AT_ONCE; left > 0;) {
			struct io_event e;
			if (syscall(SYS_io_getevents, context, 1, 1, &e, 0) != 1) continue;
			need(e.res == LENGTH && !memcmp((char *)requests[e.data].aio_buf, file + requests[e.data].aio_offset, LENGTH));
			left--;
		}
		reads++;
		if (has("idle")) usleep(10000);
	}
}

// begin_hazards does what writes to memory without a fault.
static void begin_hazards(void) {
	pthread_t t;
	if (has("direct")) pthread_create(&t, 0, read_directly, 0);
	if (has("aio")) pthread_create(&t, 0, read_asynchronously, 0);
	if (has("own-memory")) need(open("/proc/self/mem", O_RDWR) >= 0);
}

static void fill_bulk(void) {
	bulk = mmap(0, bulk_size, RW, ANON, -1, 0);
	if (has("huge")) madvise(bulk, bulk_size, MADV_HUGEPAGE);
	for (long i = 0; i < bulk_size; i += PAGE) fill(bulk + i, i + getpid());
	if (has("locked")) need(mlock(bulk, 1 << 20) == 0);
}

// preload fills memory that children will share.
static void preload(void) {
	loaded = mmap((void *)(1L << 40), bulk_size, RW, ANON | MAP_FIXED, -1, 0);
	if (has("huge")) madvise(loaded, bulk_size, MADV_HUGEPAGE);
	for (long i = 0; i < bulk_size; i += PAGE) fill(loaded + i, i + 3);
}

// share makes memory that all the processes have, and shows part of it twice.
static void share(void) {
	int fd = has("memfd") ? memfd_create("churn", 0) : -1;
	need(fd < 0 || ftruncate(fd, bulk_size) == 0);
	shared = mmap(0, bulk_size, RW, MAP_SHARED | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0);
	for (long i = 0; i < bulk_size; i += PAGE) fill(shared + i, i + 7);
	need(mprotect(mremap(shared + 3 * PAGE, 0, 5 * PAGE, MREMAP_MAYMOVE), 5 * PAGE, PROT_READ) == 0);
	if (!has("open")) close(fd);
}

// map_file writes to half of a private area of a file.
static void map_file(const char *path) {
	int fd = open(path, O_RDONLY);
	need((mapped = mmap(0, SIZE, RW, MAP_PRIVATE, fd, 0)) != MAP_FAILED && close(fd) == 0);
	memset(mapped, 1, SIZE / 2);
}

// diverge makes a child whose area has other protections than its parent's.
static void diverge(void) {
	char *code = mmap((void *)(1L << 32), 2 * PAGE, RW, ANON | MAP_FIXED, -1, 0), done;
	int ends[2];
	need(pipe(ends) == 0);
	if (!fork())
		for (mprotect(code, 2 * PAGE, RW | PROT_EXEC), need(write(ends[1], "", 1) == 1);;) pause();
	need(read(ends[0], &done, 1) == 1);
}

int main(int argc, char **argv) {
	first_seed = atol(argv[1]), bulk_size = atol(argv[2]) << 20, habits = argv + 3;
	sweeps = mmap(0, PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	sigset_t blocked;
	sigemptyset(&blocked), sigaddset(&blocked, SIGUSR1), sigaddset(&blocked, SIGUSR2), sigprocmask(SIG_BLOCK, &blocked, 0);
	kill(getpid(), SIGUSR2); // which stays pending
	if (has("shares")) share();
	if (has("diverges")) diverge();
	if (has("maps")) map_file(getenv("LARGE_FILE"));
	if (has("preloads")) preload();
	long churners = CHURNERS;
	for (int i = 0; has("children") && i < 2; i++, churners++)
		if (!fork()) fill_bulk(), churn((void *)churners);
	fill_bulk();
	if (has("watches-parent")) prctl(PR_SET_PDEATHSIG, SIGKILL);
	if (has("in-the-arena")) fill(mmap((void *)(0x4500L << 32), SIZE, RW, ANON | MAP_FIXED, -1, 0), 1);
	if (!has("later")) begin_hazards();
	pthread_t t;
	if (has("hot")) pthread_create(&t, 0, rewrite, 0);
	for (long i = 0; i < CHURNERS; i++) pthread_create(&t, 0, churn, (void *)i);
	for (int begun = !has("later");; usleep(2000)) {
		sigset_t pending;
		need(sigpending(&pending) == 0 && sigismember(&pending, SIGUSR2));
		if (!begun && (begun = sigismember(&pending, SIGUSR1))) {
			if (has("exec")) argv[4] = 0, execv(argv[0], argv);
			begin_hazards();
		}
		static long seen;
		if (has("aio") && reads == seen) continue; // so no check ends if those hang
		seen = reads;
		long least = sweeps[0];
		for (int i = 1; i < churners; i++) least = sweeps[i] < least ? sweeps[i] : least;
		char name[24];
		sprintf(name, "%ld", least), prctl(PR_SET_NAME, name);
	}
}
