// Threads that wait in each call which a stop would end, or whose timeout it would suspend.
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
	long (*call)(struct wait *);
	// expired is the result at the timeout, and woken is that after a byte or a signal.
	long expired, woken;
	// is_coarse says that the kernel times it in jiffies.
	int is_coarse;
	// wake takes the place of that byte, unless it is null.
	void (*wake)(struct wait *);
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

// raw makes a call, and returns a negated error. It aborts if that changes a register which the kernel keeps.
static long raw(long number, long a, long b, long c, long d, long e, long f) {
	register long rdi asm("rdi") = a, rsi asm("rsi") = b, rdx asm("rdx") = c, r10 asm("r10") = d, r8 asm("r8") = e, r9 asm("r9") = f;
	asm volatile("syscall" : "+a"(number), "+r"(rdi), "+r"(rsi), "+r"(rdx), "+r"(r10), "+r"(r8), "+r"(r9) : : "rcx", "r11", "memory");
	if (rdi != a || rsi != b || rdx != c || r10 != d || r8 != e || r9 != f) abort();
	return number;
}

#define SPAN(w) (long)&(struct timespec){w->milliseconds / 1000, w->milliseconds % 1000 * 1000000}
#define ROUGH_SPAN(w) &(struct timeval){w->milliseconds / 1000, w->milliseconds % 1000 * 1000}
#define EVENT (long)&(struct epoll_event){0}
#define ONLY_ALARMS (long)&(long){~(1L << (SIGALRM - 1))}

static long by_epoll_wait(struct wait *w) { return raw(SYS_epoll_wait, w->set, EVENT, 1, w->milliseconds, 5, 6); }
static long by_epoll_pwait(struct wait *w) { return raw(SYS_epoll_pwait, w->set, EVENT, 1, w->milliseconds, ONLY_ALARMS, 8); }
static long by_epoll_pwait2(struct wait *w) { return raw(SYS_epoll_pwait2, w->set, EVENT, 1, SPAN(w), ONLY_ALARMS, 8); }
static long by_sigtimedwait(struct wait *w) { return raw(SYS_rt_sigtimedwait, (long)&(long){1 << (SIGUSR2 - 1)}, 0, SPAN(w), 8, 5, 6); }
static void by_signal(struct wait *w) { pthread_kill(w->thread, SIGUSR2); }
static long by_ppoll(struct wait *w) { return raw(SYS_ppoll, (long)&(struct pollfd){w->ends[0], POLLIN}, 1, SPAN(w), 0, 8, 6); }

static long by_select(struct wait *w) {
	fd_set set = {0};
	struct timeval *left = ROUGH_SPAN(w);
	FD_SET(w->ends[0], &set);
	long result = raw(SYS_select, w->ends[0] + 1, (long)&set, 0, 0, (long)left, 6);
	return result == 0 && left->tv_sec + left->tv_usec ? -EDOM : result; // It says what is left.
}

static long by_pselect(struct wait *w) {
	fd_set set = {0};
	FD_SET(w->ends[0], &set);
	return raw(SYS_pselect6, w->ends[0] + 1, (long)&set, 0, 0, SPAN(w), 0);
}

static long by_timed_read(struct wait *w) {
	setsockopt(w->ends[0], SOL_SOCKET, SO_RCVTIMEO, ROUGH_SPAN(w), sizeof(struct timeval));
	return raw(SYS_read, w->ends[0], (long)&(char){0}, 1, 4, 5, 6);
}

static long by_timed_recv(struct wait *w) {
	setsockopt(w->ends[0], SOL_SOCKET, SO_RCVTIMEO, ROUGH_SPAN(w), sizeof(struct timeval));
	return raw(SYS_recvfrom, w->ends[0], (long)&(char){0}, 1, 0, 0, 0);
}

#ifndef MORE_WAITS
#define MORE_WAITS
#endif

static struct wait waits[] = {
	{"epoll_wait", by_epoll_wait, 0, 1},
	{"epoll_pwait", by_epoll_pwait, 0, 1},
	{"epoll_pwait2", by_epoll_pwait2, 0, 1},
	{"sigtimedwait", by_sigtimedwait, -EAGAIN, SIGUSR2, 0, by_signal},
	{"ppoll", by_ppoll, 0, 1},
	{"select", by_select, 0, 1},
	{"pselect", by_pselect, 0, 1},
	{"read with SO_RCVTIMEO", by_timed_read, -EAGAIN, 1, 1},
	{"recv with SO_RCVTIMEO", by_timed_recv, -EAGAIN, 1, 1},
	MORE_WAITS{0},
};

// call_of reads the call in which a wait's thread sleeps, and its arguments. It returns 0 if that thread does not sleep.
static int call_of(struct wait *w, long call[7]) {
	char path[128], text[256] = "";
	if (!w->has_begun) return 0;
	sprintf(path, "/proc/%s/syscall", w->place);
	int fd = open(path, O_RDONLY);
	read(fd, text, sizeof text - 1), close(fd);
	return sscanf(text, "%ld %lx %lx %lx %lx %lx %lx", call, call + 1, call + 2, call + 3, call + 4, call + 5, call + 6) == 7;
}

// timeout_now returns the timeout of that call, in any unit, or 0 if it sleeps in no wait.
static long timeout_now(struct wait *w) {
	long call[7], *span;
	if (!call_of(w, call)) return 0;
	switch (call[0]) {
	case SYS_epoll_wait: case SYS_epoll_pwait: return call[4];
	case SYS_read: case SYS_recvfrom: case SYS_sendto: case SYS_connect: return w->milliseconds;
	case SYS_rt_sigtimedwait: case SYS_ppoll: span = (long *)call[3]; break;
	case SYS_epoll_pwait2: case SYS_semtimedop: span = (long *)call[4]; break;
	case SYS_io_getevents: case SYS_io_pgetevents: case SYS_select: case SYS_pselect6: span = (long *)call[5]; break;
	default: return 0;
	}
	long timeout = span[0] + span[1];
	return w->has_ended ? 0 : timeout;
}

static void await_sleep(struct wait *w) {
	while (!w->has_ended && !timeout_now(w)) usleep(1000);
}

static void ready_wait(struct wait *w) {
	sigset_t awaited = {0};
	sigaddset(&awaited, SIGUSR2), pthread_sigmask(SIG_BLOCK, &awaited, 0);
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
	w->milliseconds = milliseconds;
	ready_wait(w);
	if (pthread_create(&w->thread, 0, run_wait, w)) abort();
	await_sleep(w);
}

static void begin_waits(long milliseconds) {
	for (struct wait *w = waits; w->name; w++) begin_wait(w, milliseconds);
}

// wake_wait gives a wait what it waits for, and returns its result.
static long wake_wait(struct wait *w) {
	if (w->wake) w->wake(w);
	else write(w->ends[1], "", 1);
	pthread_join(w->thread, 0);
	return w->result;
}

// wake_waits returns the name of one that has not ended with that.
static const char *wake_waits(void) {
	for (struct wait *w = waits; w->name; w++)
		if (wake_wait(w) != w->woken) return w->name;
	return 0;
}
