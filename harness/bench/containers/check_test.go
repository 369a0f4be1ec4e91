package containers

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/harness/scenario"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A fake is a server of the plain dialect.
type fake struct {
	values map[string][]byte
	log    []byte
	// replaces says whether a write takes effect.
	replaces func() bool
}

func (f *fake) dial() net.Conn {
	ours, theirs := net.Pipe()
	go func() {
		for in := bufio.NewReader(ours); ; {
			request := make([]byte, 11+valueSize)
			if _, err := io.ReadFull(in, request[:11]); err != nil {
				return
			}
			key := string(request[1:11])
			answer := f.values[key]
			if request[0] == 'P' {
				_, _ = io.ReadFull(in, request[11:])
				if answer != nil {
					f.log = append(f.log, request...)
				}
				if answer == nil || f.replaces() {
					f.values[key] = request[11:]
				}
				answer = []byte("+")
			}
			_, _ = ours.Write(answer)
		}
	}()
	return theirs
}

// only returns the one container of a group.
func only(t *testing.T, group string) *container {
	s, err := scenario.Parse([]byte(`{duration: 1h, fleet: {hosts: 1, tasks: 1}, traffic: {zipf: 1},
  containers: {groups: [{name: db, program: node, count: 1, data: 1100000, ` + group + `}]}}`))
	must(t, err)
	plan := scenario.NewPlan(s)
	return newContainer(plan, plan.AllContainers()[0])
}

// played fills a fake, and sends it some hundreds of writes.
func played(t *testing.T, forgetful bool) (*stream, *fake) {
	c := only(t, "volume: 100KiB, connections: 1, rate: 100000")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	f := &fake{values: map[string][]byte{}}
	f.replaces = func() bool {
		if len(f.log) > 300*valueSize {
			stop()
		}
		return !forgetful
	}
	must(t, c.sweep(ctx, f.dial(), c.firstContents(), c.put, c.stored))
	s := &stream{container: c, conn: closing{f.dial(), stop}}
	s.play(ctx, time.Now(), func() time.Duration { return 0 })
	must(t, s.conn.Close())
	return s, f
}

type closing struct {
	net.Conn
	closed func()
}

func (c closing) Close() error {
	c.closed()
	return c.Conn.Close()
}

func TestALostWriteIsFoundByTheNext(t *testing.T) {
	s, _ := played(t, true)
	r := new(run)
	r.checkStreams(&task{streams: []streamLog{s.streamLog}})
	if r.report.Violations.BadState != 1 {
		t.Errorf("got %+v", r.report.Verdict)
	}
}

func TestAnyWrongValueOrFileIsFound(t *testing.T) {
	s, f := played(t, false)
	if s.Ending != allAnswered {
		t.Fatal(s.Failure)
	}
	c := s.container
	want := c.contentsAfter([]writeCount{{s.Scheduled, s.Scheduled}})
	must(t, c.sweep(t.Context(), f.dial(), want, c.get, c.got))
	if err := c.sweep(t.Context(), f.dial(), c.contentsAfter([]writeCount{{s.Scheduled + 1, s.Scheduled + 1}}), c.get, c.got); !errors.Is(err, errWrong) {
		t.Error("the loss of the last write gave", err)
	}
	f.values["1000001099"][valueSize-1]++
	if err := c.sweep(t.Context(), f.dial(), want, c.get, c.got); !errors.Is(err, errWrong) {
		t.Error("a changed value gave", err)
	}
	const size = 11 + valueSize
	for name, change := range map[string]struct {
		file    string
		content []byte
	}{
		"nothing": {"log", f.log}, "a lost write": {"log", f.log[size:]}, "a repeated one": {"log", slices.Concat(f.log, f.log[:size])},
		"a torn one": {"log", slices.Concat(f.log, f.log[:1])}, "an idle file": {"assets/0/0", nil},
	} {
		dir := t.TempDir()
		must(t, errors.Join(c.makeVolume(dir), os.WriteFile(filepath.Join(dir, "log"), f.log, 0o600), os.WriteFile(filepath.Join(dir, change.file), change.content, 0o600)))
		if err := c.checkVolume(dir, want); (err == nil) != (name == "nothing") {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestAStallHasTheWritesThatItsMoveAnswersFor(t *testing.T) {
	const s = time.Second
	m := &move{started: 10 * s, ended: 20 * s}
	for want, writes := range map[time.Duration][]write{
		2 * s: {{0, 9 * s}, {9 * s, 11 * s}, {20 * s, 21 * s}, {22 * s, 30 * s}},
		3 * s: {{20 * s, 21 * s}, {21 * s, 24 * s}},
		4 * s: {{50 * s, 54 * s}, {51 * s, 60 * s}},
	} {
		if got := (streamLog{Answered: writes}).stall(m).delay(); got != want {
			t.Errorf("%v gave %v, want %v", writes, got, want)
		}
	}
}

func TestOnlyAContainerThatTheVictimMayHaveHadIsExcused(t *testing.T) {
	r := &run{struck: map[string]time.Duration{"b": 10}}
	for _, c := range []struct {
		to      string
		outcome client.Outcome
		due     time.Duration
		want    bool
	}{{"b", client.Committed, 9, true}, {"b", client.Lost, 9, true}, {"b", client.Lost, 11, false}, {"b", client.Aborted, 9, false}, {"c", client.Committed, 9, false}} {
		got := r.diedWithVictim(&task{
			moves: []*move{{MoveEnded: client.MoveEnded{To: c.to, Outcome: c.outcome}}}, streams: []streamLog{{Answered: []write{{c.due, 12}}}},
		})
		if got != c.want {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}
