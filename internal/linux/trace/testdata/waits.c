// Plays the case that its argument names. It prints "ready" when it is to be stopped, and after a byte of input "kept" or what went wrong.
#define _GNU_SOURCE
#include "waits.h"

static void await_stops(void) {
	dprintf(1, "ready\n");
	if (read(0, &(char){0}, 1) != 1) exit(1);
}

static void do_nothing(int signal) {}

// Each wait of an hour goes on through the stops, and then ends with what it waited for.
static const char *woken(void) {
	begin_waits(HOUR);
	await_stops();
	return wake_waits();
}

// Each is made again for no less than is left, and for no more than was left a pause before it was let go.
static const char *shortened(void) {
	const long hour = HOUR * 1000000L, pause = 100 * 1000000L;
	long before = monotonic_now();
	begin_waits(HOUR);
	await_stops();
	for (struct wait *w = waits; w->name; w++) {
		await_sleep(w);
		long left = timeout_now(w);
		if (left > hour - pause || monotonic_now() + left < before + hour) return w->name;
	}
	return wake_waits();
}

// A handler ends each, even with SA_RESTART.
static const char *handled(void) {
	sigaction(SIGALRM, &(struct sigaction){.sa_handler = do_nothing, .sa_flags = SA_RESTART}, 0);
	begin_waits(HOUR);
	await_stops();
	for (struct wait *w = waits; w->name; w++) {
		if (w->has_ended) return w->name;
		await_sleep(w), pthread_kill(w->thread, SIGALRM), pthread_join(w->thread, 0);
		if (w->result != -EINTR) return w->name;
	}
	return 0;
}

static const char *volatile failure;

static void *repeat_wait(void *argument) {
	struct wait *w = argument;
	for (w->milliseconds = 1;; w->milliseconds = 1 + (w->milliseconds + 1) % 5) {
		long began = monotonic_now(), result = w->call(w);
		if (result != -EINTR && (result != 0 || monotonic_now() - began < w->milliseconds * 1000000)) failure = w->name;
	}
}

// Short waits are stopped at any point, and none ends early. One that had yet to sleep has no known deadline, and fails.
static const char *busy(void) {
	for (struct wait *w = waits; w->name; w++) ready_wait(w), pthread_create(&w->thread, 0, repeat_wait, w);
	await_stops();
	return failure;
}

static int is_cleaned;

static void clean(int *unused) { is_cleaned = 1; }

static long by_epoll_with_cleanup(struct wait *w) {
	int guard __attribute__((cleanup(clean))) = 0;
	return by_epoll_wait(w);
}

static const char *cancelled(void) {
	struct wait w = {"", by_epoll_with_cleanup};
	begin_wait(&w, HOUR);
	await_stops();
	if (w.has_ended) return "the stop has ended it";
	await_sleep(&w), pthread_cancel(w.thread), pthread_join(w.thread, 0);
	return is_cleaned ? 0 : "its cleanup was skipped";
}

static long stop_and_wake(long (*call)(struct wait *)) {
	struct wait w = {"", call};
	begin_wait(&w, HOUR);
	await_stops();
	return wake_wait(&w);
}

static const char *ended(void) { return stop_and_wake(by_epoll_wait) == -EINTR ? 0 : "it has gone on"; }

// It returns -EDOM if r10 has changed.
static long by_inlined_epoll(struct wait *w) {
	long result = SYS_epoll_wait;
	register long timeout asm("r10") = w->milliseconds;
	asm volatile("syscall" : "+a"(result), "+r"(timeout) : "D"(w->set), "S"(EVENT), "d"(1) : "rcx", "r11", "memory");
	return timeout == w->milliseconds ? result : -EDOM;
}

static const char *register_in_use(void) { return stop_and_wake(by_inlined_epoll) == -EDOM ? "its register has changed" : 0; }

static long by_timed_recv(struct wait *w) {
	setsockopt(w->ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){3600}, sizeof(struct timeval));
	return or_error(recv(w->ends[0], &(char){0}, 1, 0));
}

static long by_sigtimedwait(struct wait *w) {
	sigset_t set = {0};
	sigaddset(&set, SIGUSR2), pthread_sigmask(SIG_BLOCK, &set, 0);
	return sigtimedwait(&set, 0, SPAN(w)) < 0 ? -errno : 1;
}

static const char *inlined(void) { return stop_and_wake(by_inlined_epoll) == 1 ? 0 : "it has failed"; }
static const char *timed_recv(void) { return stop_and_wake(by_timed_recv) == 1 ? 0 : "it has failed"; }

static const char *timed_signal(void) {
	struct wait w = {"", by_sigtimedwait};
	begin_wait(&w, HOUR);
	await_stops();
	await_sleep(&w), pthread_kill(w.thread, SIGUSR2), pthread_join(w.thread, 0);
	return w.result == 1 ? 0 : "it has failed";
}

int main(int argc, char **argv) {
#define CASE(f) if (!strcmp(argv[1], #f)) return dprintf(1, "%s\n", f() ?: "kept") < 0
	CASE(woken);
	CASE(shortened);
	CASE(handled);
	CASE(busy);
	CASE(cancelled);
	CASE(ended);
	CASE(register_in_use);
	CASE(inlined);
	CASE(timed_recv);
	CASE(timed_signal);
	abort();
}
