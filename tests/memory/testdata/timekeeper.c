// As keeper.c, for timers and waits.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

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

// No wait has ended, and each has been made again for no less than is left.
static int timed_waits(void) {
	long before = monotonic_now();
	begin_waits(HOUR);
	await_move();
	for (struct wait *w = waits; w->name; w++) {
		await_sleep(w);
		long left = timeout_now(w);
		if (left >= HOUR * 1000000L || monotonic_now() + left < before + HOUR * 1000000L) return 0;
	}
	return !wake_waits();
}

static void do_nothing(int signal) {}

// Only the thread that waits takes the signal.
static int signalled_wait(void) {
	sigaction(SIGALRM, &(struct sigaction){.sa_handler = do_nothing, .sa_flags = SA_RESTART}, 0);
	begin_wait(waits, HOUR);
	only(SIGALRM);
	await_move();
	return !pthread_join(waits->thread, 0) && waits->result == -EINTR;
}

int main(int argc, char **argv) {
	only(SIGUSR1);
#define HABIT(f) if (!strcmp(argv[1], #f)) name(f() ? "kept" : "lost")
	HABIT(distant_timers);
	HABIT(taken_overruns);
	HABIT(timed_waits);
	HABIT(signalled_wait);
	for (;;) pause();
}
