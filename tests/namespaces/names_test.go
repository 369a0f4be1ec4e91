package namespaces

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"perch.example/perch/client"
	"perch.example/perch/tests/internal/binary"
)

func (s *site) named(host int, name string, program ...string) *task {
	t := s.run(host, program...)
	must(s.store.NameTask(s.ctx, client.NameRequest{ID: t.id, NewName: name}))
	return t
}

// shows runs a program as a task of its own.
func (s *site) shows(want string, code int, program ...string) {
	s.Helper()
	p := s.perchRun(0, append([]string{"--"}, program...)...)
	if s.exits(p, code); !strings.Contains(p.stdout.String(), want) {
		s.Errorf("%v printed %q, want %q", program, p.stdout.String(), want)
	}
}

func TestProgramsResolveNames(t *testing.T) {
	need(t, "getent", "dig", "curl", "go")
	s := newSite(t, "", 0, 1)
	web := s.named(1, "web")
	listener := web.listen(80)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Read(make([]byte, 1024))
			fmt.Fprint(conn, "HTTP/1.0 200 OK\r\n\r\nhello")
			conn.Close()
		}
	}()
	s.shows(web.id.String(), 0, "getent", "ahosts", "web")
	s.shows("web.perch.internal", 0, "getent", "hosts", web.id.String())
	s.shows("hello", 0, "curl", "-s", "--noproxy", "*", "http://web/")
	s.shows("NXDOMAIN", 0, "dig", "nobody.perch.internal")
	s.shows("NXDOMAIN", 0, "dig", "outside.test", "AAAA")
	if _, err := exec.LookPath("musl-gcc"); err == nil {
		program := filepath.Join(t.TempDir(), "lookup")
		must(exec.Command("musl-gcc", "-static", "-o", program, "testdata/lookup.c").Output())
		s.shows(web.id.String(), 0, program, "web")
	}
	inGo := filepath.Join(t.TempDir(), "lookup")
	must(exec.Command("go", "build", "-tags", "netgo", "-o", inGo, "testdata/lookup.go").Output())
	s.shows(web.id.String(), 0, inGo, "web")
	self := s.perchRun(0, "--name", "self", "--", "getent", "hosts", "self")
	s.exits(self, 0)
	s.exits(s.perchRun(0, "--name", "web", "--", "true"), 3)

	upstream := &dns.Server{PacketConn: must(net.ListenPacket("udp", "127.0.0.1:0")), Handler: dns.HandlerFunc(func(w dns.ResponseWriter, q *dns.Msg) {
		reply := new(dns.Msg).SetReply(q)
		if q.Question[0].Name != "outside.test." {
			t.Errorf("the upstream was asked about %s", q.Question[0].Name)
		} else if q.Question[0].Qtype == dns.TypeAAAA {
			reply.Answer = []dns.RR{must(dns.NewRR("outside.test. 60 AAAA 2001:db8::1"))}
		}
		_ = w.WriteMsg(reply)
	})}
	go func() { _ = upstream.ActivateAndServe() }()
	defer upstream.PacketConn.Close()
	for _, r := range s.Routers {
		r.Stop()
		r.Command = append(r.Command, "--dns-upstream", upstream.PacketConn.LocalAddr().String())
		s.check(r.Start())
		s.eventually("the router serves", func() bool {
			reply, err := dns.Exchange(new(dns.Msg).SetQuestion("web.perch.internal.", dns.TypeAAAA), r.DNS().String())
			return err == nil && len(reply.Answer) == 1
		})
	}
	s.shows("2001:db8::1", 0, "getent", "hosts", "outside.test")
	s.shows(web.id.String(), 0, "getent", "hosts", "web")
}

// lookUpOnDemand resolves web each time that a file appears.
const lookUpOnDemand = `for n in 1 2 3; do until [ -e "$0/$n" ]; do sleep 0.05; done; getent hosts web > "$0/$n.out"; done; sleep 3600`

func TestCRIUMovesAProgramThatResolvesNamesWithNoMajority(t *testing.T) {
	need(t, "getent")
	s, dir := newCRIUSite(t, 0, 1), t.TempDir()
	web, asker := s.named(0, "web"), s.run(0, "sh", "-c", lookUpOnDemand, dir)
	resolves := func(n string) {
		s.check(os.WriteFile(filepath.Join(dir, n), nil, 0o600))
		s.eventually("lookup "+n+" succeeds", func() bool {
			out, _ := os.ReadFile(filepath.Join(dir, n+".out"))
			return strings.Contains(string(out), web.id.String())
		})
	}
	resolves("1")
	s.move(asker.id, 1)
	resolves("2")
	for _, n := range append(s.Replicas[:2:2], s.Routers[0]) {
		s.check(syscall.Kill(n.PID(), syscall.SIGSTOP))
		defer func() { _ = syscall.Kill(n.PID(), syscall.SIGCONT) }()
	}
	resolves("3")
}

// The test has a copy of /etc to itself, in which it replaces resolv.conf as a DHCP client would.
func TestTheResolverOutlastsANewResolvConf(t *testing.T) {
	need(t, "unshare")
	s, dir := newSite(t, "", 0), t.TempDir()
	const script = `set -e; mkdir "$0/etc"; mount -t tmpfs etc "$0/etc"; echo old > "$0/etc/resolv.conf"; mount --move "$0/etc" /etc
"$@" -- sh -c 'touch "$0/begun"; until [ -e "$0/replaced" ] && grep -q perch /etc/resolv.conf; do sleep 0.01; done' "$0" &
until [ -e "$0/begun" ]; do sleep 0.01; done
grep -q old /etc/resolv.conf; echo new > /etc/next; mv /etc/next /etc/resolv.conf; touch "$0/replaced"; wait $!; grep -q new /etc/resolv.conf`
	s.exits(s.start(exec.Command("unshare", "--mount", "sh", "-c", script, dir,
		binary.Path, "run", "--cluster", s.home.ClusterDir(), "--namespace-dir", s.machines[0].Dir())), 0)
}

// Java, among others, fails if the machine's own name does not resolve, and often only myhostname knows that.
func TestTheResolverReplacesOnlySystemdResolved(t *testing.T) {
	need(t, "unshare")
	s := newSite(t, "", 0)
	const script = `set -e; mount -t tmpfs etc /etc; touch /etc/resolv.conf; echo "$0" > /etc/nsswitch.conf; "$@" -- cat /etc/nsswitch.conf`
	for before, after := range map[string]string{
		"hosts: files myhostname resolve [!UNAVAIL=return] dns": "hosts: files myhostname dns dns",
		"hosts:\tresolve files\nnetworks: files":                "hosts:\tdns files\nnetworks: files",
	} {
		p := s.start(exec.Command("unshare", "--mount", "sh", "-c", script, before,
			binary.Path, "run", "--cluster", s.home.ClusterDir(), "--namespace-dir", s.machines[0].Dir()))
		if s.exits(p, 0); p.stdout.String() != after+"\n" {
			t.Errorf("%q became %q, want %q", before, p.stdout.String(), after)
		}
	}
}
