package containers

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"perch.example/perch/client"
)

// firstWrites returns the values that a container's first connection writes first.
func firstWrites(c *container, n int) (values []value) {
	for _, old := range c.writes(0) {
		if len(values) == n {
			break
		}
		values = append(values, old.next())
	}
	return values
}

// holding returns a server that has applied some writes.
func holding(t *testing.T, c *container, writes []value) *fake {
	f := &fake{values: map[string][]byte{}}
	must(t, c.sweep(t.Context(), f.dial(), c.firstContents(), c.put, c.stored))
	for _, v := range writes {
		f.values[string(v.in(nil, "%k"))] = v.in(nil, "%v")
		f.log = v.in(f.log, c.put)
	}
	return f
}

func TestOnlyUnansweredWritesMayBeMissing(t *testing.T) {
	const answered, scheduled = 200, 400
	c := only(t, "connections: 1, rate: 1000")
	writes := firstWrites(c, scheduled+1)
	want := c.contentsAfter([]writeCount{{answered, scheduled}})
	doubtful := writes[answered]
	for name, test := range map[string]struct {
		applied           []value
		flip              *value // a key whose value has a changed byte
		badValues, badLog bool
	}{
		"none applied":           {applied: writes[:answered]},
		"some applied":           {applied: writes[:answered+77]},
		"all applied":            {applied: writes[:scheduled]},
		"an answered write lost": {applied: writes[:answered-1], badValues: true, badLog: true},
		"a write never sent":     {applied: writes, badValues: true, badLog: true},
		"one applied twice":      {applied: append(slices.Clone(writes[:answered+1]), doubtful), badLog: true},
		"a doubtful key changed": {applied: writes[:scheduled], flip: &doubtful, badValues: true},
		"an idle key changed":    {applied: writes[:scheduled], flip: &value{key: c.keys() - 1}, badValues: true},
	} {
		f := holding(t, c, test.applied)
		if test.flip != nil {
			f.values[string(test.flip.in(nil, "%k"))][valueSize-1]++
		}
		if err := c.checkValues(t.Context(), f.dial(), want); (err != nil) != test.badValues || errors.Is(err, errUnread) {
			t.Errorf("%s: the values gave %v", name, err)
		}
		dir := t.TempDir()
		must(t, c.makeVolume(dir))
		must(t, os.WriteFile(filepath.Join(dir, "log"), f.log, 0o600))
		if err := c.checkVolume(dir, want); (err != nil) != test.badLog {
			t.Errorf("%s: the log gave %v", name, err)
		}
	}
}

func TestASilentServerIsReportedAsUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := only(t, "connections: 1, rate: 1000")
		conn, _ := net.Pipe()
		if err := c.checkValues(t.Context(), conn, c.firstContents()); !errors.Is(err, errUnread) {
			t.Error("got", err)
		}
	})
}

func TestEveryContainerIsAuditedOrNamed(t *testing.T) {
	const silent = 2 * maxExamples
	r := &run{parts: []part{{}}, layout: &layout{named: map[string]*node{"a": {}}}}
	running := map[string][]string{}
	var stored []client.Task
	for i := range silent + 1 {
		task := &task{streams: []streamLog{{Scheduled: 3, Answered: make([]write, 1), Ending: stoppedAnswering}}}
		task.Index, task.Name = i, fmt.Sprint("db-", i)
		r.tasks, stored = append(r.tasks, task), append(stored, client.Task{Host: "a"})
		if i < silent {
			running[task.Name] = []string{"a"}
		}
	}
	audits, unread := r.planAudits(running, stored)
	if len(audits[0]) != silent || !slices.Equal(audits[0][0].Writes, []writeCount{{1, 3}}) {
		t.Errorf("the audits are %+v", audits)
	}
	lost := r.tasks[silent].Name
	if !slices.Equal(unread, []string{lost}) || !strings.Contains(strings.Join(r.report.Examples, "\n"), lost+" is lost") {
		t.Errorf("unread are %q, and the examples are %q", unread, r.report.Examples)
	}
}

// The benchmark resets a connection when it gives up on its late writes.
func TestTheSQLiteServerOutlivesAReset(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	file, err := listener.File()
	must(t, err)
	source, err := os.ReadFile("servers/store.py")
	must(t, err)
	server := exec.CommandContext(t.Context(), "python3", "-c", strings.NewReplacer(
		"/data/db", ":memory:",
		`socket.create_server((b"::", 7000), family=socket.AF_INET6, backlog=1024)`, "socket.socket(fileno=3)",
	).Replace(string(source)))
	server.ExtraFiles, server.Stderr = []*os.File{file}, os.Stderr
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	must(t, errors.Join(file.Close(), listener.Close()))

	for key := range 3 {
		conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		must(t, err)
		_, err = conn.Write(value{key: key}.in(nil, plain.put))
		must(t, err)
		must(t, expect(bufio.NewReader(conn), []byte(plain.stored)))
		must(t, conn.SetLinger(0))
		must(t, conn.Close())
	}
}
