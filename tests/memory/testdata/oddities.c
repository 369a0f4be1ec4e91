// Lays out its memory in the odd way that its argument names, and is then called "ready". At SIGUSR1 it looks, and is called
// "kept" or "lost".
#define _GNU_SOURCE
#include <linux/io_uring.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { RW = PROT_READ | PROT_WRITE, ANON = MAP_PRIVATE | MAP_ANONYMOUS, MIB = 1 << 20 };

static char **arguments;

static void await_signal(const char *name, int signal) {
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, signal);
	prctl(PR_SET_NAME, name);
	while (sigwaitinfo(&set, 0) < 0) {}
}

static volatile long ticks;

static int tick(void *unused) {
	for (;;) ticks++, syscall(SYS_nanosleep, &(struct timespec){0, 1000000}, 0);
}

// Its child is no thread, and yet runs in its memory.
static int one_address_space(void) {
	static char stack[1 << 16];
	if (clone(tick, stack + sizeof stack, CLONE_VM | SIGCHLD, 0) < 0) return 0;
	await_signal("ready", SIGUSR1);
	for (long seen = ticks, tries = 0; ticks == seen; usleep(1000))
		if (++tries == 20000 || waitpid(-1, 0, WNOHANG)) return 0;
	return 1;
}

static int late_address_space(void) { return await_signal("ready", SIGUSR2), prctl(PR_SET_NAME, "busy"), one_address_space(); }

// Its child of vfork lasts as long as the program.
static int slow_vfork(void) {
	if (!fork() && !vfork())
		for (;;) pause();
	return await_signal("ready", SIGUSR1), 1;
}

// Without randomness, and with no limit on its stack, its ring lies just above where any other such process begins to map.
static int high_ring(void) {
	if (!(personality(-1) & ADDR_NO_RANDOMIZE)) {
		if (personality(ADDR_NO_RANDOMIZE) < 0 || setrlimit(RLIMIT_STACK, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY})) return 0;
		execv(arguments[0], arguments);
	}
	struct rlimit stack;
	int fd = syscall(SYS_io_uring_setup, 8, &(struct io_uring_params){0});
	if (mmap(0, 4096, RW, MAP_SHARED, fd, 0) == MAP_FAILED) return 0;
	await_signal("ready", SIGUSR1);
	return !getrlimit(RLIMIT_STACK, &stack) && stack.rlim_cur == RLIM_INFINITY;
}

// It has touched one page in each huge one, and has a dense area too.
static int sparse(void) {
	char *at = mmap(0, 256 * MIB, RW, ANON, -1, 0);
	madvise(at, 256 * MIB, MADV_NOHUGEPAGE);
	for (long i = 0; i < 256 * MIB; i += 2 * MIB) at[i] = 1;
	if (arguments[2]) memset(mmap(0, 8 * MIB, RW, ANON, -1, 0), 1, 8 * MIB);
	await_signal("ready", SIGUSR1);
	return prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 0;
}

int main(int count, char **words) {
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGUSR1), sigaddset(&set, SIGUSR2), sigprocmask(SIG_BLOCK, &set, 0);
	arguments = words;
#define HABIT(f) if (!strcmp(words[1], #f)) prctl(PR_SET_NAME, f() ? "kept" : "lost")
	HABIT(one_address_space);
	HABIT(late_address_space);
	HABIT(slow_vfork);
	HABIT(high_ring);
	HABIT(sparse);
	for (;;) pause();
}
