package kernelstate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// A change is a statement that a process runs after a set-up, and the end of the path at which it must show.
type change struct{ name, setup, statement, path string }

const (
	aFile       = `f = os.open("file", os.O_RDWR | os.O_CREAT)`
	aPipe       = `r, w = os.pipe()`
	anArea      = `a = area()`
	aWatch      = `r, w = os.pipe(); p = select.epoll(); p.register(r, select.EPOLLIN)`
	allowAll    = `(6, 0, 0, 0x7fff0000)`
	aConnection = `l, s, other = connection()`
)

// silentLosses are what the first standby lost without a word.
var silentLosses = []change{
	{"a dropped uid", "", `os.setuid(65534)`, "thread[1].cred.uid"},
	{"chroot", "", `os.chroot(".")`, "process.fs.root"},
	{"Landlock", `rules = call(444, struct.pack("Q", 256), 8, 0)`, `call(446, rules, 0); os.close(rules)`, "cred.security.domain"},
	{"MDWE", "", `prctl(65, 1)`, "process.mm.flags"},
	{"mseal", anArea, `call(462, a, 16384, 0)`, ".vm_flags"},
	{"PR_SET_THP_DISABLE", "", `prctl(41, 1)`, "process.mm.flags"},
	{"ITIMER_PROF", "", `signal.setitimer(signal.ITIMER_PROF, 3600)`, "process.signal.it[0].expires"},
	{"EFD_SEMAPHORE", `e = os.eventfd(0)`, `os.close(e); os.eventfd(0, os.EFD_SEMAPHORE | os.EFD_CLOEXEC)`, "fd[3].object.flags"},
	{"a pipe's size", aPipe, `fcntl.fcntl(r, fcntl.F_SETPIPE_SZ, 8192)`, "fd[3].object.ring_size"},
	{"a socket pair's peer", `x, y = socketpair(), socketpair()`, `swap(x[1].fileno(), y[1].fileno())`, "fd[4].object.sk.peer"},
	{"TCP_USER_TIMEOUT", aConnection, `s.setsockopt(IPPROTO_TCP, TCP_USER_TIMEOUT, 5000)`, ".icsk_user_timeout"},
	{"a ring's poll that has given a result and is still armed", aPipe + `; os.write(w, b"x"); ring = call(425, 1, ctypes.create_string_buffer(120))`, `poll_for_good(ring, r)`, ".armed_polls"},
}

var processChanges = []change{
	{"gid", "", `os.setgid(7)`, "cred.gid"},
	{"fsuid", "", `call(122, 7)`, "cred.fsuid"},
	{"groups", "", `os.setgroups([7, 8])`, "cred.groups"},
	{"another thread", "", `thread()`, "thread[2]"},
	{"PR_CAPBSET_DROP", "", `prctl(24, 13)`, "cred.cap_bset"},
	{"PR_SET_KEEPCAPS", "", `prctl(8, 1)`, "cred.securebits"},
	{"PR_SET_NO_NEW_PRIVS", "", `prctl(38, 1)`, ".atomic_flags"},
	{"PR_SET_DUMPABLE", "", `prctl(4, 0)`, "process.dumpable"},
	{"PR_SET_PDEATHSIG", "", `prctl(1, 28)`, ".pdeath_signal"},
	{"PR_SET_NAME", "", `prctl(15, b"other")`, ".comm[0]"},
	{"PR_SET_TIMERSLACK", "", `prctl(29, 1234)`, ".timer_slack_ns"},
	{"PR_SET_CHILD_SUBREAPER", "", `prctl(36, 1)`, ".is_child_subreaper"},
	{"PR_MCE_KILL", "", `prctl(33, 1, 1)`, "thread[1].flags"},
	{"PR_SET_MEMORY_MERGE", "", `prctl(67, 1)`, "process.mm.flags"},
	{"PR_SET_SYSCALL_USER_DISPATCH", anArea, `prctl(59, 1, 0, 0, a)`, ".syscall_dispatch.selector"},
	{"a seccomp filter", "", `prctl(22, 2, program(` + allowAll + `))`, ".seccomp.filter"},
	{"a second seccomp filter", `prctl(22, 2, program(` + allowAll + `))`, `prctl(22, 2, program((0, 0, 0, 1), ` + allowAll + `))`, ".seccomp.filter.program"},
	{"a process keyring", "", `call(250, 0, -2, 1)`, "cred.process_keyring"},
	{"a namespace of its own", "", `call(272, 0x04000000)`, ".nsproxy.uts_ns"},
	{"a thread's own directory", "", `thread("call(272, 0x200)")`, "thread[2].fs"},
	{"a child", "", `os.fork() or time.sleep(3600)`, "thread[1].children"},
	{"a session", "", `os.setsid()`, "process.signal.session"},
	{"the directory", "", `os.chdir("/")`, "process.fs.pwd"},
	{"a deleted directory", `os.mkdir("d"); os.chdir("d")`, `os.rmdir("../d")`, "process.fs.pwd"},
	{"umask", "", `os.umask(0o123)`, "process.fs.umask"},
	{"a limit", "", `resource.setrlimit(resource.RLIMIT_NOFILE, (99, 99))`, ".rlim[7].rlim_cur"},
	{"personality", "", `call(135, 0x0060000)`, ".personality"},
	{"nice", "", `os.nice(1)`, ".static_prio"},
	{"the scheduling policy", `os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))`, `os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))`, ".policy"},
	{"I/O priority", "", `call(251, 1, 0, 2 << 13 | 6)`, ".ioprio"},
	{"the OOM score", "", `open("/proc/self/oom_score_adj", "wb", 0).write(b"777")`, ".oom_score_adj"},
	{"the core dump's filter", "", `open("/proc/self/coredump_filter", "wb", 0).write(b"0x5")`, "process.mm.flags"},
	{"a context for AIO", "", `call(206, 1, ctypes.create_string_buffer(8))`, "mm.aio"},
	{"set_mempolicy", "", `call(238, 1, struct.pack("Q", 1), 64)`, "thread[1].mempolicy"},
	{"membarrier", "", `call(324, 16, 0, 0)`, ".membarrier_state"},
	{"mlockall", "", `call(151, 2 | 4)`, "process.mm.def_flags"},
	{"the robust list", anArea, `call(273, a, 24)`, ".robust_list"},
	{"the tid address", anArea, `call(218, a)`, ".clear_child_tid"},
	{"GS's base", anArea, `call(158, 0x1001, a)`, ".thread.gsbase"},
	{"a handler", "", `signal.signal(signal.SIGUSR1, print)`, ".action[9].sa_handler"},
	{"the signal mask", "", `signal.pthread_sigmask(signal.SIG_BLOCK, {10})`, "thread[1].blocked"},
	{"a second queued signal", `signal.pthread_sigmask(signal.SIG_BLOCK, {40}); os.kill(1, 40)`, `os.kill(1, 40)`, ".shared_pending.queue"},
	{"sigaltstack", anArea, `call(131, struct.pack("PiN", a, 0, 65536), None)`, ".sas_ss_sp"},
	{"ITIMER_REAL", "", `signal.alarm(3600)`, ".real_timer.is_queued"},
	{"a POSIX timer", "", `call(222, 1, None, ctypes.create_string_buffer(8))`, "process.signal.timers"},
	{"a POSIX timer's period", `call(222, 1, None, ctypes.create_string_buffer(8))`, `call(223, 0, 0, struct.pack("4q", 9, 0, 3600, 0), None)`, ".timers.it_interval"},
	{"SEM_UNDO", `n = call(64, 0, 1, 0o600)`, `call(65, n, struct.pack("Hhh", 0, 1, 0x1000), 1)`, ".semaphore_undo"},

	{"mprotect", anArea, `call(10, a, 16384, 1)`, ".vm_flags"},
	{"mlock", anArea, `call(149, a, 16384)`, ".vm_flags"},
	{"mbind", anArea, `call(237, a, 16384, 1, struct.pack("Q", 1), 64, 0)`, ".vm_policy"},
	{"a mapping's offset", aFile + `; call(9, 0x10000000, 4096, 1, 0x12, f, 0)`, `call(9, 0x10000000, 4096, 1, 0x12, f, 4096)`, ".offset"},
	{"other shared memory", `a = call(9, 0, 4096, 3, 0x21, -1, 0)`, `call(25, call(9, 0, 8192, 3, 0x21, -1, 0), 4096, 4096, 3, a)`, ".vm_file.path"},

	{"FD_CLOEXEC", aFile, `os.set_inheritable(f, True)`, "fd[3].close_on_exec"},
	{"O_APPEND", aFile, `fcntl.fcntl(f, fcntl.F_SETFL, os.O_APPEND)`, "fd[3].f_flags"},
	{"an offset", aFile, `os.lseek(f, 9, 0)`, "fd[3].f_pos"},
	// A tmpfs ignores advice, and the temporary directory may be one.
	{"POSIX_FADV_RANDOM", `f = os.open(sys.executable, os.O_RDONLY)`, `os.posix_fadvise(f, 0, 0, os.POSIX_FADV_RANDOM)`, "fd[3].f_mode"},
	{"a new name", aFile, `os.rename("file", "other")`, "fd[3].path"},
	{"a deleted file", aFile, `os.remove("file")`, "fd[3].path"},
	{"a duplicate for a second opening", aFile + `; g = os.open("file", os.O_RDWR)`, `os.dup2(f, g, False)`, "fd[4].identity"},
	{"flock", aFile, `fcntl.flock(f, fcntl.LOCK_EX)`, "fd[3].locks"},
	{"a lock's range", aFile + `; fcntl.lockf(f, fcntl.LOCK_EX, 2)`, `fcntl.lockf(f, fcntl.LOCK_EX, 3)`, "fd[3].locks.fl_end"},
	{"F_OFD_SETLK", aFile, `fcntl.fcntl(f, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 1, 0))`, "fd[3].locks"},
	{"F_SETLEASE", aFile, `fcntl.fcntl(f, fcntl.F_SETLEASE, fcntl.F_WRLCK)`, "fd[3].locks"},
	{"F_SETOWN", aPipe, `fcntl.fcntl(r, fcntl.F_SETOWN, 1)`, "fd[3].f_owner"},
	{"F_SETSIG", aPipe + `; fcntl.fcntl(r, fcntl.F_SETOWN, 1)`, `fcntl.fcntl(r, fcntl.F_SETSIG, 40)`, "fd[3].f_owner.signum"},
	{"a pipe's data", aPipe, `os.write(w, b"x")`, "fd[3].object.unread"},
	{"a pipe's other end", `x, y = os.pipe(), os.pipe()`, `swap(x[1], y[1])`, "fd[4].object.identity"},
	{"an eventfd's count", `e = os.eventfd(0)`, `os.eventfd_write(e, 1)`, "fd[3].object.count"},
	{"a signalfd's mask", `s = call(289, -1, struct.pack("Q", 1), 8, 0)`, `call(289, s, struct.pack("Q", 2), 8, 0)`, "fd[3].object.sigmask"},
	{"a timerfd's period", `t = call(283, 1, 0)`, `call(286, t, 0, struct.pack("4q", 1, 0, 3600, 0), None)`, "fd[3].object.tintv"},
	{"a timerfd's clock", `t = call(283, 1, 0)`, `os.close(t); call(283, 7, 0)`, "fd[3].object.clockid"},
	{"EPOLLET", aWatch, `p.modify(r, select.EPOLLIN | select.EPOLLET)`, "fd[5].watch[3].event.events"},
	{"a watch's data", aWatch, `call(233, 5, 3, r, struct.pack("=IQ", 1, 1 << 63))`, "fd[5].watch[3].event.data"},
	{"a watch on another file", aWatch + `; q, _ = os.pipe(); k = os.dup(r)`, `swap(r, q)`, "fd[5].watch[3].ffd.file"},
	{"inotify's mask", `i = call(294, 0); call(254, i, b".", 2)`, `call(254, i, b".", 4)`, "fd[3].object.watches.fsn_mark.mask"},
	{"a memfd's size", `m = os.memfd_create("m")`, `os.truncate(m, 1)`, "fd[3].object.i_size"},
	{"a pidfd for another file", aFile, `os.close(f); os.pidfd_open(1)`, "fd[3].object"},
	{"a netlink group", `s = socket(AF_NETLINK, SOCK_RAW)`, `s.setsockopt(270, 1, 1)`, "fd[3].object.sk.groups"},
	{"a packet socket", "", `s = socket(AF_PACKET, SOCK_RAW)`, "fd[3].object.sk"},

	{"a backlog", aConnection, `l.listen(7)`, ".sk_max_ack_backlog"},
	{"shutdown", aConnection, `s.shutdown(SHUT_RD)`, ".sk_shutdown"},
	{"sent data", aConnection, `s.send(b"x")`, ".write_seq"},
	{"a Unix socket's name", `s = socket(AF_UNIX)`, `s.bind("\0name")`, "fd[3].object.sk.name"},
	{"a descriptor on its way", `x, y = socketpair()`, `send_fds(x, [b"x"], [0])`, ".scm_stat.nr_fds"},
	{"a corked datagram", `s = socket(AF_INET, SOCK_DGRAM)`, `s.sendto(b"x", MSG_MORE, ("127.0.0.1", 9))`, ".pending"},
}

func advice() (all []change) {
	for name, number := range map[string]int{
		"RANDOM": 1, "SEQUENTIAL": 2, "DONTFORK": 10, "MERGEABLE": 12, "HUGEPAGE": 14, "NOHUGEPAGE": 15, "DONTDUMP": 16, "WIPEONFORK": 18,
	} {
		all = append(all, change{"MADV_" + name, anArea, fmt.Sprintf("call(28, a, 16384, %d)", number), ".vm_flags"})
	}
	return all
}

// socketOptions has, for each kind of socket, lines of a level, an option, a value and a member.
var socketOptions = map[string]string{
	`socket(AF_INET6)`: `
		1 SO_REUSEADDR 1 skc_reuse
		1 SO_REUSEPORT 1 skc_reuseport
		1 SO_KEEPALIVE 1 skc_flags
		1 SO_OOBINLINE 1 skc_flags
		1 SO_DONTROUTE 1 skc_flags
		1 29 1 skc_flags
		1 60 1 skc_flags
		1 SO_LINGER struct.pack("ii",1,5) sk_lingertime
		1 SO_RCVBUF 9999 rcvbuf
		1 SO_SNDBUF 9999 sndbuf
		1 SO_RCVLOWAT 9 sk_rcvlowat
		1 SO_RCVTIMEO struct.pack("qq",5,0) sk_rcvtimeo
		1 SO_SNDTIMEO struct.pack("qq",5,0) sk_sndtimeo
		1 SO_PRIORITY 3 sk_priority
		1 SO_MARK 3 sk_mark
		1 SO_BINDTODEVICE b"lo" skc_bound_dev_if
		1 26 program((6,0,0,99)) filter
		1 37 16 sk_tsflags
		1 46 9 sk_ll_usec
		1 47 9999 sk_max_pacing_rate
		6 TCP_NODELAY 1 nonagle
		6 TCP_CORK 1 nonagle
		6 TCP_MAXSEG 999 user_mss
		6 TCP_KEEPIDLE 9 keepalive_time
		6 TCP_KEEPINTVL 9 keepalive_intvl
		6 TCP_KEEPCNT 3 keepalive_probes
		6 TCP_SYNCNT 3 icsk_syn_retries
		6 TCP_LINGER2 9 linger2
		6 TCP_DEFER_ACCEPT 9 rskq_defer_accept
		6 TCP_CONGESTION b"reno" congestion_control
		6 TCP_FASTOPEN 9 max_qlen
		6 TCP_NOTSENT_LOWAT 9 notsent_lowat
		6 16 1 thin_lto
		6 19 1 repair
		6 27 1 save_syn
		6 36 1 recvmsg_inq
		41 IPV6_V6ONLY 1 skc_ipv6only
		41 IPV6_UNICAST_HOPS 9 hop_limit
		41 IPV6_TCLASS 32 tclass
		41 23 0 inet6.pmtudisc
		41 73 9 min_hopcount`,
	`socket(AF_INET)`: `
		0 IP_TOS 32 tos
		0 IP_TTL 9 uc_ttl
		0 IP_TRANSPARENT 1 inet_flags
		0 IP_OPTIONS bytes([1,1,1,1]) inet_opt
		0 15 1 inet_flags
		0 21 9 min_ttl
		0 24 1 inet_flags
		0 51 0x20001000 local_port_range`,
	`socket(AF_INET, SOCK_DGRAM)`: `
		1 SO_BROADCAST 1 skc_flags
		1 11 1 sk_no_check_tx
		0 IP_MULTICAST_TTL 9 mc_ttl
		0 IP_ADD_MEMBERSHIP bytes([239,0,0,1,127,0,0,1]) mc_list
		0 8 1 inet_flags
		17 1 1 udp_flags
		17 103 999 gso_size`,
	`socket(AF_INET6, SOCK_DGRAM)`: `
		41 IPV6_RECVPKTINFO 1 rxinfo
		41 IPV6_MULTICAST_HOPS 9 mcast_hops`,
	`socket(AF_UNIX)`: `
		1 42 5 sk_peek_off`,
}

func options() (all []change) {
	for socket, lines := range socketOptions {
		for line := range strings.Lines(strings.TrimSpace(lines)) {
			f := strings.Fields(line)
			statement := fmt.Sprintf("s.setsockopt(%s, %s, %s)", f[0], f[1], f[2])
			all = append(all, change{"option " + f[0] + " " + f[1], "s = " + socket, statement, "." + f[3]})
		}
	}
	return all
}

// Each row first shows that its set-up alone, and the passing of time, make no difference.
func TestEveryChangeShows(t *testing.T) {
	reader(t)
	for _, c := range slices.Concat(silentLosses, processChanges, advice(), options()) {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := startPython(t, t.TempDir())
			s.run(c.setup)
			before := s.snapshot()
			s.run("pass")
			shows := func(d Difference) bool { return strings.HasSuffix(d.Path(), c.path) }
			if found := Compare(before, s.snapshot(), Frozen); slices.ContainsFunc(found, shows) {
				t.Fatal("it differs before the change:", listing(found))
			}
			s.run(c.statement)
			after := s.snapshot()
			if found := Compare(after, before, Frozen); !slices.ContainsFunc(found, shows) {
				t.Errorf("a copy without the change shows nothing at %s:%s", c.path, listing(found))
			}
			if found := Compare(before, after, Frozen); !slices.ContainsFunc(found, shows) {
				t.Errorf("a copy with the change shows nothing at %s:%s", c.path, listing(found))
			}
		})
	}
}
