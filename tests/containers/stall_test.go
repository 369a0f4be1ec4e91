package containers

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/sandbox"
	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/mover"
)

const servicePort = 6379

// A service is a real server that counts, as redis does for INCR.
type service struct {
	name        string
	connections int
	// command may prepare files in a directory that all machines see. binds are what a container needs of the machine.
	command func(s *site) (words, binds []string)
}

var services = []service{
	{"redis", 10, redis},
	{"redis-1000-connections", 1000, redis},
	{"redis-10000-connections", 10000, redis},
	{"jvm-200-threads", 10, jvm},
	{"jvm-1000-threads", 10, func(s *site) (words, binds []string) { return jvmWithThreads(s, 1000) }},
}

func redis(*site) (words, binds []string) {
	return []string{
		must(exec.LookPath("redis-server")), "--port", fmt.Sprint(servicePort), "--save", "", "--protected-mode", "no", "--maxclients", "10100",
	}, nil
}

func jvm(s *site) (words, binds []string) { return jvmWithThreads(s, 200) }

func jvmWithThreads(s *site, threads int) (words, binds []string) {
	classes := filepath.Join(s.dir, "classes")
	must(exec.Command("javac", "-d", classes, "testdata/Counter.java").Output())
	java := must(filepath.EvalSymlinks(must(exec.LookPath("java"))))
	return []string{java, "-Xmx64m", "-XX:-UsePerfData", "-cp", classes, "Counter", fmt.Sprint(servicePort), fmt.Sprint(threads)},
		append(must(filepath.Glob("/etc/java*")), classes, "/usr", "/lib", "/lib64")
}

// launchers start a command as a task.
var launchers = []struct {
	name   string
	launch func(m *machine, words, binds []string) addr.ID
}{
	{"containerd", underContainerd()},
	{"quota", underContainerd("--cpus", "0.2")},
	{"podman", func(m *machine, words, binds []string) addr.ID {
		m.createPodmanNetworks()
		args := strings.Fields("podman run --detach --name web --network perch --ulimit nofile=12000:12000 --ulimit nproc=1024:1024")
		for _, dir := range binds {
			args = append(args, "--volume", dir+":"+dir+":ro")
		}
		m.run(slices.Concat(args, []string{m.image}, words)...)
		return m.addressOf("web")
	}},
	{"program", func(m *machine, words, _ []string) addr.ID {
		m.run("mkdir", "/var/lib/web")
		m.spawn("web.log", slices.Concat([]string{
			"env", "--chdir", "/var/lib/web", "perch", "run", "--cluster", m.keys, "--namespace-dir", namespaceDir, "--user", "root", "--",
		}, words)...)
		var tasks []mover.Task
		m.eventually("the program has its task", func() bool {
			tasks = must(mover.Tasks(m.inside(namespaceDir)))
			return len(tasks) > 0
		})
		return tasks[0].ID
	}},
}

func underContainerd(more ...string) func(m *machine, words, binds []string) addr.ID {
	return func(m *machine, words, binds []string) addr.ID {
		m.startContainerd()
		m.other(m).startContainerd()
		id, flags := m.attach(), strings.Fields("--seccomp --rlimit-nofile 12000 --log-uri file:///var/log/web")
		for _, dir := range binds {
			flags = append(flags, "--mount", fmt.Sprintf("type=bind,src=%s,dst=%[1]s,options=rbind:ro", dir))
		}
		m.ctrRun("web", words, append(flags, more...)...)
		return id
	}
}

// BenchmarkStall moves a server to and fro through the agents. A move's stall is the longest that a client waits for an
// answer, on connections that last. Every answer is checked. Give it a number of moves, as in -benchtime 20x.
func BenchmarkStall(b *testing.B) {
	for _, service := range services {
		for _, launcher := range launchers {
			b.Run(service.name+"/"+launcher.name, func(b *testing.B) {
				need(b)
				s := newSiteWith(b, newLayer(withLibraries("redis-server")...))
				words, binds := service.command(s)
				id := launcher.launch(s.a, words, binds)
				measureStalls(b, s, id, s.newCounter(id, service.connections))
			})
		}
	}
}

func withLibraries(program string) []string {
	return sandbox.WithLibraries(must(exec.LookPath(program)))
}

func measureStalls(b *testing.B, s *site, id addr.ID, c *counter) {
	var stalls []time.Duration
	began := time.Now()
	for to := s.b; b.Loop(); to = s.other(to) {
		stalls = append(stalls, c.longestWait(func() error { return s.moveFirmly(id, to) }).Round(100*time.Microsecond))
		c.askAll()
		for _, change := range s.lastChanges(id, 3) {
			if why := change.Detail + change.NotStandby; why != "" {
				b.Log(change.Type, why)
			}
		}
		_, _ = s.a.try("ip", "netns", "delete", "web") // which only containerd's first source has
		s.other(to).awaitEmpty()
	}
	b.Logf("%v%s", stalls, timeLine(began))
	slices.Sort(stalls)
	b.ReportMetric(stalls[len(stalls)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(stalls[len(stalls)-1].Seconds()*1000, "worst-ms")
}

// A counter is the only client of a service.
type counter struct {
	*site
	connections []*shell
	count       int
}

func (s *site) newCounter(id addr.ID, connections int) *counter {
	c := &counter{site: s}
	for range connections {
		sh := s.dial(id, servicePort)
		sh.answers = bufio.NewReaderSize(sh.conn, 32)
		c.connections = append(c.connections, sh)
		c.ask(sh)
	}
	return c
}

func (c *counter) ask(on *shell) {
	_ = on.conn.SetDeadline(time.Now().Add(hung))
	_, err := fmt.Fprint(on.conn, "INCR n\r\n")
	c.check(err)
	answer, err := on.answers.ReadString('\n')
	c.check(err)
	c.count++
	c.equal("the count", answer, fmt.Sprintf(":%d\r\n", c.count))
}

func (c *counter) askAll() {
	for _, sh := range c.connections {
		c.ask(sh)
	}
}

// longestWait asks once a millisecond, on any connection, until a move has ended.
func (c *counter) longestWait(move func() error) (longest time.Duration) {
	moving, ended := context.WithCancel(c.Context())
	var err error
	go func() {
		defer ended()
		err = move()
	}()
	for wait.For(moving, time.Millisecond) {
		began := time.Now()
		c.ask(c.connections[rand.N(len(c.connections))])
		if took := time.Since(began); took > longest {
			longest = took
			stamp.At(fmt.Sprint("client waited ", took))
		}
	}
	c.check(err)
	return longest
}
