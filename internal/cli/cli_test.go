package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

func newApp(input string) (a *app, stdout, stderr *bytes.Buffer) {
	stdout, stderr = new(bytes.Buffer), new(bytes.Buffer)
	return &app{stdin: strings.NewReader(input), stdout: stdout, stderr: stderr}, stdout, stderr
}

func TestBadUsageExitsTwo(t *testing.T) {
	t.Setenv("PERCH_HOME", t.TempDir())
	t.Setenv("PERCH_CLUSTER", "")
	for line, want := range map[string]string{
		"mvoe":                              "move",
		"task lst":                          "unknown command",
		"replica remvoe 192.0.2.1:1":        "unknown command",
		"backup svae x":                     "unknown command",
		"keys rnew":                         "unknown command",
		"drain --rack r h":                  "either",
		"task create --host h --rack r":     "none of the others",
		"move fd70:6572:6368::1 --to=":      "--to cannot be empty",
		"drain h --to=":                     "--to cannot be empty",
		"status --cluster=":                 "--cluster cannot be empty",
		"host off h --expect-incarnation 0": "at least 1",
		"move":                              "1 arg",
		"move 42":                           "not a task address",
		"drain":                             "--rack",
		"task list --state gone":            "lost",
		"task list --state deleted":         "lost",
		"status --patience 0s":              "more than zero",
		"store --listen 192.0.2.1:1":        "data-dir",
		"router --listen :7400":             "not a node address",
		"keygen x --replicas a.example:80":  "not a node address",
		"up --racks 1000":                   "128 hosts",
		"up --cluster x":                    "its own cluster",
	} {
		a, _, stderr := newApp("")
		if code := a.run(t.Context(), strings.Fields(line)); code != exitUsage || !strings.Contains(stderr.String(), want) {
			t.Errorf("perch %s: exit %d, %s", line, code, stderr)
		}
	}
}

func TestExitCodes(t *testing.T) {
	for code, err := range []error{
		exitOK:      nil,
		exitFailed:  errors.New("broken"),
		exitUsage:   exitStatus(2),
		exitRefused: &client.Error{Outcome: client.Refused},
		exitUnknown: fmt.Errorf("wrapped: %w", &client.Error{Outcome: client.Unknown}),
		exitAborted: &client.Error{Outcome: client.Aborted},
		exitLost:    &client.Error{Outcome: client.Lost},
	} {
		a, _, _ := newApp("")
		if got := a.run(t.Context(), []string{"x"}, &cobra.Command{Use: "x", RunE: func(*cobra.Command, []string) error { return err }}); got != code {
			t.Errorf("%#v exits %d, want %d", err, got, code)
		}
	}
}

func FuzzTextStaysText(f *testing.F) {
	f.Add("\x1b]0;title\a\r\n\t\x7f\u009b\u202e\U000e0001\xff é 日本")
	f.Fuzz(func(t *testing.T, text string) {
		for _, asJSON := range []bool{false, true} {
			a, stdout, _ := newApp("")
			a.json = asJSON
			if err := printSlice(a, hostHeader, hostRow{Name: text}); err != nil {
				t.Fatal(err)
			}
			lines := strings.Split(strings.TrimSuffix(stdout.String(), "\n"), "\n")
			last := lines[len(lines)-1]
			if len(lines) > 2 || !utf8.ValidString(last) || strings.ContainsFunc(last, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Cf) }) {
				t.Fatalf("printed %+q", stdout)
			}
			var back hostRow
			if asJSON && utf8.ValidString(text) && (json.Unmarshal(stdout.Bytes(), &back) != nil || back.Name != text) {
				t.Fatalf("%+q came back as %+q", text, back.Name)
			}
		}
	})
}

func TestStatusNamesEachProblem(t *testing.T) {
	healthy := func() (statuses []client.Status) {
		for at := range addr.Locator(3) {
			statuses = append(statuses, client.Status{Replica: client.ReplicaStatus{Locator: at + 1, Role: client.Follower, Leader: 1, Term: 2, Revision: 50_000, Digest: "d"}})
		}
		statuses[0].Replica.Role = client.Leader
		statuses[0].Routers = []client.RouterStatus{{Locator: 9, Reachable: true, Serving: true, Lag: 3}}
		statuses[0].Moves = []client.OpenMove{{ID: 1, Age: time.Second}}
		return statuses
	}
	if h := assess(healthy()); !h.OK {
		t.Fatal(h.Problems)
	}
	for want, damage := range map[string]func(s []client.Status){
		"moves are refused": func(s []client.Status) { s[0].Replica.Role = client.Follower },
		"a disk":            func(s []client.Status) { s[1].Replica.Role, s[1].Replica.WaitingFor = client.Unproven, "a disk" },
		"learner":           func(s []client.Status) { s[1].Replica.Role = client.Learner },
		"does not follow": func(s []client.Status) {
			s[2].Replica = client.ReplicaStatus{Locator: 3, Role: client.Leader, Leader: 3, Term: 1}
		},
		"differ":                 func(s []client.Status) { s[2].Replica.Digest = "e" },
		"49999 revisions behind": func(s []client.Status) { s[2].Replica.Revision = 1 },
		"from the majority's":    func(s []client.Status) { s[1].Diverged, s[2].Diverged = []addr.Locator{7}, []addr.Locator{7} },
		"stranded":               func(s []client.Status) { s[0].Routers[0].Serving = false },
		"no router":              func(s []client.Status) { s[0].Routers = nil },
		"unreachable":            func(s []client.Status) { s[0].Routers[0].Reachable = false },
		"20000 revisions behind": func(s []client.Status) { s[0].Routers[0].Lag = 20_000 },
		"open for 1m0s":          func(s []client.Status) { s[0].Moves[0].Age = time.Minute },
		"2 tasks lost":           func(s []client.Status) { s[0].LostTasks = 2 },
	} {
		statuses := healthy()
		damage(statuses)
		if h := assess(statuses); h.OK || len(h.Problems) != 1 || !strings.Contains(h.Problems[0], want) {
			t.Errorf("got %q, want one problem with %q", h.Problems, want)
		}
	}
}

func TestProgressBarGivesWayToLines(t *testing.T) {
	a, stdout, stderr := newApp("")
	view := &drainView{app: a, bar: true}
	for _, event := range []client.DrainEvent{
		client.DrainPlan{Hosts: make([]client.Host, 1), Tasks: 2},
		client.MoveEnded{Outcome: client.Committed},
		client.MoveEnded{From: "a", Outcome: client.Aborted, Detail: "no answer"},
		client.MoveEnded{Outcome: client.Committed},
		client.HostSafe{Host: "a"},
	} {
		view.show(event)
	}
	view.eraseBar()
	frames := strings.Split(stderr.String(), eraseLine)
	for _, want := range []string{"[###############               ] 1/2 tasks, 0/1 hosts safe", "[##############################] 2/2 tasks, 1/1 hosts safe"} {
		if !slices.Contains(frames, want) {
			t.Errorf("%q is not among %q", want, frames)
		}
	}
	if frames[len(frames)-1] != "" || !strings.HasSuffix(stdout.String(), "aborted: no answer\na is safe to switch off.\n") {
		t.Errorf("printed %q after %q", stdout, frames)
	}
}

// A muteConn takes messages and never answers.
type muteConn struct{}

func (muteConn) Send(context.Context, []byte) error { return nil }
func (muteConn) CloseSend() error                   { return nil }
func (muteConn) Receive(ctx context.Context) ([]byte, error) {
	<-ctx.Done()
	return nil, context.Cause(ctx)
}

func TestStreamGivesUpOnlyAfterItsInputEnds(t *testing.T) {
	a, _, _ := newApp("")
	input, typing := io.Pipe()
	a.stdin = input
	result := make(chan error)
	go func() { result <- a.converse(t.Context(), muteConn{}, time.Millisecond, false) }()
	select {
	case err := <-result:
		t.Fatal("gave up while the input was open:", err)
	case <-time.After(50 * time.Millisecond):
	}
	typing.Close()
	if err := <-result; err == nil || !strings.Contains(err.Error(), "neither replied") {
		t.Fatal(err)
	}
}

func TestRuntimeDirectoryMustBePrivate(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "run")
	if err := errors.Join(ownDirectory(dir), ownDirectory(dir), os.Symlink(dir, dir+"-link")); err != nil {
		t.Fatal(err)
	}
	if ownDirectory(dir+"-link") == nil {
		t.Error("a symbolic link was accepted")
	}
	if _ = os.Chmod(dir, 0o777); ownDirectory(dir) == nil {
		t.Error("a directory that others can write was accepted")
	}
}
