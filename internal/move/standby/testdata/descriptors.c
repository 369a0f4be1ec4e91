// As contained.c, for descriptors and timers.
#define main contained
#include "contained.c"
#undef main
#include <arpa/inet.h>
#include <linux/capability.h>
#include <linux/io_uring.h>
#include <linux/rtnetlink.h>
#include <netinet/tcp.h>
#include <stddef.h>
#include <sys/epoll.h>
#include <sys/inotify.h>
#include <sys/timerfd.h>
#include <sys/un.h>
#include <sys/wait.h>

static const struct timespec no_wait, long_wait = {20};

// So many come due in a freeze that some are caught just before their interrupt.
static void due_timer_files(void) {
	enum { timers = 900 };
	static int all[timers];
	for (int i = 0; i < timers; i++) CHECK((all[i] = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK)) >= 0);
	void *keep_setting(void *unused) {
		for (;;) {
			for (int i = 0; i < timers; i++) CHECK(!timerfd_settime(all[i], 0, &(struct itimerspec){{}, {0, 1 + random() % 15000000}}, 0));
			for (int i = 0; i < timers; i++) CHECK(ppoll(&(struct pollfd){all[i], POLLIN}, 1, &long_wait, 0) == 1);
		}
	}
	CHECK(!pthread_create(&(pthread_t){0}, 0, keep_setting, 0));
	FOR_EACH_QUESTION {}
}

static long nanoseconds(clockid_t clock) {
	struct timespec t;
	CHECK(!clock_gettime(clock, &t));
	return t.tv_sec * 1000000000 + t.tv_nsec;
}

// Every tick is counted once, whether or not a look at the timer has counted it already.
static void counting_timer_files(void) {
	enum { period = 100000 };
	const clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME};
	int all[3], far = timerfd_create(CLOCK_REALTIME, 0), fired = timerfd_create(CLOCK_MONOTONIC, 0);
	long began[3], counted[3] = {}, ticks;
	struct itimerspec left;
	for (int i = 0; i < 3; i++) {
		began[i] = nanoseconds(clocks[i]);
		struct itimerspec setting = {{0, period}, {began[i] / 1000000000, began[i] % 1000000000}};
		CHECK(!timerfd_settime(all[i] = timerfd_create(clocks[i], 0), TFD_TIMER_ABSTIME, &setting, 0));
	}
	CHECK(!timerfd_settime(far, 0, &(struct itimerspec){{}, {900}}, 0) && !timerfd_settime(fired, 0, &(struct itimerspec){{}, {0, 1}}, 0));
	FOR_EACH_QUESTION {
		for (int i = 0; i < 3; i++) {
			long least = (nanoseconds(clocks[i]) - began[i]) / period;
			CHECK(read(all[i], &ticks, 8) == 8 && (counted[i] += ticks) >= least && counted[i] <= 1 + (nanoseconds(clocks[i]) - began[i]) / period);
		}
		CHECK(!usleep(1000) && !timerfd_gettime(all[0], &left));
		CHECK(!timerfd_gettime(far, &left) && left.it_value.tv_sec > 600 && ppoll(&(struct pollfd){fired, POLLIN}, 1, &long_wait, 0) == 1);
	}
}

static int new_timer(clockid_t clock, struct sigevent event, struct itimerspec setting) {
	int id;
	CHECK(!syscall(SYS_timer_create, clock, &event, &id) && !syscall(SYS_timer_settime, id, 0, &setting, 0));
	return id;
}

static long seconds_left(int timer) {
	struct itimerspec left;
	CHECK(!syscall(SYS_timer_gettime, timer, &left));
	return left.it_value.tv_sec;
}

static void await_pending(int signal) {
	for (sigset_t waiting; sigpending(&waiting), !sigismember(&waiting, signal);) {}
}

static void posix_timers(void) {
	static int of_thread;
	sigset_t set;
	siginfo_t info;
	sigemptyset(&set), sigaddset(&set, SIGALRM), sigprocmask(SIG_BLOCK, &set, 0);
	struct sigevent alarm = {.sigev_signo = SIGALRM};
	CHECK(!syscall(SYS_timer_delete, new_timer(CLOCK_MONOTONIC, alarm, (struct itimerspec){})));
	int idle = new_timer(CLOCK_BOOTTIME, alarm, (struct itimerspec){}), far = new_timer(CLOCK_REALTIME, alarm, (struct itimerspec){{}, {900}});
	int silent = new_timer(CLOCK_MONOTONIC, (struct sigevent){.sigev_notify = SIGEV_NONE}, (struct itimerspec){{}, {900}});
	int of_process = new_timer(CLOCK_PROCESS_CPUTIME_ID, alarm, (struct itimerspec){{5}, {900}});
	void watch_self(void) {
		struct sigevent own = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGPROF, ._sigev_un._tid = gettid()};
		of_thread = new_timer(CLOCK_THREAD_CPUTIME_ID, own, (struct itimerspec){{}, {900}});
	}
	run(new_worker(), watch_self);
	for (;;) {
		CHECK(!setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1}}, 0));
		await_pending(SIGALRM);
		int first = new_timer(CLOCK_MONOTONIC, (struct sigevent){.sigev_signo = SIGALRM, .sigev_value.sival_int = 7}, (struct itimerspec){{}, {0, 1}});
		long began = nanoseconds(CLOCK_MONOTONIC);
		int second = new_timer(CLOCK_MONOTONIC, alarm, (struct itimerspec){{0, 1000000}, {0, 1000}});
		long set_by = nanoseconds(CLOCK_MONOTONIC);
		CHECK(!usleep(3000) && !seconds_left(second));
		await_question();
		CHECK(sigtimedwait(&set, &info, &long_wait) > 0 && info.si_code == SI_KERNEL);
		CHECK(sigtimedwait(&set, &info, &long_wait) > 0 && info.si_timerid == first && info.si_int == 7);
		long least = (nanoseconds(CLOCK_MONOTONIC) - set_by) / 1000000 - 1;
		CHECK(sigtimedwait(&set, &info, &long_wait) > 0 && info.si_timerid == second);
		CHECK(info.si_overrun >= least && info.si_overrun <= (nanoseconds(CLOCK_MONOTONIC) - began) / 1000000);
		CHECK(!syscall(SYS_timer_delete, first) && !syscall(SYS_timer_delete, second));
		while (sigtimedwait(&set, 0, &no_wait) > 0) {}
		CHECK(!seconds_left(idle) && seconds_left(far) > 600 && seconds_left(silent) > 600 && seconds_left(of_process) > 600 && seconds_left(of_thread) > 600);
	}
}

// overrun_timer takes the first signal of a timer whose clock has passed three of its ticks.
static int overrun_timer(struct sigevent event) {
	sigset_t set = only(event.sigev_signo);
	int timer = new_timer(CLOCK_REALTIME, event, (struct itimerspec){});
	CHECK(!syscall(SYS_timer_settime, timer, TIMER_ABSTIME, &(struct itimerspec){{9000}, {time(0) - 20000}}, 0) && sigwaitinfo(&set, 0) > 0);
	return timer;
}

static void taken_overruns(void) {
	static int of_thread;
	sigset_t set = only(SIGRTMIN);
	sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, 0);
	int of_process = overrun_timer((struct sigevent){.sigev_signo = SIGRTMIN});
	void signal_self(void) { of_thread = overrun_timer((struct sigevent){.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = gettid()}); }
	run(new_worker(), signal_self);
	FOR_EACH_QUESTION {
		CHECK(syscall(SYS_timer_getoverrun, of_process) == 2 && syscall(SYS_timer_getoverrun, of_thread) == 2);
		CHECK(seconds_left(of_process) > 3000 && seconds_left(of_process) <= 7000 && sigtimedwait(&set, 0, &no_wait) < 0);
	}
}

// Each timer has overruns, and their next ticks fall all through a freeze. Every tick is counted once.
static void overrun_ticks(void) {
	enum { timers = 24, period = 96000000 };
	long began[timers], counted[timers] = {};
	sigset_t set;
	sigfillset(&set), sigprocmask(SIG_BLOCK, &set, 0);
	for (int i = 0; i < timers; i++) {
		int timer = new_timer(CLOCK_MONOTONIC, (struct sigevent){.sigev_signo = SIGRTMIN + i}, (struct itimerspec){});
		began[i] = nanoseconds(CLOCK_MONOTONIC) - i * (period / timers);
		CHECK(!syscall(SYS_timer_settime, timer, TIMER_ABSTIME, &(struct itimerspec){{0, period}, {began[i] / 1000000000, began[i] % 1000000000}}, 0));
	}
	FOR_EACH_QUESTION {
		CHECK(!usleep(2 * period / 1000));
		for (int i = 0; i < timers; i++) {
			siginfo_t info;
			long least = 1 + (nanoseconds(CLOCK_MONOTONIC) - began[i]) / period;
			set = only(SIGRTMIN + i);
			CHECK(sigtimedwait(&set, &info, &long_wait) > 0 && (counted[i] += 1 + info.si_overrun) >= least);
			CHECK(counted[i] <= 1 + (nanoseconds(CLOCK_MONOTONIC) - began[i]) / period);
		}
	}
}

// Its timer's next signal waits already.
static void overruns_of_a_due_timer(void) {
	sigset_t set = only(SIGRTMIN);
	sigprocmask(SIG_BLOCK, &set, 0);
	int timer = new_timer(CLOCK_MONOTONIC, (struct sigevent){.sigev_signo = SIGRTMIN}, (struct itimerspec){{0, 1000000}, {0, 1}});
	siginfo_t info;
	CHECK(!usleep(3000) && sigwaitinfo(&set, &info) > 0 && info.si_overrun > 0);
	await_pending(SIGRTMIN);
	FOR_EACH_QUESTION CHECK(syscall(SYS_timer_getoverrun, timer) == info.si_overrun);
}

// Its timer's signal waits, and steps of the time of day must not move its ticks.
static void due_relative_timer(void) {
	sigset_t set = only(SIGRTMIN);
	sigprocmask(SIG_BLOCK, &set, 0);
	new_timer(CLOCK_REALTIME, (struct sigevent){.sigev_signo = SIGRTMIN}, (struct itimerspec){{900}, {0, 1}});
	await_pending(SIGRTMIN);
	FOR_EACH_QUESTION {}
}

// Timers of two clocks and sigqueue take turns under one number, for the process and for its thread. Later timers have earlier ends.
static void ordered_signals(void) {
	enum { signals = 12 };
	sigset_t set = only(SIGRTMIN);
	sigprocmask(SIG_BLOCK, &set, 0);
	for (;;) {
		for (int i = 0; i < signals; i++) {
			int is_own = i < signals / 2; // A thread takes its own first.
			if (i % 3 == 2) {
				CHECK(!(is_own ? pthread_sigqueue(pthread_self(), SIGRTMIN, (union sigval){i}) : sigqueue(getpid(), SIGRTMIN, (union sigval){i})));
				continue;
			}
			struct sigevent event = {.sigev_notify = is_own ? SIGEV_THREAD_ID : SIGEV_SIGNAL, .sigev_signo = SIGRTMIN, .sigev_value = {i}, ._sigev_un._tid = gettid()};
			clockid_t clock = i % 3 ? CLOCK_MONOTONIC : CLOCK_REALTIME;
			int timer = new_timer(clock, event, (struct itimerspec){});
			struct itimerspec left, past = {{}, {nanoseconds(clock) / 1000000000 - i - 1}};
			CHECK(!syscall(SYS_timer_settime, timer, TIMER_ABSTIME, &past, 0));
			do CHECK(!syscall(SYS_timer_gettime, timer, &left));
			while (left.it_value.tv_nsec);
		}
		await_question();
		for (int i = 0; i < signals; i++) {
			siginfo_t info;
			CHECK(sigtimedwait(&set, &info, &no_wait) > 0 && info.si_int == i);
		}
		CHECK(sigtimedwait(&set, 0, &no_wait) < 0);
	}
}

// Its timers come due at every moment of a freeze, and each must fire once.
static void due_posix_timers(void) {
	enum { timers = 200 };
	static sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGRTMIN), sigprocmask(SIG_BLOCK, &set, 0);
	void *keep_setting(void *unused) {
		for (int i = 0; i < timers; i++) new_timer(CLOCK_MONOTONIC, (struct sigevent){.sigev_signo = SIGRTMIN}, (struct itimerspec){});
		for (;;) {
			for (int i = 0; i < timers; i++) CHECK(!syscall(SYS_timer_settime, i, 0, &(struct itimerspec){{}, {0, 1 + random() % 15000000}}, 0));
			for (int i = 0; i < timers; i += sigtimedwait(&set, 0, &long_wait) > 0) CHECK(errno != EAGAIN);
			CHECK(sigtimedwait(&set, 0, &no_wait) < 0);
			errno = 0;
		}
	}
	CHECK(!pthread_create(&(pthread_t){0}, 0, keep_setting, 0));
	FOR_EACH_QUESTION {}
}

// A name that starts with "@" is abstract.
static socklen_t fill_name(struct sockaddr_un *name, const char *text) {
	*name = (struct sockaddr_un){AF_UNIX};
	strcpy(name->sun_path, text);
	if (*text == '@') name->sun_path[0] = 0;
	return offsetof(struct sockaddr_un, sun_path) + strlen(text) + (*text != '@');
}

static int bound(int type, const char *text) {
	struct sockaddr_un name;
	int fd = socket(AF_UNIX, type | SOCK_NONBLOCK, 0);
	CHECK(!text || !bind(fd, (void *)&name, fill_name(&name, text)));
	return fd;
}

static int listening(int type, const char *text) {
	int fd = bound(type, text);
	CHECK(!listen(fd, 7));
	return fd;
}

static int connected(int fd, const char *text) {
	struct sockaddr_un name;
	CHECK(!connect(fd, (void *)&name, fill_name(&name, text)));
	return fd;
}

static int has_name(int (*ask)(int, struct sockaddr *, socklen_t *), int fd, const char *text) {
	struct sockaddr_un name, wanted;
	socklen_t size = sizeof name;
	return !ask(fd, (void *)&name, &size) && size == fill_name(&wanted, text) && !memcmp(&name, &wanted, size);
}

static void put(int fd, const char *text) { CHECK(write(fd, text, strlen(text)) == strlen(text)); }

static int gives(int fd, const char *text) {
	char got[64];
	return read(fd, got, sizeof got) == strlen(text) && !memcmp(got, text, strlen(text));
}

static int events(int fd) {
	struct pollfd asked = {fd, POLLIN};
	poll(&asked, 1, 0);
	return asked.revents;
}

static int takes_a_client(int server, int type, const char *text) {
	return !close(connected(bound(type, 0), text)) && !close(accept(server, 0, 0));
}

static void unix_listeners(void) {
	struct stat status;
	CHECK(!mkdir("/mnt/d", 0755) && !chdir("/mnt"));
	int plain = listening(SOCK_STREAM, "/mnt/plain"), relative = listening(SOCK_SEQPACKET, "d/relative"), abstract = listening(SOCK_STREAM, "@abstract");
	int renamed = listening(SOCK_STREAM, "/mnt/first"), linked = listening(SOCK_STREAM, "/mnt/temporary"), removed = listening(SOCK_STREAM, "/mnt/removed");
	int unbound = bound(SOCK_STREAM, 0);
	CHECK(!rename("first", "renamed") && !link("temporary", "linked") && !unlink("temporary") && !unlink("removed") && !chdir("/"));
	CHECK(!chmod("/mnt/plain", 0640) && !setsockopt(plain, SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int)));
	for (const char *path[] = {"/mnt/plain", "/mnt/d", 0}, **p = path; *p; p++) CHECK(!utimensat(0, *p, (struct timespec[]){{5}, {7}}, 0));
	FOR_EACH_QUESTION {
		CHECK(!stat("/mnt/plain", &status) && status.st_mode == (S_IFSOCK | 0640) && status.st_mtime == 7 && status.st_uid == getuid());
		CHECK(!stat("/mnt/d", &status) && status.st_mtime == 7 && has_name(getsockname, relative, "d/relative"));
		CHECK(takes_a_client(plain, SOCK_STREAM, "/mnt/plain") && takes_a_client(relative, SOCK_SEQPACKET, "/mnt/d/relative"));
		CHECK(takes_a_client(abstract, SOCK_STREAM, "@abstract") && takes_a_client(renamed, SOCK_STREAM, "/mnt/renamed"));
		CHECK(takes_a_client(linked, SOCK_STREAM, "/mnt/linked") && has_name(getsockname, removed, "/mnt/removed"));
		CHECK(access("/mnt/first", F_OK) && access("/mnt/temporary", F_OK) && access("/mnt/removed", F_OK));
	}
}

static void unix_connections(void) {
	static char much[150000], got[sizeof much];
	int early = dup(0), server = listening(SOCK_STREAM, "/mnt/server"), packets = listening(SOCK_SEQPACKET, "@packets");
	for (int i = 0; i < sizeof much; i++) much[i] = i % 251;
	close(early); // So a client has a lower number than its listener.
	for (;;) {
		int caller = connected(bound(SOCK_STREAM, "@caller"), "/mnt/server"), callee = accept(server, 0, 0);
		int gone = connected(bound(SOCK_STREAM, 0), "/mnt/server"), left = accept(server, 0, 0);
		int reset = connected(bound(SOCK_STREAM, 0), "/mnt/server"), resetter = accept(server, 0, 0);
		int sender = connected(bound(SOCK_SEQPACKET, 0), "@packets"), receiver = accept(packets, 0, 0);
		CHECK(write(caller, much, sizeof much) == sizeof much && read(callee, got, 10) == 10);
		put(callee, "back"), put(gone, "last"), put(reset, "unread"), put(sender, "one"), put(sender, "two");
		CHECK(!close(gone) && !close(resetter) && !shutdown(callee, SHUT_WR) && !setsockopt(caller, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){9}, 16));
		await_question();
		struct ucred peer;
		CHECK(!getsockopt(caller, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) && peer.pid == getpid() && peer.uid == getuid());
		CHECK(has_name(getpeername, callee, "@caller") && has_name(getpeername, caller, "/mnt/server") && has_name(getsockname, left, "/mnt/server"));
		CHECK(read(callee, got + 10, sizeof got) == sizeof much - 10 && !memcmp(got, much, sizeof much) && gives(caller, "back") && gives(caller, ""));
		CHECK(gives(left, "last") && gives(left, "") && read(reset, got, 1) < 0 && errno == ECONNRESET && gives(receiver, "one") && gives(receiver, "two"));
		close(caller), close(callee), close(left), close(reset), close(sender), close(receiver);
	}
}

static int gives_from(int fd, const char *text, const char *sender) {
	struct sockaddr_un name, wanted;
	socklen_t size = sizeof name;
	char got[64];
	if (recvfrom(fd, got, sizeof got, 0, (void *)&name, &size) != strlen(text) || memcmp(got, text, strlen(text))) return 0;
	return sender ? size == fill_name(&wanted, sender) && !memcmp(&name, &wanted, size) : size <= sizeof(sa_family_t);
}

static void unix_datagrams(void) {
	int log = bound(SOCK_DGRAM, "/mnt/log"), named = connected(bound(SOCK_DGRAM, "@named"), "/mnt/log"), nameless = connected(bound(SOCK_DGRAM, 0), "/mnt/log");
	int other = bound(SOCK_DGRAM, "@other"), pair[2], orphan[2];
	CHECK(!socketpair(AF_UNIX, SOCK_DGRAM, 0, pair) && !socketpair(AF_UNIX, SOCK_DGRAM, 0, orphan) && !close(orphan[1]));
	for (;;) {
		int passing = connected(bound(SOCK_DGRAM, 0), "@other");
		put(named, "a"), put(nameless, ""), put(named, "bc"), put(passing, "d"), close(passing), put(pair[0], "e"), put(pair[0], "fg");
		await_question();
		CHECK(gives_from(log, "a", "@named") && gives_from(log, "", 0) && gives_from(log, "bc", "@named") && read(log, &(char){0}, 1) < 0);
		CHECK(gives_from(other, "d", 0) && gives(pair[1], "e") && gives(pair[1], "fg"));
	}
}

static void waiting_unix_client(void) {
	int server = listening(SOCK_STREAM, "@server");
	for (;;) {
		int caller = connected(bound(SOCK_STREAM, 0), "@server");
		await_question();
		CHECK(!close(accept(server, 0, 0)) && !close(caller));
	}
}

static struct sockaddr_in6 address(const char *text, int port) {
	struct sockaddr_in6 at = {AF_INET6, htons(port)};
	CHECK(inet_pton(AF_INET6, text, &at.sin6_addr) == 1);
	return at;
}

static int port_of(int fd) {
	struct sockaddr_in6 at;
	CHECK(!getsockname(fd, (void *)&at, &(socklen_t){sizeof at}));
	return ntohs(at.sin6_port);
}

static void udp_sockets(void) {
	static char much[3000], got[sizeof much + 1];
	struct sockaddr_in6 any = address("::", 53), own = address("::1", 53), from;
	struct sockaddr_in own4 = {AF_INET, htons(53), {htonl(INADDR_LOOPBACK)}};
	int server = socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK, 0), caller = socket(AF_INET6, SOCK_DGRAM, 0), four = socket(AF_INET, SOCK_DGRAM, 0);
	int fresh = socket(AF_INET, SOCK_DGRAM, 0), on = 1, room = 50000, hops = 9;
	CHECK(!setsockopt(server, SOL_IPV6, IPV6_RECVHOPLIMIT, &on, sizeof on) && !setsockopt(server, SOL_IP, IP_PKTINFO, &on, sizeof on));
	CHECK(!setsockopt(server, SOL_SOCKET, SO_BROADCAST, &on, sizeof on) && !setsockopt(caller, SOL_SOCKET, SO_RCVBUF, &room, sizeof room));
	CHECK(!setsockopt(caller, SOL_IPV6, IPV6_UNICAST_HOPS, &hops, sizeof hops) && !setsockopt(four, SOL_IP, IP_RECVERR, &on, sizeof on));
	CHECK(!setsockopt(server, SOL_IPV6, IPV6_MTU, &(int){1280}, sizeof(int)));
	CHECK(!bind(server, (void *)&any, sizeof any) && !connect(caller, (void *)&own, sizeof own));
	memset(much, 7, sizeof much);
	for (int port = port_of(caller);;) {
		struct sockaddr_in6 back = address("::1", port);
		put(caller, "a"), put(caller, ""), sendto(four, "four", 4, 0, (void *)&own4, sizeof own4), write(caller, much, sizeof much);
		CHECK(sendto(server, "back", 4, 0, (void *)&back, sizeof back) == 4 && ppoll(&(struct pollfd){caller, POLLIN}, 1, &long_wait, 0) == 1);
		await_question();
		struct { struct cmsghdr header; int hops; } control;
		struct msghdr first = {&from, sizeof from, &(struct iovec){got, 9}, 1, &control, sizeof control};
		CHECK(recvmsg(server, &first, 0) == 1 && *got == 'a' && ntohs(from.sin6_port) == port && control.hops == hops && gives(server, ""));
		CHECK(recvfrom(server, got, 9, 0, (void *)&from, &(socklen_t){sizeof from}) == 4 && ntohs(from.sin6_port) == port_of(four));
		CHECK(read(server, got, sizeof got) == sizeof much && !memcmp(got, much, sizeof much) && read(server, got, 1) < 0 && gives(caller, "back"));
		if (count == 3) CHECK(!connect(caller, &(struct sockaddr){AF_UNSPEC}, sizeof own) && !port_of(caller) && !port_of(fresh)); // The kernel chose its port.
		if (count == 3) FOR_EACH_QUESTION {}
	}
}

// Returns the socket that gets a datagram.
static int receiver_of(int sender, struct sockaddr_in6 to, struct pollfd *all, int count) {
	CHECK(sendto(sender, "?", 1, 0, (void *)&to, sizeof to) == 1 && ppoll(all, count, &long_wait, 0) == 1);
	int got = 0;
	while (recv(all[got].fd, &(char){0}, 1, MSG_DONTWAIT) < 0) got++;
	return got;
}

// No port's sockets are bound in the order of their descriptors, or in its reverse. Each move finds a datagram unread.
static void shared_udp_ports(void) {
	struct sockaddr_in6 to[] = {address("::1", 8008), address("::ffff:127.0.0.1", 8008), address("::", 8009)};
	struct pollfd all[9];
	int senders[24], before[24];
	for (int i = 0; i < 9; i++) all[i] = (struct pollfd){socket(AF_INET6, SOCK_DGRAM, 0), POLLIN};
	for (const char *i = "120453687"; *i; i++) {
		int fd = all[*i - '0'].fd, port = (*i - '0') / 3;
		CHECK(!setsockopt(fd, SOL_SOCKET, port < 2 ? SO_REUSEPORT : SO_REUSEADDR, &(int){1}, sizeof(int)) && !bind(fd, (void *)&to[port], sizeof *to));
	}
	for (int i = 0; i < 24; i++) before[i] = receiver_of(senders[i] = socket(AF_INET6, SOCK_DGRAM, 0), to[i % 2], all, 9);
	for (;;) {
		CHECK(sendto(senders[0], "unread", 6, 0, (void *)to, sizeof *to) == 6);
		await_question();
		CHECK(gives(all[before[0]].fd, "unread") && receiver_of(senders[0], address("::1", 8009), all, 9) == 7);
		for (int i = 0; i < 24; i++) CHECK(receiver_of(senders[i], to[i % 2], all, 9) == before[i]);
	}
}

// A server of DTLS gives each client a connected socket of its own port. Each move finds a datagram unread at both.
static void connected_udp_ports(void) {
	struct sockaddr_in6 at[] = {address("::1", 8008), address("::", 8009)};
	int servers[2], sessions[2], known[2], stranger = socket(AF_INET6, SOCK_DGRAM, 0);
	for (int i = 0; i < 2; i++) {
		struct sockaddr_in6 to = address("::1", 8008 + i);
		CHECK(!connect(known[i] = socket(AF_INET6, SOCK_DGRAM, 0), (void *)&to, sizeof to));
		int both[] = {servers[i] = socket(AF_INET6, SOCK_DGRAM, 0), sessions[i] = socket(AF_INET6, SOCK_DGRAM, 0)};
		for (int j = 0; j < 2; j++) CHECK(!setsockopt(both[j], SOL_SOCKET, SO_REUSEPORT, &(int){1}, sizeof(int)) && !bind(both[j], (void *)&at[i], sizeof *at));
		to = address("::1", port_of(known[i]));
		CHECK(!connect(sessions[i], (void *)&to, sizeof to));
	}
	for (;;) {
		for (int i = 0; i < 2; i++) {
			struct sockaddr_in6 to = address("::1", 8008 + i);
			put(known[i], "known");
			CHECK(sendto(stranger, "new", 3, 0, (void *)&to, sizeof to) == 3);
		}
		await_question();
		for (int i = 0; i < 2; i++) CHECK(gives(sessions[i], "known") && gives(servers[i], "new"));
	}
}

static void loop(const char *host, int *ends) {
	struct sockaddr_in6 any = address("::", 0);
	int server = socket(AF_INET6, SOCK_STREAM, 0);
	CHECK(!bind(server, (void *)&any, sizeof any) && !listen(server, 1));
	struct sockaddr_in6 to = address(host, port_of(server));
	CHECK(!connect(ends[0] = socket(AF_INET6, SOCK_STREAM, 0), (void *)&to, sizeof to) && (ends[1] = accept(server, 0, 0)) >= 0);
}

// The busy pair is caught with data that is unread, or has yet to be acknowledged.
static void own_connections(void) {
	static int busy[2];
	int idle[2], unread[2];
	loop("::1", idle), loop("::ffff:127.0.0.1", unread), loop("fd70:6572:6368::1", busy);
	void *converse(void *unused) {
		for (long turn = 0, got;; turn++) {
			CHECK(write(busy[turn % 2], &turn, 8) == 8);
			usleep(turn % 3 * 500);
			CHECK(recv(busy[!(turn % 2)], &got, 8, MSG_WAITALL) == 8 && got == turn);
		}
	}
	CHECK(!pthread_create(&(pthread_t){0}, 0, converse, 0));
	for (;;) {
		put(unread[0], "there"), put(unread[1], "back");
		await_question();
		put(idle[0], "a");
		CHECK(gives(unread[1], "there") && gives(unread[0], "back") && gives(idle[1], "a"));
	}
}

// The other ends have closed, closed and been written to, and closed with unread data. A kernel may wait 200 ms before it acknowledges a FIN.
static void ended_own_connections(void) {
	int closed[2][2], broken[2], reset[2];
	loop("::1", closed[0]), loop("::ffff:127.0.0.1", closed[1]), loop("::1", broken), loop("::1", reset);
	for (int i = 0; i < 2; i++) put(closed[i][1], "answer"), close(closed[i][1]);
	close(broken[1]), put(broken[0], "late"), put(reset[0], "unread"), close(reset[1]);
	FOR_EACH_QUESTION {
		struct pollfd failures[] = {{closed[0][0]}, {closed[1][0]}, {broken[0]}, {reset[0]}};
		CHECK(!ppoll(failures, 2, &(struct timespec){0, 250000000}, 0) && poll(failures, 4, 0) == 2);
		if (count < 3) continue;
		CHECK(gives(closed[0][0], "answer") && gives(closed[1][0], "answer") && !read(closed[0][0], &(char){0}, 1));
		CHECK(send(broken[0], "x", 1, MSG_NOSIGNAL) < 0 && errno == EPIPE && read(reset[0], &(char){0}, 1) < 0 && errno == ECONNRESET);
	}
}

// Erlang leaves its listeners so while it accepts.
static void spent_watch_on_a_listener(void) {
	struct sockaddr_in6 at = address("::1", 8000);
	int server = socket(AF_INET6, SOCK_STREAM, 0), set = epoll_create1(0), caller;
	struct epoll_event once = {EPOLLIN | EPOLLONESHOT}, got;
	CHECK(!setsockopt(server, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)) && !bind(server, (void *)&at, sizeof at) && !listen(server, 9));
	CHECK(!epoll_ctl(set, EPOLL_CTL_ADD, server, &once));
	for (int is_first = 1;; is_first = 0) {
		CHECK(!connect(caller = socket(AF_INET6, SOCK_STREAM, 0), (void *)&at, sizeof at) && ppoll(&(struct pollfd){server, POLLIN}, 1, &long_wait, 0) == 1);
		CHECK(epoll_wait(set, &got, 1, 0) == is_first && accept(server, 0, 0) >= 0);
		await_question();
	}
}

static void full_own_connection(void) {
	int ends[2];
	long sent = 0;
	static char much[1 << 16];
	loop("::1", ends);
	for (long n; (n = send(ends[0], much, sizeof much, MSG_DONTWAIT)) > 0;) sent += n;
	FOR_EACH_QUESTION if (count == 2) for (long n; sent > 0; sent -= n) CHECK((n = read(ends[1], much, sizeof much)) > 0);
}

static void route_watcher(void) {
	struct sockaddr_nl name = {AF_NETLINK, .nl_groups = RTMGRP_IPV4_RULE | RTMGRP_IPV6_PREFIX}, now;
	int fd = socket(AF_NETLINK, SOCK_RAW, NETLINK_ROUTE), unbound = socket(AF_NETLINK, SOCK_DGRAM, NETLINK_ROUTE);
	CHECK(!bind(fd, (void *)&name, sizeof name) && !setsockopt(fd, SOL_NETLINK, NETLINK_EXT_ACK, &(int){1}, sizeof(int)));
	FOR_EACH_QUESTION {
		struct { struct nlmsghdr header; struct ifinfomsg link; char room[8000]; } message = {{32, RTM_GETLINK, NLM_F_REQUEST}, {.ifi_index = 1}};
		CHECK(write(fd, &message, 32) == 32 && read(fd, &message, sizeof message) > 32 && message.header.nlmsg_type == RTM_NEWLINK);
		CHECK(!getsockname(fd, (void *)&now, &(socklen_t){sizeof now}) && now.nl_groups == name.nl_groups && now.nl_pid == getpid());
	}
}

static void process_files(void) {
	int child = fork();
	if (!child) for (;;) pause();
	int fd = syscall(SYS_pidfd_open, child, O_NONBLOCK), own = syscall(SYS_pidfd_open, getpid(), 0);
	siginfo_t info;
	FOR_EACH_QUESTION {
		CHECK(!events(fd) && !syscall(SYS_pidfd_send_signal, own, 0, 0, 0));
		if (count == 3) CHECK(!syscall(SYS_pidfd_send_signal, fd, SIGKILL, 0, 0) && ppoll(&(struct pollfd){fd, POLLIN}, 1, &long_wait, 0) == 1);
		if (count == 3) CHECK(!waitid(P_PIDFD, fd, &info, WEXITED) && info.si_pid == child);
	}
}

// It changes an epoll set through a ring, as libuv does. The first count would take a freeze too long.
static void ring(void) {
	struct io_uring_params setup = {.flags = 1 << 16}; // That is IORING_SETUP_NO_SQARRAY.
	int fd = syscall(SYS_io_uring_setup, 256, &setup), set = epoll_create1(0), ends[2];
	if (fd < 0) FOR_EACH_QUESTION dprintf(client, "%ld unsupported\n", count);
	char *queues = mmap(0, setup.cq_off.cqes + setup.cq_entries * sizeof(struct io_uring_cqe), RW, MAP_SHARED, fd, 0);
	struct io_uring_sqe *requests = mmap(0, 256 * sizeof *requests, RW, MAP_SHARED, fd, IORING_OFF_SQES);
	unsigned *tail = (void *)(queues + setup.sq_off.tail), *taken = (void *)(queues + setup.cq_off.head), done = 0;
	struct io_uring_cqe *results = (void *)(queues + setup.cq_off.cqes);
	for (; done < 200000; *taken = done) CHECK(syscall(SYS_io_uring_enter, fd, (*tail = done += 256, 256), 0, 0, 0, 0) == 256);
	CHECK(!pipe(ends) && !epoll_ctl(set, EPOLL_CTL_ADD, ends[1], &(struct epoll_event){}));
	for (struct epoll_event wanted = {EPOLLOUT}, got;; *taken = ++done) {
		wanted.data.u32 = done;
		requests[done % 256] = (struct io_uring_sqe){IORING_OP_EPOLL_CTL, .fd = set, .off = ends[1], .addr = (long)&wanted, .len = EPOLL_CTL_MOD, .user_data = done};
		*tail = done + 1;
		await_question();
		CHECK(syscall(SYS_io_uring_enter, fd, 1, 1, IORING_ENTER_GETEVENTS, 0, 0) == 1 && results[done % 512].user_data == done && !results[done % 512].res);
		CHECK(epoll_wait(set, &got, 1, 0) == 1 && got.data.u32 == done);
	}
}

// It writes a file through a ring without a pause, as a busy MariaDB does. The kernel adds threads for that.
static struct { struct io_uring_params setup; int fd; _Atomic unsigned done; } busy;

static void *use_file_ring(void *unused) {
	struct io_uring_params setup = busy.setup;
	int fd = busy.fd, file = memfd_create("pages", 0);
	char *queues = mmap(0, setup.sq_off.array + 8 * sizeof(unsigned), RW, MAP_SHARED, fd, 0);
	struct io_uring_sqe *request = mmap(0, 8 * sizeof *request, RW, MAP_SHARED, fd, IORING_OFF_SQES);
	unsigned *tail = (void *)(queues + setup.sq_off.tail), *taken = (void *)(queues + setup.cq_off.head), done = 0, got;
	struct io_uring_cqe *results = (void *)(queues + setup.cq_off.cqes);
	CHECK(!madvise(request, 8 * sizeof *request, MADV_DONTFORK));
	for (;; busy.done = *taken = ++done) {
		unsigned word = done / 2;
		*request = (struct io_uring_sqe){done % 2 ? IORING_OP_READ : IORING_OP_WRITE, IOSQE_ASYNC, .fd = file, .addr = (long)(done % 2 ? &got : &word), .len = 4, .user_data = done};
		*tail = done + 1;
		CHECK(syscall(SYS_io_uring_enter, fd, 1, 0, 0, 0, 0) == 1);
		while (syscall(SYS_io_uring_enter, fd, 0, 1, IORING_ENTER_GETEVENTS, 0, 0)) CHECK(errno == EINTR);
		CHECK(results[done % 16].user_data == done && results[done % 16].res == 4 && (done % 2 == 0 || got == word));
	}
	return unused;
}

static void file_ring(void) {
	if ((busy.fd = syscall(SYS_io_uring_setup, 8, &busy.setup)) < 0) FOR_EACH_QUESTION dprintf(client, "%ld unsupported\n", count);
	CHECK(!pthread_create(&(pthread_t){0}, 0, use_file_ring, 0));
	FOR_EACH_QUESTION for (unsigned before = busy.done; busy.done - before < 64;) usleep(100);
}

static void fast_open(void) {
	int idle = socket(AF_INET6, SOCK_STREAM, 0), on = 1;
	CHECK(!setsockopt(listener, SOL_TCP, TCP_FASTOPEN_CONNECT, &on, sizeof on) && !setsockopt(idle, SOL_TCP, TCP_FASTOPEN_CONNECT, &on, sizeof on));
	FOR_EACH_QUESTION {}
}

static void fifos(void) {
	CHECK(!mkfifo("/mnt/both", 0600) && !mkfifo("/mnt/ends", 0600) && !mkfifo("/mnt/unused", 0600) && !mkfifo("/mnt/left", 0600));
	int early = dup(0), both = open("/mnt/both", O_RDWR), reader = open("/mnt/ends", O_RDONLY | O_NONBLOCK);
	int unused = open("/mnt/unused", O_RDONLY | O_NONBLOCK), left = open("/mnt/left", O_RDONLY | O_NONBLOCK);
	CHECK(!close(open("/mnt/left", O_WRONLY)) && !close(early));
	for (int writer = open("/mnt/ends", O_WRONLY);;) {
		put(both, "a"), put(writer, "bc");
		await_question();
		CHECK(gives(both, "a") && gives(reader, "bc") && !events(reader) && !events(unused) && events(left) == POLLHUP);
	}
}

static void fifo_between_readers(void) {
	CHECK(!mkfifo("/mnt/queue", 0600));
	for (int reader = open("/mnt/queue", O_RDONLY | O_NONBLOCK), writer = open("/mnt/queue", O_WRONLY);;) {
		put(writer, "job"), close(reader);
		await_question();
		CHECK(gives(reader = open("/mnt/queue", O_RDONLY | O_NONBLOCK), "job"));
	}
}

// A splice from a socket leaves more in a pipe than its size. If memory is fragmented, the pipe fills sooner, and its copy is larger.
static void overfull_pipe(void) {
	enum { part = 32768 };
	static int sent[16 * part / sizeof(int)], got[16 * part / sizeof(int)];
	int ends[2], pair[2];
	CHECK(!pipe2(ends, O_NONBLOCK) && fcntl(ends[0], F_SETPIPE_SZ, 65536) == 65536 && !socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
	for (int i = 0; i < sizeof sent / sizeof(int); i++) sent[i] = i;
	for (;;) {
		long size = 0, taken = part;
		for (; size < 4 * part && taken == part; size += taken) {
			CHECK(write(pair[1], (char *)sent + size, part) == part);
			if ((taken = splice(pair[0], 0, ends[1], 0, part, SPLICE_F_NONBLOCK)) < 0) taken = 0;
		}
		recv(pair[0], got, part, MSG_DONTWAIT);
		await_question();
		CHECK(read(ends[0], got, sizeof got) == size && !memcmp(got, sent, size) && fcntl(ends[0], F_GETPIPE_SZ) >= 65536);
	}
}

static void reopened_streams(void) {
	int output = open("/dev/stdout", O_WRONLY | O_APPEND | O_CREAT, 0600), errors = open("/dev/stderr", O_WRONLY | O_APPEND);
	struct stat one, other;
	CHECK(dup2(errors, 2) == 2);
	FOR_EACH_QUESTION CHECK(!fstat(1, &one) && !fstat(output, &other) && one.st_ino == other.st_ino && !fstat(errors, &other) && one.st_ino != other.st_ino);
}

// As nginx does, a child puts other openings in place of its streams, and then starts a worker.
static void daemons_streams(void) {
	int ready[2];
	CHECK(!pipe(ready));
	if (!fork()) {
		CHECK(dup2(open("/dev/stderr", O_WRONLY | O_APPEND), 2) == 2);
		if (fork()) put(ready[1], "ready");
		for (;;) pause();
	}
	CHECK(gives(ready[0], "ready"));
	FOR_EACH_QUESTION CHECK(!(fcntl(2, F_GETFL) & O_APPEND));
}

// As HAProxy's master does, it leaves a child with its listener and with a pair's only end. As PHP-FPM's does, it leaves that child
// its second opening of a stream, and not the stream.
static void masters_files(void) {
	int server = listening(SOCK_STREAM, "@server"), log = open("/dev/stderr", O_WRONLY), pair[2], ready[2];
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, pair) && !close(pair[0]) && dup2(log, 2) == 2 && !pipe(ready));
	if (!fork()) for (close(2), put(ready[1], "ready");;) pause();
	CHECK(gives(ready[0], "ready") && !close(server) && !close(pair[1]));
	FOR_EACH_QUESTION if (count == 3) {
		struct ucred peer;
		int caller = connected(bound(SOCK_STREAM, 0), "@server");
		CHECK(!getsockopt(caller, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) && peer.pid == getpid());
	}
}

// A shell keeps its output under another number while it redirects it, and so does its subshell.
static void saved_stream(void) {
	int ready[2];
	struct stat saved, redirected;
	CHECK(!pipe(ready) && fcntl(1, F_DUPFD_CLOEXEC, 10) == 10 && dup2(10, 12) == 12 && dup2(open("/dev/null", O_WRONLY), 1) == 1);
	if (!fork()) for (put(ready[1], "ready");;) pause();
	CHECK(gives(ready[0], "ready"));
	FOR_EACH_QUESTION CHECK(!fstat(10, &saved) && S_ISFIFO(saved.st_mode) && !fstat(1, &redirected) && S_ISCHR(redirected.st_mode) && write(12, "\n", 1) == 1);
}

// Git makes each object so.
static void barred_file(void) {
	struct stat file;
	int fd = open("/mnt/pack", O_RDWR | O_CREAT | O_EXCL | O_NOFOLLOW, 0444);
	FOR_EACH_QUESTION CHECK(write(fd, "x", 1) == 1 && !fstat(fd, &file) && file.st_size == count && (file.st_mode & 0777) == 0444);
}

// Python keeps a shared array so.
static void shared_array(void) {
	int fd = open("/dev/shm/array", O_RDWR | O_CREAT | O_EXCL | O_NOFOLLOW, 0600), flags = fcntl(fd, F_GETFL), seen;
	CHECK(!unlink("/dev/shm/array") && !ftruncate(fd, 4096) && dup(fd) >= 0);
	int *array = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	FOR_EACH_QUESTION CHECK(++*array == count && pread(fd, &seen, sizeof seen, 0) == sizeof seen && seen == count && fcntl(fd, F_GETFL) == flags);
}

// Squid makes sockets as its user while it can still return to root, and as root while its real user is the other.
static void socket_of_a_passing_user(void) {
	CHECK(!setresgid(13, 13, 13) && !setresuid(13, 13, 0));
	struct __user_cap_data_struct sets[2];
	struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
	CHECK(!syscall(SYS_capget, &header, sets));
	sets[0].effective = 1 << CAP_NET_BIND_SERVICE;
	CHECK(!syscall(SYS_capset, &header, sets) && socket(AF_INET6, SOCK_DGRAM, 0) >= 0 && !seteuid(0));
	CHECK(socket(AF_INET6, SOCK_DGRAM, 0) >= 0 && !listen(socket(AF_INET6, SOCK_STREAM, 0), 1) && !setresuid(13, 13, 13));
	FOR_EACH_QUESTION {}
}

// Python removes each semaphore's name at once.
static void removed_semaphores(void) {
	char name[32];
	sem_t *both[2];
	for (int i = 0; i < 2; i++) {
		sprintf(name, "/perch-test-%ld", nanoseconds(CLOCK_REALTIME));
		CHECK((both[i] = sem_open(name, O_CREAT | O_EXCL, 0640, 0)) != SEM_FAILED && !sem_unlink(name));
	}
	if (!fork()) for (;; sem_post(both[1])) while (sem_wait(both[0])) {}
	for (;;) {
		CHECK(!sem_post(both[1]));
		await_question();
		CHECK(!sem_trywait(both[1]) && sem_trywait(both[1]) && !sem_post(both[0]) && !sem_timedwait(both[1], &(struct timespec){time(0) + 20}));
	}
}

static void nameless_files(void) {
	struct stat status;
	char path[32], got[4];
	int deleted = open("/mnt/deleted", O_CREAT | O_RDWR | O_APPEND, 0640), again = open("/mnt/deleted", O_RDONLY);
	int memory = memfd_create("memory", MFD_CLOEXEC), sealed = memfd_create("sealed", MFD_ALLOW_SEALING);
	int linkable = open("/mnt", O_TMPFILE | O_RDWR, 0600), private = open("/mnt", O_TMPFILE | O_RDWR | O_EXCL, 0600);
	put(sealed, "seal"), put(linkable, "link");
	CHECK(!unlink("/mnt/deleted") && !flock(deleted, LOCK_EX) && !fcntl(sealed, F_ADD_SEALS, F_SEAL_WRITE) && pwrite(memory, "far", 3, 1 << 30) == 3);
	for (;;) {
		put(deleted, "more");
		CHECK(!futimens(deleted, (struct timespec[]){{5}, {7}}));
		await_question();
		CHECK(gives(again, "more") && flock(again, LOCK_SH | LOCK_NB) && access("/mnt/deleted", F_OK));
		CHECK(!fstat(deleted, &status) && status.st_mtime == 7 && status.st_mode == (S_IFREG | 0640) && status.st_uid == getuid());
		CHECK(pread(memory, got, 4, 1 << 30) == 3 && !fstat(memory, &status) && status.st_blocks < 8192 && fcntl(memory, F_GET_SEALS) == F_SEAL_SEAL);
		CHECK(fcntl(sealed, F_GET_SEALS) == F_SEAL_WRITE && pread(sealed, got, 4, 0) == 4 && !memcmp(got, "seal", 4));
		sprintf(path, "/proc/self/fd/%d", private);
		CHECK(linkat(AT_FDCWD, path, AT_FDCWD, "/mnt/private", AT_SYMLINK_FOLLOW));
		sprintf(path, "/proc/self/fd/%d", linkable);
		if (count == 3) CHECK(!linkat(AT_FDCWD, path, AT_FDCWD, "/mnt/linked", AT_SYMLINK_FOLLOW) && gives(open("/mnt/linked", O_RDONLY), "link"));
	}
}

static void large_memfd(void) {
	CHECK(!posix_fallocate(memfd_create("large", 0), 0, 5 << 20));
	FOR_EACH_QUESTION {}
}

static int hears(int fd, int number, int mask) {
	struct { struct inotify_event event; char name[16]; } got;
	return read(fd, &got, sizeof got) > 0 && got.event.wd == number && got.event.mask == mask;
}

// It must not hear its socket and its deleted file being made again.
static void file_watches(void) {
	int watcher = inotify_init1(IN_NONBLOCK), unused = inotify_init();
	listening(SOCK_STREAM, "/mnt/socket");
	CHECK(open("/mnt/gone", O_CREAT | O_RDWR, 0600) >= 0 && !unlink("/mnt/gone") && !mknod("/mnt/file", 0600, 0) && !mknod("/mnt/once", 0600, 0));
	CHECK(!symlink("file", "/mnt/link") && !inotify_rm_watch(watcher, inotify_add_watch(watcher, "/mnt/file", IN_MODIFY)) && hears(watcher, 1, IN_IGNORED));
	int dir = inotify_add_watch(watcher, "/mnt", IN_CREATE | IN_DELETE), file = inotify_add_watch(watcher, "/mnt/file", IN_MODIFY | IN_CLOSE_WRITE);
	int once = inotify_add_watch(watcher, "/mnt/once", IN_ATTRIB | IN_ONESHOT), link = inotify_add_watch(watcher, "/mnt/link", IN_ATTRIB | IN_DONT_FOLLOW);
	FOR_EACH_QUESTION {
		CHECK(!events(watcher) && !mkdir("/mnt/new", 0700) && hears(watcher, dir, IN_CREATE | IN_ISDIR));
		CHECK(!rmdir("/mnt/new") && hears(watcher, dir, IN_DELETE | IN_ISDIR) && !truncate("/mnt/file", count) && hears(watcher, file, IN_MODIFY));
		CHECK(!utimensat(0, "/mnt/link", 0, AT_SYMLINK_NOFOLLOW) && hears(watcher, link, IN_ATTRIB));
		if (count == 3) CHECK(inotify_add_watch(watcher, "/", IN_MOVE_SELF) == link + 1 && !chmod("/mnt/once", 0) && hears(watcher, once, IN_ATTRIB));
	}
}

static void unread_file_event(void) {
	int watcher = inotify_init();
	CHECK(inotify_add_watch(watcher, "/mnt", IN_ATTRIB) > 0 && !utimensat(0, "/mnt", 0, 0));
	FOR_EACH_QUESTION CHECK(events(watcher));
}

// A child has the same listener, deleted file and FIFO, and the other end of a pair.
static void shared_with_a_child(void) {
	int server = listening(SOCK_STREAM, "/mnt/server"), deleted = open("/mnt/deleted", O_CREAT | O_RDWR, 0600), pair[2];
	CHECK(!unlink("/mnt/deleted") && !mkfifo("/mnt/fifo", 0600) && !socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair));
	int reader = open("/mnt/fifo", O_RDONLY | O_NONBLOCK);
	if (!fork()) {
		int writer = open("/mnt/fifo", O_WRONLY);
		for (close(pair[0]), close(reader); gives(pair[1], "go"); put(pair[1], "done")) {
			put(deleted, "x"), put(writer, "y");
			CHECK(takes_a_client(server, SOCK_STREAM, "/mnt/server"));
		}
		_exit(1);
	}
	close(pair[1]);
	for (;;) {
		put(pair[0], "go");
		CHECK(ppoll(&(struct pollfd){pair[0], POLLIN}, 1, &long_wait, 0) == 1);
		await_question();
		CHECK(gives(pair[0], "done") && gives(reader, "y") && lseek(deleted, 0, SEEK_CUR) == count);
	}
}

// The set is the parent's too, but only the child's signals wake the watch that the child has added.
static void childs_signal_watch(void) {
	sigset_t set = only(SIGHUP);
	int loop = epoll_create1(0), signals = signalfd(-1, &set, SFD_NONBLOCK), pair[2];
	CHECK(!socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair));
	if (!fork()) {
		struct epoll_event event = {EPOLLIN};
		sigprocmask(SIG_BLOCK, &set, 0);
		epoll_ctl(loop, EPOLL_CTL_ADD, signals, &event);
		for (put(pair[1], "ready"); gives(pair[1], "go"); read(signals, &(struct signalfd_siginfo){}, sizeof(struct signalfd_siginfo))) {
			epoll_wait(loop, &event, 1, 0); // which takes the watch off the set's list of those that may be ready
			kill(getpid(), SIGHUP);
			put(pair[1], epoll_wait(loop, &event, 1, 0) == 1 ? "heard" : "deaf");
		}
		_exit(1);
	}
	CHECK(gives(pair[0], "ready"));
	FOR_EACH_QUESTION {
		put(pair[0], "go");
		CHECK(gives(pair[0], "heard"));
	}
}

static void reserved_room(void) {
	struct stat status;
	int deleted = open("/mnt/scratch", O_CREAT | O_RDWR, 0600), memory = memfd_create("scratch", 0);
	CHECK(!unlink("/mnt/scratch") && !posix_fallocate(deleted, 0, 1 << 20) && !fallocate(memory, FALLOC_FL_KEEP_SIZE, 1 << 20, 1 << 20));
	put(deleted, "data");
	FOR_EACH_QUESTION {
		CHECK(!fstat(deleted, &status) && status.st_blocks * 512 >= 1 << 20 && status.st_size == 1 << 20);
		CHECK(!fstat(memory, &status) && status.st_blocks * 512 >= 1 << 20 && status.st_size == 0);
	}
}

int main(int argc, char **argv) {
	listener = socket(AF_INET6, SOCK_STREAM, 0);
	CHECK(!bind(listener, (void *)&(struct sockaddr_in6){AF_INET6, htons(7000)}, sizeof(struct sockaddr_in6)));
	for (char *c = argv[1]; *c; c++) *c = *c == '-' ? '_' : *c;
	KIND(shared_udp_ports);
	KIND(connected_udp_ports);
	KIND(ended_own_connections);
	KIND(saved_stream);
	KIND(barred_file);
	KIND(socket_of_a_passing_user);
	KIND(shared_array);
	KIND(due_timer_files);
	KIND(counting_timer_files);
	KIND(posix_timers);
	KIND(due_posix_timers);
	KIND(ordered_signals);
	KIND(taken_overruns);
	KIND(overrun_ticks);
	KIND(overruns_of_a_due_timer);
	KIND(due_relative_timer);
	KIND(unix_listeners);
	KIND(unix_connections);
	KIND(unix_datagrams);
	KIND(udp_sockets);
	KIND(fast_open);
	KIND(fifos);
	KIND(reopened_streams);
	KIND(nameless_files);
	KIND(shared_with_a_child);
	KIND(waiting_unix_client);
	KIND(large_memfd);
	KIND(file_watches);
	KIND(unread_file_event);
	KIND(own_connections);
	KIND(full_own_connection);
	KIND(route_watcher);
	KIND(process_files);
	KIND(ring);
	KIND(file_ring);
	KIND(fifo_between_readers);
	KIND(overfull_pipe);
	KIND(childs_signal_watch);
	KIND(reserved_room);
	KIND(daemons_streams);
	KIND(removed_semaphores);
	KIND(spent_watch_on_a_listener);
	KIND(masters_files);
	abort();
}
