// The activities of busy.c that each keep one kind of descriptor or timer in use.
#include <linux/aio_abi.h>
#include <sys/inotify.h>
#include <sys/signalfd.h>
#include <termios.h>

// datagrams leaves some unread at a socket, from two senders and of any size.
static void datagrams(void) {
	struct sockaddr_in6 names[3] = {}, from;
	int sockets[3];
	for (int i = 0; i < 3; i++) {
		names[i] = (struct sockaddr_in6){AF_INET6, .sin6_addr = in6addr_loopback}, sockets[i] = socket(AF_INET6, SOCK_DGRAM, 0);
		need(!bind(sockets[i], (void *)&names[i], sizeof from) && !getsockname(sockets[i], (void *)&names[i], &(socklen_t){sizeof from}));
	}
	for (char sent[3000], got[3000]; step(random() % 100000);) {
		int count = random() % 6, sizes[6];
		memset(sent, random(), sizeof sent);
		for (int n = 0; n < count; n++) sizes[n] = random() % 5 ? random() % 3000 : 0, sendto(sockets[1 + n % 2], sent, sizes[n], 0, (void *)names, sizeof from);
		usleep(random() % 100000);
		for (int n = 0; n < count; n++) {
			need(recvfrom(sockets[0], got, sizeof got, MSG_DONTWAIT, (void *)&from, &(socklen_t){sizeof from}) == sizes[n]);
			need(!memcmp(got, sent, sizes[n]) && from.sin6_port == names[1 + n % 2].sin6_port);
		}
		need(recv(sockets[0], got, 1, MSG_DONTWAIT) < 0);
	}
}

// messages leaves some unread at each type of Unix socket, whose other end may have been closed since.
static void messages(void) {
	for (char sent[3000], got[3000]; step(0);) {
		int type = (int[]){SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET}[random() % 3], count = random() % 6, sizes[6], pair[2], closes = random() % 2;
		need(!socketpair(AF_UNIX, type, 0, pair));
		for (int n = 0; n < sizeof sent; n++) sent[n] = random();
		for (int n = 0; n < count; n++) sizes[n] = 1 + random() % 2999, write_all(pair[0], sent, sizes[n]);
		if (closes) close(pair[0]);
		for (int n = 0; usleep(random() % 50000), n < count; n++) need(recv(pair[1], got, type == SOCK_STREAM ? sizes[n] : sizeof got, MSG_DONTWAIT) == sizes[n] && !memcmp(got, sent, sizes[n]));
		need(recv(pair[1], got, 1, MSG_DONTWAIT) == (closes && type != SOCK_DGRAM ? 0 : -1));
		if (!closes) close(pair[0]);
		close(pair[1]);
	}
}

// expect_event waits, since a file's last closing and a watch's end come only when a mover too has let go of them.
static void expect_event(int fd, int watch, int mask) {
	struct { struct inotify_event head; char name[16]; } event = {};
	while (poll(&(struct pollfd){fd, POLLIN}, 1, 8000) < 0) need(errno == EINTR);
	need(read(fd, &event, mask & (IN_IGNORED | IN_DELETE_SELF) ? sizeof event.head : sizeof event) > 0);
	if (event.head.wd != watch || event.head.mask != mask) fail("the event is %#x of watch %d, and not %#x of %d", event.head.mask, event.head.wd, mask, watch);
}

// watches makes a directory, watches it, changes it and removes it. It hears of each change once, and of nothing else.
static void watches(void) {
	int fd = inotify_init1(IN_NONBLOCK);
	for (int last = 0, watch; step(0); last = watch) {
		need(!mkdir("watched", 0700) && (watch = inotify_add_watch(fd, "watched", IN_CREATE | IN_MODIFY | IN_CLOSE_WRITE | IN_MOVE | IN_DELETE | IN_ATTRIB)) > last);
		usleep(random() % 200000);
		int file = open("watched/a", O_WRONLY | O_CREAT, 0600);
		write_all(file, "a", 1), expect_event(fd, watch, IN_CREATE), expect_event(fd, watch, IN_MODIFY);
		usleep(random() % 200000);
		close(file), rename("watched/a", "watched/b");
		usleep(random() % 20000);
		expect_event(fd, watch, IN_CLOSE_WRITE), expect_event(fd, watch, IN_MOVED_FROM), expect_event(fd, watch, IN_MOVED_TO);
		usleep(random() % 200000);
		unlink("watched/b"), rmdir("watched"), expect_event(fd, watch, IN_DELETE), expect_event(fd, watch, IN_IGNORED);
		need(read(fd, &(char[99]){}, 99) < 0);
	}
}

// unnamed writes to, cuts and maps a file that has no name, and compares that with a private copy.
static void unnamed(int fd) {
	enum { MOST = 2 << 20 };
	char *copy = calloc(MOST, 1), *got = malloc(MOST), *view = mmap(0, MOST, RW, MAP_SHARED, fd, 0);
	need(view != MAP_FAILED);
	for (long size = 0, left = random() % 3000; left-- > 0; step(random() % 3000)) {
		long at = random() % (MOST - PAGE), length = 1 + random() % PAGE, what = random() % 40;
		if (what == 0) { need(!ftruncate(fd, at)); memset(copy + at, 0, MOST - at), size = at; }
		else if (what == 1) { need(!fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, length)); memset(copy + at, 0, length); }
		else if (what == 2) need(pread(fd, got, MOST, 0) == size && !memcmp(got, copy, size) && !memcmp(view, copy, size));
		else if (memset(copy + at, random(), length), what % 2 && at + length <= size) memcpy(view + at, copy + at, length);
		else { need(pwrite(fd, copy + at, length, at) == length); size = at + length > size ? at + length : size; }
	}
	free(copy), free(got), munmap(view, MOST), close(fd);
}

static void memfds(void) { for (;;) unnamed(memfd_create("scratch", 0)); }

static void deleted_files(void) {
	for (int fd;; unnamed(fd)) fd = open("scratch", O_RDWR | O_CREAT | O_EXCL, 0600), unlink("scratch");
}

// count_ticks takes a periodic timer's signals late. Those and their overruns must add up to the time that has passed.
static void *count_ticks(long n) {
	enum { PERIOD = 7 * MS };
	int clock = (int[]){CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_BOOTTIME}[n % 3], number = SIGRTMIN + 8 + n;
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, number), pthread_sigmask(SIG_BLOCK, &set, 0);
	for (timer_t timer;; timer_delete(timer)) {
		while (sigtimedwait(&set, 0, &(struct timespec){}) > 0);
		int period = random() % 2 * PERIOD;
		need(!timer_create(clock, &(struct sigevent){{.sival_int = n}, number, SIGEV_THREAD_ID, ._sigev_un._tid = gettid()}, &timer));
		long began = now(), ticks = 0;
		need(!timer_settime(timer, 0, &(struct itimerspec){{0, period}, {0, PERIOD}}, 0));
		for (long started = now(); ticks < (period ? 50 : 1); step(0)) {
			siginfo_t signal;
			usleep(random() % 20000);
			long before = now();
			while (sigtimedwait(&set, &signal, &(struct timespec){8}) < 0) if (errno != EINTR) fail("a timer of clock %d and period %d never fired", clock, period);
			do { // A move may spread the ticks over several signals.
				need(signal.si_code == SI_TIMER && signal.si_int == n);
				ticks += 1 + signal.si_overrun;
			} while (period && sigtimedwait(&set, &signal, &(struct timespec){}) > 0);
			if (ticks > (now() - began) / PERIOD + 2 || period && ticks < (before - started) / PERIOD - 5) fail("%ld ticks of clock %d in %ld ms", ticks, clock, (now() - began) / MS);
		}
		usleep(period ? 0 : 20000);
		if (!period && sigtimedwait(&set, 0, &(struct timespec){}) > 0) fail("a timer of clock %d fired twice", clock);
	}
}

static long ticking;
static void *start_counting(long n) { return activity = "posix-timers", progress = (atomic_long *)&ticking, count_ticks(n); }

static void posix_timers(void) {
	for (long n = 1; n < 18; n++) detach(start_counting, n);
	count_ticks(0);
}

// terminal leaves lines unread in both directions, and a part of one that is still being typed.
static void terminal(void) {
	int master = open("/dev/ptmx", O_RDWR | O_NOCTTY), slave;
	struct termios settings;
	need(!unlockpt(master) && (slave = open(ptsname(master), O_RDWR | O_NOCTTY)) >= 0 && !tcgetattr(slave, &settings));
	settings.c_lflag &= ~ECHO, tcsetattr(slave, TCSANOW, &settings);
	for (char got[99]; step(random() % 200000);) {
		write_all(master, "one\ntwo\nthrx", 12), write_all(slave, "out\n", 4);
		usleep(random() % 100000);
		write_all(master, "\177ee\n", 4);
		need(read(slave, got, 99) == 4 && read(slave, got, 99) == 4 && read(slave, got, 99) == 6 && !memcmp(got, "three\n", 6));
		read_all(master, got, 5);
		need(!memcmp(got, "out\r\n", 5) && !poll((struct pollfd[]){{master, POLLIN}, {slave, POLLIN}}, 2, 0));
	}
}

// async_io keeps direct reads and writes under way, as InnoDB does. Each buffer rests between its uses, and must stay as it was read.
static void async_io(void) {
	enum { SLOTS = 256, SIZE = 16 * PAGE, AT_ONCE = 16 };
	static long marks[SLOTS];
	char *pool = mmap(0, SLOTS * SIZE, RW, ANONYMOUS, -1, 0);
	int fd = open("pool", O_RDWR | O_CREAT | O_DIRECT, 0600);
	aio_context_t context = 0;
	need(fd >= 0 && !ftruncate(fd, SLOTS * SIZE) && !syscall(SYS_io_setup, AT_ONCE, &context));
	for (long first = 0; step(0); first = (first + AT_ONCE) % SLOTS) {
		for (int writes = 1; writes >= 0; writes--) {
			struct iocb requests[AT_ONCE], *list[AT_ONCE];
			struct io_event events[AT_ONCE];
			for (long i = 0, slot = first; i < AT_ONCE; i++, slot++) {
				for (long at = 0; writes && at < SIZE; at += PAGE) if (!marked(pool + slot * SIZE + at, marks[slot])) fail("buffer %ld differs", slot);
				if (writes) marks[slot] = random();
				for (long at = 0; at < SIZE; at += PAGE) mark(pool + slot * SIZE + at, writes ? marks[slot] : -1);
				*(list[i] = &requests[i]) = (struct iocb){.aio_lio_opcode = writes, .aio_fildes = fd, (long)pool + slot * SIZE, SIZE, slot * SIZE};
			}
			need(syscall(SYS_io_submit, context, AT_ONCE, list) == AT_ONCE);
			usleep(random() % 5000);
			for (long left = AT_ONCE, n; left > 0; left -= n > 0 ? n : 0)
				if ((n = syscall(SYS_io_getevents, context, 1, left, events, 0)) > 0) need(events[0].res == SIZE);
		}
	}
}

#define KIND_ACTIVITIES {"datagrams", datagrams}, {"messages", messages}, {"watches", watches}, {"memfds", memfds}, \
	{"deleted-files", deleted_files}, {"posix-timers", posix_timers}, {"terminal", terminal}, {"async-io", async_io}
