package machine

import (
	"io"
	"net"
	"net/rpc"
	"testing"
	"testing/synctest"
	"time"

	"perch.example/perch/harness/scenario"
)

// silentHosts returns a machine whose host processes are too busy to answer.
func silentHosts(t *testing.T, processes int) *Machine {
	r := &run{processes: map[scenario.Node]*process{}}
	for i := range processes {
		ours, theirs := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, theirs) }()
		p := &process{name: scenario.Node{Role: scenario.Host, Index: i}, client: rpc.NewClient(ours)}
		t.Cleanup(func() { _ = p.client.Close() })
		r.processes[p.name] = p
	}
	return &Machine{run: r}
}

func TestBusyProcessesAreWaitedForTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := silentHosts(t, 16), time.Now()
		if err := m.Pending(None{}, new(int)); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took != samplePatience {
			t.Errorf("one poll took %v", took)
		}
	})
}
