// Plays the case that its argument names. It prints "ready" when it is to be stopped, and after a byte of input "kept" or what went wrong.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <pty.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>

#include "transfers.h"

static void await_stops(void) {
	dprintf(1, "ready\n");
	if (read(0, &(char){0}, 1) != 1) exit(1);
}

static int tcp_pair(int ends[2]) {
	struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
	int listener = socket(AF_INET, SOCK_STREAM, 0), room = 65536;
	ends[1] = socket(AF_INET, SOCK_STREAM, 0);
	setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &room, sizeof room), setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
	return bind(listener, &address, sizeof address) || listen(listener, 1) || getsockname(listener, &address, &(socklen_t){sizeof address}) ||
	       connect(ends[1], &address, sizeof address) || (ends[0] = accept(listener, 0, 0)) < 0 || close(listener);
}

static int terminal(int ends[2]) { return openpty(&ends[0], &ends[1], 0, 0, 0); }

static long by_sendfile(int fd, char *data) {
	off_t offset = 0;
	int file = memfd_create("data", 0);
	long sent = write(file, data, TRANSFER) == TRANSFER ? sendfile(fd, file, &offset, TRANSFER) : -1;
	return close(file), offset == sent ? sent : -1;
}

static long by_write_without_ppoll(int fd, char *data) {
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ppoll, 0, 1),
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	};
	return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, code}) ? -1 : by_write(fd, data);
}

static long by_pwritev2(int fd, char *data) { return pwritev2(fd, PARTS(data), 5, -1, RWF_APPEND); }

// The control data asks for no timestamps.
static long by_sendmsg_with_control(int fd, char *data) {
	struct { struct cmsghdr head; int flags; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SO_TIMESTAMPING}};
	return sendmsg(fd, &(struct msghdr){0, 0, PARTS(data), 5, &control, sizeof control}, 0);
}

static long by_recvmsg_with_room(int fd, char *data) { return recvmsg(fd, &(struct msghdr){0, 0, PARTS(data), 5, (char[64]){0}, 64}, MSG_WAITALL); }

static long by_urgent_send(int fd, char *data) { return send(fd, data, TRANSFER, MSG_OOB); }
static long by_urgent_sendmsg(int fd, char *data) { return sendmsg(fd, MESSAGE(data), MSG_OOB); }

// Each is whole, and only its last byte is urgent.
static const char *urgent(void) {
	struct transfer all[] = {{"send", unix_pair, by_urgent_send}, {"sendmsg", unix_pair, by_urgent_sendmsg}, {0}};
	int pair[2];
	if (unix_pair(pair) || send(pair[1], "", 1, MSG_OOB) < 0) return await_stops(), NULL; // The kernel lacks that.
	begin_transfers(all);
	await_stops();
	for (struct transfer *t = all; t->name; t++) {
		char *got = malloc(TRANSFER), last;
		if (recv(t->ends[0], got, TRANSFER - 1, MSG_WAITALL) != TRANSFER - 1 || memcmp(got, pattern(), TRANSFER - 1)) return t->name;
		pthread_join(t->thread, 0);
		if (t->result != TRANSFER || recv(t->ends[0], &last, 1, MSG_OOB) != 1 || last != pattern()[TRANSFER - 1]) return t->name;
	}
	return 0;
}

static struct transfer other_transfers[] = {
	{"pwritev2", pipe, by_pwritev2},
	{"sendmsg with control data to TCP", tcp_pair, by_sendmsg_with_control},
	{"recvmsg with room for control data from TCP", tcp_pair, by_recvmsg_with_room, 1},
	{"write to TCP", tcp_pair, by_write},
	{"recv from TCP", tcp_pair, by_recv, 1},
	{"write to a terminal", terminal, by_write},
	{"sendfile", unix_pair, by_sendfile},
	{"write where ppoll is forbidden", pipe, by_write_without_ppoll},
	{0},
};

static const char *blocked(void) {
	begin_transfers(common_transfers), begin_transfers(other_transfers);
	await_stops();
	return end_transfers(common_transfers) ?: end_transfers(other_transfers);
}

static long peeked;
static char peeked_bytes[2 * FIRST_PART];

static void *peek(void *fd) { return peeked = recv(*(int *)fd, peeked_bytes, sizeof peeked_bytes, MSG_PEEK | MSG_WAITALL), NULL; }

static const char *peeking_by_offset(void) {
	int ends[2];
	pthread_t thread;
	if (tcp_pair(ends)) abort();
	setsockopt(ends[0], SOL_SOCKET, SO_PEEK_OFF, &(int){0}, sizeof(int)); // A kernel that lacks it only tests less.
	if (write(ends[1], pattern(), FIRST_PART) != FIRST_PART || pthread_create(&thread, 0, peek, ends)) abort();
	usleep(20000); // So does a stop that comes before the call.
	await_stops();
	if (write(ends[1], pattern() + FIRST_PART, FIRST_PART) != FIRST_PART) abort();
	pthread_join(thread, 0);
	return peeked == 2 * FIRST_PART && !memcmp(peeked_bytes, pattern(), peeked) ? 0 : "it has not seen the stream's start";
}

static const char *peeking(void) {
	int ends[2];
	pthread_t thread;
	if (tcp_pair(ends) || write(ends[1], pattern(), FIRST_PART) != FIRST_PART || pthread_create(&thread, 0, peek, ends)) abort();
	usleep(20000); // A stop that comes before the call only tests less.
	await_stops();
	if (write(ends[1], pattern(), FIRST_PART) != FIRST_PART) abort();
	pthread_join(thread, 0);
	return peeked == 2 * FIRST_PART ? 0 : "its count is short";
}

static const char *rare(void) {
	struct transfer all[] = {{"recvmsg with room for descriptors", unix_pair, by_recvmsg_with_room, 1}, {0}};
	begin_transfers(all);
	await_stops();
	return end_transfers(all);
}

static const char *volatile failure;

static void *repeat_call(void *argument) {
	struct transfer *t = argument;
	for (char *data = t->is_input ? malloc(TRANSFER) : pattern();;)
		if (t->call(t->ends[!t->is_input], data) != TRANSFER || memcmp(data, pattern(), TRANSFER)) failure = t->name;
}

// It moves little at a time, so that the call spends long in each of its buffers.
static void *play_other_end(void *argument) {
	struct transfer *t = argument;
	char got[30000];
	for (long at = 0, count;; at = (at + count) % TRANSFER, usleep(100)) {
		long size = TRANSFER - at < sizeof got ? TRANSFER - at : sizeof got;
		count = t->is_input ? write(t->ends[1], pattern() + at, size) : read(t->ends[0], got, size);
		if (count <= 0 || !t->is_input && memcmp(got, pattern() + at, count)) failure = t->name;
	}
}

static void *fill_buffers(void *unused) {
	char *room = malloc(TRANSFER);
	for (int zero = open("/dev/zero", O_RDONLY);; usleep(100)) {
		if (read(zero, room, TRANSFER) != TRANSFER) failure = "read of /dev/zero";
		if (pread(zero, room, TRANSFER, 0) != TRANSFER) failure = "pread of /dev/zero";
		if (syscall(SYS_getrandom, room, TRANSFER, 0) != TRANSFER) failure = "getrandom";
	}
}

// Its calls are stopped at any point, also in the finisher. They have no timeouts, which a stop ends before the first byte.
static const char *busy(void) {
	static struct transfer all[] = {{"write", pipe, by_write}, {"writev", pipe, by_writev}, {"sendmsg", unix_pair, by_sendmsg}, {"recvmsg", unix_pair, by_recvmsg, 1}};
	pthread_t thread;
	pattern();
	for (struct transfer *t = all; t < all + 4; t++)
		if (t->connect(t->ends) || pthread_create(&thread, 0, repeat_call, t) || pthread_create(&thread, 0, play_other_end, t)) abort();
	pthread_create(&thread, 0, fill_buffers, 0);
	await_stops();
	return failure;
}

static void do_nothing(int signal) {}

// A handler ends the call with its count so far, even with SA_RESTART. The filter is one that allows the finisher's wait.
static const char *handled(void) {
	struct transfer t = {"", unix_pair, by_recv, 1};
	struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
	if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) abort();
	sigaction(SIGUSR1, &(struct sigaction){.sa_handler = do_nothing, .sa_flags = SA_RESTART}, 0);
	begin_transfer(&t);
	await_stops();
	if (t.result) return "the stop has ended it";
	while (pthread_tryjoin_np(t.thread, 0)) pthread_kill(t.thread, SIGUSR1), usleep(1000); // One may come just before the wait.
	return t.result == FIRST_PART ? 0 : "its count is wrong";
}

static int is_cleaned;

static void clean(int *unused) { is_cleaned = 1; }

static long by_send_with_cleanup(int fd, char *data) {
	int guard __attribute__((cleanup(clean))) = 0;
	long sent = by_send(fd, data);
	return pthread_testcancel(), sent; // Newer libraries first return the count.
}

static const char *cancelled(void) {
	struct transfer t = {"", unix_pair, by_send_with_cleanup};
	begin_transfer(&t);
	await_stops();
	if (t.result) return "the stop has ended it";
	pthread_cancel(t.thread), close(t.ends[0]), pthread_join(t.thread, 0);
	return is_cleaned ? 0 : "its cleanup was skipped";
}

static long by_recv_until_error(int fd, char *data) { return by_recv(fd, data) == FIRST_PART && by_recv(fd, data) < 0 ? errno : -1; }

// The call returns its count, and leaves the error for the next.
static const char *reset(void) {
	struct transfer t = {"", tcp_pair, by_recv_until_error, 1};
	begin_transfer(&t);
	await_stops();
	setsockopt(t.ends[1], SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
	close(t.ends[1]), pthread_join(t.thread, 0);
	return t.result == ECONNRESET ? 0 : "the error was lost";
}

static long (*watched_call)(int fd, char *data);
static volatile int watched_thread;

static long by_watched_call(int fd, char *data) { return watched_thread = syscall(SYS_gettid), watched_call(fd, data); }

// stop_asleep returns once the stops have met a transfer, and its thread sleeps again.
static void stop_asleep(struct transfer *t) {
	char path[64], text[512] = "";
	watched_call = t->call, t->call = by_watched_call;
	begin_transfer(t);
	await_stops();
	sprintf(path, "/proc/self/task/%d/stat", watched_thread);
	for (int fd; !strstr(text, ") S ") && !t->result; usleep(1000)) read(fd = open(path, O_RDONLY), text, sizeof text - 1), close(fd);
}

// Another connection gets the transfer's number, and the old one is shut down.
static const char *replace_connection(struct transfer *t) {
	int next[2];
	stop_asleep(t);
	int number = t->ends[!t->is_input], old = dup(number);
	if (t->connect(next) || t->is_input && write(next[1], "secret", 6) != 6 || dup2(next[!t->is_input], number) < 0) abort();
	while (t->is_input && !unread_bytes(number)) usleep(100);
	shutdown(old, SHUT_RDWR);
	for (; pthread_tryjoin_np(t->thread, 0); usleep(1000))
		if (!unread_bytes(next[0]) == t->is_input) break;
	return !unread_bytes(next[0]) == t->is_input ? "it has used the next connection" : 0;
}

static const char *replaced_send(void) { return replace_connection(&(struct transfer){"", unix_pair, by_send}); }
static const char *replaced_tcp_send(void) { return replace_connection(&(struct transfer){"", tcp_pair, by_send}); }
static const char *replaced_write(void) { return signal(SIGPIPE, SIG_IGN), replace_connection(&(struct transfer){"", unix_pair, by_write}); }
static const char *replaced_recv(void) { return replace_connection(&(struct transfer){"", unix_pair, by_recv, 1}); }

// ends_soon is for a call that is known to go on waiting.
static const char *ends_soon(struct transfer *t) { return usleep(200000), t->result ? 0 : "it still waits"; }

static const char *half_shut(void) {
	struct transfer t = {"", unix_pair, by_write};
	stop_asleep(&t);
	shutdown(t.ends[0], SHUT_RD);
	return ends_soon(&t);
}

static const char *handled_send(void) {
	struct transfer t = {"", unix_pair, by_send};
	sigaction(SIGUSR1, &(struct sigaction){.sa_handler = do_nothing, .sa_flags = SA_RESTART}, 0);
	stop_asleep(&t);
	pthread_kill(t.thread, SIGUSR1);
	return ends_soon(&t);
}

int main(int argc, char **argv) {
#define CASE(f) if (!strcmp(argv[1], #f)) return dprintf(1, "%s\n", f() ?: "kept") < 0
	CASE(blocked);
	CASE(peeking);
	CASE(peeking_by_offset);
	CASE(urgent);
	CASE(rare);
	CASE(busy);
	CASE(handled);
	CASE(cancelled);
	CASE(reset);
	CASE(replaced_send);
	CASE(replaced_tcp_send);
	CASE(replaced_write);
	CASE(replaced_recv);
	CASE(half_shut);
	CASE(handled_send);
	abort();
}
