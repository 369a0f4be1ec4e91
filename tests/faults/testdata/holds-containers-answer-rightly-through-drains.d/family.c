// The activities of busy.c that take several processes. Their children inherit open files, so none goes with "watches".
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/un.h>

// libc's random takes a lock, which another thread may hold at a fork.
static __thread unsigned short dice[3];
#define random() nrand48(dice)
#define srandom(seed) memcpy(dice, &(long){seed}, sizeof dice)

// start forks a child that runs some code. It closes the clients' connections, which would otherwise outlast their answers.
#define start(child) ({ pid_t pid = fork(); need(pid >= 0); if (!pid) { leave_clients(); srandom(now()); child; _exit(0); } pid; })

static void leave_clients(void) {
	for (int fd = 3, protocol; fd < 64; fd++)
		if (!getsockopt(fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &(socklen_t){4}) && protocol == IPPROTO_TCP) close(fd);
}

static void await_exit(pid_t child, int code) {
	int status;
	need(waitpid(child, &status, 0) == child);
	if (!WIFEXITED(status) || WEXITSTATUS(status) != code) fail("a child ended with %#x, and not with the code %d", status, code);
}

enum { FORKED_PAGES = 2048 };

// descend changes and checks memory that it has inherited, and now and then has a child do so too.
static void descend(char *area, long *marks, int depth, long steps) {
	for (pid_t child = 0; steps-- > 0 || child; step(random() % 4000)) {
		long first = random() % FORKED_PAGES, pages = 1 + random() % (random() % 8 ? 4 : 600), what = random() % 100;
		if (first + pages > FORKED_PAGES) pages = FORKED_PAGES - first;
		for (long n = first; n < first + pages; n++) if (!marked(area + n * PAGE, marks[n])) fail("generation %d has another page %ld", depth, n);
		if (what < 30 && pages < 5) for (long n = first; n < first + pages; n++) mark(area + n * PAGE, marks[n] = random());
		if (what == 30) need(!madvise(area + first * PAGE, pages * PAGE, MADV_DONTNEED) && memset(marks + first, 0, pages * 8));
		if (what == 31 && pages > 4) for (long n = first; n < first + pages; n++) mark(area + n * PAGE, marks[n] = random());
		if (what == 32 && !child && depth < 3 && steps > 0) child = start(descend(area, marks, depth + 1, random() % (3000 >> depth)));
		int status;
		if (child && waitpid(child, &status, WNOHANG)) { need(status == 0); child = 0; }
	}
	for (long n = 0; n < FORKED_PAGES; n++) if (!marked(area + n * PAGE, marks[n])) fail("generation %d ends with another page %ld", depth, n);
}

static void generations(void) {
	static long marks[FORKED_PAGES];
	char *area = mmap(0, FORKED_PAGES * PAGE, RW, ANONYMOUS, -1, 0);
	for (long n = 0; n < FORKED_PAGES; n++) mark(area + n * PAGE, marks[n] = random());
	descend(area, marks, 0, 1L << 60);
}

enum { SHARED_PAGES = 1024 };
struct order { long page, value, way; };

// obey changes one page of shared memory in one of the ways that there are. Most leave no trace in this process's page tables.
static void obey(struct order o, char *area, int fd) {
	char *page = area + o.page * PAGE, copy[PAGE] = {}, *view;
	mark(copy, o.value);
	if (!o.value && fd >= 0 && o.way % 2) need(!fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, o.page * PAGE, PAGE));
	else if (!o.value) need(!madvise(page, PAGE, MADV_REMOVE));
	else if (o.way == 0) await_exit(start(mark(page, o.value)), 0);
	else if (o.way == 1) { mark(page, o.value); need(!madvise(page, PAGE, MADV_DONTNEED)); }
	else if (o.way == 2 && fd >= 0) need(pwrite(fd, copy, PAGE, o.page * PAGE) == PAGE);
	else if (o.way == 3 && fd >= 0) { need((view = mmap(0, PAGE, RW, MAP_SHARED, fd, o.page * PAGE)) != MAP_FAILED); mark(view, o.value); munmap(view, PAGE); }
	else mark(page, o.value);
}

// share has a child, which is replaced now and then, make each change. The parent keeps a private record, and compares.
static void share(char *area, int fd) {
	need(area != MAP_FAILED);
	for (long *marks = calloc(SHARED_PAGES, 8);;) {
		int pair[2];
		struct order o;
		need(!socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
		pid_t child = start(while (read_all(pair[1], &o, sizeof o), o.way >= 0) (obey(o, area, fd), write_all(pair[1], "", 1)));
		for (long left = random() % 2000; left-- > 0; step(random() % 3000)) {
			o = (struct order){random() % SHARED_PAGES, random() % 10 ? random() + 1 : 0, random() % 4 ? 1 + random() % 5 : random() % 20};
			write_all(pair[0], &o, sizeof o), read_all(pair[0], &(char){0}, 1);
			marks[o.page] = o.value;
			for (long n = 0, page; n < 4; n++) if (page = random() % SHARED_PAGES, !marked(area + page * PAGE, marks[page])) fail("page %ld differs", page);
		}
		write_all(pair[0], &(struct order){.way = -1}, sizeof o);
		await_exit(child, 0), close(pair[0]), close(pair[1]);
	}
}

static void share_file(int fd) {
	need(!ftruncate(fd, SHARED_PAGES * PAGE));
	share(mmap(0, SHARED_PAGES * PAGE, RW, MAP_SHARED, fd, 0), fd);
}

static void shared_memory(void) { share(mmap(0, SHARED_PAGES * PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0), -1); }
static void shared_segment(void) { share(shmat(shmget(IPC_PRIVATE, SHARED_PAGES * PAGE, 0600), 0, 0), -1); }
static void shared_memfd(void) { share_file(memfd_create("table", 0)); }
static void shared_tmpfs(void) { share_file(open("/dev/shm/shared", O_RDWR | O_CREAT, 0600)); }
static void shared_file(void) { share_file(open("shared", O_RDWR | O_CREAT, 0600)); }

// take_turns adds to a file through an offset that its siblings share, under one of four kinds of lock.
static void take_turns(int shared, int kind, pthread_mutex_t *mutex) {
	int own = open("turns", O_RDWR);
	for (int n = 0; n < 100; n++) {
		struct flock range = {F_WRLCK};
		need(!(kind == 0 ? flock(own, LOCK_EX) : kind == 3 ? pthread_mutex_lock(mutex) : fcntl(own, kind == 1 ? F_SETLKW : F_OFD_SETLKW, &range)));
		long size = lseek(own, 0, SEEK_END);
		usleep(random() % 3000);
		need(lseek(shared, 0, SEEK_CUR) == size && write(shared, &size, 8) == 8);
		range.l_type = F_UNLCK;
		need(!(kind == 0 ? flock(own, LOCK_UN) : kind == 3 ? pthread_mutex_unlock(mutex) : fcntl(own, kind == 1 ? F_SETLK : F_OFD_SETLK, &range)));
	}
}

static void turns(void) {
	pthread_mutex_t *mutex = mmap(0, PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	pthread_mutexattr_t kind;
	pthread_mutexattr_init(&kind), pthread_mutexattr_setpshared(&kind, 1), pthread_mutexattr_setrobust(&kind, 1), pthread_mutex_init(mutex, &kind);
	for (int n = 0; step(0); n++) {
		int shared = open("turns", O_RDWR | O_CREAT | O_TRUNC, 0600), children[3];
		for (int i = 0; i < 3; i++) children[i] = start(take_turns(shared, n % 4, mutex));
		for (int i = 0; i < 3; i++) await_exit(children[i], 0);
		need(lseek(shared, 0, SEEK_CUR) == 3 * 100 * 8 && !close(shared));
	}
}

// expect_news demands one report of a child's, and then no other.
static void expect_news(pid_t child, int code, int status) {
	siginfo_t news = {};
	need(!waitid(P_PID, child, &news, WEXITED | WSTOPPED | WCONTINUED | WNOWAIT));
	usleep(random() % 40000);
	news.si_pid = 0;
	need(!waitid(P_PID, child, &news, WEXITED | WSTOPPED | WCONTINUED | WNOHANG));
	if (!news.si_pid || news.si_code != code || news.si_status != status) fail("the news is %d/%d, and not %d/%d", news.si_code, news.si_status, code, status);
	usleep(random() % 40000);
	news.si_pid = 0;
	waitid(P_PID, child, &news, WEXITED | WSTOPPED | WCONTINUED | WNOHANG);
	if (news.si_pid) fail("the news %d/%d follows %d/%d", news.si_code, news.si_status, code, status);
}

static void stops(void) {
	while (step(0)) {
		pid_t child = start(for (;;) pause());
		kill(child, SIGSTOP), expect_news(child, CLD_STOPPED, SIGSTOP);
		kill(child, SIGCONT), expect_news(child, CLD_CONTINUED, SIGCONT);
		kill(child, SIGTERM), expect_news(child, CLD_KILLED, SIGTERM);
	}
}

// hears_of_children counts its SIGCHLDs, of which it has one for each child, and which name that child.
static void hears_of_children(void) {
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGCHLD), sigprocmask(SIG_BLOCK, &set, 0);
	for (int n = 0; n < 20; n++) {
		siginfo_t news;
		int signal = n % 3 ? 0 : SIGUSR2, code = random() % 200;
		pid_t child = start((usleep(random() % 30000), signal ? raise(signal) : _exit(code)));
		usleep(random() % 60000);
		while (sigwaitinfo(&set, &news) < 0) need(errno == EINTR);
		if (news.si_pid != child || news.si_status != (signal ?: code)) fail("SIGCHLD has %d/%d from %d, and not from %d", news.si_code, news.si_status, news.si_pid, child);
		expect_news(child, signal ? CLD_KILLED : CLD_EXITED, signal ?: code);
		if (sigtimedwait(&set, &news, &(struct timespec){}) > 0) fail("a second SIGCHLD has %d/%d", news.si_code, news.si_status);
	}
}

static void zombies(void) {
	while (step(0)) await_exit(start(hears_of_children()), 0);
}

// keep_place demands that its parent, group and session stay as they are.
static void keep_place(long ms) {
	pid_t parent = getppid(), group = getpgrp(), session = getsid(0);
	for (; ms > 0; ms -= 5, usleep(5000)) need(getppid() == parent && getpgrp() == group && getsid(0) == session);
}

// daemonize leaves an orphan, whose group's and session's leader may have ended. Its subreaper collects it.
static void daemonize(int way) {
	if (way == 1) setsid();
	if (way == 2) setpgid(0, 0);
	pid_t self = getpid();
	start({ while (getppid() == self) usleep(1000); keep_place(random() % 600); });
	if (way == 3) setsid();
	keep_place(random() % 300);
}

static void reap(void) {
	prctl(PR_SET_CHILD_SUBREAPER, 1);
	for (int way = 0, status; way < 4; way++) {
		await_exit(start(daemonize(way)), 0);
		need(wait(&status) > 0 && status == 0 && wait(0) < 0);
	}
}

static void sessions(void) {
	while (step(0)) await_exit(start(reap()), 0);
}

static void shells(void) {
	for (char script[400]; step(0);) {
		int lines = 1 + random() % 3000;
		sprintf(script, "exec >piped; seq %d | (sleep 0.%02ld; cat) | while read n; do echo $n; done | tail -n 1; echo $(echo 7 | cat) & wait; echo end;"
			"[ \"$(cat piped | xargs)\" = '%d 7 end' ]", lines, random() % 60, lines);
		need(system(script) == 0);
	}
}

// An heir's memory is new after each exec, under the same process id.
static void execs(void) {
	while (step(0)) await_exit(start(execl("/bin/sh", "sh", "-c", "s='[ $1 = 0 ] && exit 7; usleep 30000; exec sh -c \"$0\" \"$0\" $(($1 - 1))'; exec sh -c \"$s\" \"$s\" 30", NULL)), 7);
}

// call_back connects before its parent accepts, and writes first.
static void call_back(struct sockaddr_un *name, long word) {
	int fd = socket(AF_UNIX, SOCK_STREAM, 0);
	struct ucred peer;
	need(!connect(fd, (void *)name, sizeof *name));
	write_all(fd, &word, 8), shutdown(fd, SHUT_WR), read_all(fd, &word, 8);
	need(!getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) && peer.pid == getppid() && word == getpid());
}

static void callers(void) {
	struct sockaddr_un name = {AF_UNIX, "/data/door"};
	int door = socket(AF_UNIX, SOCK_STREAM, 0);
	need(!bind(door, (void *)&name, sizeof name) && !listen(door, 9));
	for (long n = 0, word; step(0); n++) {
		struct ucred peer;
		pid_t child = start(call_back(&name, n));
		usleep(random() % 20000);
		int fd = accept(door, 0, 0);
		usleep(random() % 200000);
		read_all(fd, &word, 8);
		need(word == n && !read(fd, &word, 8) && !getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) && peer.pid == child);
		write_all(fd, &(long){child}, 8), await_exit(child, 0), close(fd);
	}
}

// hold_semaphore ends while it holds one, which the kernel then gives back.
static void hold_semaphore(int set) {
	while (semop(set, &(struct sembuf){0, -1, SEM_UNDO}, 1)) need(errno == EINTR);
	usleep(random() % 300000);
	need(semctl(set, 0, GETVAL) == 0 && semctl(set, 0, GETPID) == getpid());
}

static void semaphores(void) {
	int set = semget(IPC_PRIVATE, 1, 0600);
	for (semctl(set, 0, SETVAL, 1); step(0);) {
		pid_t first = start(hold_semaphore(set)), second = start(hold_semaphore(set));
		await_exit(first, 0), await_exit(second, 0);
		need(semctl(set, 0, GETVAL) == 1);
	}
}

// take_tickets waits at an epoll set and an eventfd that it has inherited, and passes on each ticket. Its siblings do too.
static void take_tickets(int set, int tickets, int taken) {
	for (long ticket;;) {
		if (epoll_wait(set, &(struct epoll_event){}, 1, -1) != 1) continue;
		need(read(tickets, &ticket, 8) == 8);
		usleep(random() % 5000);
		need(!epoll_ctl(set, EPOLL_CTL_MOD, tickets, &(struct epoll_event){EPOLLIN | EPOLLONESHOT}));
		write_all(taken, &ticket, 8);
	}
}

static void herd(void) {
	int set = epoll_create1(0), tickets = eventfd(0, EFD_NONBLOCK), taken[2];
	need(!pipe(taken) && !epoll_ctl(set, EPOLL_CTL_ADD, tickets, &(struct epoll_event){EPOLLIN | EPOLLONESHOT}));
	for (int n = 0; n < 3; n++) start(take_tickets(set, tickets, taken[1]));
	for (long n = 1, got; step(random() % 5000); n++) {
		write_all(tickets, &n, 8), read_all(taken[0], &got, 8);
		need(got == n);
	}
}

#undef random
#undef srandom

#define FAMILY_ACTIVITIES {"generations", generations}, {"shared-memory", shared_memory}, {"shared-segment", shared_segment}, \
	{"shared-memfd", shared_memfd}, {"shared-tmpfs", shared_tmpfs}, {"shared-file", shared_file}, {"turns", turns}, {"stops", stops}, \
	{"zombies", zombies}, {"sessions", sessions}, {"shells", shells}, {"execs", execs}, {"callers", callers}, {"semaphores", semaphores}, {"herd", herd}
