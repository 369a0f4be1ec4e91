package e2e

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/api/perchv1"
)

// tlsAs is what a program that knows nothing of Perch makes of a cluster directory.
func (s *site) tlsAs(role string) *tls.Config {
	roots, pem := x509.NewCertPool(), filepath.Join(s.Cluster, role+".pem")
	roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(s.Cluster, "ca.crt"))))
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(pem, pem))}}
}

func (s *site) httpAs(role string, http2 bool) *http.Client {
	c := &http.Client{Transport: &http.Transport{TLSClientConfig: s.tlsAs(role), ForceAttemptHTTP2: http2}, Timeout: hung}
	s.Cleanup(c.CloseIdleConnections)
	return c
}

func url(n node, method string) string {
	return "https://" + n.Locator + "/perch.v1.StoreService/" + method
}

// post returns the status code and the body, without the spaces that protojson varies.
func post(c *http.Client, url string, body io.Reader) string {
	response, err := c.Post(url, "application/json", body)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", strings.NewReplacer(`, "`, `,"`, `": `, `":`).Replace(string(text)))
}

func (s *site) health(n node, service string) string {
	return post(s.httpAs("reader", false), "https://"+n.Locator+"/grpc.health.v1.Health/Check", strings.NewReader(`{"service": "`+service+`"}`))
}

func TestJSON(t *testing.T) {
	s := upWithOneLeader(t)
	leader := s.leader()
	call := func(role string, n node, method, body string) string {
		return post(s.httpAs(role, false), url(n, method), strings.NewReader(body))
	}
	s.contains(call("scheduler", leader, "CreateTasks", `{"groups": [{"kind": "echo", "host": "host-0"}]}`), "200 ", `"address":"fd70:6572:6368::1"`)
	const move = `{"requestId": "m1", "address": "fd70:6572:6368::1", "to": "host-2"}`
	first := call("scheduler", leader, "Move", move)
	s.contains(first, "OUTCOME_COMMITTED", `"from":"host-0"`)
	if again := call("scheduler", leader, "Move", move); again != first {
		t.Errorf("the first answer was %s, and the second %s", first, again)
	}
	s.contains(call("reader", leader, "GetTask", `{"address": "fd70:6572:6368::1"}`), `"host":"host-2"`)
	s.contains(call("reader", leader, "GetTask", `{"address": "fd70:6572:6368::9"}`), "404 ")
	s.contains(call("scheduler", leader, "Move", `{"address": "192.0.2.1"}`), "400 ", "not a task address")
	s.contains(call("scheduler", leader, "Move", `{"adress": "fd70:6572:6368::1"}`), "400 ", "adress")
	s.contains(call("scheduler", leader, "CreateTasks", `{"groups": [{"kind": "echo", "count": 0}]}`), "400 ", "count is zero")
	s.contains(call("reader", leader, "ListTasks", `{"rack": "rack0"}`), "200 ", `"warning":"there is no rack`)
	s.contains(s.exits(0, "task", "list", "--host", "host0").stderr, `there is no host "host0"`)
	s.contains(s.exits(0, "host", "list", "--rack", "rack0").stderr, `there is no rack "rack0"`)
	s.contains(s.health(leader, "perch.v1.StoreService"), "STATUS_SERVING")
	s.contains(call("host", leader, "Cordon", `{"rack": "rack-0"}`), "403 ")
}

func TestFollowersNameTheLeader(t *testing.T) {
	s := up(t)
	move := `{"requestId": "m1", "address": "` + s.run("task", "create", "-q", "--host", "host-0") + `", "to": "host-2"}`
	var leader node
	type answer struct{ move, process, service string }
	var answers []answer
	s.eventually("the replicas have been asked within one term", func() bool {
		term := s.term()
		leader, answers = s.leader(), nil
		post(s.httpAs("scheduler", false), url(leader, "Move"), strings.NewReader(move)) // so that followers know its outcome
		for _, n := range s.Nodes {
			if n.Role == "replica" && n.Name != leader.Name {
				answers = append(answers, answer{
					post(s.httpAs("scheduler", false), url(n, "Move"), strings.NewReader(move)), s.health(n, ""), s.health(n, "perch.v1.StoreService"),
				})
			}
		}
		return s.term() == term
	})
	for _, a := range answers {
		s.contains(a.move, "503 ", leader.Locator)
		s.contains(a.process, "STATUS_SERVING")
		s.contains(a.service, "STATUS_NOT_SERVING")
	}
}

func TestCurl(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	s := upWithOneLeader(t)
	out, err := exec.Command("curl", "-sS", "--noproxy", "*", "--cacert", filepath.Join(s.Cluster, "ca.crt"), "--cert", filepath.Join(s.Cluster, "scheduler.pem"),
		"-H", "Content-Type: application/json", "-d", `{"groups": [{"kind": "echo"}]}`, url(s.leader(), "CreateTasks")).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s.contains(string(out), "OUTCOME_COMMITTED")
}

// grpc makes a call as gRPC's specification describes it, without the server's
// library, and returns the messages and the status.
func (s *site) grpc(n node, method string, request proto.Message) (messages [][]byte, status string) {
	body := must(proto.Marshal(request))
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	r := must(http.NewRequest(http.MethodPost, url(n, method), io.MultiReader(bytes.NewReader(frame))))
	r.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
	response, err := s.httpAs("scheduler", true).Do(r)
	if err != nil {
		s.Fatal(err)
	}
	defer response.Body.Close()
	for rest := must(io.ReadAll(response.Body)); len(rest) > 0; {
		end := 5 + binary.BigEndian.Uint32(rest[1:])
		messages, rest = append(messages, rest[5:end]), rest[end:]
	}
	return messages, response.Trailer.Get("Grpc-Status") + response.Header.Get("Grpc-Status")
}

func TestGRPC(t *testing.T) {
	s := upWithOneLeader(t)
	leader := s.leader()
	messages, status := s.grpc(leader, "CreateTasks", &perchv1.CreateTasksRequest{Groups: []*perchv1.TaskGroup{{Kind: "echo", Count: new(uint32(5)), Rack: "rack-0"}}})
	var created perchv1.CreateTasksResponse
	if status != "0" || proto.Unmarshal(messages[0], &created) != nil || created.Count != 5 {
		t.Fatalf("status %q, %v", status, &created)
	}
	messages, status = s.grpc(leader, "Drain", &perchv1.DrainRequest{Rack: "rack-0"})
	var last perchv1.DrainResponse
	if status != "0" || proto.Unmarshal(messages[len(messages)-1], &last) != nil || last.Events[len(last.Events)-1].GetDone().GetMoved() != 5 {
		t.Fatalf("status %q, %v", status, &last)
	}
	if _, status = s.grpc(leader, "GetTask", &perchv1.GetTaskRequest{Address: "fd70:6572:6368::99"}); status != "5" {
		t.Errorf("status %q, want NOT_FOUND", status)
	}
}

// The limits are those that docs/reference/api.md states.
func TestOversizedRequestsChangeNothing(t *testing.T) {
	s := up(t)
	leader, scheduler := s.leader(), s.httpAs("scheduler", true)
	list := func(item string, n int) string { return "[" + strings.Repeat(item+",", n-1) + item + "]" }
	for name, test := range map[string]struct{ method, body, code string }{
		"message":    {"CreateTasks", `{"groups": [{"kind": "echo"}]}` + strings.Repeat(" ", 8<<20), "429 "},
		"entries":    {"CreateTasks", `{"groups": ` + list("{}", 2_000_000) + `}`, "400 "},
		"tasks":      {"CreateTasks", `{"groups": [{"kind": "echo", "count": 100001}]}`, "400 "},
		"overflow":   {"CreateTasks", `{"groups": [{"kind": "echo", "count": 4294967295}, {"kind": "echo", "count": 2}]}`, "400 "},
		"args":       {"CreateTasks", `{"groups": [{"kind": "echo", "args": "` + strings.Repeat("A", 4000) + `"}]}`, "400 "},
		"request id": {"CreateTasks", `{"groups": [{"kind": "echo"}], "requestId": "` + strings.Repeat("x", 129) + `"}`, "400 "},
		"deletes":    {"DeleteTasks", `{"ids": ` + list("1", 100_001) + `}`, "400 "},
		"name":       {"Cordon", `{"rack": "` + strings.Repeat("x", 254) + `"}`, "400 "},
	} {
		if got := post(scheduler, url(leader, test.method), strings.NewReader(test.body)); !strings.HasPrefix(got, test.code) || len(got) > 1000 {
			t.Errorf("%s: got %.1000s", name, got)
		}
	}
	if tasks := s.records(0, "task", "list"); len(tasks) != 0 {
		t.Errorf("%d tasks were created", len(tasks))
	}
	s.awaitHealth()
}

func TestSlowClientsAreDroppedAndDelayNobody(t *testing.T) {
	s := up(t)
	leader := s.leader()
	task := s.run("task", "create", "-q")
	var slow sync.WaitGroup
	defer slow.Wait()

	slow.Go(func() { // connects and says nothing
		conn := must(net.Dial("tcp", leader.Locator))
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(hung))
		if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("a silent connection stays open")
		}
	})
	shared := s.httpAs("scheduler", true)
	for range 100 {
		slow.Go(func() { // never finishes its request
			body, never := io.Pipe()
			defer never.Close()
			if got := post(shared, url(leader, "Move"), body); !strings.HasPrefix(got, "504 ") {
				t.Errorf("a request that stalls: %s", got)
			}
		})
	}

	// A watcher that reads nothing, through a window too small for the changes.
	stalled := s.httpAs("reader", true)
	stalled.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}
	watch := must(perchv1.NewStoreServiceClient(stalled, "https://"+leader.Locator).Watch(t.Context(), connect.NewRequest(&perchv1.WatchRequest{})))
	defer watch.Close()
	watch.Receive()
	s.run("task", "create", "-q", "--count", "1000")
	s.run("move", task)

	time.Sleep(15 * time.Second) // the limit is 10 s, and to look would be to read
	events := 0
	for events < 1000 && watch.Receive() {
		events += len(watch.Msg().Events)
	}
	if watch.Err() == nil {
		t.Error("a watcher that stopped reading was kept")
	}
	s.awaitHealth()
}
