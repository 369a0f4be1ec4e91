// As churn.c, and it also changes its settings at random, and echoes what it is sent at port 7001.
#define main churn
#include "churn.c"
#undef main
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/un.h>

static void other_handler(int s) {}

static void *settings(void *arg) {
	struct { int mask, blocks, limit, handles, directory; eventfd_t count; char name[16]; } model = {.mask = 022, .limit = 1000, .name = "first"};
	const char *directories[] = {"/", "/usr"};
	int counter = eventfd(0, EFD_NONBLOCK);
	sigset_t one, blocked;
	sigemptyset(&one), sigaddset(&one, SIGUSR2);
	for (unsigned seed = (long)arg;;) {
		struct rlimit limit;
		struct sigaction action = {.sa_handler = model.handles ? other_handler : SIG_DFL};
		char text[64];
		eventfd_t count = 0;
		umask(model.mask);
		MUST(!getrlimit(RLIMIT_NOFILE, &limit) && (limit.rlim_cur = model.limit, !setrlimit(RLIMIT_NOFILE, &limit)));
		MUST(!prctl(PR_SET_NAME, model.name) && !chdir(directories[model.directory]) && !sigaction(SIGUSR2, &action, 0));
		MUST(!pthread_sigmask(model.blocks ? SIG_BLOCK : SIG_UNBLOCK, &one, 0) && !eventfd_write(counter, model.count));
		usleep(rand_r(&seed) % 20000);
		MUST(umask(0) == model.mask && !getrlimit(RLIMIT_NOFILE, &limit) && limit.rlim_cur == model.limit);
		MUST(!prctl(PR_GET_NAME, text) && !strcmp(text, model.name) && !strcmp(getcwd(text, sizeof text), directories[model.directory]));
		MUST(!sigaction(SIGUSR2, 0, &action) && (action.sa_handler == other_handler) == model.handles);
		MUST(!pthread_sigmask(SIG_BLOCK, 0, &blocked) && sigismember(&blocked, SIGUSR2) == model.blocks);
		MUST((eventfd_read(counter, &count), count == model.count));
		model.mask = rand_r(&seed) % 0100, model.blocks = rand_r(&seed) % 2, model.limit = 500 + rand_r(&seed) % 500;
		model.handles = rand_r(&seed) % 2, model.directory = rand_r(&seed) % 2, model.count = rand_r(&seed) % 3;
		sprintf(model.name, "%d", rand_r(&seed));
	}
}

// A round may hold the port's last socket for a moment: round-delays-a-close. One that is held for 5 s has been leaked.
static int bind_again(struct sockaddr_in6 *own) {
	int fd = socket(AF_INET6, SOCK_DGRAM, 0);
	for (int tries = 0; bind(fd, (void *)own, sizeof *own); usleep(1000)) MUST(errno == EADDRINUSE && ++tries < 5000);
	return fd;
}

// Each turn makes a new channel of some type, leaves numbered messages in it for a while, and then reads them.
static void *channels(void *arg) {
	struct sockaddr_un name = {AF_UNIX, "\0listener"};
	struct sockaddr_in6 own = {AF_INET6, htons(7002), 0, IN6ADDR_LOOPBACK_INIT};
	int listener = socket(AF_UNIX, SOCK_STREAM, 0), ends[2];
	sigset_t fired;
	timer_t timer;
	sigemptyset(&fired), sigaddset(&fired, SIGRTMIN);
	MUST(!bind(listener, (void *)&name, sizeof name) && !listen(listener, 1) && !pthread_sigmask(SIG_BLOCK, &fired, 0));
	MUST(!timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN, ._sigev_un._tid = gettid()}, &timer));
	for (unsigned seed = (long)arg;;) {
		int type = rand_r(&seed) % 5, count = rand_r(&seed) % 8, closes = rand_r(&seed) % 3 == 0;
		if (type < 2) MUST(!socketpair(AF_UNIX, type ? SOCK_DGRAM : SOCK_SEQPACKET, 0, ends));
		if (type == 2) MUST(!connect(ends[1] = socket(AF_UNIX, SOCK_STREAM, 0), (void *)&name, sizeof name) && (ends[0] = accept(listener, 0, 0)) >= 0);
		if (type == 3) ends[0] = bind_again(&own);
		if (type == 3) MUST(!connect(ends[1] = socket(AF_INET6, SOCK_DGRAM, 0), (void *)&own, sizeof own));
		if (type == 4) MUST((ends[1] = dup(ends[0] = memfd_create("channel", 0))) >= 0);
		for (long i = 0; i < count; i++) MUST(write(ends[1], &i, sizeof i) == sizeof i);
		if (closes) close(ends[1]);
		MUST(!timer_settime(timer, 0, &(struct itimerspec){{}, {0, 1 + rand_r(&seed) % 20000000}}, 0));
		usleep(rand_r(&seed) % 20000);
		while (sigwaitinfo(&fired, 0) < 0) {}
		if (type == 4) MUST(lseek(ends[0], 0, SEEK_CUR) == count * sizeof(long) && !lseek(ends[0], 0, SEEK_SET));
		for (long i = 0, got; i < count; i++) MUST(read(ends[0], &got, sizeof got) == sizeof got && got == i);
		MUST(recv(ends[0], &(char){0}, 1, MSG_DONTWAIT) <= 0 && sigtimedwait(&fired, 0, &(struct timespec){}) < 0);
		close(ends[0]);
		if (!closes) close(ends[1]);
	}
}

// A connection that has had its end lingers for some ticks, so that moves find it half closed.
static struct connection { int mode, idle, has_ended, ticks_left, start, end; char held[1 << 15]; } *connections[1000];

static int option(int fd, int name) {
	int value;
	MUST(!getsockopt(fd, SOL_TCP, name, &value, &(socklen_t){sizeof value}));
	return value;
}

// echo goes on until the socket has no data or no room, as edges require, and returns the event to wait for.
static int echo(int fd, struct connection *c) {
	for (long n;;) {
		if (c->start == c->end) {
			if ((n = read(fd, c->held, sizeof c->held)) <= 0) return c->has_ended |= !n || errno != EAGAIN, c->has_ended ? 0 : EPOLLIN;
			c->start = 0, c->end = n;
		}
		if ((n = send(fd, c->held + c->start, c->end - c->start, MSG_NOSIGNAL)) < 0) return c->has_ended = errno != EAGAIN, c->has_ended ? 0 : EPOLLOUT;
		c->start += n;
	}
}

static void tick(unsigned *seed) {
	for (int fd = 0, unacknowledged; fd < 1000; fd++) {
		struct connection *c = connections[fd];
		if (!c) continue;
		MUST(option(fd, TCP_KEEPIDLE) == c->idle);
		if (rand_r(seed) % 50 == 0) MUST(!setsockopt(fd, SOL_TCP, TCP_KEEPIDLE, (c->idle = 100 + rand_r(seed) % 100, &c->idle), sizeof(int)));
		MUST(!ioctl(fd, SIOCOUTQ, &unacknowledged));
		if (!c->has_ended || unacknowledged && (option(fd, TCP_INFO) & 0xff) != TCP_CLOSE) continue;
		if (--c->ticks_left == 3) shutdown(fd, SHUT_WR);
		if (c->ticks_left < 0) close(fd), free(c), connections[fd] = 0;
	}
}

static void *echoes(void *arg) {
	int listener = socket(AF_INET6, SOCK_STREAM | SOCK_NONBLOCK, 0), set = epoll_create1(0), timer = timerfd_create(CLOCK_MONOTONIC, 0), on = 1, room = 20000;
	MUST(!setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) && !setsockopt(listener, SOL_SOCKET, SO_SNDBUF, &room, sizeof room));
	MUST(!bind(listener, (void *)&(struct sockaddr_in6){AF_INET6, htons(7001)}, sizeof(struct sockaddr_in6)) && !listen(listener, 128));
	MUST(!timerfd_settime(timer, 0, &(struct itimerspec){{0, 10000000}, {0, 1}}, 0));
	MUST(!epoll_ctl(set, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.fd = listener}}));
	MUST(!epoll_ctl(set, EPOLL_CTL_ADD, timer, &(struct epoll_event){EPOLLIN, {.fd = timer}}));
	for (unsigned seed = (long)arg;;) {
		const int modes[] = {0, EPOLLET, EPOLLONESHOT};
		struct epoll_event e;
		if (epoll_wait(set, &e, 1, -1) < 1) continue;
		int fd = e.data.fd;
		if (rand_r(&seed) % 8 == 0) usleep(rand_r(&seed) % 5000);
		if (fd == timer) {
			MUST(read(timer, &(long){0}, 8) == 8);
			tick(&seed);
		} else if (fd == listener) {
			MUST((fd = accept4(listener, 0, 0, SOCK_NONBLOCK)) >= 0);
			struct connection *c = connections[fd] = calloc(1, sizeof *c);
			c->mode = modes[rand_r(&seed) % 3], c->idle = option(fd, TCP_KEEPIDLE), c->ticks_left = rand_r(&seed) % 8;
			MUST(!setsockopt(fd, SOL_TCP, TCP_NODELAY, &on, sizeof on) && !setsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on));
			MUST(!epoll_ctl(set, EPOLL_CTL_ADD, fd, &(struct epoll_event){c->mode | EPOLLIN | (c->mode == EPOLLET ? EPOLLOUT : 0), {.fd = fd}}));
		} else {
			struct connection *c = connections[fd];
			int wanted = echo(fd, c);
			if (!wanted) MUST(!epoll_ctl(set, EPOLL_CTL_DEL, fd, 0));
			if (wanted && c->mode != EPOLLET) MUST(!epoll_ctl(set, EPOLL_CTL_MOD, fd, &(struct epoll_event){c->mode | wanted, {.fd = fd}}));
		}
	}
}

#ifndef RANDOM_MAIN
#define RANDOM_MAIN main
#endif

int RANDOM_MAIN(int argc, char **argv) {
	pthread_t t;
	pthread_create(&t, 0, settings, (void *)(atol(argv[1]) + 3)), pthread_create(&t, 0, echoes, (void *)(atol(argv[1]) + 4));
	pthread_create(&t, 0, channels, (void *)(atol(argv[1]) + 5));
	return churn(argc, argv);
}
