// Command probe keeps connections busy, and remembers all that went wrong with them.
//
//	probe [-every PAUSE] [-cluster] HOST...
//
// It counts on each host's redis over one connection, and checks every answer. It also keeps making new connections. With
// -cluster it asks cluster DNS and the API server too, over sockets that it never replaces. Port 8080 gives its report as
// JSON, and /reset does so and starts the stalls afresh.
package main

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"
)

const (
	patience = 2 * time.Minute
	resolver = "[fd00:96::a]:53"
	account  = "/var/run/secrets/kubernetes.io/serviceaccount/"
)

type line struct {
	Count int   `json:"count"`
	Stall int64 `json:"stall"` // the longest wait, in milliseconds
}

var report struct {
	sync.Mutex
	Lines    map[string]*line `json:"lines"`
	Failures []string         `json:"failures"`
}

// repeat calls what open returns with 1, 2, 3..., until either fails.
func repeat(name string, pause time.Duration, open func() (func(n int) error, error)) {
	l := new(line)
	report.Lines[name] = l
	go func() {
		step, err := open()
		for n := 1; err == nil; n++ {
			time.Sleep(pause)
			began := time.Now()
			err = step(n)
			report.Lock()
			l.Count, l.Stall = n, max(l.Stall, time.Since(began).Milliseconds())
			report.Unlock()
		}
		report.Lock()
		defer report.Unlock()
		report.Failures = append(report.Failures, fmt.Sprintf("%s: %v at %s", name, err, time.Now().Format(time.StampMilli)))
	}()
}

func ask(conn net.Conn, command, want string) error {
	_ = conn.SetDeadline(time.Now().Add(patience))
	if _, err := io.WriteString(conn, command+"\r\n"); err != nil {
		return err
	}
	got, err := bufio.NewReader(conn).ReadString('\n')
	if err == nil && strings.TrimSpace(got) != want {
		err = fmt.Errorf("%s gave %q, want %q", command, got, want)
	}
	return err
}

func watchRedis(host string, pause time.Duration) {
	key, written := rand.Text(), make(chan string, 1)
	repeat(host, pause, func() (func(int) error, error) {
		conn, err := net.DialTimeout("tcp", net.JoinHostPort(host, "6379"), time.Second)
		for ; err != nil; time.Sleep(100 * time.Millisecond) { // it may not have started
			conn, err = net.DialTimeout("tcp", net.JoinHostPort(host, "6379"), time.Second)
		}
		return func(n int) error {
			if n == 2 {
				written <- conn.RemoteAddr().String()
			}
			return ask(conn, "INCR "+key, fmt.Sprint(":", n))
		}, nil
	})
	repeat("new "+host, 10*pause, func() (func(int) error, error) {
		address := <-written
		return func(int) error {
			conn, err := net.DialTimeout("tcp", address, patience)
			if err != nil {
				return err
			}
			defer func() { _ = conn.Close() }()
			return ask(conn, "EXISTS "+key, ":1") // which a second copy would lack
		}, nil
	})
}

// openDNS uses a socket that is not connected, so that each answer's sender shows.
func openDNS() (func(int) error, error) {
	to, _ := net.ResolveUDPAddr("udp", resolver)
	conn, err := net.ListenUDP("udp", nil)
	return func(int) error {
		question, answer, buffer := new(dns.Msg).SetQuestion("kubernetes.default.svc.cluster.local.", dns.TypeAAAA), new(dns.Msg), make([]byte, 1500)
		packed, _ := question.Pack()
		for began := time.Now(); time.Since(began) < patience; {
			_ = conn.SetDeadline(time.Now().Add(2 * time.Second))
			_, _ = conn.WriteTo(packed, to) // a datagram may be lost
			for n, from, err := conn.ReadFrom(buffer); err == nil; n, from, err = conn.ReadFrom(buffer) {
				if from.String() != resolver {
					return fmt.Errorf("an answer came from %v", from)
				} else if answer.Unpack(buffer[:n]) == nil && answer.Id == question.Id && len(answer.Answer) == 1 {
					return nil
				}
			}
		}
		return os.ErrDeadlineExceeded
	}, err
}

// openAPI reads its token as seldom as client-go does.
func openAPI() (func(int) error, error) {
	authority, _ := os.ReadFile(account + "ca.crt")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	conn, err := tls.Dial("tcp", net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), "443"), &tls.Config{RootCAs: roots})
	var token []byte
	var read time.Time
	return func(int) error {
		if time.Since(read) > 50*time.Second {
			token, _ = os.ReadFile(account + "token")
			read = time.Now()
		}
		_ = conn.SetDeadline(time.Now().Add(patience))
		fmt.Fprintf(conn, "GET /api HTTP/1.1\r\nHost: kubernetes\r\nAuthorization: Bearer %s\r\n\r\n", token)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			return err
		} else if response.StatusCode != http.StatusOK {
			return fmt.Errorf("it says %s", response.Status)
		}
		return response.Body.Close()
	}, err
}

func main() {
	pause := flag.Duration("every", 5*time.Millisecond, "the pause between two writes")
	cluster := flag.Bool("cluster", false, "also ask cluster DNS and the API server")
	flag.Parse()
	report.Lines, report.Failures = map[string]*line{}, []string{}
	for _, host := range flag.Args() {
		watchRedis(host, *pause)
	}
	if *cluster {
		repeat("dns", 4**pause, openDNS)
		repeat("api", 20**pause, openAPI)
	}
	log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		report.Lock()
		defer report.Unlock()
		if _ = json.NewEncoder(w).Encode(&report); r.URL.Path == "/reset" {
			for _, l := range report.Lines {
				l.Stall = 0
			}
		}
		fmt.Println("asked for", r.URL.Path)
	})))
}
