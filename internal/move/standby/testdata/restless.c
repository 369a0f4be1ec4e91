// As churn.c, and it also changes one kind of state, which its argument names, as fast as it can. So a round reads that torn.
#define main churn
#include "churn.c"
#undef main
#include <netinet/tcp.h>
#include <sys/eventfd.h>

static int listen_at(int port) {
	int fd = socket(AF_INET6, SOCK_STREAM, 0);
	// A round may hold the port's last socket for a moment: round-delays-a-close.
	while (bind(fd, (void *)&(struct sockaddr_in6){AF_INET6, htons(port)}, sizeof(struct sockaddr_in6))) MUST(errno == EADDRINUSE);
	MUST(!listen(fd, 1));
	return fd;
}

// One port goes from descriptor to descriptor.
static void listeners(long turn) {
	int fd = listen_at(7002), other = fcntl(fd, F_DUPFD, 20 + turn % 2 * 20);
	close(fd), usleep(turn % 100), close(other);
}

// One descriptor is a set, a listener and a counter in turn, and the sets watch one another in either direction.
static void types(long turn) {
	int first = epoll_create1(0), second = epoll_create1(0);
	MUST(!epoll_ctl(turn % 2 ? first : second, EPOLL_CTL_ADD, turn % 2 ? second : first, &(struct epoll_event){EPOLLIN}));
	usleep(turn % 50), close(second), close(first);
	first = turn % 3 ? eventfd(0, 0) : listen_at(0), second = listen_at(0);
	usleep(turn % 50), close(second), close(first);
}

static void options(long turn) {
	static int fd;
	fd = fd ?: listen_at(7002);
	MUST(!setsockopt(fd, SOL_TCP, TCP_NODELAY, &(int){turn % 2}, sizeof(int)));
}

// Two files take turns at one address.
static void mappings(long turn) {
	int fd = open(turn % 2 ? "/proc/self/exe" : "/bin/sh", O_RDONLY);
	void *at = mmap((void *)0x10000000, 4096, PROT_READ, MAP_PRIVATE | MAP_FIXED, fd, 0);
	MUST(at != MAP_FAILED);
	close(fd);
}

static void (*change)(long turn);

static void *keep_changing(void *unused) {
	for (long turn = 0;; turn++) change(turn);
}

int main(int argc, char **argv) {
	const char *kind = argv[1];
	change = !strcmp(kind, "listeners") ? listeners : !strcmp(kind, "types") ? types : !strcmp(kind, "options") ? options : mappings;
	pthread_create(&(pthread_t){0}, 0, keep_changing, 0);
	return churn(argc, argv);
}
