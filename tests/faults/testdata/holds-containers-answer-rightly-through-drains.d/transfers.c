// Activities of busy.c that are nearly always in the midst of a blocking transfer. Each stream's bytes tell their place in it.
#include <sys/uio.h>

enum { MOST_TRANSFER = 400000 };

// A flow has a thread at each end. Its calls may end short only if it is_signalled.
struct flow { int in, out, in_is_socket, out_is_socket, is_signalled; };

static char byte_at(long place) { return place ^ place >> 8 ^ place >> 16 ^ place >> 24; }

static void divide(struct iovec parts[3], char *data, long size) {
	long first = random() % (size + 1), second = random() % (size - first + 1);
	parts[0] = (struct iovec){data, first}, parts[1] = (struct iovec){data + first, second};
	parts[2] = (struct iovec){data + first + second, size - first - second};
}

static void *write_flow(struct flow *f) {
	activity = "a flow's writer";
	char *data = malloc(MOST_TRANSFER);
	for (long place = 0, n;; place += n) {
		long size = 1 + random() % MOST_TRANSFER;
		struct iovec parts[3];
		for (long i = 0; i < size; i++) data[i] = byte_at(place + i);
		divide(parts, data, size);
		int call = random() % (f->out_is_socket ? 4 : 2);
		n = call == 0 ? write(f->out, data, size) : call == 1 ? writev(f->out, parts, 3) : call == 2 ? send(f->out, data, size, MSG_NOSIGNAL)
			: sendmsg(f->out, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 3}, 0);
		if (n <= 0 || n > size || n < size && !f->is_signalled) fail("call %d wrote %ld of %ld", call, n, size);
	}
}

static void *read_flow(struct flow *f) {
	activity = "a flow's reader";
	char *data = malloc(MOST_TRANSFER);
	for (long place = 0, n;; place += n) {
		long size = 1 + random() % MOST_TRANSFER;
		struct iovec parts[3];
		divide(parts, data, size);
		int call = f->in_is_socket ? 1 + random() % 2 : 0;
		n = call == 0 ? read(f->in, data, size) : call == 1 ? recv(f->in, data, size, MSG_WAITALL)
			: recvmsg(f->in, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 3}, MSG_WAITALL);
		if (n <= 0 || n > size || n < size && call != 0 && !f->is_signalled) fail("call %d read %ld of %ld", call, n, size);
		for (long i = 0; i < n; i++)
			if (data[i] != byte_at(place + i)) fail("byte %ld is wrong", place + i);
		usleep(n / 10);
	}
}

// As a collector's that stops the world does, it sometimes waits.
static void linger(int number) {
	int saved = errno;
	if (now() % 8 == 0) poll(0, 0, 2);
	errno = saved;
}

// Through a pipe, a socket pair, and a peer that echoes.
static void run_flows(int is_signalled) {
	int p[2], s[2], peer = dial(getenv("PEER"));
	need(!pipe(p) && !socketpair(AF_UNIX, SOCK_STREAM, 0, s));
	need(!setsockopt(s[1], SOL_SOCKET, SO_SNDBUF, &(int){32768}, 4) && !setsockopt(peer, SOL_SOCKET, SO_SNDBUF, &(int){65536}, 4));
	struct flow flows[] = {{p[0], p[1], 0, 0, is_signalled}, {s[0], s[1], 1, 1, is_signalled}, {peer, peer, 1, 1, is_signalled}};
	pthread_t threads[6];
	for (int i = 0; i < 6; i++) need(!pthread_create(&threads[i], 0, (void *)(i % 2 ? read_flow : write_flow), &flows[i / 2]));
	if (is_signalled) need(!sigaction(SIGWINCH, &(struct sigaction){.sa_handler = linger, .sa_flags = SA_RESTART}, 0));
	while (step(10000))
		if (is_signalled) pthread_kill(threads[random() % 6], SIGWINCH);
}

static void transfers(void) { run_flows(0); }
static void signalled_transfers(void) { run_flows(1); }

#define TRANSFER_ACTIVITIES {"transfers", transfers}, {"signalled-transfers", signalled_transfers}
