// Threads that wait in each call whose deadline a stop keeps. The tests of both engines use it too.
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define HOUR 3600000

struct wait {
	const char *name;
	// call returns 0 at its timeout, 1 after a byte, or a negated error.
	long (*call)(struct wait *);
	int ends[2], set;
	long milliseconds;
	pthread_t thread;
	// place is the thread's in /proc, which may be that of another PID namespace.
	char place[64];
	volatile long has_begun, result, has_ended;
};

static long monotonic_now(void) {
	struct timespec t;
	return clock_gettime(CLOCK_MONOTONIC, &t), t.tv_sec * 1000000000 + t.tv_nsec;
}

static long or_error(long result) { return result < 0 ? -errno : result; }

#define SPAN(w) &(struct timespec){w->milliseconds / 1000, w->milliseconds % 1000 * 1000000}
#define EVENT &(struct epoll_event){0}

static long by_epoll_wait(struct wait *w) { return or_error(epoll_wait(w->set, EVENT, 1, w->milliseconds)); }
static long by_epoll_pwait(struct wait *w) { return or_error(epoll_pwait(w->set, EVENT, 1, w->milliseconds, &(sigset_t){~(1L << (SIGALRM - 1))})); }
static long by_syscall(struct wait *w) { return or_error(syscall(SYS_epoll_wait, w->set, EVENT, 1, w->milliseconds)); }
static long by_ppoll(struct wait *w) { return or_error(ppoll(&(struct pollfd){w->ends[0], POLLIN}, 1, SPAN(w), 0)); }

static long by_select(struct wait *w) {
	fd_set set = {0};
	struct timeval left = {w->milliseconds / 1000, w->milliseconds % 1000 * 1000};
	FD_SET(w->ends[0], &set);
	long result = or_error(syscall(SYS_select, w->ends[0] + 1, &set, 0, 0, &left));
	return result == 0 && left.tv_sec + left.tv_usec ? -EDOM : result; // It says what is left.
}

static long by_pselect(struct wait *w) {
	fd_set set = {0};
	FD_SET(w->ends[0], &set);
	return or_error(pselect(w->ends[0] + 1, &set, 0, 0, SPAN(w), 0));
}

static struct wait waits[] = {
	{"epoll_wait", by_epoll_wait},
	{"epoll_pwait", by_epoll_pwait},
	{"epoll_wait by syscall", by_syscall},
	{"ppoll", by_ppoll},
	{"select", by_select},
	{"pselect", by_pselect},
	{0},
};

static char *read_place(struct wait *w, const char *name, char text[512]) {
	char path[128];
	sprintf(path, "/proc/%s/%s", w->place, name);
	int fd = open(path, O_RDONLY);
	return read(fd, memset(text, 0, 512), 511), close(fd), text;
}

// timeout_now returns the timeout of the call in which a wait's thread sleeps, in nanoseconds, or 0 if it sleeps in no wait.
static long timeout_now(struct wait *w) {
	char text[512];
	long call[7], *span, unit = 1;
	if (!w->has_begun || !strstr(read_place(w, "stat", text), ") S ")) return 0;
	if (sscanf(read_place(w, "syscall", text), "%ld %lx %lx %lx %lx %lx %lx", call, call + 1, call + 2, call + 3, call + 4, call + 5, call + 6) != 7) return 0;
	switch (call[0]) {
	case SYS_epoll_wait: case SYS_epoll_pwait: return (int)call[4] * 1000000L;
	case SYS_recvfrom: return w->milliseconds * 1000000;
	case SYS_rt_sigtimedwait: case SYS_ppoll: span = (long *)call[3]; break;
	case SYS_select: unit = 1000;
	case SYS_pselect6: span = (long *)call[5]; break;
	default: return 0;
	}
	long timeout = span[0] * 1000000000 + span[1] * unit;
	return w->has_ended ? 0 : timeout;
}

static void await_sleep(struct wait *w) {
	while (!w->has_ended && !timeout_now(w)) usleep(1000);
}

static void ready_wait(struct wait *w) {
	w->set = epoll_create1(0);
	if (socketpair(AF_UNIX, SOCK_STREAM, 0, w->ends) || epoll_ctl(w->set, EPOLL_CTL_ADD, w->ends[0], &(struct epoll_event){EPOLLIN})) abort();
}

static void *run_wait(void *argument) {
	struct wait *w = argument;
	w->has_begun = readlink("/proc/thread-self", memset(w->place, 0, sizeof w->place), sizeof w->place - 1) > 0;
	w->result = w->call(w);
	w->has_ended = 1;
	return 0;
}

static void begin_wait(struct wait *w, long milliseconds) {
	w->milliseconds = milliseconds, w->has_begun = w->has_ended = 0;
	ready_wait(w);
	if (pthread_create(&w->thread, 0, run_wait, w)) abort();
	await_sleep(w);
}

static void begin_waits(long milliseconds) {
	for (struct wait *w = waits; w->name; w++) begin_wait(w, milliseconds);
}

// wake_wait gives a wait what it waits for, and returns its result.
static long wake_wait(struct wait *w) {
	write(w->ends[1], "", 1), pthread_join(w->thread, 0);
	close(w->set), close(w->ends[0]), close(w->ends[1]);
	return w->result;
}

// wake_waits returns the name of one that has not ended with that.
static const char *wake_waits(void) {
	for (struct wait *w = waits; w->name; w++)
		if (wake_wait(w) != 1) return w->name;
	return 0;
}
