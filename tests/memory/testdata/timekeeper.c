// As keeper.c, for timers and waits.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <sys/time.h>

#include "../../../internal/linux/trace/testdata/waits.h"

static sigset_t only(int signal) {
	sigset_t set = {0};
	sigaddset(&set, signal), sigprocmask(SIG_BLOCK, &set, 0);
	return set;
}

static void name(const char *text) {
	int fd = open("/proc/self/comm", O_WRONLY);
	if (write(fd, text, strlen(text)) < 0) abort();
	close(fd);
}

static void await_move(void) {
	sigset_t set = only(SIGUSR1);
	name("ready");
	while (sigwaitinfo(&set, 0) < 0) {}
}

static long reading(clockid_t clock) {
	struct timespec t;
	return clock_gettime(clock, &t), t.tv_sec * 1000000000 + t.tv_nsec;
}

static int timed_waits(void) {
	begin_waits(HOUR);
	await_move();
	return !wake_waits();
}

static void do_nothing(int signal) {}

static long by_epoll_with_alarms(struct wait *w) {
	sigset_t alarms = only(SIGALRM);
	return sigprocmask(SIG_UNBLOCK, &alarms, 0), by_epoll_wait(w);
}

// The test sends SIGALRM to the stopped copy, whose handler must end the wait.
static int signalled_wait(void) {
	struct wait w = {"", by_epoll_with_alarms};
	only(SIGALRM), signal(SIGALRM, do_nothing), begin_wait(&w, HOUR);
	await_move();
	for (sigset_t waiting; !sigpending(&waiting) && sigismember(&waiting, SIGALRM);) usleep(1000);
	return wake_wait(&w) == -EINTR;
}

// A timer's end lies between two readings of its clock, each with the time that is left.
struct bounds { long earliest, latest; };

static struct bounds end_of(timer_t timer, clockid_t clock) {
	struct itimerspec setting;
	long before = reading(clock);
	timer_gettime(timer, &setting);
	long left = setting.it_value.tv_sec * 1000000000 + setting.it_value.tv_nsec;
	return (struct bounds){before + left, reading(clock) + left};
}

// The one of CLOCK_REALTIME is absolute, and only stays so exact if it is absolute again.
static int distant_timers(void) {
	clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME};
	timer_t timers[3];
	long ends[3];
	for (int i = 0; i < 3; i++) {
		ends[i] = (reading(clocks[i]) / 1000000000 + 3600) * 1000000000;
		timer_create(clocks[i], 0, &timers[i]);
		timer_settime(timers[i], TIMER_ABSTIME, &(struct itimerspec){{i}, {ends[i] / 1000000000}}, 0);
	}
	long began = reading(CLOCK_MONOTONIC);
	setitimer(ITIMER_REAL, &(struct itimerval){{7}, {3600}}, 0);
	await_move();
	for (int i = 0; i < 3; i++) {
		struct bounds end = end_of(timers[i], clocks[i]);
		if (end.earliest > ends[i] || end.latest < ends[i]) return 0;
	}
	struct itimerval alarm;
	getitimer(ITIMER_REAL, &alarm);
	long left = alarm.it_value.tv_sec * 1000000000 + (alarm.it_value.tv_usec + 1) * 1000;
	return alarm.it_interval.tv_sec == 7 && alarm.it_value.tv_sec < 3600 && reading(CLOCK_MONOTONIC) + left >= began + HOUR * 1000000L;
}

// Its timer's clock had passed three ticks when it took the first signal.
static int taken_overruns(void) {
	sigset_t set = only(SIGRTMIN);
	timer_t timer;
	long first = time(0) - 20000;
	timer_create(CLOCK_REALTIME, &(struct sigevent){.sigev_signo = SIGRTMIN}, &timer);
	timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{9000}, {first}}, 0);
	sigwaitinfo(&set, 0);
	await_move();
	struct bounds end = end_of(timer, CLOCK_REALTIME);
	long next = (first + 3 * 9000) * 1000000000;
	return timer_getoverrun(timer) == 2 && end.earliest <= next && next <= end.latest && sigtimedwait(&set, 0, &(struct timespec){0}) < 0;
}

static int listener;

static void accept_and_wait(int signal) { accept(listener, 0, 0), accept(listener, 0, 0), await_move(); }

static long by_connect(struct wait *w) {
	struct sockaddr_in6 at = {AF_INET6, htons(7), 0, IN6ADDR_LOOPBACK_INIT};
	return connect(socket(AF_INET6, SOCK_STREAM, 0), (void *)&at, sizeof at);
}

// The first connection fills the listener's queue, so the second waits until the handler has accepted that.
static int handler_over_connect(void) {
	struct sockaddr_in6 at = {AF_INET6, htons(7), 0, IN6ADDR_LOOPBACK_INIT};
	struct wait w = {"", by_connect};
	listener = socket(AF_INET6, SOCK_STREAM, 0);
	if (bind(listener, (void *)&at, sizeof at) || listen(listener, 0) || by_connect(&w) || poll(&(struct pollfd){listener, POLLIN}, 1, -1) != 1) abort();
	signal(SIGALRM, accept_and_wait), pthread_create(&w.thread, 0, run_wait, &w);
	for (long call[7]; !call_of(&w, call) || call[0] != SYS_connect;) usleep(1000);
	pthread_kill(w.thread, SIGALRM), pthread_join(w.thread, 0);
	return w.result == 0;
}

static int unix_writer(void) {
	sigset_t room = only(SIGIO);
	static char data[1 << 16];
	int ends[2];
	socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends);
	fcntl(ends[0], F_SETOWN, getpid()), fcntl(ends[0], F_SETFL, O_ASYNC | O_NONBLOCK);
	while (write(ends[0], data, 4096) > 0) {}
	await_move();
	while (read(ends[1], data, sizeof data) > 0) {}
	return sigtimedwait(&room, 0, &(struct timespec){0}) > 0;
}

int main(int argc, char **argv) {
	only(SIGUSR1);
#define HABIT(f) if (!strcmp(argv[1], #f)) name(f() ? "kept" : "lost")
	HABIT(timed_waits);
	HABIT(signalled_wait);
	HABIT(distant_timers);
	HABIT(taken_overruns);
	HABIT(handler_over_connect);
	HABIT(unix_writer);
	for (;;) pause();
}
