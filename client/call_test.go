package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
)

// patient is the patience of calls that should succeed; impatient, of those that should give up.
const patient, impatient = time.Minute, time.Second

func want(t *testing.T, err error, outcome Outcome, reason Reason) {
	t.Helper()
	if OutcomeOf(err) != outcome || ReasonOf(err) != reason {
		t.Fatalf("got %v, want %s (%s)", err, outcome, reason)
	}
}

// acquainted returns a client that is connected to the leader.
func (f *fakeStore) acquainted(patience time.Duration) *Client {
	c := f.client("", patient)
	must(c.NewRequestID(f.tb.Context())) // which finds the leader, and reads its clock
	c.patience = patience
	c.leaders.hearMembers(f.cluster.Replicas[0], strings.Join(each(f.cluster.Replicas, addr.Locator.String), ",")) // as real replicas list them
	return c
}

func TestOutcomes(t *testing.T) {
	noMajority, mismatch := refusal(perchv1.Reason_REASON_NO_MAJORITY), refusal(perchv1.Reason_REASON_VERSION_MISMATCH)
	overloaded := refusal(perchv1.Reason_REASON_OVERLOADED)
	rpcError := func(code connect.Code) error { return connect.NewError(code, errors.New("scripted")) }
	for name, test := range map[string]struct {
		requestID string
		answers   []any // the last one repeats
		outcome   Outcome
		reason    Reason
	}{
		"committed":                      {"", []any{committed}, Committed, ""},
		"aborted":                        {"", []any{&perchv1.Result{Outcome: perchv1.Outcome_OUTCOME_ABORTED}}, Aborted, ""},
		"refused for good":               {"", []any{mismatch, committed}, Refused, VersionMismatch},
		"overloaded for a while":         {"", []any{overloaded, overloaded, committed}, Committed, ""},
		"no majority":                    {"", []any{noMajority}, Refused, NoMajority},
		"unknown, then committed":        {"", []any{unknown, committed}, Committed, ""},
		"unknown, then no majority":      {"", []any{unknown, noMajority}, Unknown, NoMajority},
		"unknown, then overloaded":       {"", []any{unknown, overloaded}, Unknown, Overloaded},
		"unknown, then refused for good": {"", []any{unknown, mismatch}, Refused, VersionMismatch},
		"failure, then no majority":      {"", []any{rpcError(connect.CodeInternal), noMajority}, Unknown, NoMajority},
		"caller's id, no majority":       {"mine", []any{noMajority}, Unknown, NoMajority},
		"caller's id, refused for good":  {"mine", []any{mismatch}, Refused, VersionMismatch},
		"malformed":                      {"mine", []any{rpcError(connect.CodeInvalidArgument), committed}, Refused, Invalid},
		"outcome from a later release":   {"", []any{&perchv1.Result{Outcome: 99}}, Unknown, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeStore(t)
			var c *Client
			f.move = func(_ context.Context, attempt int) (*perchv1.Result, error) {
				if attempt == len(test.answers)-1 { // and no sooner, or a slow machine would cut the script short
					c.patience = impatient
				}
				answer := test.answers[min(attempt, len(test.answers)-1)]
				if err, ok := answer.(error); ok {
					return nil, err
				}
				return answer.(*perchv1.Result), nil
			}
			c = f.acquainted(patient)
			_, err := c.Move(t.Context(), MoveRequest{ID: 1, RequestID: test.requestID})
			want(t, err, test.outcome, test.reason)
			ids := slices.Compact(f.attempts())
			if len(ids) != 1 || ids[0] == "" {
				t.Fatalf("the attempts had the ids %q", ids)
			}
			if e, ok := errors.AsType[*Error](err); ok && e.RequestID != ids[0] {
				t.Errorf("the error names the id %q, but %q was sent", e.RequestID, ids[0])
			}
		})
	}
}

func TestSilentLeaderIsLeftForItsSuccessor(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.move = func(_ context.Context, attempt int) (*perchv1.Result, error) {
		if attempt == 0 {
			f.silent[1].Store(true) // a follower dies with it
			f.failOver(2)
		}
		return committed, nil
	}
	c := f.client("", patient)
	_, err := c.Move(t.Context(), MoveRequest{ID: 1})
	want(t, err, Committed, "")
	if ids := f.attempts(); len(ids) != 2 || ids[0] != ids[1] {
		t.Fatalf("the attempts had the ids %q", ids)
	}
}

// The move that was sent may have been saved. The next one is never sent.
func TestTrapRefuseOnlyBeforeSending(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.move = func(context.Context, int) (*perchv1.Result, error) {
		f.failOver(nobody)
		return committed, nil
	}
	c := f.acquainted(impatient)
	_, err := c.Move(t.Context(), MoveRequest{ID: 1})
	want(t, err, Unknown, NoMajority)
	_, err = c.Move(t.Context(), MoveRequest{ID: 2})
	want(t, err, Refused, NoMajority)

	f.move = nil
	f.elect(3)
	c.patience = patient
	_, err = c.Move(t.Context(), MoveRequest{ID: 3})
	want(t, err, Committed, "")
}

// The redirect is slow, so the client polls. It must learn of the new leader from the redirect all the same.
func TestRedirectLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.redirecting = func(context.Context) { time.Sleep(3 * schedulerPace) }
	f.move = func(context.Context, int) (*perchv1.Result, error) {
		f.stale.Store(nil)
		return refusal(perchv1.Reason_REASON_NO_MAJORITY), nil
	}
	c := f.acquainted(impatient)
	f.stale.Store(&perchv1.GetLeaderResponse{Leader: f.cluster.Replicas[0].String(), Term: 1})
	f.elect(4)
	_, err := c.Move(t.Context(), MoveRequest{ID: 1})
	want(t, err, Refused, NoMajority)
	if len(f.attempts()) == 0 {
		t.Fatal("the new leader was not called")
	}
}

// If a poll names the new leader first, the attempt is abandoned, and nothing says that it was not saved.
func TestUnheardRedirectLeavesDoubt(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.redirecting = func(ctx context.Context) {
		f.stale.Store(nil)
		<-ctx.Done()
	}
	f.move = func(context.Context, int) (*perchv1.Result, error) {
		return refusal(perchv1.Reason_REASON_NO_MAJORITY), nil
	}
	c := f.acquainted(impatient)
	f.stale.Store(&perchv1.GetLeaderResponse{Leader: f.cluster.Replicas[0].String(), Term: 1})
	f.elect(4)
	_, err := c.Move(t.Context(), MoveRequest{ID: 1})
	want(t, err, Unknown, NoMajority)
}

func TestStoreThatIsDownRefuses(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	for _, s := range f.servers {
		s.Close()
	}
	_, err := f.client("", impatient).Move(t.Context(), MoveRequest{ID: 1})
	want(t, err, Refused, NoMajority)
	if _, ok := errors.AsType[*net.OpError](err); !ok {
		t.Errorf("the error hides its cause: %v", err)
	}
}

func TestSlowMoveOutlastsPatience(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.move = func(_ context.Context, attempt int) (*perchv1.Result, error) {
		if attempt == 0 {
			time.Sleep(2 * impatient)
			return unknown, nil
		}
		return committed, nil
	}
	_, err := f.acquainted(impatient).Move(t.Context(), MoveRequest{ID: 1})
	want(t, err, Committed, "")
}

func TestInterruptions(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	c := f.client("", Forever)
	ctx, cancel := context.WithCancel(t.Context())
	f.move = func(call context.Context, attempt int) (*perchv1.Result, error) {
		[]func(){cancel, c.Close}[attempt]()
		<-call.Done()
		return nil, call.Err()
	}
	for _, step := range []struct {
		ctx     context.Context
		outcome Outcome
		cause   error
	}{
		{ctx, Unknown, context.Canceled},
		{ctx, Refused, context.Canceled},
		{t.Context(), Unknown, net.ErrClosed},
		{t.Context(), Refused, net.ErrClosed},
	} {
		_, err := c.Move(step.ctx, MoveRequest{ID: 1})
		want(t, err, step.outcome, Interrupted)
		if !errors.Is(err, step.cause) {
			t.Errorf("%v is not %v", err, step.cause)
		}
	}
}

func TestAContextThatHasEndedEndsBothAtOnce(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	ctx, done := both(t.Context(), ended)
	defer done()
	if ctx.Err() == nil {
		t.Fatal("a closed client could still send a request")
	}
}

func TestWrongRoleIsRefused(t *testing.T) {
	t.Parallel()
	_, err := newFakeStore(t).client(cluster.Reader, patient).Move(t.Context(), MoveRequest{ID: 1})
	want(t, err, Refused, Denied)
}

func TestAWitnessThatDiesWithTheLeaderIsPassedOver(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	c := f.acquainted(patient)
	witness := slices.Index(f.cluster.Replicas, c.leaders.witness())
	f.silent[witness].Store(true)
	f.failOver(witness%4 + 1)
	_, err := c.Move(t.Context(), MoveRequest{ID: 1})
	want(t, err, Committed, "")
}

// An election takes longer than the witness is left alone, so the other replicas have nothing to add till then.
func TestTheFirstPollGoesToAFollowerThatIsAlreadyConnected(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	leaders := f.client("", patient).leaders
	leaders.members = f.cluster.Replicas
	if got := leaders.witness(); got != 0 {
		t.Fatalf("with no leader known, the witness is %v", got)
	}
	leaders.observe(f.cluster.Replicas[0].String(), 1)
	for _, c := range []struct{ connect, want int }{{0, 1}, {3, 3}} {
		if err := must(leaders.replica(f.cluster.Replicas[c.connect])).conn.Connect(t.Context()); err != nil {
			t.Fatal(err)
		}
		if got := leaders.witness(); got != f.cluster.Replicas[c.want] {
			t.Fatalf("the witness is %v, want replica %d", got, c.want)
		}
	}
}

func TestClientPollsOnlyDuringCalls(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	c := f.client("", patient)
	time.Sleep(2 * schedulerPace)
	if got := f.total().Connections; got != 0 {
		t.Fatalf("%d connections before the first call", got)
	}
	must(c.Move(t.Context(), MoveRequest{ID: 1}))
	c.leaders.polls.Wait() // hangs if the polls outlive the call
}

func TestRejectionAfterAnAttemptThatMayCommitIsUnknown(t *testing.T) {
	for _, code := range []connect.Code{connect.CodePermissionDenied, connect.CodeInvalidArgument, connect.CodeUnimplemented} {
		f := newFakeStore(t)
		f.move = func(_ context.Context, attempt int) (*perchv1.Result, error) {
			if attempt == 0 {
				return unknown, nil
			}
			return nil, connect.NewError(code, errors.New("the next leader has other rules"))
		}
		if _, err := f.acquainted(patient).Move(t.Context(), MoveRequest{ID: 1}); OutcomeOf(err) != Unknown {
			t.Errorf("the first attempt may yet commit, and after %v the call ended as: %v", code, err)
		}
	}
}

func TestBackoffIsSpreadAndBounded(t *testing.T) {
	seen := make(map[time.Duration]bool)
	b := newBackoff(hostPace)
	for range 1000 {
		wait := b.next()
		if wait <= 0 || wait > 5*time.Second {
			t.Fatalf("a wait of %v", wait)
		}
		seen[wait/(time.Second/10)] = true
	}
	if len(seen) < 30 {
		t.Fatalf("the waits fall in only %d tenths of a second", len(seen))
	}
}

// BenchmarkSilentFailover times a move that is sent to a leader that has just
// died silently, along with one follower. The successor is elected at once.
func BenchmarkSilentFailover(b *testing.B) {
	var worst time.Duration
	for b.Loop() {
		b.StopTimer()
		f := newFakeStore(b)
		c := f.acquainted(patient)
		f.silent[1].Store(true)
		f.failOver(2)
		b.StartTimer()
		began := time.Now()
		must(c.Move(b.Context(), MoveRequest{ID: 1}))
		worst = max(worst, time.Since(began))
	}
	b.ReportMetric(float64(worst.Milliseconds()), "worst-ms")
}

// BenchmarkHerd counts the connections that clients make when they start at once.
func BenchmarkHerd(b *testing.B) {
	const clients = 2000
	for _, role := range []cluster.Role{cluster.Scheduler, cluster.Host} {
		b.Run(string(role), func(b *testing.B) {
			f := newFakeStore(b)
			for b.Loop() {
				var herd sync.WaitGroup
				for range clients {
					herd.Go(func() {
						c := f.client(role, Forever)
						defer c.Close()
						must(c.Leader(b.Context()))
					})
				}
				herd.Wait()
			}
			b.ReportMetric(float64(f.total().Connections)/float64(b.N*clients), "connections/client")
		})
	}
}
