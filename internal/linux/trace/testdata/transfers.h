// Leaves threads in the midst of blocking transfers, and later checks that each is whole. The tests of both engines use it too.
#include <pthread.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { TRANSFER = 600000, FIRST_PART = 1000 };

struct transfer {
	const char *name;
	// connect gives ends[0] to the reader, and ends[1] to the writer.
	int (*connect)(int ends[2]);
	long (*call)(int fd, char *data);
	int is_input, ends[2];
	pthread_t thread;
	long result;
	char *data;
};

static char *pattern(void) {
	static char *bytes;
	if (bytes) return bytes;
	bytes = malloc(TRANSFER);
	for (int i = 0; i < TRANSFER; i++) bytes[i] = 'A' + i % 59;
	return bytes;
}

static int unix_pair(int ends[2]) {
	return socketpair(AF_UNIX, SOCK_STREAM, 0, ends) || setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &(int){32768}, sizeof(int));
}

static int timed_pair(int ends[2]) {
	struct timeval hour = {3600};
	return unix_pair(ends) || setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &hour, sizeof hour) || setsockopt(ends[1], SOL_SOCKET, SO_SNDTIMEO, &hour, sizeof hour);
}

// It returns -1 unless the call has left the registers and the red zone as the kernel does, and has used no more stack than one frame of the finisher's.
static long by_write(int fd, char *data) {
	long result = SYS_write, first = fd, size = TRANSFER, near = 0, far = 0, deep = 0;
	char *from = data, carry;
	register long r10 asm("r10") = 10, r8 asm("r8") = 8, r9 asm("r9") = 9;
	asm volatile("lea -128(%%rsp), %%rsp; movq $1, -8(%%rsp); movq $2, -128(%%rsp); movq $3, -616(%%rsp); stc; syscall; setc %[carry];"
		     "mov -8(%%rsp), %[near]; mov -128(%%rsp), %[far]; mov -616(%%rsp), %[deep]; lea 128(%%rsp), %%rsp"
		     : "+a"(result), "+D"(first), "+S"(from), "+d"(size), "+r"(r10), "+r"(r8), "+r"(r9), [carry] "=r"(carry), [near] "=r"(near), [far] "=r"(far), [deep] "=r"(deep)
		     : : "rcx", "r11", "memory");
	return first == fd && from == data && size == TRANSFER && r10 == 10 && r8 == 8 && r9 == 9 && carry && near == 1 && far == 2 && deep == 3 ? result : -1;
}

// A full pipe ends at the third of these, and a stop may come in any other.
#define PARTS(data) (struct iovec[]){{data, 500}, {data + 500, 65036}, {0, 0}, {data + 65536, 200000}, {data + 265536, TRANSFER - 265536}}
#define MESSAGE(data) &(struct msghdr){.msg_iov = PARTS(data), .msg_iovlen = 5}

static long by_writev(int fd, char *data) { return writev(fd, PARTS(data), 5); }
static long by_send(int fd, char *data) { return send(fd, data, TRANSFER, MSG_NOSIGNAL); }
static long by_sendmsg(int fd, char *data) { return sendmsg(fd, MESSAGE(data), 0); }
static long by_recv(int fd, char *data) { return recv(fd, data, TRANSFER, MSG_WAITALL); }
static long by_recvmsg(int fd, char *data) { return recvmsg(fd, MESSAGE(data), MSG_WAITALL); }

static void *make_transfer(void *argument) {
	struct transfer *t = argument;
	t->result = t->call(t->ends[!t->is_input], t->data);
	shutdown(t->ends[!t->is_input], SHUT_RDWR), close(t->ends[!t->is_input]); // The other end must not wait for what never comes.
	return 0;
}

static int unread_bytes(int fd) {
	int count = 0;
	return ioctl(fd, FIONREAD, &count), count;
}

// begin_transfer returns once the call has moved some bytes.
static void begin_transfer(struct transfer *t) {
	t->data = t->is_input ? calloc(1, TRANSFER) : pattern();
	if (t->connect(t->ends) || t->is_input && write(t->ends[1], pattern(), FIRST_PART) != FIRST_PART) abort();
	if (pthread_create(&t->thread, 0, make_transfer, t)) abort();
	while (!unread_bytes(t->ends[0]) != t->is_input) usleep(100);
}

// end_transfer plays the other end, and reports whether the call was whole.
static int end_transfer(struct transfer *t) {
	long count = t->is_input ? FIRST_PART : 0, more;
	char *got = t->is_input ? t->data : malloc(TRANSFER + 1);
	if (t->is_input)
		while (count < TRANSFER && (more = send(t->ends[1], pattern() + count, TRANSFER - count, MSG_NOSIGNAL)) > 0) count += more;
	else
		while ((more = read(t->ends[0], got + count, TRANSFER + 1 - count)) > 0) count += more;
	pthread_join(t->thread, 0), close(t->ends[t->is_input]);
	int is_whole = t->result == TRANSFER && count == TRANSFER && !memcmp(got, pattern(), TRANSFER);
	return free(got), is_whole;
}

static struct transfer common_transfers[] = {
	{"write", pipe, by_write},
	{"writev", pipe, by_writev},
	{"send", unix_pair, by_send},
	{"sendmsg with a timeout", timed_pair, by_sendmsg},
	{"recv with a timeout", timed_pair, by_recv, 1},
	{"recvmsg", unix_pair, by_recvmsg, 1},
	{0},
};

static void begin_transfers(struct transfer *all) {
	for (; all->name; all++) begin_transfer(all);
}

// end_transfers returns the name of one that was not whole, if any.
static const char *end_transfers(struct transfer *all) {
	const char *cut = 0;
	for (; all->name; all++) cut = end_transfer(all) ? cut : all->name;
	return cut;
}
