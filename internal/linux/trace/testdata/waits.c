// Plays the case that its argument names. It prints "ready" when it is to be stopped, and after a byte of input "kept" or what went wrong.
#define _GNU_SOURCE
#include <linux/aio_abi.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/un.h>

// These leave state that some moves refuse.
struct wait;
static long by_semtimedop(struct wait *), by_io_getevents(struct wait *), by_io_pgetevents(struct wait *), by_timed_send(struct wait *);
static void by_semop(struct wait *), by_draining(struct wait *);
#define MORE_WAITS \
	{"semtimedop", by_semtimedop, -EAGAIN, 0, 0, by_semop}, {"io_getevents", by_io_getevents, 0, 1}, {"io_pgetevents", by_io_pgetevents, 0, 1}, \
	{"send with SO_SNDTIMEO", by_timed_send, -EAGAIN, 1, 1, by_draining},

#include "waits.h"

static int semaphore;

static long by_semtimedop(struct wait *w) { return raw(SYS_semtimedop, semaphore, (long)&(struct sembuf){0, -1}, 1, SPAN(w), 5, 6); }
static void by_semop(struct wait *w) { semop(semaphore, &(struct sembuf){0, 1}, 1); }

static long await_poll(struct wait *w, long call) {
	static __thread aio_context_t context;
	struct iocb request = {.aio_lio_opcode = IOCB_CMD_POLL, .aio_fildes = w->ends[0], .aio_buf = POLLIN};
	if (!context && (syscall(SYS_io_setup, 1, &context) || syscall(SYS_io_submit, context, 1, &(struct iocb *){&request}) != 1)) abort();
	return raw(call, context, 1, 1, (long)&(struct io_event){0}, SPAN(w), 0);
}

static long by_io_getevents(struct wait *w) { return await_poll(w, SYS_io_getevents); }
static long by_io_pgetevents(struct wait *w) { return await_poll(w, SYS_io_pgetevents); }

static long by_timed_send(struct wait *w) {
	while (send(w->ends[0], "", 1, MSG_DONTWAIT) > 0) {}
	setsockopt(w->ends[0], SOL_SOCKET, SO_SNDTIMEO, ROUGH_SPAN(w), sizeof(struct timeval));
	return raw(SYS_sendto, w->ends[0], (long)"", 1, 0, 0, 0);
}

static void by_draining(struct wait *w) { recv(w->ends[1], (char[4096]){0}, 4096, 0); }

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

// The process stays stopped until its waits' time has passed, so none may sleep again.
static const char *overdue(void) {
	begin_waits(1000);
	await_stops();
	for (struct wait *w = waits; w->name; w++) {
		while (!w->has_ended) {
			if (timeout_now(w) > 0) return w->name;
			usleep(1000);
		}
		if (w->result != w->expired) return w->name;
	}
	return 0;
}

static const char *volatile failure;

static void *repeat_wait(void *argument) {
	struct wait *w = argument;
	for (w->milliseconds = 1;; w->milliseconds = 1 + (w->milliseconds + 1) % 5) {
		long began = monotonic_now();
		if (w->call(w) != w->expired || !w->is_coarse && monotonic_now() - began < w->milliseconds * 1000000) failure = w->name;
	}
}

// Short waits are stopped at any point, also in the waiter. None fails or ends early.
static const char *busy(void) {
	for (struct wait *w = waits; w->name; w++) ready_wait(w), pthread_create(&w->thread, 0, repeat_wait, w);
	await_stops();
	return failure;
}

static int is_cleaned;

static void clean(int *unused) { is_cleaned = 1; }

static long by_epoll_with_cleanup(struct wait *w) {
	int guard __attribute__((cleanup(clean))) = 0;
	return epoll_wait(w->set, &(struct epoll_event){0}, 1, w->milliseconds);
}

static const char *cancelled(void) {
	struct wait w = {"", by_epoll_with_cleanup};
	begin_wait(&w, HOUR);
	await_stops();
	if (w.has_ended) return "the stop has ended it";
	await_sleep(&w), pthread_cancel(w.thread), pthread_join(w.thread, 0);
	return is_cleaned ? 0 : "its cleanup was skipped";
}

static const char *ended(void) {
	begin_wait(waits, HOUR);
	await_stops();
	return wake_wait(waits) == -EINTR ? 0 : "it has gone on";
}

static struct sockaddr_un full = {AF_UNIX};

static long by_timed_connect(struct wait *w) {
	int client = socket(AF_UNIX, SOCK_STREAM, 0);
	setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, ROUGH_SPAN(w), sizeof(struct timeval));
	return raw(SYS_connect, client, (long)&full, sizeof(sa_family_t) + 6, 4, 5, 6);
}

// The first connection fills the listener's queue, so the second waits.
static const char *rare(void) {
	struct wait w = {"", by_timed_connect, .milliseconds = HOUR};
	int listener = socket(AF_UNIX, SOCK_STREAM, 0);
	if (bind(listener, &full, sizeof(sa_family_t)) || getsockname(listener, &full, &(socklen_t){sizeof full}) || listen(listener, 0) || by_timed_connect(&w)) abort();
	begin_wait(&w, HOUR);
	await_stops();
	accept(listener, 0, 0), pthread_join(w.thread, 0);
	return w.result ? "connect with SO_SNDTIMEO" : 0;
}

// A filter that kills for the waiter's call leaves the wait to end as at any stop.
static const char *filtered(void) {
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clock_gettime, 0, 1),
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	};
	if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, code})) abort();
	return ended();
}

static long by_strict_read(struct wait *w) {
	setsockopt(w->ends[0], SOL_SOCKET, SO_RCVTIMEO, ROUGH_SPAN(w), sizeof(struct timeval));
	if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT)) abort();
	w->result = raw(SYS_read, w->ends[0], (long)&(char){0}, 1, 4, 5, 6);
	return syscall(SYS_exit, 0);
}

// So does the strict mode.
static const char *strict(void) {
	struct wait w = {"", by_strict_read};
	begin_wait(&w, HOUR);
	await_stops();
	return wake_wait(&w) == -EINTR ? 0 : "it was killed";
}

int main(int argc, char **argv) {
	if (unshare(CLONE_NEWIPC) || (semaphore = semget(IPC_PRIVATE, 1, 0600)) < 0) abort();
#define CASE(f) if (!strcmp(argv[1], #f)) return dprintf(1, "%s\n", f() ?: "kept") < 0
	CASE(woken);
	CASE(handled);
	CASE(overdue);
	CASE(busy);
	CASE(cancelled);
	CASE(ended);
	CASE(rare);
	CASE(filtered);
	CASE(strict);
	abort();
}
