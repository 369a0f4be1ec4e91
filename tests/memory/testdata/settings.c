// As keeper.c, for what a thread asks of the processor and the kernel. A habit that the machine lacks is "lost" at once.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/io.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#define RW (PROT_READ | PROT_WRITE)

static sigset_t moved;

static void name(const char *text) {
	int fd = open("/proc/self/comm", O_WRONLY);
	if (write(fd, text, strlen(text)) < 0) abort();
	close(fd);
}

static void await_move(void) {
	name("ready");
	while (sigwaitinfo(&moved, 0) < 0) {}
}

static int stays(int is_set_up) { return is_set_up && (await_move(), 1); }

static void *call(void *f) { return ((int (*)(void))f)() ? "" : 0; }

static int in_thread(int (*f)(void)) {
	pthread_t thread;
	void *result;
	return !pthread_create(&thread, 0, call, f) && !pthread_join(thread, &result) && result;
}

static char *page(int protection) {
	char *at = memset(mmap(0, 4096, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 7, 4096);
	return mprotect(at, 4096, protection) ? 0 : at;
}

static int keeps_barrier(int control, int value) {
	return stays(!prctl(PR_SET_SPECULATION_CTRL, control, value, 0, 0) && prctl(PR_GET_SPECULATION_CTRL, control, 0, 0, 0) == (PR_SPEC_PRCTL | value)) &&
		prctl(PR_GET_SPECULATION_CTRL, control, 0, 0, 0) == (PR_SPEC_PRCTL | value);
}

static int forced_bypass(void) { return keeps_barrier(PR_SPEC_STORE_BYPASS, PR_SPEC_FORCE_DISABLE); }
static int bypass_until_exec(void) { return keeps_barrier(PR_SPEC_STORE_BYPASS, PR_SPEC_DISABLE_NOEXEC); }
static int branches(void) { return keeps_barrier(PR_SPEC_INDIRECT_BRANCH, PR_SPEC_DISABLE); }

static int advised_huge_pages(void) {
	enum { EXCEPT_ADVISED = 2 };
	return stays(!prctl(PR_SET_THP_DISABLE, 1, EXCEPT_ADVISED, 0, 0)) && prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == (1 | EXCEPT_ADVISED);
}

static int key_after_code(void) {
	char *code = page(PROT_EXEC), *data = page(RW);
	int key = pkey_alloc(0, PKEY_DISABLE_WRITE);
	return stays(key > 0 && !pkey_mprotect(data, 4096, RW, key)) && !getcwd(data, 4096) && access(code, F_OK) && errno == EFAULT &&
		!pkey_mprotect(page(RW), 4096, RW, key) && pkey_alloc(0, 0) == key + 1;
}

static int key_before_code(void) {
	int key = pkey_alloc(0, 0);
	return stays(key > 0 && page(PROT_EXEC)) && !pkey_mprotect(page(RW), 4096, RW, key);
}

static int closed_key(void) {
	int key = pkey_alloc(0, PKEY_DISABLE_ACCESS);
	return stays(key > 0 && !pkey_mprotect(page(RW), 4096, RW, key)) && pkey_get(key) == PKEY_DISABLE_ACCESS;
}

static void wait_in_handler(int signal) { await_move(); }

// The upper half of a register is in the signal's frame during the move.
static int in_handler(void) {
	long before[4] = {1, 2, 3, 4}, after[4], number = SYS_tgkill;
	if (!__builtin_cpu_supports("avx")) return 0;
	signal(SIGUSR2, wait_in_handler);
	asm volatile("vmovdqu %2, %%ymm5; syscall; vmovdqu %%ymm5, %0"
		: "=m"(after), "+a"(number) : "m"(before), "D"(getpid()), "S"(gettid()), "d"(SIGUSR2) : "rcx", "r11", "xmm5", "memory");
	return !memcmp(before, after, sizeof before);
}

static int in_handler_after_tiles(void) {
	enum { REQUEST_PERMISSION = 0x1023, TILES = 18 };
	static const char shape[64] = {[0] = 1, [16] = 4, [48] = 1};
	if (syscall(SYS_arch_prctl, REQUEST_PERMISSION, TILES)) return 0;
	asm volatile("ldtilecfg %0; tilezero %%tmm0; tilerelease" : : "m"(shape));
	return in_handler();
}

static volatile int heard;

static void hear(int signal) { heard++; }

// The timer fires in every freeze, so the copy enters its handler before it stops.
static int signalled(void) {
	signal(SIGALRM, hear);
	ualarm(2000, 2000);
	for (volatile double x = 1; !heard;) x /= 3; // That leaves the vector registers unlike a handler's.
	await_move();
	return 1;
}

static int fast_open_listener(void) {
	struct sockaddr_in at = {AF_INET, htons(7), {htonl(INADDR_LOOPBACK)}};
	int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0), on = 1, reuses = 1;
	socklen_t size = sizeof on;
	if (setsockopt(listener, IPPROTO_TCP, TCP_FASTOPEN_CONNECT, &on, size) || bind(listener, (void *)&at, sizeof at) || listen(listener, 5)) return 0;
	if (connect(client, (void *)&at, sizeof at) || accept(listener, 0, 0) < 0) return 0;
	await_move();
	return !getsockopt(listener, IPPROTO_TCP, TCP_FASTOPEN_CONNECT, &on, &size) && on && !getsockopt(listener, SOL_SOCKET, SO_REUSEPORT, &reuses, &size) && !reuses &&
		!connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&at, sizeof at) && accept(listener, 0, 0) >= 0;
}

static int bound(int kind, int port, int option) {
	int fd = socket(AF_INET, kind, 0);
	if (option) setsockopt(fd, SOL_SOCKET, option, &(int){1}, sizeof(int));
	if (!bind(fd, (void *)&(struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}, sizeof(struct sockaddr_in))) return fd;
	close(fd);
	return -1;
}

// Ports 7 to 9 are not shared, whatever a newcomer asks for. Ports 10 and 11 are, each in its own way.
static int ports_are_as_bound(void) {
	for (int port = 7; port <= 9; port++)
		if (bound(port == 9 ? SOCK_DGRAM : SOCK_STREAM, port, SO_REUSEPORT) >= 0 || bound(port == 9 ? SOCK_DGRAM : SOCK_STREAM, port, SO_REUSEADDR) >= 0) return 0;
	return !close(bound(SOCK_STREAM, 10, SO_REUSEPORT)) && !close(bound(SOCK_STREAM, 11, SO_REUSEADDR));
}

static int own_ports(void) {
	int is_set_up = !listen(bound(SOCK_STREAM, 7, SO_REUSEADDR), 5) && bound(SOCK_STREAM, 8, 0) >= 0 && bound(SOCK_DGRAM, 9, 0) >= 0 &&
		!listen(bound(SOCK_STREAM, 10, SO_REUSEPORT), 5) && bound(SOCK_STREAM, 11, SO_REUSEADDR) >= 0;
	if (!is_set_up || !ports_are_as_bound()) abort();
	await_move();
	return ports_are_as_bound();
}

// The size shows once the connection has ended.
static int late_segment_size(void) {
	struct sockaddr_in at = {AF_INET, htons(7), {htonl(INADDR_LOOPBACK)}};
	int listener = bound(SOCK_STREAM, 7, 0), client = socket(AF_INET, SOCK_STREAM, 0), server, size = 1000;
	if (listen(listener, 5) || connect(client, (void *)&at, sizeof at) || (server = accept(listener, 0, 0)) < 0) abort();
	if (setsockopt(client, IPPROTO_TCP, TCP_MAXSEG, &size, sizeof size)) abort();
	await_move();
	if (setsockopt(server, SOL_SOCKET, SO_LINGER, &(struct linger){1}, sizeof(struct linger)) || close(server) || read(client, &size, 1) != -1) abort();
	return !getsockopt(client, IPPROTO_TCP, TCP_MAXSEG, &size, &(socklen_t){sizeof size}) && size == 1000;
}

struct ends { struct sockaddr_un own, peer; socklen_t own_size, peer_size; struct ucred maker; };

static struct ends ends_of(int fd) {
	struct ends e = {.own_size = sizeof e.own, .peer_size = sizeof e.peer};
	getsockname(fd, (void *)&e.own, &e.own_size), getpeername(fd, (void *)&e.peer, &e.peer_size);
	getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &e.maker, &(socklen_t){sizeof e.maker});
	return e;
}

static int is_as(int fd, struct ends was) {
	struct ends is = ends_of(fd);
	return !memcmp(&is, &was, sizeof is);
}

// A child connects more often than one batch holds. Each end must keep both names, its peer, its data and its watch.
static int keeps_names(const char *text, int size, int kind, int listener_closes, int has_proc) {
	enum { COUNT = 150 };
	struct sockaddr_un at = {AF_UNIX}, own = {AF_UNIX, "\0client"};
	struct ends was[COUNT];
	int listener = socket(AF_UNIX, kind, 0), fds[COUNT], set = epoll_create1(0), good = 1, got;
	memcpy(at.sun_path, text, size);
	if (chdir("/run") || bind(listener, (void *)&at, 2 + size) || listen(listener, 7)) abort();
	if (!fork()) {
		for (int i = 0; i < COUNT; i++) {
			fds[i] = socket(AF_UNIX, kind, 0);
			if (!i && bind(fds[i], (void *)&own, 12) || connect(fds[i], (void *)&at, 2 + size) || write(fds[i], &i, sizeof i) < 0) abort();
			was[i] = ends_of(fds[i]);
		}
		if (!has_proc && chroot("/usr") || close(listener) || write(fds[1], &good, sizeof good) < 0 || read(fds[1], &got, sizeof got) < 0) abort();
		for (int i = 0; i < COUNT; i++) good &= is_as(fds[i], was[i]);
		_exit(!good);
	}
	for (int i = 0; i < COUNT; i++) {
		was[i] = ends_of(fds[i] = accept(listener, 0, 0));
		if (i > 1 && i < COUNT - 1) epoll_ctl(set, EPOLL_CTL_ADD, fds[i], &(struct epoll_event){EPOLLIN});
	}
	if (read(fds[1], &got, sizeof got) < 0 || read(fds[1], &got, sizeof got) < 0) abort(); // The child is ready.
	if (read(fds[COUNT - 1], &got, sizeof got) < 0 || close(fds[COUNT - 1])) abort();
	if (listener_closes) close(listener), unlink(text);
	await_move();
	good = epoll_wait(set, (struct epoll_event[COUNT]){}, COUNT, 0) == COUNT - 3;
	for (int i = 0; i < COUNT - 1; i++) good &= is_as(fds[i], was[i]) && (i == 1 || read(fds[i], &got, sizeof got) > 0 && got == i);
	if (write(fds[1], &good, sizeof good) < 0 || wait(&got) < 0 || got) return 0;
	int late = socket(AF_UNIX, kind, 0);
	return good && !connect(late, (void *)&at, 2 + size) == !listener_closes && (listener_closes || ends_of(late).maker.pid == getpid());
}

static int path_names(void) { return keeps_names("/run/server", 12, SOCK_STREAM, 0, 1); }
static int relative_names(void) { return keeps_names("server", 7, SOCK_SEQPACKET, 0, 1); }
static int names_in_chroot(void) { return keeps_names("/run/server", 12, SOCK_STREAM, 0, 0); }
static int abstract_names(void) { return keeps_names("\0ser\0ver", 9, SOCK_STREAM, 0, 1); }
static int closed_path_names(void) { return keeps_names("/run/server", 12, SOCK_STREAM, 1, 1); }
static int closed_abstract_names(void) { return keeps_names("\0server", 7, SOCK_STREAM, 1, 1); }

// One client has been accepted, and three wait behind it.
static int names_and_queue(void) {
	struct sockaddr_un at = {AF_UNIX, "\0server"};
	int listener = socket(AF_UNIX, SOCK_STREAM, 0), clients[4], got;
	if (bind(listener, (void *)&at, 9) || listen(listener, 5)) abort();
	for (int i = 0; i < 4; i++) if (connect(clients[i] = socket(AF_UNIX, SOCK_STREAM, 0), (void *)&at, 9)) abort();
	int served = accept(listener, 0, 0);
	struct ends was = ends_of(served);
	await_move();
	for (int i = 0; i < 4; i++) if (write(clients[i], &i, sizeof i) < 0) return 0;
	for (int i = 0; i < 4; served = ++i < 4 ? accept(listener, 0, 0) : 0) {
		if (!is_as(served, was) || read(served, &got, sizeof got) < 0 || got != i) return 0;
		if (write(served, &i, sizeof i) < 0 || read(clients[i], &got, sizeof got) < 0 || got != i) return 0;
	}
	return 1;
}

// Each call is made by a process of another user, which then ends.
static int ended_makers(void) {
	enum { COUNT = 20 };
	struct sockaddr_un at = {AF_UNIX, "/run/server"};
	struct ends was[2 * COUNT];
	int listener = socket(AF_UNIX, SOCK_STREAM, 0), fds[2 * COUNT], good = 1;
	if (bind(listener, (void *)&at, sizeof at) || chmod(at.sun_path, 0777) || chmod("/run", 0755)) abort();
	if (!fork()) _exit(setuid(77) || listen(listener, 5));
	wait(0);
	for (int i = 0; i < COUNT; i++) {
		fds[i] = socket(AF_UNIX, SOCK_STREAM, 0);
		if (!fork()) _exit(setuid(1000 + i) || connect(fds[i], (void *)&at, sizeof at));
		wait(0), fds[COUNT + i] = accept(listener, 0, 0);
	}
	for (int i = 0; i < 2 * COUNT; i++) was[i] = ends_of(fds[i]);
	await_move();
	for (int i = 0; i < 2 * COUNT; i++) good &= is_as(fds[i], was[i]);
	int late = socket(AF_UNIX, SOCK_STREAM, 0);
	return good && !connect(late, (void *)&at, sizeof at) && is_as(late, was[0]);
}

static int drop_capabilities(void) {
	struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
	struct __user_cap_data_struct none[2] = {};
	return !syscall(SYS_capset, &header, none);
}

static int maker_without_its_user(void) {
	int pair[2];
	if (seteuid(1234) || socketpair(AF_UNIX, SOCK_STREAM, 0, pair) || seteuid(0) || prctl(PR_SET_DUMPABLE, 1) || !drop_capabilities()) abort();
	struct ends was = ends_of(pair[0]);
	await_move();
	uid_t real, effective, saved;
	return is_as(pair[0], was) && !getresuid(&real, &effective, &saved) && !(real | effective | saved);
}

static int maker_without_two_users(void) {
	int first[2], second[2];
	if (seteuid(1234) || socketpair(AF_UNIX, SOCK_STREAM, 0, first) || seteuid(0)) abort();
	if (seteuid(1235) || socketpair(AF_UNIX, SOCK_STREAM, 0, second) || seteuid(0) || prctl(PR_SET_DUMPABLE, 1) || !drop_capabilities()) abort();
	struct ends first_was = ends_of(first[0]), second_was = ends_of(second[0]);
	await_move();
	return is_as(first[0], first_was) && is_as(second[0], second_was);
}

// Only a file that an administrator has opened shows the frame of a page.
static int pagemap_without_rights(void) {
	unsigned long long entry;
	int pagemap = drop_capabilities() ? open("/proc/self/pagemap", O_RDONLY) : -1;
	return stays(pagemap >= 0) && pread(pagemap, &entry, 8, (unsigned long)&entry / 4096 * 8) == 8 && entry << 9 == 0;
}

// CRIU sends descriptors from inside a process, which may not while its user has more than its limit in flight.
static int low_soft_limit(void) {
	struct rlimit own = {12, 4096}, now;
	return stays(drop_capabilities() && !setrlimit(RLIMIT_NOFILE, &own)) && !getrlimit(RLIMIT_NOFILE, &now) && !memcmp(&now, &own, sizeof own);
}

static int out_of_descriptors(rlim_t hard) {
	struct rlimit own = {64, hard}, now;
	int comm = open("/proc/self/comm", O_WRONLY), tokens = eventfd(1, EFD_SEMAPHORE), pair[2]; // which a restore replaces
	if (socketpair(AF_UNIX, SOCK_STREAM, 0, pair) || setrlimit(RLIMIT_NOFILE, &own)) return 0;
	memset(sbrk(8 << 20), 1, 8 << 20); // To copy that ahead takes a descriptor too.
	while (dup(0) >= 0) {}
	if (write(comm, "ready", 5) < 0) abort();
	while (sigwaitinfo(&moved, 0) < 0) {}
	int kept = dup(0) < 0 && !getrlimit(RLIMIT_NOFILE, &now) && !memcmp(&now, &own, sizeof own);
	return close(tokens), kept;
}

static int at_soft_limit(void) { return out_of_descriptors(128); }

static int at_hard_limit(void) {
	struct rlimit limit = {64, 64};
	setrlimit(RLIMIT_NOFILE, &limit), limit.rlim_max++;
	return setrlimit(RLIMIT_NOFILE, &limit) && out_of_descriptors(64); // With CAP_SYS_RESOURCE it would move.
}

static int trapped_clock(void) { return stays(!prctl(PR_SET_TSC, PR_TSC_SIGSEGV)); }
static int trapped_cpuid(void) { return stays(!syscall(SYS_arch_prctl, 0x1012 /* ARCH_SET_CPUID */, 0)); }
static int ports(void) { return stays(!ioperm(0x80, 1, 1)); }
static int io_flusher(void) { return stays(!prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0)); }
static int own_cores(void) { return stays(!prctl(PR_SCHED_CORE, PR_SCHED_CORE_CREATE, 0, 0, 0)); }
static int tagged_addresses(void) { return stays(!syscall(SYS_arch_prctl, 0x4002 /* ARCH_ENABLE_TAGGED_ADDR */, 6)); }

int main(int count, char **words) {
	sigaddset(&moved, SIGUSR1);
	sigprocmask(SIG_BLOCK, &moved, 0);
#define HABIT(f, how) if (!strcmp(words[1], #f)) for (name(how ? "kept" : "lost");;) pause()
#define OF_PROCESS(f) HABIT(f, f())
#define OF_THREAD(f) HABIT(f, in_thread(f))
	OF_THREAD(forced_bypass);
	OF_THREAD(bypass_until_exec);
	OF_THREAD(branches);
	OF_PROCESS(advised_huge_pages);
	OF_PROCESS(key_after_code);
	OF_PROCESS(key_before_code);
	OF_PROCESS(closed_key);
	OF_THREAD(in_handler);
	OF_THREAD(in_handler_after_tiles);
	OF_PROCESS(signalled);
	OF_PROCESS(fast_open_listener);
	OF_PROCESS(own_ports);
	OF_PROCESS(late_segment_size);
	OF_PROCESS(path_names);
	OF_PROCESS(relative_names);
	OF_PROCESS(abstract_names);
	OF_PROCESS(closed_path_names);
	OF_PROCESS(closed_abstract_names);
	OF_PROCESS(names_in_chroot);
	OF_PROCESS(names_and_queue);
	OF_PROCESS(ended_makers);
	OF_PROCESS(maker_without_its_user);
	OF_PROCESS(maker_without_two_users);
	OF_PROCESS(pagemap_without_rights);
	OF_PROCESS(low_soft_limit);
	OF_PROCESS(at_soft_limit);
	OF_PROCESS(at_hard_limit);
	OF_THREAD(trapped_clock);
	OF_THREAD(trapped_cpuid);
	OF_THREAD(ports);
	OF_THREAD(io_flusher);
	OF_THREAD(own_cores);
	OF_PROCESS(tagged_addresses);
	abort();
}
