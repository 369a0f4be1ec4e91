package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/testkit/testnet"
)

// A service answers Move at once, unless its target is "block", and floods Watch.
type service struct {
	perchv1.UnimplementedStoreServiceHandler
	blocked    chan struct{}
	watchEnded chan error
}

func (s *service) Move(ctx context.Context, r *connect.Request[perchv1.MoveRequest]) (*connect.Response[perchv1.MoveResponse], error) {
	switch r.Msg.To {
	case "block":
		s.blocked <- struct{}{}
		<-ctx.Done()
	case "slow":
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return connect.NewResponse(&perchv1.MoveResponse{To: r.Msg.To}), nil
}

func (s *service) Watch(_ context.Context, _ *connect.Request[perchv1.WatchRequest], out *connect.ServerStream[perchv1.WatchResponse]) error {
	message := &perchv1.WatchResponse{Events: []*perchv1.WatchEvent{{Address: strings.Repeat("x", 64<<10)}}}
	for {
		if err := out.Send(message); err != nil {
			s.watchEnded <- err
			return err
		}
	}
}

type fixture struct {
	*testing.T
	*service
	cluster *cluster.Cluster
	at      addr.Locator
	server  *Server
}

func start(t *testing.T, role cluster.Role, adjust func(*limits)) *fixture {
	t.Parallel()
	f := &fixture{T: t, at: testnet.Locators(1)[0], service: &service{blocked: make(chan struct{}), watchEnded: make(chan error, 1)}}
	f.cluster = must(cluster.Generate([]addr.Locator{f.at}))
	_, handler := perchv1.NewStoreServiceHandler(f.service, HandlerOptions())
	limits := defaultLimits
	if adjust != nil {
		adjust(&limits)
	}
	f.server = must(serve(ServerConfig{Cluster: f.cluster, Role: role, Listen: f.at, Handler: handler}, limits))
	t.Cleanup(func() { f.server.Close() })
	return f
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (f *fixture) connect(c *cluster.Cluster, as cluster.Role) (perchv1.StoreServiceClient, *Client) {
	conn := must(NewClient(ClientConfig{Cluster: c, As: as, To: cluster.Replica, Server: f.at}))
	f.Cleanup(conn.Close)
	return perchv1.NewStoreServiceClient(conn, conn.URL(), ClientOptions()), conn
}

func (f *fixture) admin() perchv1.StoreServiceClient {
	api, _ := f.connect(f.cluster, cluster.Admin)
	return api
}

func move(ctx context.Context, api perchv1.StoreServiceClient, to string, padding int) error {
	const entry = 100 // bytes on the wire
	racks := slices.Repeat([]string{strings.Repeat("x", entry-2)}, (padding+entry-1)/entry)
	_, err := api.Move(ctx, connect.NewRequest(&perchv1.MoveRequest{To: to, ExcludeRacks: racks}))
	return err
}

// eachProtocol runs a test over HTTP/1.1 and HTTP/2, with a function that posts JSON to Move.
func eachProtocol(t *testing.T, adjust func(*limits), test func(f *fixture, post func(io.Reader) (int, string))) {
	for _, version := range []string{"http1", "http2"} {
		t.Run(version, func(t *testing.T) {
			f := start(t, cluster.Replica, adjust)
			transport := &http.Transport{TLSClientConfig: must(f.cluster.ClientTLS(cluster.Admin, cluster.Replica)), ForceAttemptHTTP2: version == "http2"}
			defer transport.CloseIdleConnections()
			test(f, func(body io.Reader) (int, string) {
				response, err := (&http.Client{Transport: transport}).Post("https://"+f.at.String()+perchv1.StoreServiceMoveProcedure, "application/json", body)
				if err != nil {
					return 0, err.Error()
				}
				defer response.Body.Close()
				return response.StatusCode, string(must(io.ReadAll(response.Body)))
			})
		})
	}
}

func TestEveryProcedureHasItsRoles(t *testing.T) {
	methods := perchv1.File_perch_v1_store_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		m := methods.Get(i)
		if access["/perch.v1.StoreService/"+string(m.Name())] == nil {
			t.Errorf("%s is missing from the access table", m.Name())
		}
		if m.IsStreamingClient() {
			t.Errorf("%s streams requests, but the gate reads a request whole", m.Name())
		}
	}
}

func TestOnlySchedulersMove(t *testing.T) {
	f := start(t, cluster.Replica, nil)
	for _, role := range cluster.Roles() {
		api, _ := f.connect(f.cluster, role)
		err := move(t.Context(), api, "a", 0)
		if role == cluster.Admin || role == cluster.Scheduler {
			if err != nil {
				t.Errorf("%s: %v", role, err)
			}
		} else if connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("%s: got %v, want permission denied", role, err)
		}
	}
	if got := f.server.Stats().Denied; got != 4 {
		t.Errorf("counted %d denials, want 4", got)
	}
}

func TestFeedIsForServersOnly(t *testing.T) {
	f := start(t, cluster.Replica, nil)
	_, conn := f.connect(f.cluster, cluster.Admin)
	stream := must(perchv1.NewFeedServiceClient(conn, conn.URL()).Snapshot(t.Context(), connect.NewRequest(&perchv1.SnapshotRequest{})))
	defer stream.Close()
	if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodePermissionDenied {
		t.Fatalf("got %v, want permission denied", stream.Err())
	}
}

func TestUnknownMethodIsUnimplemented(t *testing.T) {
	f := start(t, cluster.Replica, nil)
	_, conn := f.connect(f.cluster, cluster.Scheduler)
	for _, path := range []string{"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", "/perch.v1.StoreService/Later"} {
		method := connect.NewClient[perchv1.StatusRequest, perchv1.StatusResponse](conn, conn.URL()+path, connect.WithGRPC())
		if _, err := method.CallUnary(t.Context(), connect.NewRequest(&perchv1.StatusRequest{})); connect.CodeOf(err) != connect.CodeUnimplemented {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestStrangersAreNotServed(t *testing.T) {
	f := start(t, cluster.Replica, nil)
	other := must(cluster.Generate([]addr.Locator{f.at}))
	for name, certificates := range map[string][]tls.Certificate{
		"no certificate":  nil,
		"another cluster": must(other.ClientTLS(cluster.Admin, cluster.Replica)).Certificates,
	} {
		api, conn := f.connect(f.cluster, cluster.Admin)
		config := must(conn.tls())
		config.Certificates = certificates
		conn.tls = func() (*tls.Config, error) { return config, nil }
		if move(t.Context(), api, "a", 0) == nil {
			t.Errorf("%s: the move was served", name)
		}
	}
	if got := f.server.Stats().Requests; got != 0 {
		t.Errorf("%d requests got past TLS", got)
	}
}

func TestRouterCannotPassForReplica(t *testing.T) {
	f := start(t, cluster.Router, nil)
	if _, ok := errors.AsType[*DialError](move(t.Context(), f.admin(), "a", 0)); !ok {
		t.Fatal("a client sent its request to a router")
	}
}

func TestCallsShareOneConnectionUntilReset(t *testing.T) {
	f := start(t, cluster.Replica, nil)
	api, conn := f.connect(f.cluster, cluster.Admin)
	for round := range uint64(2) {
		var calls sync.WaitGroup
		for range 50 {
			calls.Go(func() {
				if err := move(t.Context(), api, "a", 0); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
		if got := f.server.Stats().Connections; got != round+1 {
			t.Fatalf("%d connections after round %d", got, round)
		}
		conn.Reset()
	}
	conn.Close()
	if move(t.Context(), api, "a", 0) == nil {
		t.Fatal("a closed client made a call")
	}
}

func TestMisspeltJSONFieldIsRejected(t *testing.T) {
	eachProtocol(t, nil, func(f *fixture, post func(io.Reader) (int, string)) {
		if code, body := post(strings.NewReader(`{"expectedVerison": 3}`)); code != http.StatusBadRequest || !strings.Contains(body, "expectedVerison") {
			f.Errorf("got %d %s", code, body)
		}
	})
}

func TestRequestSizeLimit(t *testing.T) {
	f := start(t, cluster.Replica, nil)
	api := f.admin()
	if err := move(t.Context(), api, "a", MaxRequestBytes+100); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("over the limit: %v", err)
	}
	if err := move(t.Context(), api, "a", MaxRequestBytes-100); err != nil {
		t.Errorf("under the limit: %v", err)
	}
}

type endless struct{}

func (endless) Read(p []byte) (int, error) { return copy(p, strings.Repeat(" ", len(p))), nil }

func TestEndlessRequestIsCutOff(t *testing.T) {
	eachProtocol(t, func(l *limits) { l.read = time.Minute }, func(f *fixture, post func(io.Reader) (int, string)) {
		// In HTTP/1.1 the client may see its write fail before it sees the answer.
		if code, body := post(endless{}); code != 0 && code != http.StatusTooManyRequests {
			f.Errorf("got %d %s", code, body)
		}
		if stats := f.server.Stats(); stats.TurnedAway != 1 || stats.BytesIn > 2*MaxRequestBytes {
			f.Errorf("%+v", stats)
		}
	})
}

func TestSlowRequestTimesOutButSlowAnswerDoesNot(t *testing.T) {
	const timeout = 500 * time.Millisecond
	eachProtocol(t, func(l *limits) { l.read, l.write = timeout, timeout }, func(f *fixture, post func(io.Reader) (int, string)) {
		rest, never := io.Pipe()
		defer never.Close()
		go func() { _, _ = io.WriteString(never, "{") }()
		if code, body := post(rest); code != http.StatusGatewayTimeout {
			f.Errorf("a request that stalls: %d %s", code, body)
		}
		if code, body := post(strings.NewReader(`{"to": "slow"}`)); code != http.StatusOK {
			f.Errorf("a call that outlasts the timeouts: %d %s", code, body)
		}
	})
}

func TestStalledReaderLosesOnlyItsStream(t *testing.T) {
	f := start(t, cluster.Replica, func(l *limits) { l.write = 500 * time.Millisecond })
	api := f.admin()
	stream := must(api.Watch(t.Context(), connect.NewRequest(&perchv1.WatchRequest{})))
	defer stream.Close()
	t.Log("the server's send failed with:", <-f.watchEnded)
	if err := move(t.Context(), api, "a", 0); err != nil || f.server.Stats().Connections != 1 {
		t.Fatalf("the connection did not survive: %v", err)
	}
}

// hold opens a call that stays open, and returns a function that ends it.
func (f *fixture) hold(api perchv1.StoreServiceClient, size int) (release func()) {
	ctx, cancel := context.WithCancel(f.Context())
	go func() { _ = move(ctx, api, "block", size) }()
	<-f.blocked
	return func() {
		cancel()
		for f.server.gate.shares[writerClass].open.Load() > 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestLargeRequestsShareABudgetThatSmallOnesSkip(t *testing.T) {
	f := start(t, cluster.Replica, func(l *limits) { l.allowances[writerClass].requestBytes = 1 << 20 })
	api := f.admin()
	release := f.hold(api, 1<<20)
	if err := move(t.Context(), api, "a", 100<<10); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a large request over the budget: %v", err)
	}
	if err := move(t.Context(), api, "a", 100); err != nil {
		t.Errorf("a small request: %v", err)
	}
	release()
	if err := move(t.Context(), api, "a", 1<<20); err != nil {
		t.Errorf("the budget was not returned: %v", err)
	}
}

func TestOpenCallsAndConnectionsAreLimited(t *testing.T) {
	f := start(t, cluster.Replica, func(l *limits) { l.allowances[writerClass].calls, l.connections = 1, 1 })
	api := f.admin()
	release := f.hold(api, 0)
	if err := move(t.Context(), api, "a", 0); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a second call: %v", err)
	}
	release()
	if _, second := f.connect(f.cluster, cluster.Admin); second.Connect(t.Context()) == nil {
		t.Error("a second connection was accepted")
	}
	if err := move(t.Context(), api, "a", 0); err != nil {
		t.Errorf("after the first call ended: %v", err)
	}
}
