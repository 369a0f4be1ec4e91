// Sets up the state that its argument names, and is then called "ready". At SIGUSR1 it looks, and is called "kept" or "lost".
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <asm/ldt.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/seccomp.h>
#include <net/route.h>
#include <poll.h>
#include <pthread.h>
#include <pty.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

#include "../../../internal/linux/trace/testdata/transfers.h"

#define RW (PROT_READ | PROT_WRITE)

static sigset_t only(int signal) {
	sigset_t set;
	sigemptyset(&set);
	sigaddset(&set, signal);
	sigprocmask(SIG_BLOCK, &set, 0);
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

static int stays(int is_set_up) { return is_set_up && (await_move(), 1); }

static void rest(void) { for (;;) pause(); }

static int new_file(void) {
	int fd = open("/run/file", O_RDWR | O_CREAT, 0600);
	if (ftruncate(fd, 4096) || unlink("/run/file")) abort(); // or both copies would share it
	return fd;
}

static struct flock bytes(int type, int start) { return (struct flock){type, SEEK_SET, start, 8}; }

// holder returns the process whose lock keeps out another.
static int holder(int fd, struct flock lock) { return fcntl(fd, F_OFD_GETLK, &lock) || lock.l_type == F_UNLCK ? 0 : lock.l_pid; }

static void take(int fd, struct flock lock) { if (fcntl(fd, F_SETLK, &lock)) abort(); }

static int mapped_lock(void) {
	int fd = new_file();
	mmap(0, 4096, RW, MAP_SHARED, fd, 0);
	take(fd, bytes(F_WRLCK, 8));
	take(fd, bytes(F_RDLCK, 32));
	await_move();
	return holder(fd, bytes(F_RDLCK, 8)) == getpid() && holder(fd, bytes(F_WRLCK, 32)) && !holder(fd, bytes(F_RDLCK, 32)) && !holder(fd, bytes(F_WRLCK, 16));
}

static int workers_lock(void) {
	int fd = new_file(), worker = fork();
	if (!worker) take(fd, bytes(F_WRLCK, 0)), rest();
	while (!holder(fd, bytes(F_WRLCK, 0))) usleep(1000);
	await_move();
	return holder(fd, bytes(F_WRLCK, 0)) == worker;
}

static volatile int heard[NSIG];

static void hear(int signal) { heard[signal]++; }

static int pending(int signal) {
	sigset_t set;
	return !sigpending(&set) && sigismember(&set, signal);
}

static int no_news(void) {
	for (int i = 0; i < 3; i++) if (!fork()) rest();
	await_move();
	return !heard[SIGCHLD] && !pending(SIGCHLD) && !waitpid(-1, 0, WNOHANG | WUNTRACED | WCONTINUED);
}

static int handling_parent(void) { return signal(SIGCHLD, hear), no_news(); }

static int reading_parent(void) { return only(SIGCHLD), no_news(); } // as with a signalfd

static int bereaved_parent(void) {
	siginfo_t info;
	sigset_t set = only(SIGCHLD);
	if (!fork()) rest();
	int child = fork();
	if (!child) _exit(7);
	waitid(P_PID, child, &info, WEXITED | WNOWAIT);
	await_move();
	return sigtimedwait(&set, &info, &(struct timespec){0}) > 0 && info.si_pid == child && info.si_code == CLD_EXITED && info.si_status == 7;
}

static int failed_children(void) {
	int codes[] = {1, 128, 137, 255}, children[4], kept = 1, status;
	siginfo_t info;
	for (int i = 0; i < 4; i++) {
		if (!(children[i] = fork())) _exit(codes[i]);
		waitid(P_PID, children[i], &info, WEXITED | WNOWAIT);
	}
	await_move();
	for (int i = 0; i < 4; i++) kept &= waitpid(children[i], &status, 0) > 0 && WIFEXITED(status) && WEXITSTATUS(status) == codes[i];
	return kept;
}

static int continued_child(void) {
	siginfo_t info;
	int child = fork(), status;
	if (!child) rest();
	if (!fork()) rest();
	kill(child, SIGSTOP), waitpid(child, 0, WUNTRACED), kill(child, SIGCONT), waitid(P_PID, child, &info, WCONTINUED | WNOWAIT);
	await_move();
	return waitpid(-1, &status, WCONTINUED | WNOHANG) == child && WIFCONTINUED(status) && !waitpid(-1, 0, WCONTINUED | WNOHANG);
}

// The first of two named pipes has had no writer, and the second has.
static int waiting_reader(void) {
	if (mkfifo("/run/fresh", 0600) || mkfifo("/run/used", 0600)) abort();
	struct pollfd readers[] = {{open("/run/fresh", O_RDONLY | O_NONBLOCK), POLLIN}, {open("/run/used", O_RDONLY | O_NONBLOCK), POLLIN}};
	int set = epoll_create1(0);
	struct epoll_event event = {EPOLLIN};
	if (close(open("/run/used", O_WRONLY)) || epoll_ctl(set, EPOLL_CTL_ADD, readers[0].fd, &event)) abort();
	await_move();
	if (poll(readers, 2, 0) != 1 || readers[1].revents != POLLHUP || epoll_wait(set, &event, 1, 0)) return 0;
	return write(open("/run/fresh", O_WRONLY), "!", 1) == 1 && epoll_wait(set, &event, 1, 0) == 1;
}

// As under rsyslog, a socket asks for its senders' credentials. A message waits in it for about half of the time.
static void *write_log(void *unused) {
	int ends[2], on = 1;
	if (socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) || setsockopt(ends[0], SOL_SOCKET, SO_PASSCRED, &on, sizeof on)) abort();
	for (char line;; usleep(1000))
		if (write(ends[1], "!", 1) != 1 || (usleep(1000), read(ends[0], &line, 1) != 1)) abort();
	return unused;
}

static int busy_log(void) {
	if (pthread_create(&(pthread_t){0}, 0, write_log, 0)) abort();
	await_move();
	return 1;
}

// The area's policy and the thread's each differ from the default, and from the other.
static int numa_policies(void) {
	enum { BIND = 2, INTERLEAVE = 3, STATIC = 1 << 15, OF_ADDRESS = 2 };
	long nodes = 1, wide = 5, has[16];
	int own, inside, beside;
	char *area = mmap(0, 64 << 12, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	memset(area, 1, 64 << 12);
	if (syscall(SYS_mbind, area + 4096, 8192, BIND, &nodes, 64, 0) || syscall(SYS_set_mempolicy, INTERLEAVE | STATIC, &wide, 64)) return 0;
	await_move();
	syscall(SYS_get_mempolicy, &inside, 0, 0, area + 8192, OF_ADDRESS), syscall(SYS_get_mempolicy, &beside, 0, 0, area, OF_ADDRESS);
	return !syscall(SYS_get_mempolicy, &own, has, 1024, 0, 0) && own == (INTERLEAVE | STATIC) && *has == wide && inside == BIND && !beside;
}

// As a login does, it joins a new keyring that holds its user's. Its child must still share that.
static int login_keyring(void) {
	enum { GET_ID = 0, JOIN = 1, LINK = 8, SEARCH = 10, READ = 11, SESSION = -3, USER = -4 };
	int ends[2], keys[2];
	if (syscall(SYS_keyctl, JOIN, 0) < 0 || syscall(SYS_keyctl, LINK, USER, SESSION) || pipe(ends)) return 0;
	if (!fork()) _exit(read(ends[0], keys, 1) != 1 || syscall(SYS_keyctl, SEARCH, SESSION, "user", "ticket", 0) < 0);
	await_move();
	int status, alone = syscall(SYS_keyctl, READ, SESSION, keys, sizeof keys) == sizeof *keys && *keys == syscall(SYS_keyctl, GET_ID, USER, 0);
	return syscall(SYS_add_key, "user", "ticket", "!", 1, SESSION) > 0 && write(ends[1], "", 1) == 1 && wait(&status) > 0 && !status && alone;
}

// supervisord gives its socket a name in this way.
static int relinked_socket(void) {
	struct sockaddr_un first = {AF_UNIX, "/run/control.1"}, last = {AF_UNIX, "/run/control"};
	struct stat file;
	int listener = socket(AF_UNIX, SOCK_STREAM, 0);
	if (bind(listener, (void *)&first, sizeof first) || chmod(first.sun_path, 0710) || link(first.sun_path, last.sun_path)) abort();
	if (unlink(first.sun_path) || listen(listener, 1)) abort();
	await_move();
	if (!access(first.sun_path, F_OK) || stat(last.sun_path, &file) || (file.st_mode & 0777) != 0710) return 0;
	return !connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&last, sizeof last) && accept(listener, 0, 0) >= 0;
}

static int told_parent(void) {
	sigset_t set = only(SIGCHLD);
	if (!fork()) rest();
	if (!fork()) _exit(0);
	sigwaitinfo(&set, 0);
	await_move();
	return !pending(SIGCHLD);
}

static int unused_signal(void) {
	only(SIGSTKFLT), kill(getpid(), SIGSTKFLT);
	await_move();
	return pending(SIGSTKFLT);
}

static int odd_signals(void) {
	only(SIGTSTP), kill(getpid(), SIGTSTP), signal(SIGTRAP, SIG_IGN);
	await_move();
	return pending(SIGTSTP) && signal(SIGTRAP, SIG_IGN) == SIG_IGN;
}

static int in_thread(void *(*f)(void *)) {
	pthread_t thread;
	void *result;
	return !pthread_create(&thread, 0, f, 0) && !pthread_join(thread, &result) && result;
}

static void *set_things(void *unused) {
	char filter[9] = "";
	int fd = open("/proc/self/coredump_filter", O_WRONLY);
	if (write(fd, "0x11", 4) < 0 || close(fd)) abort();
	syscall(SYS_ioprio_set, 1, 0, 3 << 13), prctl(PR_SET_TIMERSLACK, 1000), personality(ADDR_NO_RANDOMIZE);
	prctl(PR_MCE_KILL, PR_MCE_KILL_SET, PR_MCE_KILL_LATE, 0, 0);
	await_move();
	return read(open("/proc/self/coredump_filter", O_RDONLY), filter, 8) && !strcmp(filter, "00000011") && syscall(SYS_ioprio_get, 1, 0) == 3 << 13 &&
		prctl(PR_GET_TIMERSLACK) == 1000 && personality(-1) == ADDR_NO_RANDOMIZE && prctl(PR_MCE_KILL_GET, 0, 0, 0, 0) == PR_MCE_KILL_LATE ? "" : 0;
}

static int settings(void) { return in_thread(set_things); }

static int watch(int set, int fd, int events) { return epoll_ctl(set, EPOLL_CTL_ADD, fd, &(struct epoll_event){events, {.fd = fd}}), fd; }

// events has a bit for each descriptor that a set reports.
static int events(int set) {
	struct epoll_event found[8];
	int all = 0;
	for (int n = epoll_wait(set, found, 8, 0); n-- > 0;) all |= 1 << found[n].data.fd;
	return all;
}

static int counters(void) {
	eventfd_t value;
	int set = epoll_create1(0), tokens = watch(set, eventfd(3, EFD_SEMAPHORE | EFD_NONBLOCK | EFD_CLOEXEC), EPOLLIN), twin = dup(tokens), large = eventfd(0, 0), go = eventfd(0, 0);
	if (!fork()) eventfd_read(go, &value), _exit(eventfd_read(tokens, &value));
	eventfd_write(large, 5000000000);
	await_move();
	eventfd_write(go, 1), wait(0);
	return events(set) == 1 << tokens && !eventfd_read(tokens, &value) && !eventfd_read(twin, &value) && eventfd_read(tokens, &value) &&
		fcntl(tokens, F_GETFD) && !fcntl(twin, F_GETFD) && !eventfd_read(large, &value) && value == 5000000000;
}

static int edges(void) {
	int set = epoll_create1(0), pair[2];
	socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
	watch(set, eventfd(1, 0), EPOLLIN | EPOLLET), watch(set, pair[0], EPOLLIN | EPOLLOUT | EPOLLET), watch(set, pair[1], EPOLLIN | EPOLLOUT | EPOLLET);
	events(set);
	int due = 1 << pair[0] | 1 << watch(set, eventfd(1, 0), EPOLLIN) | 1 << watch(set, eventfd(1, 0), EPOLLIN | EPOLLONESHOT);
	send(pair[1], "x", 1, 0);
	await_move();
	return events(set) == due && send(pair[0], "x", 1, 0) && events(set) >> pair[1] & 1;
}

static int watch_numbers(void) {
	char removal[256];
	int watches = inotify_init();
	inotify_rm_watch(watches, inotify_add_watch(watches, "/usr", IN_CREATE));
	if (read(watches, removal, sizeof removal) < 0) abort();
	await_move();
	return inotify_add_watch(watches, "/usr", IN_CREATE) == 2;
}

static int attributes(void) {
	int fd = memfd_create("m", 0);
	if (fsetxattr(fd, "user.sum", "abc", 3, 0)) return 0;
	await_move();
	return fgetxattr(fd, "user.sum", 0, 0) == 3;
}

static int option(int fd, int level, int name) {
	int value = -1;
	return getsockopt(fd, level, name, &value, &(socklen_t){sizeof value}), value;
}

#define SET(fd, level, name, value) setsockopt(fd, level, name, &value, sizeof value)

static int sockets(void) {
	struct ipv6_mreq six = {{{{0xff, 2, [15] = 0xfb}}}, 1};
	struct ip_mreqn four = {{htonl(0xe00000fb)}, .imr_ifindex = 1};
	int fd = socket(AF_INET6, SOCK_DGRAM, 0), netlink = socket(AF_NETLINK, SOCK_RAW, 0), one = 1, nine = 9;
	SET(fd, IPPROTO_IPV6, IPV6_JOIN_GROUP, six), SET(fd, IPPROTO_IP, IP_ADD_MEMBERSHIP, four), SET(fd, IPPROTO_IPV6, IPV6_MULTICAST_IF, one);
	SET(fd, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, nine), SET(netlink, SOL_NETLINK, NETLINK_GET_STRICT_CHK, one);
	await_move();
	return !SET(fd, IPPROTO_IPV6, IPV6_LEAVE_GROUP, six) && !SET(fd, IPPROTO_IP, IP_DROP_MEMBERSHIP, four) && option(fd, IPPROTO_IPV6, IPV6_MULTICAST_IF) == 1 &&
		option(fd, IPPROTO_IPV6, IPV6_MULTICAST_HOPS) == 9 && option(netlink, SOL_NETLINK, NETLINK_GET_STRICT_CHK) == 1;
}

static int connection(void) {
	struct sockaddr_in6 at = {AF_INET6, htons(7), 0, IN6ADDR_LOOPBACK_INIT};
	int listener = socket(AF_INET6, SOCK_STREAM, 0), client = socket(AF_INET6, SOCK_STREAM, 0);
	if (bind(listener, (void *)&at, sizeof at) || listen(listener, 1) || connect(client, (void *)&at, sizeof at)) abort();
	int server = accept(listener, 0, 0);
	await_move();
	return !option(client, SOL_SOCKET, SO_REUSEPORT) && !option(server, SOL_SOCKET, SO_REUSEPORT);
}

static int flocked(int closed) {
	int fd = new_file();
	int other = open("/proc/self/fd/3", O_RDWR);
	char *at = mmap(0, 4096, RW, MAP_SHARED, fd, 0), byte;
	if (flock(fd, LOCK_EX) || closed && close(fd)) abort();
	await_move();
	*at = 7;
	return flock(other, LOCK_SH | LOCK_NB) && errno == EWOULDBLOCK && read(other, &byte, 1) && byte == 7 && !munmap(at, 4096) && !flock(other, LOCK_EX | LOCK_NB) == closed;
}

static int open_flock(void) { return flocked(0); }

static int closed_flock(void) { return flocked(1); }

// The mapping shares the descriptor's open file, and so keeps its lock when that is closed after the move.
static int lock_outlasts_close(int sharing, int whole) {
	int fd = new_file(), other = open("/proc/self/fd/3", O_RDWR);
	struct flock range = bytes(F_WRLCK, 0);
	char *at = mmap(0, 4096, RW, sharing, fd, 0);
	if (whole ? flock(fd, LOCK_EX) : fcntl(fd, F_OFD_SETLK, &range)) abort();
	await_move();
	if (close(fd) || !(whole ? flock(other, LOCK_SH | LOCK_NB) : holder(other, range))) return 0;
	*at = 7;
	char byte;
	if (read(other, &byte, 1) != 1 || (byte == 7) != (sharing == MAP_SHARED) || munmap(at, 4096)) return 0;
	return whole ? !flock(other, LOCK_EX | LOCK_NB) : !holder(other, range);
}

static int flock_outlasts_close(void) { return lock_outlasts_close(MAP_SHARED, 1); }

static int range_outlasts_close(void) { return lock_outlasts_close(MAP_SHARED, 0); }

static int private_flock(void) { return lock_outlasts_close(MAP_PRIVATE, 1); }

static int late_flock(void) {
	int fd = new_file(), other = open("/proc/self/fd/3", O_RDWR);
	if (mmap(0, 4096, RW, MAP_SHARED, fd, 0) == MAP_FAILED) abort();
	await_move();
	if (flock(fd, LOCK_EX) || close(fd)) abort();
	return flock(other, LOCK_SH | LOCK_NB);
}

static int familys_late_flock(void) {
	if (!fork()) rest();
	int fd = new_file(), other = open("/proc/self/fd/3", O_RDWR);
	*(volatile char *)mmap(0, 4096, RW, MAP_PRIVATE, fd, 0) = 1;
	await_move();
	if (flock(fd, LOCK_EX) || close(fd)) abort();
	return flock(other, LOCK_SH | LOCK_NB);
}

// late_flock_after_fork has a child share so many written bytes of the mapping.
static int late_flock_after_fork(long size) {
	int fd = new_file(), other = open("/proc/self/fd/3", O_RDWR);
	if (ftruncate(fd, size)) abort();
	memset(mmap(0, size, RW, MAP_PRIVATE, fd, 0), 1, size);
	if (!fork()) close(fd), rest();
	await_move();
	if (flock(fd, LOCK_EX) || close(fd)) abort();
	return flock(other, LOCK_SH | LOCK_NB);
}

static int forked_late_flock(void) { return late_flock_after_fork(16 << 10); }

static int large_forked_late_flock(void) { return late_flock_after_fork(4 << 20); }

static int chosen_mtu(void) {
	static char much[2000];
	int fd = socket(AF_INET6, SOCK_DGRAM, 0);
	struct sockaddr_in6 to = {AF_INET6, htons(9), 0, IN6ADDR_LOOPBACK_INIT};
	if (setsockopt(fd, SOL_IPV6, IPV6_MTU, &(int){1280}, sizeof(int))) abort();
	await_move();
	if (setsockopt(fd, SOL_IPV6, IPV6_DONTFRAG, &(int){1}, sizeof(int))) abort();
	return sendto(fd, much, sizeof much, 0, (void *)&to, sizeof to) < 0 && errno == EMSGSIZE;
}

static int is_users(int fd) {
	struct stat file;
	return !fstat(fd, &file) && file.st_uid == 1234 && file.st_gid == 4321;
}

static int shared_listener(void) {
	struct sockaddr_in6 at = {AF_INET6, htons(7007)};
	int fd = socket(AF_INET6, SOCK_STREAM, 0);
	return setsockopt(fd, SOL_SOCKET, SO_REUSEPORT, &(int){1}, sizeof(int)) || bind(fd, (void *)&at, sizeof at) || listen(fd, 1) ? -1 : fd;
}

static int owners(void) {
	int ends[2];
	char path[32];
	if (setegid(4321) || seteuid(1234) || pipe(ends)) abort();
	int listener = shared_listener(), datagrams = socket(AF_INET, SOCK_DGRAM, 0), local = socket(AF_UNIX, SOCK_STREAM, 0);
	if (seteuid(0) || setegid(0) || prctl(PR_SET_DUMPABLE, 1)) abort();
	await_move();
	sprintf(path, "/proc/self/fd/%d", ends[1]);
	if (seteuid(1234)) abort();
	int kept = is_users(listener) && is_users(datagrams) && is_users(local) && is_users(ends[0]) && shared_listener() >= 0 && open(path, O_WRONLY) >= 0;
	return !seteuid(0) && kept;
}

static int lone_end(void) {
	struct sockaddr_in at = {AF_INET, htons(7007), {htonl(INADDR_LOOPBACK)}};
	int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
	char data[9];
	if (bind(listener, (void *)&at, sizeof at) || listen(listener, 1) || connect(client, (void *)&at, sizeof at)) abort();
	int served = accept(listener, 0, 0);
	if (write(served, "answer", 6) != 6 || close(served)) abort();
	await_move();
	return !poll(&(struct pollfd){client}, 1, 300) && read(client, data, 9) == 6 && !read(client, data, 9);
}

// Returns the socket that gets a datagram.
static int receiver_of(int sender, struct sockaddr_in6 *to, struct pollfd *all, int count) {
	if (sendto(sender, "?", 1, 0, (void *)to, sizeof *to) != 1) abort();
	while (poll(all, count, -1) < 0) {}
	int got = 0;
	while (recv(all[got].fd, &(char){0}, 1, MSG_DONTWAIT) < 0) got++;
	return got;
}

// Neither port's sockets are bound in the order of their descriptors, or in its reverse.
static int shared_udp_ports(void) {
	struct sockaddr_in6 any = {AF_INET6}, to[2] = {{AF_INET6, htons(8), 0, IN6ADDR_LOOPBACK_INIT}, {AF_INET6, htons(8)}}, last = to[0];
	struct pollfd all[8];
	int senders[24], before[24], kept = 1;
	inet_pton(AF_INET6, "::ffff:127.0.0.1", &to[1].sin6_addr), last.sin6_port = htons(9);
	for (int i = 0; i < 8; i++) all[i] = (struct pollfd){socket(AF_INET6, SOCK_DGRAM, 0), POLLIN};
	for (const char *i = "20413756"; *i; i++) {
		int fd = all[*i - '0'].fd, is_grouped = *i < '5';
		any.sin6_port = htons(is_grouped ? 8 : 9);
		if (setsockopt(fd, SOL_SOCKET, is_grouped ? SO_REUSEPORT : SO_REUSEADDR, &(int){1}, sizeof(int)) || bind(fd, (void *)&any, sizeof any)) abort();
	}
	for (int i = 0; i < 24; i++) before[i] = receiver_of(senders[i] = socket(AF_INET6, SOCK_DGRAM, 0), &to[i % 2], all, 8);
	await_move();
	for (int i = 0; i < 24; i++) kept &= receiver_of(senders[i], &to[i % 2], all, 8) == before[i];
	return kept && receiver_of(senders[0], &last, all, 8) == 6;
}

static int robust_mutex(void) {
	int fd = open("/run/mutex", O_RDWR | O_CREAT, 0600); // Both copies share it.
	if (ftruncate(fd, 4096)) abort();
	pthread_mutex_t *mutex = mmap(0, 4096, RW, MAP_SHARED, fd, 0);
	pthread_mutexattr_t kind;
	if (pthread_mutexattr_init(&kind) || pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST)) abort();
	if (pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED) || pthread_mutex_init(mutex, &kind) || pthread_mutex_lock(mutex)) abort();
	await_move();
	return !pthread_mutex_unlock(mutex);
}

static int childs_mapping_keeps_flock(void) {
	int fd = new_file(), other = open("/proc/self/fd/3", O_RDWR), ready[2];
	if (flock(fd, LOCK_EX) || pipe(ready)) abort();
	if (!fork()) mmap(0, 4096, RW, MAP_SHARED, fd, 0), close(fd), close(ready[1]), rest();
	if (close(ready[1]) || read(ready[0], &(char){0}, 1)) abort();
	await_move();
	return !close(fd) && flock(other, LOCK_SH | LOCK_NB);
}

static int written_private_flock(void) {
	int fd = new_file(), other = open("/proc/self/fd/3", O_RDWR);
	if (ftruncate(fd, 3 * 4096)) abort();
	volatile char *at = mmap(0, 3 * 4096, RW, MAP_PRIVATE, fd, 0);
	at[0] = 1, at[2 * 4096] = 2;
	if (mprotect((void *)at, 4096, PROT_READ) || flock(fd, LOCK_EX)) abort();
	await_move();
	if (pwrite(other, "\3", 1, 4096) != 1 || close(fd)) abort();
	return flock(other, LOCK_SH | LOCK_NB) && at[0] == 1 && at[4096] == 3 && at[2 * 4096] == 2 && read(other, (void *)at, 1) < 0;
}

// reads_ahead reports whether reading the first byte of an uncached file brings in its second page.
static int reads_ahead(int fd) {
	unsigned char cached[2];
	char *at = mmap(0, 8192, PROT_READ, MAP_SHARED, fd, 0);
	if (posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED) || pread(fd, &(char){0}, 1, 0) != 1) abort();
	if (mincore(at, 8192, cached) || munmap(at, 8192)) abort();
	return cached[1] & 1;
}

static int random_reads(void) {
	static char path[4096], data[1 << 16];
	if (readlink("/proc/self/exe", path, sizeof path - 8) < 0) abort();
	int fd = open(strcat(path, ".data"), O_RDWR | O_CREAT, 0600);
	if (write(fd, data, sizeof data) < 0 || fsync(fd) || posix_fadvise(fd, 0, 0, POSIX_FADV_RANDOM)) abort();
	return stays(!reads_ahead(fd)) && !reads_ahead(fd);
}

static int advised_flock(void) {
	static char maps[1 << 16];
	int fd = new_file();
	char *at = mmap(0, 4096, RW, MAP_SHARED, fd, 0);
	if (flock(fd, LOCK_EX) || close(fd) || madvise(at, 4096, MADV_DONTFORK) || madvise(at, 4096, MADV_DONTDUMP) || mlock(at, 4096)) abort();
	await_move();
	fd = open("/proc/self/smaps", O_RDONLY);
	for (int n, size = 0; (n = read(fd, maps + size, sizeof maps - 1 - size)) > 0;) size += n;
	char *flags = strtok(strstr(strstr(maps, "/run/file"), "VmFlags"), "\n");
	return strstr(flags, " dc") && strstr(flags, " dd") && strstr(flags, " lo");
}

static long milliseconds(clockid_t clock) {
	struct timespec t;
	return clock_gettime(clock, &t), t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

static volatile int failed_calls;

// Some readers also make calls, which their filter would fail if a tracer cancelled one.
static void *read_clock(void *calls) {
	for (pid_t own = getpid();;) {
		for (int i = 0; i < 100; i++) milliseconds(CLOCK_MONOTONIC);
		if (calls && syscall(SYS_getpid) != own) failed_calls++;
	}
}

static int clock_readers(void) {
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, -1, 0, 1),
		BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
	};
	if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, code})) abort();
	for (long i = 0; i < 3; i++) pthread_create(&(pthread_t){0}, 0, read_clock, (void *)i);
	return stays(1) && !failed_calls;
}

static int few_processes(void) { return stays(!setrlimit(RLIMIT_NPROC, &(struct rlimit){800, 2000})); }

static sem_t is_in_vdso;

static int has_interrupted_vdso(ucontext_t *context) {
	enum { smallest_vdso = 1 << 13 };
	return context->uc_mcontext.gregs[REG_RIP] - getauxval(AT_SYSINFO_EHDR) < smallest_vdso;
}

// It stays in the first handler that has interrupted the vDSO.
static void stay_over_vdso(int signal, siginfo_t *info, void *context) {
	if (has_interrupted_vdso(context)) sem_post(&is_in_vdso), rest();
}

static int interrupt_vdso(void (*handler)(int, siginfo_t *, void *)) {
	pthread_t reader;
	sigaction(SIGUSR2, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO}, 0);
	pthread_create(&reader, 0, read_clock, 0);
	while (sem_trywait(&is_in_vdso)) pthread_kill(reader, SIGUSR2), usleep(100);
	return stays(1);
}

static int handler_over_vdso(void) { return interrupt_vdso(stay_over_vdso); }

static void stay(int signal) { sem_post(&is_in_vdso), rest(); }

// A second handler, on another stack, interrupts the first.
static void nest_over_vdso(int signal, siginfo_t *info, void *context) {
	static char stack[1 << 16];
	if (!has_interrupted_vdso(context)) return;
	sigaltstack(&(stack_t){stack, 0, sizeof stack}, 0);
	sigaction(SIGURG, &(struct sigaction){.sa_handler = stay, .sa_flags = SA_ONSTACK}, 0);
	raise(SIGURG);
}

static int handlers_over_vdso(void) { return interrupt_vdso(nest_over_vdso); }

static void pass_over_vdso(int signal, siginfo_t *info, void *context) {
	if (has_interrupted_vdso(context)) sem_post(&is_in_vdso);
}

static int handler_has_left_vdso(void) { return interrupt_vdso(pass_over_vdso); }

static void tick(clockid_t clock, int flags, long first) { // each millisecond
	timer_t timer;
	timer_create(clock, &(struct sigevent){.sigev_signo = SIGRTMIN}, &timer);
	timer_settime(timer, flags, &(struct itimerspec){{0, 1000000}, {first / 1000, first % 1000 * 1000000}}, 0);
}

static int overruns(void) {
	enum { DAY = 86400000 };
	siginfo_t info;
	sigset_t set = only(SIGRTMIN);
	tick(CLOCK_REALTIME, TIMER_ABSTIME, milliseconds(CLOCK_REALTIME) - DAY);
	await_move();
	return sigwaitinfo(&set, &info) > 0 && info.si_overrun >= DAY;
}

// Its timer's signals and their overruns add up to its own clock's ticks. A move may spread those over two signals.
static int counted_ticks(void) {
	enum { PERIOD = 100000 };
	long ticks_by(struct timespec from) {
		struct timespec now;
		clock_gettime(CLOCK_MONOTONIC, &now);
		return 1 + ((now.tv_sec - from.tv_sec) * 1000000000 + now.tv_nsec - from.tv_nsec) / PERIOD;
	}
	sigset_t set = only(SIGRTMIN);
	struct timespec began;
	timer_t timer;
	long counted = 0, least;
	clock_gettime(CLOCK_MONOTONIC, &began);
	timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMIN}, &timer);
	timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{0, PERIOD}, began}, 0);
	await_move();
	for (int i = 0; i < 2; i++) {
		siginfo_t info;
		least = ticks_by(began);
		if (sigwaitinfo(&set, &info) < 0) return 0;
		counted += 1 + info.si_overrun;
	}
	return counted >= least && counted <= ticks_by(began);
}

// Each round has an alarm, and just after it a timer that sends SIGALRM too. Linux queues both.
static int alarm_beside_timer(void) {
	sigset_t alarms = only(SIGALRM), asked = only(SIGUSR1);
	timer_t timer;
	timer_create(CLOCK_MONOTONIC, 0, &timer);
	name("ready");
	for (int lacking = 0;; sched_yield()) {
		struct itimerspec left;
		long us = 1 + random() % 4000;
		setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, us}}, 0);
		timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 1000 * (us + 50)}}, 0);
		do usleep(100), timer_gettime(timer, &left); while (left.it_value.tv_nsec);
		for (int count = 0, naps = 0; count < 2 && !lacking; lacking = ++naps > 1000) count += sigtimedwait(&alarms, 0, &(struct timespec){0, 1000000}) > 0;
		if (sigtimedwait(&asked, 0, &(struct timespec){0}) > 0) return !lacking;
	}
}

static int timers_of_one_signal(void) {
	sigset_t alarms = only(SIGALRM);
	siginfo_t info;
	setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1}}, 0);
	usleep(1000);
	for (int i = 0; i < 2; i++) {
		timer_t timer;
		timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGALRM, .sigev_value.sival_int = 1 << i}, &timer);
		timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 1}}, 0);
	}
	usleep(1000);
	await_move();
	int senders = 0;
	while (sigtimedwait(&alarms, &info, &(struct timespec){0}) > 0) senders += info.si_code == SI_TIMER ? info.si_int : 4;
	return senders == 7;
}

static void *work(void *unused) {
	timer_t timer;
	timer_create(CLOCK_THREAD_CPUTIME_ID, &(struct sigevent){.sigev_signo = SIGRTMIN}, &timer);
	timer_settime(timer, 0, &(struct itimerspec){.it_value = {1000}}, 0);
	await_move();
	struct itimerspec before, after;
	timer_gettime(timer, &before);
	for (long began = milliseconds(CLOCK_THREAD_CPUTIME_ID); milliseconds(CLOCK_THREAD_CPUTIME_ID) < began + 30;) {}
	timer_gettime(timer, &after);
	return (before.it_value.tv_sec - after.it_value.tv_sec) * 1000 + (before.it_value.tv_nsec - after.it_value.tv_nsec) / 1000000 >= 20 ? "" : 0;
}

static int threads_timer(void) { return in_thread(work); }

enum { HALF = 4 << 20 };

static int narrowed(void) {
	prctl(PR_SET_PDEATHSIG, SIGTERM); // so it cannot inherit its pages
	char *shared = memset(mmap(0, 2 * HALF, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 7, 2 * HALF);
	mremap(shared, 2 * HALF, HALF, 0);
	await_move();
	shared = mremap(shared, HALF, 2 * HALF, MREMAP_MAYMOVE);
	return !madvise(shared, 2 * HALF, MADV_POPULATE_READ) && shared[2 * HALF - 1] == 7;
}

static int reserved(void) {
	char *at = mmap(0, 2 * HALF, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	memset(at, 7, HALF + 1), mprotect(at + HALF, HALF, PROT_NONE);
	await_move();
	mprotect(at, 2 * HALF, RW);
	return at[HALF] == 7 && mremap(at, 2 * HALF, 4 * HALF, MREMAP_MAYMOVE) != MAP_FAILED;
}

#include "../../../internal/move/standby/testdata/divided.h"

// The process is too small to be copied ahead.
static int divided_areas(void) {
	divide_unwritten();
	while (divided_count < 24) divide_one();
	await_move();
	return count_still_divided() == 0;
}

static long network_namespace(void) {
	struct stat namespace;
	if (stat("/proc/self/ns/net", &namespace)) abort();
	return namespace.st_ino;
}

static int new_divided_areas(void) {
	pthread_t thread;
	which_copy = network_namespace;
	memset(map_at(0, 4 << 20, RW), 7, 4 << 20);
	divide_some();
	only(SIGUSR1);
	if (pthread_create(&thread, 0, keep_dividing, 0)) return 0;
	await_move();
	return count_still_divided() == 0;
}

static int replaced_part(void) {
	char *at = memset(map_at(0, 4 << 20, RW), 7, 4 << 20);
	if (!takes_in_new_mapping(at)) return 0;
	await_move();
	return takes_in_new_mapping(at);
}

static int protection_keys(void) {
	int spare = pkey_alloc(0, 0), key = pkey_alloc(0, PKEY_DISABLE_WRITE);
	char *at = mmap(0, 4096, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	if (key < 0 || pkey_free(spare) || pkey_mprotect(at, 4096, RW, key)) return 0;
	await_move();
	return pkey_get(key) == PKEY_DISABLE_WRITE && !getcwd(at, 4096) && !pkey_mprotect(at, 4096, RW, key) && pkey_alloc(0, 0) == spare;
}

static int tile_permission(void) {
	enum { GET = 0x1022, REQUEST, TILES = 18 };
	long permitted = 0;
	if (syscall(SYS_arch_prctl, REQUEST, TILES)) return 0;
	await_move();
	return !syscall(SYS_arch_prctl, GET, &permitted) && permitted >> TILES & 1;
}

static int ghosts(void) {
	struct stat dir, file;
	char event[256];
	if (mkdir("/run/d", 0700) || mkdir("/run/d/again", 0700) || mkdir("/run/d/out", 0700) || chdir("/run/d/again")) abort();
	int fd = open("/run/d/out/log", O_RDWR | O_CREAT, 0600), watches = inotify_init1(IN_NONBLOCK);
	rmdir("/run/d/again"), mkdir("/run/d/again", 0700), unlink("/run/d/out/log"), rmdir("/run/d/out"), close(creat("/run/d/out", 0600));
	futimens(fd, (struct timespec[]){{1}, {1, 123456789}}), utimensat(0, "/run/d", (struct timespec[]){{1}, {1000}}, 0);
	inotify_add_watch(watches, "/run/d", IN_DELETE);
	await_move();
	return !access("/run/d/again", F_OK) && !stat("/run/d", &dir) && dir.st_mtime == 1000 && !fstat(fd, &file) && file.st_mtim.tv_nsec == 123456789 &&
		read(watches, event, sizeof event) < 0;
}

static int socket_attribute(void) {
	struct sockaddr_un at = {AF_UNIX, "/run/socket"};
	int fd = socket(AF_UNIX, SOCK_STREAM, 0);
	if (bind(fd, (void *)&at, sizeof at) || listen(fd, 1) || setxattr(at.sun_path, "trusted.sum", "abc", 3, 0)) return 0;
	await_move();
	return getxattr(at.sun_path, "trusted.sum", 0, 0) == 3;
}

static int chosen_interfaces(void) {
	struct ip_mreqn group = {{htonl(0xef010101)}, .imr_ifindex = 1};
	struct sockaddr_in at = {AF_INET, htons(99), group.imr_multiaddr};
	int four = socket(AF_INET, SOCK_DGRAM, 0), six = socket(AF_INET6, SOCK_DGRAM, 0), loopback = htonl(1);
	if (bind(four, (void *)&at, sizeof at) || SET(four, IPPROTO_IP, IP_ADD_MEMBERSHIP, group) || SET(four, IPPROTO_IP, IP_MULTICAST_IF, group) ||
	    SET(four, IPPROTO_IP, IP_UNICAST_IF, loopback) || SET(six, IPPROTO_IPV6, IPV6_UNICAST_IF, loopback))
		abort();
	await_move();
	return option(four, IPPROTO_IP, IP_UNICAST_IF) == loopback && option(six, IPPROTO_IPV6, IPV6_UNICAST_IF) == loopback &&
		sendto(four, "x", 1, 0, (void *)&at, sizeof at) == 1 && recv(four, &at, 1, 0) == 1;
}

static int refused(void *to, int size) {
	int fd = socket(*(sa_family_t *)to, SOCK_DGRAM, 0);
	if (connect(fd, to, size) || send(fd, "x", 1, 0) < 0 || poll(&(struct pollfd){fd}, 1, -1) < 0) abort();
	return fd;
}

static int icmp_errors(void) {
	struct sockaddr_in four = {AF_INET, htons(9), {htonl(INADDR_LOOPBACK)}};
	struct sockaddr_in6 six = {AF_INET6, htons(9), 0, IN6ADDR_LOOPBACK_INIT}, mapped = six;
	inet_pton(AF_INET6, "::ffff:127.0.0.1", &mapped.sin6_addr);
	int all[] = {refused(&four, sizeof four), refused(&six, sizeof six), refused(&mapped, sizeof mapped)}, kept = 1;
	await_move();
	for (int i = 0; i < 3; i++) kept &= option(all[i], SOL_SOCKET, SO_ERROR) == ECONNREFUSED && !option(all[i], SOL_SOCKET, SO_ERROR);
	return kept;
}

static int watch_flags(void) {
	char info[1024] = "";
	int watches = inotify_init();
	if (mkdir("/run/d", 0700) || inotify_add_watch(watches, "/run/d", IN_CREATE | IN_ONESHOT) < 0) abort();
	inotify_add_watch(watches, "/usr", IN_DELETE | IN_EXCL_UNLINK), inotify_add_watch(watches, "/usr/bin", IN_MOVE_SELF);
	await_move();
	return read(open("/proc/self/fdinfo/3", O_RDONLY), info, sizeof info - 1) && strstr(info, " mask:80000100 ") && strstr(info, " mask:4000200 ") && strstr(info, " mask:800 ");
}

static void *await_event(void *set) { return epoll_wait((long)set, &(struct epoll_event){0}, 1, -1) == 1 ? "" : 0; }

static int endless_waits(void) {
	pthread_t thread;
	void *result;
	sigset_t go = only(SIGUSR1);
	long set = epoll_create1(0), event = watch(set, eventfd(0, 0), EPOLLIN);
	memset(mmap(0, HALF, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 7, HALF); // so it is also stopped as its rounds begin
	pthread_create(&thread, 0, await_event, (void *)set);
	name("ready");
	if (sigwaitinfo(&go, 0) < 0) return await_move(), 0;
	return !eventfd_write(event, 1) && !pthread_join(thread, &result) && result;
}

static int blocked_transfers(void) {
	only(SIGUSR1), begin_transfers(common_transfers);
	await_move();
	return !end_transfers(common_transfers);
}

// Its child is told of a death while the move waits for the first process to stop, which a vfork holds up.
static int parent_told_late(void) {
	eventfd_t value;
	sigset_t set = only(SIGCHLD);
	int status = open("/proc/self/status", O_RDONLY), die = eventfd(0, 0), told = eventfd(0, 0), parent = fork();
	if (!parent) {
		close(status);
		if (!fork()) rest();
		if (!fork()) _exit(eventfd_read(die, &value));
		eventfd_write(told, 1), sigwaitinfo(&set, 0), eventfd_write(told, 1);
		for (set = only(SIGUSR1); sigwaitinfo(&set, 0) < 0;) {}
		eventfd_write(told, 1 + pending(SIGCHLD)), rest();
	}
	eventfd_read(told, &value);
	name("ready");
	if (!vfork()) {
		static char text[4096];
		while (pread(status, text, sizeof text - 1, 0) > 0 && strstr(text, "ShdPnd:\t0000000000000000")) usleep(1000);
		eventfd_write(die, 1), _exit(eventfd_read(told, &value));
	}
	await_move();
	return !kill(parent, SIGUSR1) && !eventfd_read(told, &value) && value == 1;
}

static struct sockaddr_in6 steered = {AF_INET6, 7, 0, IN6ADDR_LOOPBACK_INIT};

// A datagram's first byte chooses its socket.
static int steered_socket(void) {
	struct sock_fprog filter = {2, (struct sock_filter[]){{BPF_LD | BPF_B | BPF_ABS}, {BPF_RET | BPF_A}}};
	int fd = socket(AF_INET6, SOCK_DGRAM, 0), one = 1;
	if (SET(fd, SOL_SOCKET, SO_REUSEPORT, one) || bind(fd, (void *)&steered, sizeof steered) || SET(fd, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, filter)) abort();
	return fd;
}

static int steered_port(void) {
	struct pollfd all[4];
	for (int i = 0; i < 4; i++) all[i] = (struct pollfd){steered_socket(), POLLIN};
	if (!fork()) rest();
	await_move();
	int client = socket(AF_INET6, SOCK_DGRAM, 0), kept = 1;
	for (char i = 0, got; i < 4 && kept; i++) {
		sendto(client, &i, 1, 0, (void *)&steered, sizeof steered);
		kept = poll(all, 4, -1) && recv(all[i].fd, &got, 1, MSG_DONTWAIT) == 1;
	}
	return kept;
}

static int names(int fd, int process, int user) {
	struct ucred peer;
	return !getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) && peer.uid == user && (!process || peer.pid == process);
}

static int socket_pairs(void) {
	char data[9];
	int stream[2], packets[2], widow[2], set = epoll_create1(0), size = 5000;
	only(SIGIO);
	if (seteuid(1234) || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, stream) || socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, packets) ||
	    socketpair(AF_UNIX, SOCK_STREAM, 0, widow) || seteuid(0))
		abort();
	send(stream[0], "abc", 3, 0), shutdown(stream[0], SHUT_WR), send(packets[1], "d", 1, 0), send(packets[1], "ef", 2, 0), send(widow[1], "g", 1, 0), close(widow[1]);
	prctl(PR_SET_DUMPABLE, 1);
	SET(stream[0], SOL_SOCKET, SO_SNDBUF, size), fcntl(stream[0], F_SETOWN, getpid()), fcntl(stream[0], F_SETFL, O_ASYNC), watch(set, packets[0], EPOLLIN);
	await_move();
	return names(stream[0], getpid(), 1234) && prctl(PR_GET_DUMPABLE) && !geteuid() && names(stream[1], 0, 1234) && names(packets[0], 0, 1234) && names(widow[0], 0, 1234) && !pending(SIGIO) &&
		events(set) == 1 << packets[0] && read(packets[0], data, 9) == 1 && read(packets[0], data, 9) == 2 && read(packets[0], data, 9) < 0 &&
		read(stream[1], data, 9) == 3 && !read(stream[1], data, 9) && read(widow[0], data, 9) == 1 && !read(widow[0], data, 9) &&
		option(stream[0], SOL_SOCKET, SO_SNDBUF) == 2 * size && fcntl(stream[0], F_GETFD) && send(stream[1], "h", 1, 0) == 1 && pending(SIGIO);
}

static int unix_clients(void) {
	struct sockaddr_un at = {AF_UNIX, "\0server"};
	int listener = socket(AF_UNIX, SOCK_STREAM, 0), clients[2], served[2];
	char good[2];
	if (bind(listener, (void *)&at, 9) || seteuid(77) || listen(listener, 1) || seteuid(0)) abort();
	for (int i = 0; i < 2; served[i++] = accept(listener, 0, 0)) {
		if ((clients[i] = fork())) continue;
		int fd = socket(AF_UNIX, SOCK_STREAM, 0);
		if (seteuid(i * 1234) || connect(fd, (void *)&at, 9) || seteuid(0) || send(fd, "", 1, 0) < 0 || read(fd, good, 1) < 0) abort();
		*good = names(fd, getppid(), 77), send(fd, good, 1, 0), rest();
	}
	for (int i = 0; i < 2; i++) recv(served[i], good, 1, 0);
	await_move();
	for (int i = 0; i < 2; i++) send(served[i], "", 1, 0), recv(served[i], good + i, 1, 0);
	int late = socket(AF_UNIX, SOCK_STREAM, 0);
	return good[0] && good[1] && names(served[0], clients[0], 0) && names(served[1], clients[1], 1234) && !connect(late, (void *)&at, 9) && names(late, getpid(), 77);
}

static void *keep_stop(void *unused) {
	only(SIGTSTP), raise(SIGTSTP);
	await_move();
	sigset_t set = only(SIGTSTP);
	return sigtimedwait(&set, 0, &(struct timespec){0}) > 0 ? "" : 0;
}

static int threads_stops(void) { return only(SIGTTIN), raise(SIGTTIN), in_thread(keep_stop) && pending(SIGTTIN); }

static int named_semaphore(void) {
	char path[32];
	int value;
	sprintf(path, "/perch-memory-%lx", *(long *)getauxval(AT_RANDOM));
	sem_t *made = sem_open(path, O_CREAT | O_EXCL, 0600, 0);
	if (!fork()) _exit(sem_wait(made));
	await_move();
	sem_post(made), wait(0), sem_post(made), sem_close(made);
	return !sem_getvalue(sem_open(path, 0), &value) & !sem_unlink(path) && value == 1;
}

static int waiting_client(void) {
	struct sockaddr_un at = {AF_UNIX, "\0server"};
	int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0);
	if (bind(listener, (void *)&at, 9)) abort();
	if (!fork()) listen(listener, 1), rest();
	while (connect(client, (void *)&at, 9)) usleep(1000);
	await_move();
	return send(client, "x", 1, MSG_NOSIGNAL) == 1 && recv(accept(listener, 0, 0), &at, 1, 0) == 1;
}

static int ended_client(void) {
	struct sockaddr_un at = {AF_UNIX, "\0server"};
	int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0);
	if (bind(listener, (void *)&at, 9) || listen(listener, 1)) abort();
	if (!fork()) _exit(setuid(1234) || connect(client, (void *)&at, 9));
	int served = accept(listener, 0, 0);
	wait(0), await_move();
	return names(served, 0, 1234) && names(client, getpid(), 0);
}

static int hears(const char *path, int mask, int with_deleted_file) {
	char event[256];
	int watches = inotify_init1(IN_NONBLOCK);
	if (mkdir("/run/d", 0700) || mknod("/run/d/file", 0600, 0)) abort();
	if (with_deleted_file && (creat("/run/d/deleted", 0600) < 0 || unlink("/run/d/deleted"))) abort();
	if (inotify_add_watch(watches, path, mask) < 0) abort();
	await_move();
	return read(watches, event, sizeof event) > 0;
}

static int file_event(void) { return hears("/run/d", IN_CREATE | IN_DELETE, 0); }
static int write_in_directory(void) { return hears("/run/d", IN_MODIFY, 0); }
static int write_to_file(void) { return hears("/run/d/file", IN_MODIFY, 0); }
static int event_beside_a_ghost(void) { return hears("/run/d", IN_CREATE | IN_DELETE, 1); }

static int ended_maker(void) {
	struct sockaddr_un at = {AF_UNIX, "\0server"};
	int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0), maker;
	if (bind(listener, (void *)&at, 9) || listen(listener, 1)) abort();
	if (!(maker = fork())) _exit(connect(client, (void *)&at, 9));
	int served = accept(listener, 0, 0);
	wait(0), await_move();
	return names(served, maker, 0);
}

static void drop_read_search(void) {
	struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
	struct __user_cap_data_struct sets[2];
	syscall(SYS_capget, &header, sets);
	sets[0].effective &= ~(1 << CAP_DAC_READ_SEARCH);
	syscall(SYS_capset, &header, sets);
}

static void *publish(void *fd) { return linkat((long)fd, "", AT_FDCWD, "/run/named", AT_EMPTY_PATH) || unlink("/run/named") ? 0 : ""; }

// unlinked returns zero on a kernel that lets no opener do that.
static void *unlinked(void) {
	drop_read_search();
	return publish((void *)(long)open("/run", O_TMPFILE | O_RDWR, 0600)) ? (void *)(long)(close(3), open("/run", O_TMPFILE | O_RDWR, 0600)) : 0;
}

static int openers_link(void) {
	void *fd = unlinked();
	return fd && (await_move(), publish(fd));
}

static void *later(void *fd) { return await_move(), publish(fd); }

static int threads_link(void) {
	pthread_t thread;
	void *fd = unlinked();
	return fd && !pthread_create(&thread, 0, later, fd) && !pthread_join(thread, &fd) && fd && waitpid(-1, 0, WNOHANG | __WALL) < 0;
}

static int unnamed_file(void) {
	char data[9];
	struct stat file;
	int fd = open("/run", O_TMPFILE | O_RDWR, 0640), twin = dup(fd), reader = open("/proc/self/fd/3", O_RDONLY);
	if (write(fd, "ab", 2) < 0 || pwrite(fd, "z", 1, HALF) < 0 || flock(fd, LOCK_EX) || fchown(fd, 7, 8)) abort();
	await_move();
	return write(twin, "c", 1) && write(fd, "d", 1) && read(reader, data, 4) && !memcmp(data, "abcd", 4) && pread(fd, data, 9, HALF) == 1 && *data == 'z' &&
		flock(reader, LOCK_SH | LOCK_NB) && !linkat(fd, "", AT_FDCWD, "/run/named", AT_EMPTY_PATH) && !stat("/run/named", &file) &&
		file.st_uid == 7 && (file.st_mode & 0777) == 0640 && file.st_blocks * 512 <= HALF;
}

static int unnamed(int how) { return open("/run", O_TMPFILE | O_RDWR | how, 0600); }

static int give_name(int fd, const char *path) { return !linkat(fd, "", AT_FDCWD, path, AT_EMPTY_PATH); }

static int begins_with(int fd, char wanted) {
	char has;
	return pread(fd, &has, 1, 0) == 1 && has == wanted;
}

// In /proc, each file of the next three habits looks like the one that is still to be linked.
static int linked_file(void) {
	int waiting = unnamed(0), linked = unnamed(0);
	if (!give_name(linked, "/run/linked")) abort();
	await_move();
	return write(linked, "a", 1) == 1 && begins_with(open("/run/linked", O_RDONLY), 'a') && give_name(waiting, "/run/named");
}

static int linked_and_removed_file(void) {
	int waiting = unnamed(0), first = unnamed(0), second = give_name(first, "/run/linked") ? open("/run/linked", O_RDWR) : -1;
	if (second < 0 || unlink("/run/linked") || ftruncate(first, 1)) abort();
	char *page = mmap(0, 1, RW, MAP_SHARED, second, 0);
	await_move();
	return write(first, "a", 1) == 1 && begins_with(second, 'a') && *page == 'a' && give_name(waiting, "/run/named");
}

static int unlinkable_file(void) {
	int waiting = unnamed(0), barred = unnamed(O_EXCL), ready[2], go[2], status;
	char byte;
	if (pipe(ready) || pipe(go)) abort();
	if (!fork()) close(waiting), _exit(write(ready[1], "", 1) < 0 || read(go[0], &byte, 1) < 0 || !begins_with(barred, 'a'));
	if (read(ready[0], &byte, 1) < 0) abort();
	await_move();
	return write(barred, "a", 1) == 1 && write(go[1], "", 1) == 1 && wait(&status) > 0 && !status && !give_name(barred, "/run/barred");
}

static int unnamed_of_time_zero(void) {
	struct stat file;
	int fd = unnamed(0), path = open("/proc/self/fd/3", O_PATH);
	if (path < 0 || futimens(fd, (struct timespec[2]){0})) abort();
	await_move();
	return !fstat(path, &file) && !file.st_mtim.tv_sec && give_name(fd, "/run/named") && !fstat(path, &file) && file.st_nlink == 1;
}

// A link in map_files keeps the mode of the first mapping that was looked up at its addresses.
static char *map_in_place_of(const char *path, int first, int second) {
	char link[64];
	int fd = open(path, O_CREAT | O_RDWR, 0600);
	if (ftruncate(fd, 1) || close(fd)) abort();
	char *page = mmap(0, 1, PROT_READ, MAP_SHARED, fd = open(path, first), 0);
	sprintf(link, "/proc/self/map_files/%lx-%lx", (long)page, (long)page + getpagesize());
	if (close(fd) || lstat(link, &(struct stat){0})) abort();
	if (mmap(page, 1, PROT_READ, MAP_SHARED | MAP_FIXED, fd = open(path, second), 0) != page || close(fd)) abort();
	return page;
}

static int replaced_mappings(void) {
	char *writer = map_in_place_of("/run/written", O_RDONLY, O_RDWR), *reader = map_in_place_of("/run/read", O_RDWR, O_RDONLY);
	await_move();
	return !mprotect(writer, 1, RW) && mprotect(reader, 1, RW);
}

static int idle_terminal(void) { // whose number the source still has as the copy is restored
	char line[9];
	int master, slave;
	if (openpty(&master, &slave, 0, 0, 0)) return 0;
	await_move();
	return write(master, "hi\n", 3) > 0 && read(open(ptsname(master), O_RDONLY | O_NOCTTY), line, sizeof line) == 3;
}

static int closed_listener(void) {
	struct sockaddr_un at = {AF_UNIX, "/run/socket"};
	struct stat before, after;
	char byte;
	int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0), served;
	if (bind(listener, (void *)&at, sizeof at) || listen(listener, 1) || connect(client, (void *)&at, sizeof at)) abort();
	if ((served = accept(listener, 0, 0)) < 0 || close(listener) || write(client, "a", 1) < 0 || stat(at.sun_path, &before)) abort();
	await_move();
	return read(served, &byte, 1) == 1 && byte == 'a' && !stat(at.sun_path, &after) && after.st_ino == before.st_ino;
}

static int accepted_name(void) {
	struct sockaddr_un at = {AF_UNIX, "\0server"}, has = {0};
	int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0);
	if (bind(listener, (void *)&at, 9) || listen(listener, 1) || connect(client, (void *)&at, 9) || accept(listener, 0, 0) < 0) abort();
	await_move();
	return !getpeername(client, (void *)&has, &(socklen_t){sizeof has}) && !memcmp(&has, &at, sizeof at);
}

static int lowest_code_is_shared(size_t size) {
	char *code = mmap((void *)(1 << 20), size, RW, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0), maps[64] = "";
	memset(code, 0x90, size); // nop
	memcpy(code + size - 6, "\xb8\x07\0\0\0\xc3", 6); // return 7
	if (mprotect(code, size, PROT_READ | PROT_EXEC)) abort();
	await_move();
	return read(open("/proc/self/maps", O_RDONLY), maps, sizeof maps - 1) && strstr(maps, " r-xs ") && ((int (*)(void))code)() == 7;
}

static int shared_code(void) { return lowest_code_is_shared(4096); }

static int staged_shared_code(void) { return memset(sbrk(4 << 20), 1, 4 << 20), lowest_code_is_shared(8 << 20); }

static void *spawn(void *unused) {
	if (!fork()) rest();
	return await_move(), "";
}

static void pose_as_jvm(void) {
	int fd = open("/run/libjava.so", O_RDWR | O_CREAT, 0600);
	if (dprintf(fd, "Java_java_lang_ProcessHandleImpl_destroy0") < 0 || mmap(0, 4096, PROT_READ, MAP_PRIVATE, fd, 0) == MAP_FAILED) abort();
}

static int javas_inherited_child(void) { return pose_as_jvm(), !!spawn(0); }

static int javas_child(void) { return pose_as_jvm(), in_thread(spawn); } // which is refused

static int route_watcher(void) {
	struct in6_rtmsg route = {.rtmsg_dst.s6_addr = {0x20, 1}, .rtmsg_dst_len = 16, .rtmsg_flags = RTF_UP, .rtmsg_ifindex = 1};
	int fd = socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK, NETLINK_ROUTE);
	if (ioctl(socket(AF_INET6, SOCK_DGRAM, 0), SIOCADDRT, &route) ||
		bind(fd, (void *)&(struct sockaddr_nl){AF_NETLINK, .nl_groups = RTMGRP_IPV6_ROUTE}, sizeof(struct sockaddr_nl))) abort();
	await_move();
	return read(fd, &route, sizeof route) < 0;
}

struct ring { int fd; struct io_uring_params at; char *memory; struct io_uring_sqe *requests; };

#define WORD(r, name) (*(volatile unsigned *)((r).memory + (r).at.name))

static struct ring new_ring(void) {
	struct ring r = {0};
	r.fd = syscall(SYS_io_uring_setup, 256, &r.at);
	r.memory = mmap(0, r.at.sq_off.array + 1024, RW, MAP_SHARED, r.fd, 0);
	r.requests = mmap(0, 256 * 64, RW, MAP_SHARED, r.fd, IORING_OFF_SQES);
	for (int i = 0; r.fd >= 0 && i < 256; i++) (&WORD(r, sq_off.array))[i] = i;
	return r;
}

static void queue(struct ring r, struct io_uring_sqe request) { r.requests[WORD(r, sq_off.tail)++ % 256] = request; }

static int submit(struct ring r) { return syscall(SYS_io_uring_enter, r.fd, 256, 0, 0, 0, 0); }

static int ring_after(unsigned requests) { // with one result that it has yet to read, and one request that it has yet to submit
	struct ring r = new_ring();
	if (r.fd < 0) return 0;
	struct epoll_event event = {EPOLLIN};
	struct io_uring_sqe add = {IORING_OP_EPOLL_CTL, .fd = epoll_create1(0), .off = eventfd(1, 0), .addr = (long)&event, .len = EPOLL_CTL_ADD, .user_data = 7};
	while (WORD(r, sq_off.tail) < requests) WORD(r, sq_off.tail) += 256, WORD(r, cq_off.head) += submit(r);
	queue(r, add), submit(r), queue(r, add);
	await_move();
	struct io_uring_cqe *results = (void *)(r.memory + r.at.cq_off.cqes);
	return submit(r) == 1 && WORD(r, cq_off.head) == requests && WORD(r, cq_off.tail) == requests + 2 && WORD(r, sq_off.head) == requests + 2 &&
		results[0].user_data == 7 && !results[0].res && results[1].res == -EEXIST && fcntl(r.fd, F_GETFD) == FD_CLOEXEC;
}

static int idle_ring(void) { return ring_after(1024); }

static int old_ring(void) { return ring_after(1 << 22); }

static int busy_ring(void) { // which is refused
	struct ring r = new_ring();
	return stays(r.fd >= 0 && (queue(r, (struct io_uring_sqe){IORING_OP_POLL_ADD, .fd = eventfd(0, 0), .poll_events = POLLIN}), submit(r)));
}

static int ring_with_eventfd(void) { // as this is
	struct ring r = new_ring();
	return stays(!syscall(SYS_io_uring_register, r.fd, IORING_REGISTER_EVENTFD, &(int){eventfd(0, 0)}, 1));
}

// The rest cannot be carried.

static int ring_with_worker(void) {
	struct ring r = new_ring();
	struct pollfd ended = {r.fd, POLLIN};
	return stays(r.fd >= 0 && (queue(r, (struct io_uring_sqe){IORING_OP_NOP, IOSQE_ASYNC}), submit(r)) == 1 && poll(&ended, 1, -1));
}

static int asynchronous_poll(void) {
	aio_context_t context = 0;
	struct iocb request = {.aio_lio_opcode = IOCB_CMD_POLL, .aio_fildes = eventfd(0, 0), .aio_buf = POLLIN};
	return stays(!syscall(SYS_io_setup, 1, &context) && syscall(SYS_io_submit, context, 1, &(struct iocb *){&request}) == 1);
}

static int ring_under_limit(void) { return stays(new_ring().fd >= 0 && !setrlimit(RLIMIT_AS, &(struct rlimit){1L << 36, RLIM_INFINITY})); }

static int mapping_keeps_lock(void) {
	int fd = new_file();
	return stays(!flock(fd, LOCK_EX) && mmap(0, 4096, RW, MAP_PRIVATE, fd, 0) && !close(fd));
}

static int terminal(void) {
	char line[16];
	int master, slave;
	if (openpty(&master, &slave, 0, 0, 0) || write(master, "h", 1) < 0 || read(master, line, 1) < 0) return 0; // the echo
	await_move();
	return write(master, "i\n", 2) > 0 && read(slave, line, sizeof line) == 3 && read(master, line, 1) > 0 && *line == 'i';
}

static int raw_packet(void) {
	char packet[9];
	struct sockaddr_in6 to = {AF_INET6, .sin6_addr = IN6ADDR_LOOPBACK_INIT};
	int fd = socket(AF_INET6, SOCK_RAW, 253);
	return stays(sendto(fd, "abc", 3, 0, (void *)&to, sizeof to) > 0 && recv(fd, packet, 9, MSG_PEEK)) && recv(fd, packet, 9, MSG_DONTWAIT) == 3;
}

static int guarded_code(void) {
	enum { GUARD_INSTALL = 102 };
	return stays(!madvise(mmap(0, HALF, RW | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4096, GUARD_INSTALL));
}

static int trapped_calls(void) {
	static char selector;
	return stays(!prctl(PR_SET_SYSCALL_USER_DISPATCH, 1, 0, 0, &selector));
}

static int trapped_clock(void) { return stays(!prctl(PR_SET_TSC, PR_TSC_SIGSEGV)); }

static int segment(void) { return stays(!syscall(SYS_modify_ldt, 1, &(struct user_desc){0, 4096, 100, 1}, sizeof(struct user_desc))); }

static void *wander(void *unused) { return stays(!unshare(CLONE_FS)) ? "" : 0; }

static int threads_directory(void) { return in_thread(wander); }

static int exit_signal(void) {
	if (!syscall(SYS_clone, SIGUSR2, 0, 0, 0, 0)) rest();
	return stays(1);
}

static void *outlive(void *first) { return pthread_join((pthread_t)first, 0), kill(getppid(), SIGUSR2), rest(), first; }

static int headless_child(void) {
	pthread_t thread;
	sigset_t set = only(SIGUSR2);
	if (!fork()) pthread_create(&thread, 0, outlive, (void *)pthread_self()), pthread_exit(0);
	return stays(sigwaitinfo(&set, 0));
}

static int notify(void) { return stays(!fcntl(open("/usr", O_RDONLY), F_NOTIFY, DN_CREATE)); }

static int disordered_port(void) {
	int first = steered_socket();
	return steered_socket(), dup(first), close(first), stays(1);
}

int main(int count, char **words) {
	only(SIGUSR1);
#define HABIT(f) if (!strcmp(words[1], #f)) name(f() ? "kept" : "lost"), rest()
	HABIT(mapped_lock);
	HABIT(workers_lock);
	HABIT(handling_parent);
	HABIT(reading_parent);
	HABIT(bereaved_parent);
	HABIT(told_parent);
	HABIT(unused_signal);
	HABIT(advised_flock);
	HABIT(odd_signals);
	HABIT(settings);
	HABIT(counters);
	HABIT(edges);
	HABIT(watch_numbers);
	HABIT(attributes);
	HABIT(sockets);
	HABIT(connection);
	HABIT(open_flock);
	HABIT(closed_flock);
	HABIT(flock_outlasts_close);
	HABIT(range_outlasts_close);
	HABIT(private_flock);
	HABIT(late_flock);
	HABIT(chosen_mtu);
	HABIT(familys_late_flock);
	HABIT(forked_late_flock);
	HABIT(large_forked_late_flock);
	HABIT(robust_mutex);
	HABIT(failed_children);
	HABIT(continued_child);
	HABIT(waiting_reader);
	HABIT(busy_log);
	HABIT(numa_policies);
	HABIT(login_keyring);
	HABIT(relinked_socket);
	HABIT(asynchronous_poll);
	HABIT(childs_mapping_keeps_flock);
	HABIT(written_private_flock);
	HABIT(random_reads);
	HABIT(overruns);
	HABIT(counted_ticks);
	HABIT(alarm_beside_timer);
	HABIT(timers_of_one_signal);
	HABIT(few_processes);
	HABIT(handler_over_vdso);
	HABIT(handlers_over_vdso);
	HABIT(handler_has_left_vdso);
	HABIT(clock_readers);
	HABIT(threads_timer);
	HABIT(narrowed);
	HABIT(reserved);
	HABIT(divided_areas);
	HABIT(new_divided_areas);
	HABIT(replaced_part);
	HABIT(protection_keys);
	HABIT(tile_permission);
	HABIT(ghosts);
	HABIT(socket_attribute);
	HABIT(chosen_interfaces);
	HABIT(icmp_errors);
	HABIT(watch_flags);
	HABIT(endless_waits);
	HABIT(blocked_transfers);
	HABIT(parent_told_late);
	HABIT(steered_port);
	HABIT(owners);
	HABIT(lone_end);
	HABIT(shared_udp_ports);
	HABIT(socket_pairs);
	HABIT(unix_clients);
	HABIT(threads_stops);
	HABIT(named_semaphore);
	HABIT(waiting_client);
	HABIT(ended_client);
	HABIT(file_event);
	HABIT(write_in_directory);
	HABIT(write_to_file);
	HABIT(event_beside_a_ghost);
	HABIT(ended_maker);
	HABIT(unnamed_file);
	HABIT(linked_file);
	HABIT(linked_and_removed_file);
	HABIT(unlinkable_file);
	HABIT(unnamed_of_time_zero);
	HABIT(replaced_mappings);
	HABIT(openers_link);
	HABIT(threads_link);
	HABIT(idle_terminal);
	HABIT(accepted_name);
	HABIT(closed_listener);
	HABIT(shared_code);
	HABIT(staged_shared_code);
	HABIT(javas_inherited_child);
	HABIT(javas_child);
	HABIT(route_watcher);
	HABIT(idle_ring);
	HABIT(old_ring);
	HABIT(busy_ring);
	HABIT(ring_with_eventfd);
	HABIT(ring_with_worker);
	HABIT(ring_under_limit);
	HABIT(mapping_keeps_lock);
	HABIT(terminal);
	HABIT(raw_packet);
	HABIT(guarded_code);
	HABIT(trapped_calls);
	HABIT(trapped_clock);
	HABIT(segment);
	HABIT(threads_directory);
	HABIT(exit_signal);
	HABIT(headless_child);
	HABIT(notify);
	HABIT(disordered_port);
	abort();
}
