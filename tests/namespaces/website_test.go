package namespaces

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"perch.example/perch/client"
	"perch.example/perch/internal/move/criu"
	"perch.example/perch/tests/internal/binary"
)

// nginx may not try again, or it would hide a broken connection.
const nginxConfig = `daemon off; master_process off; user root; pid %[1]s/pid; error_log %[1]s/errors; events {}
http {
	access_log off;
	client_body_temp_path %[1]s; proxy_temp_path %[1]s; fastcgi_temp_path %[1]s; uwsgi_temp_path %[1]s; scgi_temp_path %[1]s;
	server { listen [::]:80; location / { proxy_pass http://%[2]s; proxy_next_upstream off; } }
}`

func (s *site) awaitName(name string) {
	for _, r := range s.Routers {
		s.eventually("the router knows "+name, func() bool {
			reply, err := dns.Exchange(new(dns.Msg).SetQuestion(name+".perch.internal.", dns.TypeAAAA), r.DNS().String())
			return err == nil && len(reply.Answer) == 1
		})
	}
}

// resolver gives the ordinary host one that forwards to a router, and returns a maker of commands that use it.
func (o outside) resolver() func(args ...string) *exec.Cmd {
	s, conf := o.site, filepath.Join(o.site.TempDir(), "resolv.conf")
	s.check(os.WriteFile(conf, []byte("nameserver 127.0.0.1\n"), 0o600))
	conn := must(inside(o.task, func() (net.PacketConn, error) { return net.ListenPacket("udp4", "127.0.0.1:53") }))
	s.Cleanup(func() { conn.Close() })
	server := &dns.Server{PacketConn: conn, Handler: dns.HandlerFunc(func(w dns.ResponseWriter, q *dns.Msg) {
		if reply, err := dns.Exchange(q, s.Routers[0].DNS().String()); err == nil {
			_ = w.WriteMsg(reply)
		}
	})}
	go func() { _ = server.ActivateAndServe() }()
	return func(args ...string) *exec.Cmd {
		return o.command(append([]string{"unshare", "--mount", "sh", "-c", `mount --bind "$0" /etc/resolv.conf && exec "$@"`, conf}, args...)...)
	}
}

// With CRIU each host is a machine of its own. Without it they share one, and only the devices change hands.
func TestWebsiteServesThroughDrainsAndALostGateway(t *testing.T) {
	need(t, "ip", "unshare", "curl", "nginx", "redis-server")
	var s criuSite
	if _, err := criu.Check(t.Context()); err == nil {
		s = newCRIUSite(t, 0, 1, 2, 3)
	} else {
		t.Log("on one machine:", err)
		s.site = newSite(t, "", 0, 0, 0, 0)
	}
	o, dir := s.outside(), t.TempDir()
	gateways := []*process{o.gateway(0), o.gateway(1)}

	page, supplier := strings.Repeat("from outside\n", 1000), netip.AddrPortFrom(outsider, 8080)
	listener := must(inside(o.task, func() (net.Listener, error) { return net.Listen("tcp6", supplier.String()) }))
	defer listener.Close()
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, page) }))
	}()

	shop := filepath.Join(dir, "shop")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", shop, "./testdata/shop").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	redis := s.redis(0)
	must(s.store.NameTask(s.ctx, client.NameRequest{ID: redis.id, NewName: "redis"}))
	s.awaitName("redis")
	app := s.named(1, "shop", shop, ":8000", "redis:6379", "http://"+supplier.String())
	app.awaitListening(8000)
	s.awaitName("shop")
	s.check(os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, dir, "shop:8000"), 0o600))
	web := s.named(0, "web", "nginx", "-e", "stderr", "-c", filepath.Join(dir, "nginx.conf"))
	web.awaitListening(80)
	s.awaitName("web")
	resolving := o.resolver()

	var (
		served   atomic.Int64
		stop     atomic.Bool
		visitors sync.WaitGroup
		visits   sync.Map
	)
	slowest := make([]time.Duration, 3)
	for i := range slowest {
		visitors.Go(func() {
			for !stop.Load() {
				began := time.Now()
				out, err := resolving("curl", "--silent", "--show-error", "--fail-with-body", "--noproxy", "*", "--max-time", "60", "http://web.perch.internal").CombinedOutput()
				visit, rest, _ := strings.Cut(string(out), "\r\n")
				if _, twice := visits.LoadOrStore(visit, true); err != nil || rest != page || twice {
					t.Errorf("a request gave %v: %.200s", err, out)
					stop.Store(true)
				}
				slowest[i] = max(slowest[i], time.Since(began))
				served.Add(1)
			}
		})
	}
	defer func() {
		stop.Store(true)
		visitors.Wait()
		t.Logf("%d requests; each visitor's slowest took %v", served.Load(), slowest)
	}()
	serves := func() {
		before := served.Load()
		s.eventually("more requests are served", func() bool { return stop.Load() || served.Load() > before+30 })
	}
	names := func(first int) []string { return []string{s.Hosts[first].Name, s.Hosts[first+1].Name} }
	for round, from := range []int{0, 2} {
		serves()
		var striking sync.Once
		_, err := s.store.Drain(s.ctx, client.DrainRequest{Hosts: names(from), Targets: names(2 - from)}, func(client.DrainEvent) {
			striking.Do(func() { o.kill(gateways[round]) }) // the one that has the route
		})
		s.check(err)
		for _, task := range []*task{redis, app, web} {
			if at := s.hostOf(task.id); at/2 == from/2 {
				t.Fatalf("%v is still on host %d", task.id, at)
			}
		}
		serves()
		gateways[round] = o.gateway(round)
		s.exits(s.start(exec.Command(binary.Path, append([]string{"uncordon", "--cluster", s.home.ClusterDir()}, names(from)...)...)), 0)
	}
	serves()
}
