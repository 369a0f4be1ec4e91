// A server whose threads each do one thing without pause, and check it as they go. The arguments name those things.
// On port 7 it answers each line with the next number, or with what has gone wrong. Port 8 echoes.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE, ANONYMOUS = MAP_PRIVATE | MAP_ANONYMOUS, MS = 1000000 };

static char fault[300];
static pid_t server;
static atomic_long count;
static __thread const char *activity = "server";
static __thread atomic_long *progress;

#define fail(format, ...) do { \
	if (!fault[0]) snprintf(fault, sizeof fault, "%s, line %d: " format " (errno %d)", activity, __LINE__, ##__VA_ARGS__, errno); \
	if (getpid() != server) symlink(fault, "/data/fault"); \
	for (;;) pause(); \
} while (0)
#define need(condition) do { if (!(condition)) fail("%s", #condition); } while (0)

static long now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000000000L + t.tv_nsec;
}

// step notes that the activity goes on, and rests.
static int step(int microseconds) {
	++*progress;
	if (microseconds) usleep(microseconds);
	return 1;
}

static void detach(void *f, long argument) {
	pthread_t t;
	need(!pthread_create(&t, 0, f, (void *)argument));
	pthread_detach(t);
}

static int listener(int port) {
	int fd = socket(AF_INET6, SOCK_STREAM, 0);
	setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, 4);
	need(!bind(fd, (void *)&(struct sockaddr_in6){AF_INET6, htons(port)}, sizeof(struct sockaddr_in6)) && !listen(fd, 128));
	return fd;
}

static void write_all(int fd, const void *data, long size) {
	for (long n; size > 0; data += n, size -= n) need((n = write(fd, data, size)) > 0);
}

static void read_all(int fd, void *data, long size) {
	for (long n; size > 0; data += n, size -= n) need((n = read(fd, data, size)) > 0);
}

static void mark(char *page, long value) { *(long *)page = *(long *)(page + PAGE - 8) = value; }
static int marked(char *page, long value) { return *(volatile long *)page == value && *(volatile long *)(page + PAGE - 8) == value; }

// Anonymous areas that come, go, move, are dropped and change their protection.
static void memory(void) {
	enum { AREAS = 24, MOST = 256 };
	static struct { char *at; int pages; long values[MOST]; } areas[AREAS];
	while (step(300)) {
		typeof(&areas[0]) a = &areas[random() % AREAS];
		if (!a->at) {
			a->pages = 1 + random() % MOST;
			need((a->at = mmap(0, a->pages * PAGE, RW, ANONYMOUS, -1, 0)) != MAP_FAILED);
			memset(a->values, 0, sizeof a->values);
		}
		for (int p = 0; p < a->pages; p++) need(marked(a->at + p * PAGE, a->values[p]));
		int first = random() % a->pages, n = 1 + random() % (a->pages - first), pages = 1 + random() % MOST;
		char *from = a->at + first * PAGE;
		switch (random() % 16) {
		case 0: need(!munmap(a->at, a->pages * PAGE)); a->at = 0; break;
		case 1:
			need((a->at = mremap(a->at, a->pages * PAGE, pages * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
			memset(a->values + pages, 0, (MOST - pages) * 8);
			a->pages = pages;
			break;
		case 2: need(!madvise(from, n * PAGE, MADV_DONTNEED)); memset(a->values + first, 0, n * 8); break;
		case 3: need(!mprotect(from, n * PAGE, PROT_NONE)); usleep(1000); need(!mprotect(from, n * PAGE, RW)); break;
		case 4: need(!madvise(from, n * PAGE, MADV_FREE)); for (int p = first; p < first + n; p++) mark(a->at + p * PAGE, a->values[p] = random()); break;
		default: for (int p = first; p < first + n && p < first + 8; p++) mark(a->at + p * PAGE, a->values[p] = random());
		}
	}
}

// Stretches that have page tables of their own are emptied in several ways, as a collector does, and then left alone for a while.
static void large_areas(void) {
	enum { STRETCH = 2 << 20, STRETCHES = 12 };
	char *all = (char *)((long)mmap(0, (STRETCHES + 1) * STRETCH, RW, ANONYMOUS, -1, 0) + STRETCH - 1 & -STRETCH);
	long values[STRETCHES] = {};
	for (long n = 0; step(10000); n++) {
		int s = n % STRETCHES, huge = s % 3 == 0;
		char *at = all + s * STRETCH;
		for (int p = 0; p < STRETCH; p += 16 * PAGE) need(marked(at + p, values[s]));
		if (values[s]) need(random() % 2 ? !madvise(at, STRETCH, MADV_DONTNEED) : mmap(at, STRETCH, RW, ANONYMOUS | MAP_FIXED, -1, 0) == at);
		if (huge) madvise(at, STRETCH, MADV_HUGEPAGE);
		values[s] = values[s] ? 0 : random();
		for (int p = 0; values[s] && p < STRETCH; p += 16 * PAGE) mark(at + p, values[s]);
	}
}

// Each area is divided by its protection for a second, and is then one again, which mremap demands.
static void divided_area(void) {
	static char *areas[400];
	for (int n = 0; step(2000); n = (n + 1) % 400) {
		char *at = areas[n];
		if (at) {
			need(!mprotect(at, 12 * PAGE, RW) && (at = mremap(at, 12 * PAGE, 13 * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED && at[5 * PAGE] == 1);
			munmap(at, 13 * PAGE);
		}
		areas[n] = at = memset(mmap(0, 12 * PAGE, RW, ANONYMOUS, -1, 0), 1, 12 * PAGE);
		need(!mprotect(at + 4 * PAGE, 4 * PAGE, random() % 2 ? PROT_NONE : PROT_READ));
	}
}

static void heap(void) {
	static struct { char *at; int size; char fill; } blocks[400];
	while (step(200)) {
		typeof(&blocks[0]) b = &blocks[random() % 400];
		for (int i = 0; i < b->size; i += 512) need(b->at[i] == b->fill);
		int size = 1 + random() % (random() % 30 ? 20000 : 600000);
		need(b->at = realloc(b->at, size));
		memset(b->at, b->fill = random(), b->size = size);
	}
}

// A shared mapping that grows and shrinks with its file, as a database's does.
static void growing_file(void) {
	int fd = open("/data/growing", O_RDWR | O_CREAT, 0600);
	long pages = 1, values[600] = {}, word;
	need(!ftruncate(fd, PAGE));
	char *at = mmap(0, PAGE, RW, MAP_SHARED, fd, 0);
	while (step(3000)) {
		long next = pages < 600 ? pages + 1 : 1, p = random() % next;
		need(!ftruncate(fd, next * PAGE));
		need((at = mremap(at, pages * PAGE, next * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
		memset(values + next, 0, (600 - next) * 8);
		pages = next;
		need(marked(at + p * PAGE, values[p]));
		mark(at + p * PAGE, values[p] = random());
		p = random() % pages;
		need(pread(fd, &word, 8, p * PAGE) == 8 && word == values[p]);
	}
}

// A file is replaced by one of the same name and size, and mapped at the same address, shared and private.
static void replaced_file(void) {
	char *shared = mmap(0, 8 * PAGE, PROT_NONE, ANONYMOUS, -1, 0), *private = shared + 4 * PAGE, page[PAGE] = {};
	for (long n = 1; step(0); n++) {
		need(mmap(shared, 8 * PAGE, PROT_NONE, ANONYMOUS | MAP_FIXED, -1, 0) == shared);
		unlink("/data/replaced");
		int fd = open("/data/replaced", O_RDWR | O_CREAT | O_EXCL, 0600);
		mark(page, n);
		for (int p = 0; p < 3; p++) write_all(fd, page, PAGE);
		need(mmap(shared, 3 * PAGE, RW, MAP_SHARED | MAP_FIXED, fd, 0) == shared && mmap(private, 3 * PAGE, RW, MAP_PRIVATE | MAP_FIXED, fd, 0) == private);
		close(fd);
		mark(private, -n);
		usleep(random() % 60000);
		need(marked(shared, n) && marked(private, -n) && marked(private + PAGE, n));
		mark(shared + 2 * PAGE, n + 7);
		need((fd = open("/data/replaced", O_RDONLY)) >= 0 && pread(fd, page, PAGE, 2 * PAGE) == PAGE && marked(page, n + 7));
		close(fd);
	}
}

// A file stays mapped, shared and private, while its name changes to and fro and holes are punched in it.
static void keep_mapped(const char *name, const char *other) {
	enum { PAGES = 3 };
	int fd = open(name, O_RDWR | O_CREAT, 0600);
	long values[PAGES] = {}, own = 0, word;
	need(!ftruncate(fd, (PAGES + 1) * PAGE));
	char *shared = mmap(0, PAGES * PAGE, RW, MAP_SHARED, fd, 0), *private = mmap(0, PAGE, RW, MAP_PRIVATE, fd, PAGES * PAGE);
	mark(private, own = random());
	while (step(3000)) {
		int p = random() % PAGES;
		need(marked(shared + p * PAGE, values[p]) && marked(private, own));
		mark(shared + p * PAGE, values[p] = random());
		need(pread(fd, &word, 8, p * PAGE) == 8 && word == values[p]);
		if (random() % 10) continue;
		need(!fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, p * PAGE, PAGE));
		values[p] = 0;
		need(!rename(name, other));
		usleep(random() % 3000);
		need(!rename(other, name));
	}
}

static void renamed_file(void) { keep_mapped("/data/table", "/data/table.aside"); }
static void tmpfs_file(void) { keep_mapped("/dev/shm/table", "/dev/shm/table.aside"); }

// Reads that the disk makes straight into memory, which are checked much later.
static void direct_reads(void) {
	enum { BLOCK = 1 << 20, BLOCKS = 8, SLOTS = 32 };
	char *room = mmap(0, SLOTS * BLOCK, RW, ANONYMOUS, -1, 0);
	long holds[SLOTS] = {};
	int fd = open("/data/direct", O_RDWR | O_CREAT | O_DIRECT, 0600);
	for (int b = 1; b <= BLOCKS; b++) write_all(fd, memset(room, b, BLOCK), BLOCK);
	holds[0] = BLOCKS;
	for (long n = 0; step(n % 8 ? 0 : 60000); n++) {
		char *slot = room + n % SLOTS * BLOCK;
		for (int i = 0; i < BLOCK; i += PAGE) need(slot[i] == holds[n % SLOTS]);
		holds[n % SLOTS] = 1 + random() % BLOCKS;
		need(pread(fd, slot, BLOCK, (holds[n % SLOTS] - 1) * BLOCK) == BLOCK);
	}
}

// A log that is written at its offset, locked and rotated, while descriptors change their numbers.
static void files(void) {
	for (long n = 0; step(0);) {
		int fd = open("/data/log", O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600), reader = open("/data/log", O_RDONLY), copy = fcntl(fd, F_DUPFD, 20 + random() % 300);
		need(fd >= 0 && !flock(fd, LOCK_EX));
		for (long lines = 1 + random() % 60, i = 0, word; i < lines; i++, n++) {
			write_all(i % 2 ? fd : copy, &n, 8);
			if (i == lines / 2) need(!rename("/data/log", "/data/log.old"));
			step(1000);
			need(read(reader, &word, 8) == 8 && word == n && lseek(fd, 0, SEEK_END) == 8 * (i + 1));
			need(flock(reader, LOCK_SH | LOCK_NB) && fcntl(fd, F_GETFD) && !fcntl(copy, F_GETFD));
		}
		close(fd), close(reader), close(copy);
	}
}

static pthread_mutex_t tally_lock;
static long tally;
static void *worker(void *name) {
	static __thread long own;
	char text[16], seen[16];
	own = (long)name;
	snprintf(text, 16, "w%ld", own);
	prctl(PR_SET_NAME, text);
	pid_t id = gettid();
	need(!pthread_mutex_lock(&tally_lock));
	long before = tally;
	usleep(random() % 3000);
	tally = before + 1;
	need(!pthread_mutex_unlock(&tally_lock));
	prctl(PR_GET_NAME, seen);
	need(!strcmp(text, seen) && id == gettid());
	return (void *)own;
}

// Short-lived threads that contend for a robust mutex with priority inheritance.
static void threads(void) {
	pthread_mutexattr_t kind;
	pthread_mutexattr_init(&kind);
	pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
	pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
	pthread_mutex_init(&tally_lock, &kind);
	for (long n = 0; step(0);) {
		pthread_t all[8];
		void *result;
		for (long i = 0; i < 8; i++) need(!pthread_create(&all[i], 0, worker, (void *)(n + i)));
		for (long i = 0; i < 8; i++) need(!pthread_join(all[i], &result) && (long)result == n + i);
		need(tally == (n += 8));
	}
}

static void *nap(void *) { return usleep(random() % 20000), NULL; }

// A thread's stack becomes fresh memory as soon as the thread has ended. That must read as zeros, whatever the kernel wrote for the thread.
static void *reuse_a_stack(void *) {
	enum { SIZE = 32 * PAGE };
	activity = "stacks";
	for (char *at = mmap(0, SIZE, RW, ANONYMOUS, -1, 0);;) {
		pthread_t t;
		pthread_attr_t stack;
		need(mmap(at, SIZE, RW, ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0) == at);
		pthread_attr_init(&stack), pthread_attr_setstack(&stack, at, SIZE);
		need(!pthread_create(&t, &stack, nap, 0) && !pthread_join(t, 0));
		need(mmap(at, SIZE, RW, ANONYMOUS | MAP_FIXED, -1, 0) == at);
		usleep(150000);
		for (int i = SIZE - PAGE; i < SIZE; i++) if (at[i]) fail("fresh memory has %#x at %d", at[i], i);
	}
}

static void stacks(void) {
	for (int i = 0; i < 150; i++) detach(reuse_a_stack, 0);
	while (step(20000));
}

// The C library reads a thread's processor from its rseq area, which must agree with the kernel.
static void *know_the_processor(long rest) {
	activity = "processors";
	for (unsigned real, wrong;;) {
		usleep(rest);
		for (wrong = 0; wrong < 5; wrong++)
			if (syscall(SYS_getcpu, &real, 0, 0), real == sched_getcpu()) break;
		need(wrong < 5);
	}
}

static void processors(void) {
	for (int i = 0; i < 40; i++) detach(know_the_processor, i % 2 ? 5000 : 300000);
	while (step(20000));
}

static atomic_long heard;
static void hear(int, siginfo_t *info, void *) {
	if (info->si_value.sival_int != heard++) fail("signal %d came as number %ld", info->si_value.sival_int, heard - 1);
}
static void *listen_for_signals(void *) {
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGRTMIN + 1);
	sigaltstack(&(stack_t){malloc(1 << 17), 0, 1 << 17}, 0);
	for (;;) {
		pthread_sigmask(SIG_BLOCK, &set, 0);
		usleep(random() % 2000);
		pthread_sigmask(SIG_UNBLOCK, &set, 0);
		usleep(random() % 500);
	}
}

// Numbered signals, which wait while they are blocked.
static void signals(void) {
	pthread_t to;
	sigaction(SIGRTMIN + 1, &(struct sigaction){.sa_sigaction = hear, .sa_flags = SA_SIGINFO | SA_ONSTACK}, 0);
	pthread_create(&to, 0, listen_for_signals, 0);
	for (int n = 0; step(100);) {
		for (int i = 0; i < 20; i++) need(!pthread_sigqueue(to, SIGRTMIN + 1, (union sigval){n++}));
		while (heard < n - 20) usleep(200);
	}
}

// A wait is late if the heart has beaten for a second since its deadline, which neither a freeze nor a busy machine explains.
static struct { atomic_long deadline, beats; } waits[5];
static void *wait_in_one_way(long way) {
	activity = (char *[]){"nanosleep", "poll", "futex", "select", "epoll_wait"}[way];
	int set = epoll_create1(0), word = 0;
	for (;;) {
		struct timespec time = {4};
		long deadline = now() + 4000L * MS, result;
		waits[way].beats = 0, waits[way].deadline = deadline;
		switch (way) {
		case 0: result = nanosleep(&time, 0); break;
		case 1: result = poll(0, 0, 4000); break;
		case 2: result = syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &time) && errno != ETIMEDOUT; break;
		case 3: result = select(0, 0, 0, 0, &(struct timeval){4}); break;
		case 4: result = epoll_wait(set, &(struct epoll_event){}, 1, 4000); break;
		}
		if (way == 4 && result < 0 && errno == EINTR) continue; // The manual allows that.
		need(!result && now() >= deadline);
	}
}

static void timed_waits(void) {
	for (long way = 0; way < 5; way++) waits[way].deadline = INT64_MAX, detach(wait_in_one_way, way);
	while (step(20000))
		for (int way = 0; way < 5; way++)
			if (now() > waits[way].deadline && ++waits[way].beats > 50)
				fail("a wait of 4 s in %s is still not over %ld ms after its deadline", (char *[]){"nanosleep", "poll", "futex", "select", "epoll_wait"}[way], (now() - waits[way].deadline) / MS);
}

// The ticks of a timer add up to the time that has passed, give or take a few for each move.
static void timerfd(void) {
	int fd = timerfd_create(CLOCK_MONOTONIC, 0);
	for (long last = 0; step(0);) {
		long began = now(), ticks = 0, more;
		need(!timerfd_settime(fd, 0, &(struct itimerspec){{0, 10 * MS}, {0, 10 * MS}}, 0));
		long started = now();
		while (ticks < 100) {
			step(random() % 30000);
			long before = now();
			need(before >= last && read(fd, &more, 8) == 8);
			ticks += more, last = now();
			if (ticks > (last - began) / (10 * MS) + 1 || ticks < (before - started) / (10 * MS) - 5) fail("%ld ticks in %ld ms", ticks, (last - began) / MS);
		}
	}
}

static void *read_the_clock(void *) {
	activity = "clock";
	setpriority(PRIO_PROCESS, 0, 19);
	for (long last = 0, time;; last = time)
		if ((time = now()) < last) fail("the monotonic clock went back by %ld us", (last - time) / 1000);
}

// Threads that are nearly always inside the vDSO.
static void clocks(void) {
	for (int i = 0; i < 16; i++) detach(read_the_clock, 0);
	while (step(20000));
}

static atomic_long rung;
static void ring(int) { rung++; }

// Each timer that signals fires once, and not early.
static void alarms(void) {
	timer_t timer;
	sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring, .sa_flags = SA_RESTART}, 0);
	need(!timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGALRM}, &timer));
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGALRM), pthread_sigmask(SIG_UNBLOCK, &set, 0);
	for (long n = 0; step(0); n++) {
		long began = now(), wait = 1 + random() % 20000;
		need(rung == n);
		need(n % 2 ? !setitimer(ITIMER_REAL, &(struct itimerval){{}, {0, wait}}, 0) : !timer_settime(timer, 0, &(struct itimerspec){{}, {0, wait * 1000}}, 0));
		while (rung == n) usleep(1000);
		need(now() - began >= (wait - 2000) * 1000);
	}
}

static int ends[2], event;
static void *feed(void *) {
	for (long n = 0;; n++) {
		write_all(ends[1], &n, 8);
		eventfd_write(event, 1);
		if (n % 10 == 0) usleep(500);
	}
}

// A pipe that is watched for edges, and an eventfd that is watched for one shot at a time.
static void events(void) {
	int set = epoll_create1(0);
	need(!pipe(ends) && !fcntl(ends[0], F_SETFL, O_NONBLOCK));
	event = eventfd(0, EFD_NONBLOCK);
	struct epoll_event shot = {EPOLLIN | EPOLLONESHOT, {.u64 = 1}}, got;
	epoll_ctl(set, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN | EPOLLET});
	epoll_ctl(set, EPOLL_CTL_ADD, event, &shot);
	detach(feed, 0);
	for (long next = 0, counted = 0, word; step(300);) {
		need(epoll_wait(set, &got, 1, -1) == 1);
		if (got.data.u64) {
			need(read(event, &word, 8) == 8 && !epoll_ctl(set, EPOLL_CTL_MOD, event, &shot));
			counted += word;
		}
		while (read(ends[0], &word, 8) == 8) need(word == next++);
		need(counted <= next);
	}
}

// Messages wait for long in socket pairs: plain ones, and now and then one with a descriptor or with its sender's credentials.
static void pairs(void) {
	int stream[2], packets[2];
	need(!socketpair(AF_UNIX, SOCK_STREAM, 0, stream) && !socketpair(AF_UNIX, SOCK_SEQPACKET, 0, packets));
	for (long n = 0, got; step(0); n++) {
		int *pair = n % 2 ? stream : packets, extra = random() % 4, passed = eventfd(n + 1, 0);
		struct { struct cmsghdr head; union { int fd; struct ucred sender; }; } control = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, {passed}};
		struct msghdr message = {.msg_iov = &(struct iovec){&n, 8}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = extra ? 0 : CMSG_SPACE(4)};
		need(!setsockopt(pair[1], SOL_SOCKET, SO_PASSCRED, &(int){extra == 1}, 4) && sendmsg(pair[0], &message, 0) == 8);
		close(passed);
		usleep(30000);
		memset(&control, 0, sizeof control);
		message.msg_iov->iov_base = &got, message.msg_controllen = sizeof control;
		need(recvmsg(pair[1], &message, MSG_DONTWAIT) == 8 && got == n);
		if (extra == 0) need(control.head.cmsg_type == SCM_RIGHTS && read(control.fd, &got, 8) == 8 && got == n + 1 && !close(control.fd));
		if (extra == 1) need(control.head.cmsg_type == SCM_CREDENTIALS && control.sender.pid == getpid());
	}
}

static void *echo(long fd) {
	char data[16384];
	for (long n; (n = read(fd, data, sizeof data)); write_all(fd, data, n)) need(n > 0);
	close(fd);
	return 0;
}

static int dial(const char *address) {
	struct sockaddr_in6 to = {AF_INET6, htons(8)};
	int fd = socket(AF_INET6, SOCK_STREAM, 0);
	inet_pton(AF_INET6, address, &to.sin6_addr);
	need(!connect(fd, (void *)&to, sizeof to));
	setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, 4);
	return fd;
}

static void exchange(int fd) {
	long sent[512], got[512], size = 8 * (1 + random() % 512);
	for (int i = 0; i < 512; i++) sent[i] = random();
	write_all(fd, sent, size);
	read_all(fd, got, size);
	need(!memcmp(sent, got, size));
}

static void loopback(void) {
	for (int fd = dial("::1"); step(200);) exchange(fd);
}

// A message waits at the process's own listener, in a connection of which neither end has a descriptor.
static void unaccepted(void) {
	int own = listener(9);
	struct sockaddr_in6 to = {AF_INET6, htons(9), 0, IN6ADDR_LOOPBACK_INIT};
	need(!fcntl(own, F_SETFL, O_NONBLOCK));
	for (long n = 0, got; step(random() % 300000); n++) {
		int fd = socket(AF_INET6, SOCK_STREAM, 0);
		need(!connect(fd, (void *)&to, sizeof to) && write(fd, &n, 8) == 8 && !close(fd));
		usleep(100000);
		need((fd = accept(own, 0, 0)) >= 0 && read(fd, &got, 8) == 8 && got == n && !close(fd));
	}
}

// Short connections to another task, each of which is opened by a call that blocks, and closed in halves.
static void dialing(void) {
	while (step(3000)) {
		int fd = dial(getenv("PEER"));
		exchange(fd);
		need(!shutdown(fd, SHUT_WR) && read(fd, &(char){0}, 1) == 0);
		close(fd);
	}
}

// Settings that change all the time, so that those of the last round are stale.
static void settings(void) {
	int fd = socket(AF_INET6, SOCK_STREAM, 0), got;
	need(!mkdir("/data/a", 0700) && !mkdir("/data/b", 0700));
	while (step(0)) {
		int n = 1 + random() % 100;
		struct sigaction action = {.sa_handler = n % 2 ? SIG_IGN : ring};
		struct rlimit limit;
		char *directory = n % 2 ? "/data/a" : "/data/b", path[20];
		getrlimit(RLIMIT_STACK, &limit);
		limit.rlim_cur = (8 << 20) + n * PAGE;
		need(!chdir(directory) && !sigaction(SIGUSR2, &action, 0) && !setrlimit(RLIMIT_STACK, &limit) && !prctl(PR_SET_TIMERSLACK, n * 100));
		need(!setsockopt(fd, IPPROTO_TCP, TCP_KEEPIDLE, &n, 4) && !fcntl(fd, F_SETFL, n % 2 * O_NONBLOCK));
		umask(n);
		usleep(random() % 5000);
		need(umask(0) == n && !strcmp(getcwd(path, 20), directory) && prctl(PR_GET_TIMERSLACK) == n * 100);
		need(!sigaction(SIGUSR2, 0, &action) && (action.sa_handler == SIG_IGN) == n % 2);
		need(!getrlimit(RLIMIT_STACK, &limit) && limit.rlim_cur == (8 << 20) + n * PAGE);
		need(!getsockopt(fd, IPPROTO_TCP, TCP_KEEPIDLE, &got, &(socklen_t){4}) && got == n && !!(fcntl(fd, F_GETFL) & O_NONBLOCK) == n % 2);
	}
}

// Numbers that stay in registers, and change with each turn of a loop.
static void registers(void) {
	typedef long wide __attribute__((vector_size(64)));
	while (step(5000)) {
		wide sum = {}, each = {1, 2, 3, 4, 5, 6, 7, 8};
		long double old = 0;
		for (int i = 0; i < 500000; i++) {
			sum += each, old += 1;
			asm volatile("" : "+t"(old));
			each ^= sum & 0;
		}
		need(sum[0] == 500000 && sum[7] == 4000000 && old == 500000);
	}
}

// A helper that runs now and then, and so comes and goes between rounds.
static void children(void) {
	for (int n = 0; step(random() % 100000); n++) {
		int status, child = fork();
		if (!child) usleep(2000), _exit(n % 100);
		need(waitpid(child, &status, 0) == child && WIFEXITED(status) && WEXITSTATUS(status) == n % 100);
	}
}

static void output(void) {
	for (long n = 0; step(2000); n++) need(dprintf(1, "line %ld\n", n) > 0);
}

#include "kinds.c"
#include "family.c"
#include "transfers.c"

static struct { const char *name; void (*run)(void); atomic_long progress; } activities[] = {
	{"memory", memory}, {"heap", heap}, {"growing-file", growing_file}, {"replaced-file", replaced_file}, {"direct-reads", direct_reads},
	{"files", files}, {"threads", threads}, {"signals", signals}, {"timed-waits", timed_waits}, {"timerfd", timerfd}, {"alarms", alarms},
	{"events", events}, {"loopback", loopback}, {"dialing", dialing}, {"settings", settings}, {"registers", registers},
	{"children", children}, {"output", output}, {"renamed-file", renamed_file}, {"tmpfs-file", tmpfs_file},
	{"large-areas", large_areas}, {"divided-area", divided_area}, {"clock", clocks}, {"pairs", pairs}, {"unaccepted", unaccepted}, {"stacks", stacks}, {"processors", processors},
	FAMILY_ACTIVITIES, KIND_ACTIVITIES, TRANSFER_ACTIVITIES,
};
enum { ACTIVITIES = sizeof activities / sizeof *activities };

static void *run(long i) {
	activity = activities[i].name, progress = &activities[i].progress;
	activities[i].run();
}

// The line "?" also waits for each activity to take a step.
static void *answer(long fd) {
	char line[2], text[320];
	setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, 4);
	for (long n; (n = read(fd, line, 1));) {
		need(n == 1);
		read_all(fd, line + 1, 1);
		for (int i = 0; line[0] == '?' && i < ACTIVITIES; i++) {
			long before = activities[i].progress, tries = 0;
			while (before && activities[i].progress == before && !fault[0]) {
				if (++tries == 1000) sprintf(fault, "%s is stuck", activities[i].name);
				usleep(10000);
			}
		}
		readlink("/data/fault", fault, sizeof fault - 1); // which another process has left
		write_all(fd, text, fault[0] ? sprintf(text, "%s\n", fault) : sprintf(text, "%ld\n", ++count));
	}
	close(fd);
	return 0;
}

static void *accept_echoes(long fd) {
	for (long caller;; detach(echo, caller)) need((caller = accept(fd, 0, 0)) >= 0);
}

int main(int argc, char **argv) {
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGALRM), sigprocmask(SIG_BLOCK, &set, 0);
	signal(SIGPIPE, SIG_IGN);
	srandom(now());
	server = getpid();
	if (chdir("/data")) return 1;
	detach(accept_echoes, listener(8));
	for (int a = 1; a < argc; a++)
		for (int i = 0; i < ACTIVITIES; i++)
			if (!strcmp(argv[a], activities[i].name)) detach(run, i);
	for (long fd = listener(7), caller;; detach(answer, caller)) need((caller = accept(fd, 0, 0)) >= 0);
}
