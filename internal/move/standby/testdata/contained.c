// Sets up the kind of state that its argument names. For each line that a client sends, it answers with a count of the
// lines, and "kept" or the check that has failed. It also writes a line to its standard output.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <linux/futex.h>
#include <linux/membarrier.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include "../../../linux/trace/testdata/transfers.h"

#define CHECK(x) do if (!(x)) fail(__LINE__, #x); while (0)

static int listener, client = -1;
static long count;

static void fail(int line, const char *check) {
	dprintf(client < 0 ? 2 : client, "%ld line %d: %s (%m)\n", count, line, check);
	_exit(1);
}

// await_question answers the last question, and waits for the next. A kind calls it between its set-up and its checks.
static void await_question(void) {
	char byte;
	if (client >= 0) dprintf(1, "asked\n"), dprintf(client, "%ld kept\n", count);
	if (client < 0) CHECK(!listen(listener, 16) && (client = accept(listener, 0, 0)) >= 0);
	if (read(client, &byte, 1) != 1) _exit(0);
	count++;
}

#define FOR_EACH_QUESTION while (await_question(), 1)

// A worker is a thread that runs what it is given.
struct worker { pthread_t thread; sem_t given, done; void (*job)(void); };

static void *work(void *argument) {
	for (struct worker *w = argument;; sem_post(&w->done)) {
		while (sem_wait(&w->given)) {}
		w->job();
	}
}

static struct worker *new_worker(void) {
	struct worker *w = calloc(1, sizeof *w);
	CHECK(!sem_init(&w->given, 0, 0) && !sem_init(&w->done, 0, 0) && !pthread_create(&w->thread, 0, work, w));
	return w;
}

static void run(struct worker *w, void (*job)(void)) {
	w->job = job;
	sem_post(&w->given);
	while (sem_wait(&w->done)) {}
}

static void unsupported(void) {
	await_question();
	dprintf(client, "%ld unsupported\n", count);
	pause();
}

static void *end_at_once(void *unused) { return 0; }

static __thread pid_t own_id;
static void check_id(void) { CHECK((own_id = own_id ?: gettid()) == gettid()); }

static void thread_ids(void) {
	struct worker *workers[12];
	pthread_t passing;
	for (int i = 0; i < 12; i++) {
		if (i % 3 == 0) CHECK(!pthread_create(&passing, 0, end_at_once, 0) && !pthread_join(passing, 0)); // It leaves a gap.
		workers[i] = new_worker();
	}
	FOR_EACH_QUESTION for (int i = 0; i < 12; i++) run(workers[i], check_id);
}

static void check_dropped(void) {
	gid_t group;
	CHECK(getuid() == 999 && getgid() == 998 && getgroups(1, &group) == 1 && group == 7 && syscall(SYS_setuid, 0) < 0);
	CHECK(prctl(PR_CAPBSET_READ, 0) == 0 && prctl(PR_CAPBSET_READ, 1) == 1 && prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) == 1);
}

// The file can be opened only with the privileges that are then dropped.
static void dropped_privileges(void) {
	struct stat status;
	int secret = open("secret", O_CREAT | O_RDWR, 0600);
	CHECK(secret >= 0 && !prctl(PR_CAPBSET_DROP, 0) && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
	CHECK(!setgroups(1, (gid_t[]){7}) && !setgid(998) && !setuid(999));
	struct worker *w = new_worker();
	FOR_EACH_QUESTION {
		check_dropped();
		run(w, check_dropped);
		CHECK(write(secret, "x", 1) == 1 && !fstat(listener, &status) && status.st_uid == 0 && !fstat(client, &status) && status.st_uid == 999);
	}
}

static void limits(void) {
	struct rlimit limit;
	CHECK(dup2(listener, 300) == 300 && !setrlimit(RLIMIT_NOFILE, &(struct rlimit){77, 99}));
	FOR_EACH_QUESTION CHECK(!getrlimit(RLIMIT_NOFILE, &limit) && limit.rlim_cur == 77 && limit.rlim_max == 99 && fcntl(300, F_GETFD) == 0);
}

enum { of_thread = 1, idle_class = 3 << 13 };
static int processor;

static void lower_priorities(void) {
	cpu_set_t one = {0};
	CPU_SET(processor = sched_getcpu(), &one);
	CHECK(!sched_setaffinity(0, sizeof one, &one) && nice(3) != -1 && !syscall(SYS_ioprio_set, of_thread, 0, idle_class));
	CHECK(!sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}) && personality(UNAME26) >= 0);
}

static void check_priorities(void) {
	cpu_set_t set;
	CHECK(!sched_getaffinity(0, sizeof set, &set) && CPU_COUNT(&set) == 1 && CPU_ISSET(processor, &set));
	CHECK(nice(0) >= 3 && syscall(SYS_ioprio_get, of_thread, 0) == idle_class);
	CHECK(sched_getscheduler(0) == SCHED_BATCH && personality(0xffffffff) == UNAME26);
}

static void priorities(void) {
	struct worker *w = new_worker();
	run(w, lower_priorities);
	FOR_EACH_QUESTION {
		run(w, check_priorities);
		CHECK(sched_getscheduler(0) != SCHED_BATCH);
	}
}

static void replaced_streams(void) {
	struct stat output, errors;
	CHECK(dup2(1, 2) == 2 && dup2(1, 40) == 40);
	CHECK(dup2(listener, 0) == 0 && !close(listener));
	listener = 0;
	FOR_EACH_QUESTION {
		CHECK(!fstat(1, &output) && !fstat(2, &errors) && output.st_ino == errors.st_ino && !fstat(40, &errors) && output.st_ino == errors.st_ino);
		CHECK(!fstat(0, &errors) && S_ISSOCK(errors.st_mode));
	}
}

enum { page = 4096, RW = PROT_READ | PROT_WRITE, anonymous = MAP_PRIVATE | MAP_ANONYMOUS };

// is_readable has the kernel read, which fails where the program would fault.
static int is_readable(const char *at) { return access(at, F_OK) == 0 || errno != EFAULT; }

static void protection_keys(void) {
	int spare = pkey_alloc(0, 0), key = pkey_alloc(0, 0);
	if (key < 0) unsupported();
	char *area = mmap(0, page, RW, anonymous, -1, 0);
	*area = 7;
	CHECK(!pkey_free(spare) && !pkey_mprotect(area, page, RW, key) && !pkey_set(key, PKEY_DISABLE_ACCESS));
	FOR_EACH_QUESTION {
		CHECK(!is_readable(area) && !pkey_set(key, 0) && *area == 7 && !pkey_set(key, PKEY_DISABLE_ACCESS));
		CHECK(pkey_alloc(0, 0) == spare && !pkey_free(spare));
	}
}

static void memory_barriers(void) {
	CHECK(!syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_SYNC_CORE, 0, 0));
	FOR_EACH_QUESTION CHECK(!syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED_SYNC_CORE, 0, 0));
}

static void oom_score(void) {
	char text[8];
	int fd = open("/proc/self/oom_score_adj", O_WRONLY);
	CHECK(write(fd, "777", 3) == 3 && !close(fd));
	FOR_EACH_QUESTION CHECK(read(fd = open("/proc/self/oom_score_adj", O_RDONLY), text, 8) == 4 && !memcmp(text, "777", 3) && !close(fd));
}

// The test's own login, if it has one, can be replaced only with CAP_AUDIT_CONTROL.
static void own_login(void) {
	char before[16] = "", now[16] = "";
	int fd = open("/proc/self/loginuid", O_RDWR);
	write(fd, "1000", 4), pread(fd, before, 15, 0), close(fd);
	CHECK(!pthread_create(&(pthread_t){0}, 0, (void *(*)(void *))pause, 0));
	FOR_EACH_QUESTION {
		read(fd = open("/proc/self/loginuid", O_RDONLY), now, 15), close(fd);
		CHECK(!strcmp(before, now));
	}
}

static int new_file(const char *path, long size) {
	int fd = open(path, O_CREAT | O_RDWR, 0600);
	CHECK(!ftruncate(fd, size) && pwrite(fd, "file", 4, 0) == 4);
	return fd;
}

// Each mapping is in two areas whenever it moves, and these must merge again for mremap.
static void mapped_files(void) {
	int fd = new_file("/mnt/data", 4 * page);
	char *areas[] = {mmap(0, 4 * page, RW, MAP_PRIVATE, open("/mnt/data", O_RDONLY), 0), mmap(0, 4 * page, RW, MAP_SHARED, fd, 0)}, byte;
	areas[0][page] = 7;
	for (;;) {
		for (int i = 0; i < 2; i++) CHECK(!mprotect(areas[i] + 3 * page, page, PROT_READ));
		await_question();
		areas[1][8] = count;
		CHECK(pread(fd, &byte, 1, 8) == 1 && byte == count && areas[0][8] == count && areas[0][page] == 7 && areas[1][page] == 0);
		for (int i = 0; i < 2; i++) {
			CHECK(!mprotect(areas[i], 4 * page, RW));
			CHECK((areas[i] = mremap(areas[i], 4 * page, 5 * page, MREMAP_MAYMOVE)) != MAP_FAILED && !munmap(areas[i] + 4 * page, page));
		}
	}
}

static int is_locked(const char *path) {
	int fd = open(path, O_RDONLY), refused = flock(fd, LOCK_SH | LOCK_NB);
	close(fd);
	return refused;
}

static void mapped_locks(void) {
	int closed = new_file("/mnt/closed", page), kept = new_file("/mnt/kept", page);
	CHECK(!flock(closed, LOCK_EX) && mmap(0, page, RW, MAP_SHARED, closed, 0) != MAP_FAILED && !close(closed));
	CHECK(!flock(kept, LOCK_EX) && mmap(0, page, RW, MAP_SHARED, kept, 0) != MAP_FAILED);
	FOR_EACH_QUESTION {
		if (count == 2) close(kept); // That is after the first move.
		CHECK(is_locked("/mnt/closed") && is_locked("/mnt/kept"));
	}
}

// The second question follows a move.
static void late_locks(void) {
	int shared = new_file("/mnt/shared", page), private = new_file("/mnt/private", page);
	char *written = mmap(0, page, RW, MAP_PRIVATE, private, 0);
	CHECK(written != MAP_FAILED && mmap(0, page, RW, MAP_SHARED, shared, 0) != MAP_FAILED);
	*written = 42;
	CHECK(!fcntl(shared, F_SETLK, &(struct flock){F_RDLCK, SEEK_SET, 128, 1})); // SQLite has such a lock on its mapped index.
	FOR_EACH_QUESTION {
		if (count == 2) CHECK(!flock(shared, LOCK_EX) && !close(shared) && !flock(private, LOCK_EX) && !close(private));
		if (count >= 2) CHECK(is_locked("/mnt/shared") && is_locked("/mnt/private") && *written == 42);
	}
}

// At each question it drops some of its pages, up to whole page tables, and writes to others.
static void dropped_pages(void) {
	enum { size = 16 << 20 };
	char *area = mmap(0, size, RW, anonymous, -1, 0);
	CHECK(!madvise(area, size, MADV_NOHUGEPAGE));
	memset(area, 1, size);
	FOR_EACH_QUESTION {
		CHECK(!madvise(area + count % 3 * (5 << 20), 4 << 20, MADV_DONTNEED) && !madvise(area + size - count * page, page, MADV_DONTNEED));
		memset(area + (count + 1) % 3 * (5 << 20), count, 4 << 20);
	}
}

// Its own versions of a file's pages are dropped at the second question, so the mapping shows later writes to the file.
static void dropped_copies(void) {
	enum { size = 16 * page };
	int file = new_file("/mnt/table", size);
	char *view = memset(mmap(0, size, RW, MAP_PRIVATE, file, 0), 'c', size);
	FOR_EACH_QUESTION {
		if (count == 2) CHECK(!madvise(view, size, MADV_DONTNEED));
		if (count == 3) CHECK(pwrite(file, "n", 1, page) == 1 && view[page] == 'n');
	}
}

// The second question fills a hole in a large heap, whose two sides the standby has mapped apart. Its file comes only in the freeze.
static void filled_hole(void) {
	enum { size = 64 << 20, view_size = 8 << 20 };
	long *heap = mmap(0, size, RW, anonymous, -1, 0), *view = mmap(0, view_size, RW, MAP_PRIVATE, new_file("/mnt/table", view_size), 0);
	for (long i = 0; i < size / 8; i += page / 8) heap[i] = view[i % (view_size / 8)] = i;
	CHECK(!madvise(heap + page, 3 * page, MADV_DONTNEED) && !munmap(heap + size / 16, page));
	FOR_EACH_QUESTION if (count == 2) CHECK(mmap(heap + size / 16, page, RW, anonymous | MAP_FIXED, -1, 0) != MAP_FAILED);
}

static void deleted_files(void) {
	enum { files = 32, size = 2 << 20 };
	static char data[size], got[size];
	int fds[files];
	for (int i = 0; i < files; i++) CHECK((fds[i] = new_file("/mnt/spool", 0)) >= 0 && !unlink("/mnt/spool") && pwrite(fds[i], memset(data, i, size), size, i * page) == size);
	FOR_EACH_QUESTION for (int i = 0; i < files; i++) CHECK(pread(fds[i], got, size, i * page) == size && !memcmp(got, memset(data, i, size), size));
}

static void own_memory(void) {
	FOR_EACH_QUESTION if (count == 2 && open("/proc/self/mem", O_RDWR) < 0) unsupported();
}

static void divided_area(void) {
	enum { size = 48 * page };
	char *area = mmap(0, size, RW, anonymous, -1, 0);
	memset(area, 7, size);
	for (;;) {
		CHECK(!mprotect(area + 16 * page, 8 * page, PROT_NONE) && !mprotect(area + 24 * page, 8 * page, PROT_READ));
		await_question();
		CHECK(!mprotect(area, size, RW) && area[16 * page] == 7 && area[24 * page] == 7);
		CHECK((area = mremap(area, size, size + page, MREMAP_MAYMOVE)) != MAP_FAILED && !munmap(area + size, page));
	}
}

static long status_kibibytes(const char *key) {
	char text[4096] = {};
	int fd = open("/proc/self/status", O_RDONLY);
	CHECK(read(fd, text, sizeof text - 1) > 0 && !close(fd));
	return atol(strstr(text, key) + strlen(key));
}

// One part of an area is locked and unlocked all the time.
static void *relock(void *area) {
	for (;; usleep(300)) CHECK(random() % 2 ? !mlock(area, 4 * page) : !munlock(area, 4 * page));
}

static void locked_memory(void) {
	char *area = mmap(0, 16 * page, RW, anonymous, -1, 0), *sparse = mmap(0, 1024 * page, RW, anonymous, -1, 0);
	memset(area, 7, 16 * page);
	CHECK(!mlock(area + 8 * page, 8 * page) && !mlock2(sparse, 1024 * page, MLOCK_ONFAULT));
	CHECK(!pthread_create(&(pthread_t){0}, 0, relock, area));
	FOR_EACH_QUESTION {
		sparse[0]++;
		CHECK(status_kibibytes("VmLck:") >= 1032 * page / 1024 && area[0] == 7 && area[15 * page] == 7 && sparse[0] == count);
		CHECK(status_kibibytes("RssAnon:") < 512 * page / 1024);
		CHECK(madvise(sparse, page, MADV_DONTNEED) && errno == EINVAL);
	}
}

// mlockall takes in files, the stack and a closed area.
static void all_locked(void) {
	char *closed = mmap(0, 64 * page, PROT_NONE, anonymous, -1, 0);
	unsigned char present;
	if (mlockall(MCL_CURRENT)) unsupported();
	long locked = status_kibibytes("VmLck:");
	FOR_EACH_QUESTION CHECK(status_kibibytes("VmLck:") == locked && !mincore(closed, page, &present) && !present);
}

#include "divided.h"

static void new_divided_areas(void) {
	divide_some();
	CHECK(!pthread_create(&(pthread_t){0}, 0, keep_dividing, 0));
	FOR_EACH_QUESTION CHECK(count_still_divided() == 0);
}

static void replaced_part(void) {
	char *at = memset(map_at(0, 4 << 20, RW), 7, 4 << 20);
	FOR_EACH_QUESTION CHECK(takes_in_new_mapping(at));
}

static long now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000000000 + t.tv_nsec;
}

enum { wait_seconds = 1000, wait_kinds = 4 };

static void *wait_long(void *argument) {
	long how = (long)argument;
	struct timespec timeout = {wait_seconds};
	if (how == 0) syscall(SYS_nanosleep, &timeout, 0);
	if (how == 1) clock_nanosleep(CLOCK_BOOTTIME, 0, &timeout, 0);
	if (how == 2) poll(0, 0, wait_seconds * 1000);
	if (how == 3) syscall(SYS_futex, &(int){0}, FUTEX_WAIT_PRIVATE, 0, &timeout);
	CHECK(!"a wait has ended");
}

// The test reads the deadlines from the kernel.
static void timed_waits(void) {
	for (long how = 0; how < wait_kinds; how++) CHECK(!pthread_create(&(pthread_t){0}, 0, wait_long, (void *)how));
	FOR_EACH_QUESTION {}
}

static void *read_clock(void *unused) {
	for (;;) now();
}

static void clock_reader(void) {
	CHECK(!pthread_create(&(pthread_t){0}, 0, read_clock, 0));
	FOR_EACH_QUESTION {}
}

// It calls the vDSO's functions at the addresses that it found at its start, and also while it moves.
static void vdso_functions(void) {
	void *vdso = dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD);
	long (*draw)(void *, size_t, unsigned, void *, size_t) = dlsym(vdso, "__vdso_getrandom");
	struct { unsigned size, protection, flags, unused[13]; } asked;
	void *state = 0;
	if (draw) CHECK(!draw(0, 0, 0, &asked, ~0UL) && (state = mmap(0, 4096, asked.protection, asked.flags, -1, 0)) != MAP_FAILED);
	CHECK(!pthread_create(&(pthread_t){0}, 0, read_clock, 0));
	FOR_EACH_QUESTION {
		for (clockid_t clock = CLOCK_REALTIME; clock <= CLOCK_BOOTTIME; clock++) {
			struct timespec before, read, after;
			CHECK(!syscall(SYS_clock_gettime, clock, &before) && !clock_gettime(clock, &read) && !syscall(SYS_clock_gettime, clock, &after));
			CHECK(before.tv_sec <= read.tv_sec && read.tv_sec <= after.tv_sec && !clock_getres(clock, &read) && read.tv_nsec);
		}
		struct timeval day;
		time_t before = time(0);
		CHECK(!gettimeofday(&day, 0) && before <= day.tv_sec && day.tv_sec <= syscall(SYS_time, 0) + 1);
		unsigned processor = -1;
		CHECK(!getcpu(&processor, 0) && processor != -1);
		long random[2] = {0};
		for (int i = 0; draw && i < 2; i++) CHECK(draw(&random[i], 8, 0, state, asked.size) == 8 && random[0] != random[1]);
	}
}

static void takes_vdso_place(void) {
	FOR_EACH_QUESTION if (count == 2) CHECK(mmap((void *)0x6a5a44000000, 1 << 20, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) != MAP_FAILED);
}

static volatile int is_over_vdso;

static void *read_until_asked_twice(void *unused) {
	while (*(volatile long *)&count < 2) now();
}

// It outlasts a tracer's bursts, since those make no system call.
static void linger(int signal, siginfo_t *info, void *context) {
	enum { smallest_vdso = 1 << 13 };
	if (count > 1) return; // One more signal may have been waiting.
	is_over_vdso = ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] - getauxval(AT_SYSINFO_EHDR) < smallest_vdso;
	while (is_over_vdso) usleep(1000);
}

// Its first question puts a thread into a handler that has interrupted the vDSO, and its second lets that out.
static void handler_over_vdso(void) {
	pthread_t reader;
	CHECK(!sigaction(SIGUSR2, &(struct sigaction){.sa_sigaction = linger, .sa_flags = SA_SIGINFO}, 0));
	CHECK(!pthread_create(&reader, 0, read_until_asked_twice, 0));
	FOR_EACH_QUESTION {
		is_over_vdso = 0;
		if (count == 2) CHECK(!pthread_join(reader, 0));
		while (count == 1 && !is_over_vdso) pthread_kill(reader, SIGUSR2), usleep(1000);
	}
}

static void *sleep_for_good(void *unused) {
	for (;;) pause();
}

// So many sleeping threads are searched beside their tracer.
static void handler_among_sleepers(void) {
	pthread_t sleeper;
	for (int i = 0; i < 40; i++) CHECK(!pthread_create(&sleeper, 0, sleep_for_good, 0));
	handler_over_vdso();
}

static sigset_t only(int signal) {
	sigset_t set;
	sigemptyset(&set);
	sigaddset(&set, signal);
	return set;
}

// It sleeps with patterns in its vector registers, which must be there when it wakes. The futex is a count of wakings.
static volatile int wakings;
static void keep_vectors(void) {
	for (int seen = wakings, result; wakings == seen;) {
		long pattern[4] = {gettid(), seen, ~seen, 7}, back[4];
		unsigned control = 0x1f80 | (seen & 3) << 13, control_back, usual = 0x1f80;
		register long no_timeout asm("r10") = 0;
		asm volatile("vmovdqu %[pattern], %%ymm9; ldmxcsr %[control]; syscall; vmovdqu %%ymm9, %[back]; stmxcsr %[control_back]; ldmxcsr %[usual]"
			: "=a"(result), [back] "=m"(back), [control_back] "=m"(control_back)
			: "0"(SYS_futex), "D"(&wakings), "S"(FUTEX_WAIT_PRIVATE), "d"(seen), "r"(no_timeout), [pattern] "m"(pattern), [control] "m"(control), [usual] "m"(usual)
			: "rcx", "r11", "xmm9", "memory");
		CHECK(!memcmp(pattern, back, sizeof back) && control == control_back);
	}
}

// Each sleeper must also learn its processor from this host's kernel, and have its own mask.
static void *sleep_and_check(void *done) {
	for (sigset_t mask = only(SIGRTMIN + gettid() % 8), has; !pthread_sigmask(SIG_SETMASK, &mask, 0); sem_post(done)) {
		keep_vectors();
		int agree = 0;
		for (unsigned tries = 0, processor; tries < 9 && !agree; tries++) agree = !syscall(SYS_getcpu, &processor, 0) && processor == sched_getcpu();
		CHECK(agree);
		CHECK(!pthread_sigmask(SIG_SETMASK, 0, &has) && !memcmp(&has, &mask, 8));
	}
}

static void sleeping_threads(void) {
	enum { sleepers = 12 };
	static sem_t done;
	for (int i = 0; i < sleepers; i++) CHECK(!pthread_create(&(pthread_t){0}, 0, sleep_and_check, &done));
	FOR_EACH_QUESTION {
		wakings++;
		for (long woken = syscall(SYS_futex, &wakings, FUTEX_WAKE_PRIVATE, sleepers); woken > 0; woken--) sem_wait(&done);
	}
}

static volatile int frame_has_tiles;
static void look_at_frame(int signal, siginfo_t *info, void *context) {
	enum { features_at = 472, tile_data = 18 };
	frame_has_tiles = *(uint64_t *)((char *)((ucontext_t *)context)->uc_mcontext.fpregs + features_at) >> tile_data & 1;
}

static void use_tiles(void) {
	static const char shape[64] = {[0] = 1, [16] = 4, [48] = 1};
	asm volatile("ldtilecfg %0; tilezero %%tmm0; tilerelease" : : "m"(shape));
}

static void check_tiles(void) { CHECK(!raise(SIGUSR1) && frame_has_tiles); }

static void tiles(void) {
	enum { request_permission = 0x1023, tile_data = 18 };
	if (syscall(SYS_arch_prctl, request_permission, tile_data)) unsupported();
	CHECK(!sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = look_at_frame, .sa_flags = SA_SIGINFO}, 0));
	struct worker *used = new_worker(), *unused = new_worker();
	run(used, use_tiles);
	FOR_EACH_QUESTION {
		run(used, check_tiles);
		if (count == 3) run(unused, use_tiles);
	}
}

static volatile long ticks;
static void count_tick(int signal) { ticks++; }

// The timer is so quick that it fires in every freeze, and must go on afterwards.
static void quick_alarm(void) {
	CHECK(!sigaction(SIGALRM, &(struct sigaction){.sa_handler = count_tick, .sa_flags = SA_RESTART}, 0));
	CHECK(!setitimer(ITIMER_REAL, &(struct itimerval){{0, 1500}, {0, 1500}}, 0));
	FOR_EACH_QUESTION for (long before = ticks; ticks < before + 2;) pause();
}

static void slow_alarm(void) {
	struct itimerval left;
	long earliest = now() + 1000 * 1000000000L;
	alarm(1000);
	FOR_EACH_QUESTION {
		CHECK(!getitimer(ITIMER_REAL, &left));
		long end = now() + left.it_value.tv_sec * 1000000000 + (left.it_value.tv_usec + 1) * 1000;
		CHECK(end >= earliest && left.it_value.tv_sec < 1000);
	}
}

static void signal_file(void) {
	struct signalfd_siginfo info;
	sigset_t set = only(SIGUSR2);
	int fd = signalfd(-1, &set, SFD_NONBLOCK);
	CHECK(!sigprocmask(SIG_BLOCK, &set, 0));
	for (;;) {
		CHECK(!sigqueue(getpid(), SIGUSR2, (union sigval){count}));
		await_question();
		CHECK(read(fd, &info, sizeof info) == sizeof info && info.ssi_signo == SIGUSR2 && info.ssi_int == count - 1);
	}
}

static void socket_pairs(void) {
	int stream[2], datagrams[2], shut[2];
	char text[16];
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, stream) && !socketpair(AF_UNIX, SOCK_DGRAM, 0, datagrams));
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, shut) && write(shut[0], "end", 3) == 3 && !shutdown(shut[0], SHUT_WR));
	for (;;) {
		CHECK(write(stream[0], "a", 1) == 1 && write(stream[0], "bcd", 3) == 3 && write(stream[1], "e", 1) == 1 && write(datagrams[1], "fg", 2) == 2);
		await_question();
		CHECK(read(stream[1], text, 16) == 4 && read(stream[0], text + 4, 12) == 1 && read(datagrams[0], text + 5, 11) == 2 && !memcmp(text, "abcdefg", 7));
		CHECK(read(stream[1], text, 1) < 0 && recv(shut[1], text, 16, MSG_PEEK) == 3 && send(shut[0], "x", 1, MSG_NOSIGNAL) < 0);
	}
}

static void kernels_files(void) {
	char text[4096];
	int uptime = open("/proc/uptime", O_RDONLY), online = open("/sys/devices/system/cpu/online", O_RDONLY);
	FOR_EACH_QUESTION CHECK(pread(uptime, text, sizeof text, 0) > 0 && pread(online, text, sizeof text, 0) > 0);
}

// The comparison of all kernel state would refuse a standby that lacked the advice.
static void advised_file(void) {
	CHECK(!posix_fadvise(new_file("/mnt/data", page), 0, 0, POSIX_FADV_RANDOM));
	FOR_EACH_QUESTION {}
}

static void own_directory(void) {
	CHECK(!mkdir("/mnt/directory", 0700) && !chdir("/mnt/directory"));
	FOR_EACH_QUESTION CHECK(!access("../directory", F_OK));
}

static void blocked_signals(void) {
	sigset_t all;
	CHECK(!sigfillset(&all) && !sigprocmask(SIG_BLOCK, &all, 0));
	FOR_EACH_QUESTION {}
}

static void robust_mutex(void) {
	pthread_mutex_t *mutex = mmap(0, page, RW, MAP_SHARED, new_file("/mnt/mutex", page), 0);
	pthread_mutexattr_t kind;
	CHECK(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST));
	CHECK(!pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED) && !pthread_mutex_init(mutex, &kind) && !pthread_mutex_lock(mutex));
	FOR_EACH_QUESTION {}
}

static void half_read_line(void) {
	CHECK(read(open("/proc/meminfo", O_RDONLY), (char[5]){0}, 5) == 5);
	FOR_EACH_QUESTION {}
}

static long anonymous_kibibytes(const char *key) {
	char text[4096] = {0};
	int fd = open("/proc/self/smaps_rollup", O_RDONLY);
	CHECK(read(fd, text, sizeof text - 1) > 0 && !close(fd));
	return atol(strstr(text, key) + strlen(key));
}

// A few pages of a large area must not become huge ones, and a full block must stay one.
static void huge_pages(void) {
	enum { huge = 2 << 20, blocks = 32 };
	char *area = (char *)(((long)mmap(0, (blocks + 1) * huge, RW, anonymous, -1, 0) + huge - 1) & -huge);
	for (int i = 1; i < blocks; i++) area[i * huge] = 1;
	if (madvise(area, blocks * huge, MADV_HUGEPAGE)) unsupported();
	for (int i = 1; i < blocks; i++) CHECK(!madvise(area + i * huge + page, huge - page, MADV_DONTNEED));
	memset(area, 1, huge);
	if (!anonymous_kibibytes("AnonHugePages:")) unsupported();
	// The kernel may fill some blocks by itself, but not so many so soon.
	FOR_EACH_QUESTION CHECK(anonymous_kibibytes("AnonHugePages:") >= 2048 && anonymous_kibibytes("Anonymous:") < blocks * 2048 * 3 / 4 && !prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0));
}

static char *heap;
static long heap_size;

// It writes to 60,000 pages a second, as redis does for 20,000 values.
static void *write_at_random(void *unused) {
	for (long due = now(), seed = 1;; usleep(200))
		for (; due < now(); due += 1000000000 / 60000) heap[(uint64_t)(seed = seed * 6364136223846793005 + 1) / 65536 % heap_size]++;
}

static void busy_heap(long mebibytes) {
	heap = mmap(0, heap_size = mebibytes << 20, RW, anonymous, -1, 0);
	memset(heap, 1, heap_size);
	CHECK(!pthread_create(&(pthread_t){0}, 0, write_at_random, 0));
	FOR_EACH_QUESTION {}
}

// Each question ends its transfers, and begins more.
static void blocked_transfers(void) {
	for (;;) {
		begin_transfers(common_transfers);
		await_question();
		const char *cut = end_transfers(common_transfers);
		if (cut) fail(__LINE__, cut);
	}
}

static void *park(void *unused) {
	for (;;) syscall(SYS_futex, &(int){0}, FUTEX_WAIT_PRIVATE, 0, 0);
}

static void idle_threads(long threads) {
	while (threads--) CHECK(!pthread_create(&(pthread_t){0}, 0, park, 0));
	FOR_EACH_QUESTION {}
}

int main(int argc, char **argv) {
	listener = socket(AF_INET6, SOCK_STREAM, 0);
	CHECK(!bind(listener, (void *)&(struct sockaddr_in6){AF_INET6, htons(7000)}, sizeof(struct sockaddr_in6)));
	for (char *c = argv[1]; *c; c++) *c = *c == '-' ? '_' : *c;
#define KIND(f) if (!strcmp(argv[1], #f)) f()
	KIND(thread_ids);
	KIND(half_read_line);
	KIND(dropped_privileges);
	KIND(limits);
	KIND(priorities);
	KIND(replaced_streams);
	KIND(protection_keys);
	KIND(memory_barriers);
	KIND(oom_score);
	KIND(mapped_files);
	KIND(mapped_locks);
	KIND(late_locks);
	KIND(dropped_pages);
	KIND(dropped_copies);
	KIND(filled_hole);
	KIND(deleted_files);
	KIND(own_memory);
	KIND(locked_memory);
	KIND(all_locked);
	KIND(divided_area);
	KIND(new_divided_areas);
	KIND(replaced_part);
	KIND(timed_waits);
	KIND(blocked_transfers);
	KIND(clock_reader);
	KIND(handler_over_vdso);
	KIND(handler_among_sleepers);
	KIND(vdso_functions);
	KIND(takes_vdso_place);
	KIND(sleeping_threads);
	KIND(tiles);
	KIND(own_directory);
	KIND(own_login);
	KIND(quick_alarm);
	KIND(slow_alarm);
	KIND(signal_file);
	KIND(socket_pairs);
	KIND(kernels_files);
	KIND(advised_file);
	KIND(blocked_signals);
	KIND(robust_mutex);
	KIND(huge_pages);
	if (!strcmp(argv[1], "busy_heap")) busy_heap(atol(argv[2]));
	if (!strcmp(argv[1], "idle_threads")) idle_threads(atol(argv[2]));
	abort();
}
