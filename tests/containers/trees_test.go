package containers

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
)

// A treeService is a real server of several processes. It comes from the image of tests/census, which must have its row.
// All but PostgreSQL run as root, so that CRIU can move them on a host without CAP_SYS_RESOURCE.
type treeService struct {
	name, script string
	// greet begins a connection, unless it is nil. echo has the server answer with a number, and returns what that says.
	greet func(*shell) error
	echo  func(sh *shell, n int) (string, error)
}

var treeServices = []treeService{
	{"sh-redis", `redis-server --port 6379 --save '' --protected-mode no; echo ended`, nil, echoByRedis},
	{"nginx-8-workers", `cd /tmp; echo 'user root; worker_processes 8; daemon off; pid /tmp/pid; error_log stderr; events {} http {
		access_log off; keepalive_requests 100000000; client_body_temp_path /tmp/a; proxy_temp_path /tmp/b; fastcgi_temp_path /tmp/c;
		uwsgi_temp_path /tmp/d; scgi_temp_path /tmp/e; server { listen [::]:6379; return 200 $args; } }' >conf
		exec /usr/sbin/nginx -e stderr -c /tmp/conf`, nil, echoByHTTP},
	{"gunicorn-4-workers", `cd /tmp; echo 'def app(e, start): start("200 OK", [("Content-Length", str(len(e["QUERY_STRING"])))]); return [e["QUERY_STRING"].encode()]' >web.py
		exec /usr/bin/gunicorn -b [::]:6379 -w 4 --threads 2 --keep-alive 600 web:app`, nil, echoByHTTP},
	{"postgres", `chmod 1777 /tmp; mkdir /tmp/db; chown postgres /tmp/db; cd /tmp/db; as="/usr/bin/setpriv --reuid postgres --regid postgres --init-groups $(echo /usr/lib/postgresql/*/bin)"
		$as/initdb --no-sync -A trust .; echo 'host all all all trust' >>pg_hba.conf; exec $as/postgres -D . -h :: -p 6379 -k /tmp`, greetPostgres, echoByPostgres},
}

func echoByRedis(sh *shell, n int) (got string, _ error) {
	if _, err := fmt.Fprintf(sh.conn, "ECHO %d\r\n", n); err != nil {
		return "", err
	}
	_, err := fmt.Fscanf(sh.answers, "$%d\r\n%s\r\n", new(int), &got)
	return got, err
}

func echoByHTTP(sh *shell, n int) (string, error) {
	if _, err := fmt.Fprintf(sh.conn, "GET /?%d HTTP/1.1\r\nHost: web\r\n\r\n", n); err != nil {
		return "", err
	}
	answer, err := http.ReadResponse(sh.answers, nil)
	if err != nil {
		return "", err
	}
	defer func() { _ = answer.Body.Close() }()
	got, err := io.ReadAll(answer.Body)
	return string(got), err
}

func greetPostgres(sh *shell) error {
	_, err := askPostgres(sh, nil, "\x00\x03\x00\x00user\x00postgres\x00\x00")
	return err
}

func echoByPostgres(sh *shell, n int) (string, error) {
	return askPostgres(sh, []byte("Q"), fmt.Sprintf("select %d\x00", n))
}

// askPostgres sends a message, and returns the only value of the answer's row, if it has one.
func askPostgres(sh *shell, kind []byte, body string) (value string, _ error) {
	if _, err := sh.conn.Write(append(binary.BigEndian.AppendUint32(kind, uint32(4+len(body))), body...)); err != nil {
		return "", err
	}
	for {
		var header [5]byte
		if _, err := io.ReadFull(sh.answers, header[:]); err != nil {
			return "", err
		}
		text := make([]byte, binary.BigEndian.Uint32(header[1:])-4)
		if _, err := io.ReadFull(sh.answers, text); err != nil {
			return "", err
		}
		switch header[0] {
		case 'D':
			value = string(text[6:])
		case 'E':
			return "", fmt.Errorf("PostgreSQL says %q", text)
		case 'Z':
			return value, nil
		}
	}
}

// BenchmarkTreeStall is BenchmarkStall for those servers, under containerd. Its client has an open loop: a request is due each
// millisecond, on ten connections in turn, and waits from then.
func BenchmarkTreeStall(b *testing.B) {
	need(b)
	root := mountCensusRoot(b)
	for _, service := range treeServices {
		b.Run(service.name, func(b *testing.B) {
			s := newSiteWith(b, layer())
			var mounts []string
			for _, path := range []string{"/usr", "/lib", "/lib64", "/etc/passwd", "/etc/group"} {
				mounts = append(mounts, "--mount", fmt.Sprintf("type=bind,src=%s,dst=%s,options=rbind:ro", must(filepath.EvalSymlinks(root+path)), path))
			}
			id := underContainerd(mounts...)(s.a, []string{"/bin/sh", "-ec", "export PATH=/bin:/usr/bin; " + service.script}, nil)
			measureOpenLoop(b, s, id, service)
		})
	}
}

// mountCensusRoot returns where the machines can see that image, since each has a /var/tmp of its own.
func mountCensusRoot(b *testing.B) string {
	image := filepath.Join(cmp.Or(os.Getenv("CENSUS_STORE"), "/var/tmp/perch-census"), "root")
	if _, err := os.Stat(image); err != nil {
		b.Skip("tests/census has not installed its programs")
	}
	root := must(os.MkdirTemp("", "perch-census"))
	b.Cleanup(func() { _, _ = unix.Unmount(root, unix.MNT_DETACH), os.Remove(root) })
	must(0, unix.Mount(image, root, "", unix.MS_BIND, ""))
	must(0, unix.Mount("", root, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	return root
}

func measureOpenLoop(b *testing.B, s *site, id addr.ID, service treeService) {
	var connections []*shell
	s.eventually("the server has ten clients", func() bool {
		sh := s.dial(id, servicePort)
		sh.answers = bufio.NewReader(sh.conn)
		if service.greet == nil || service.greet(sh) == nil {
			connections = append(connections, sh)
		}
		return len(connections) == 10
	})
	var stalls []time.Duration
	began := time.Now()
	for to := s.b; b.Loop(); to = s.other(to) {
		longest := longestDelay(s, connections, service, func() error { return s.moveFirmly(id, to) })
		stalls = append(stalls, longest.Round(100*time.Microsecond))
		for _, change := range s.lastChanges(id, 3) {
			if why := change.Detail + change.NotStandby; why != "" {
				b.Log(change.Type, why)
			}
		}
		_, _ = s.a.try("ip", "netns", "delete", "web") // which only the first source has
		s.other(to).awaitEmpty()
	}
	b.Logf("%v%s", stalls, timeLine(began))
	slices.Sort(stalls)
	b.ReportMetric(stalls[len(stalls)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(stalls[len(stalls)-1].Seconds()*1000, "worst-ms")
}

// longestDelay returns the longest time from when a request was due until its answer, during a move.
func longestDelay(s *site, connections []*shell, service treeService, move func() error) time.Duration {
	moving, ended := context.WithCancel(s.Context())
	began, delays := time.Now(), make([]time.Duration, len(connections))
	var clients sync.WaitGroup
	for i, sh := range connections {
		clients.Go(func() {
			for n := i; ; n += len(connections) {
				due := began.Add(time.Duration(n) * time.Millisecond)
				if time.Until(due) > 0 && !wait.For(moving, time.Until(due)) {
					return
				}
				_ = sh.conn.SetDeadline(time.Now().Add(hung))
				if got, err := service.echo(sh, n); err != nil || got != fmt.Sprint(n) {
					s.Errorf("request %d has the answer %q: %v", n, got, err)
					return
				}
				delays[i] = max(delays[i], time.Since(due))
			}
		})
	}
	err := move()
	ended()
	clients.Wait()
	s.check(err)
	return slices.Max(delays)
}
