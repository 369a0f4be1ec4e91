package judge

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/harness/history"
)

func TestReportKeepsItsPublicKeys(t *testing.T) {
	w := newWorld(t, "", "")
	w.traffic(current, prompt)
	data, err := json.Marshal(w.judge())
	if err != nil {
		t.Fatal(err)
	}
	var report any
	if err := json.Unmarshal(data, &report); err != nil {
		t.Fatal(err)
	}
	for key := range strings.FieldsSeq(`scenario ok warmup_s drain_s
		fleet.hosts fleet.processes fleet.tasks fleet.cache_entries_per_host
		messages.sent messages.echoed messages.retransmitted streams.opened streams.excused
		moves.asked moves.committed moves.refused moves.aborted
		stall_ms.n quiet_ms.p50 resume_ms.p99 commit_ms.p999 stall_ms_by_group.g.max quiet_ms_by_group.g.n
		violations.lost violations.duplicated violations.reordered violations.misdelivered violations.late_resume
		violations.stalled violations.unfinished violations.version_regressed violations.commit_lost
		violations.commit_without_majority violations.two_copies violations.task_lost
		load.store_requests_per_s_peak load.store_bytes_out load.router_bytes_out load.busiest_router_packets_per_s_peak
		load.control_bytes_per_host_per_s load.data_packets load.via_router
		cpu_s.store cpu_s.routers cpu_s.hosts rss_mib_max.store rss_mib_max.router rss_mib_max.host_process`) {
		value := report
		for part := range strings.SplitSeq(key, ".") {
			object, _ := value.(map[string]any)
			value = object[part]
		}
		if value == nil {
			t.Errorf("the report has no %s", key)
		}
	}
}

func TestDrainFigures(t *testing.T) {
	w := newWorld(t, "", "")
	w.move(2, 0, 4*sec, 0)
	w.move(1, 2, 5*sec, 0).Answered = at(5400 * ms)
	w.move(3, 0, 9*sec, 0) // the store was idle before this one, and not stuck
	w.fault(history.Kill, replicas(2), nil, 5100*ms, 0)
	w.run.Drains = []history.Drain{
		{Rack: 1, Asked: at(5 * sec), Done: at(5509 * ms), Safe: map[int]history.Time{1: at(5509 * ms)}},
		{Rack: 3, Asked: at(9 * sec)},
	}
	w.run.Usage.Load = history.Load{DataPackets: 200, ViaRouter: 1}
	w.mark(0, 3*sec, history.Retransmitted, 0, uint64(id(1)))
	w.mark(0, 6*sec, history.Retransmitted, 0, uint64(id(1)))
	w.traffic(current, prompt)
	r := w.expect(Violations{Unfinished: 1})
	if !slices.Equal(r.DrainS, []float64{0.509, 16}) || r.DrainsIncomplete != 1 || r.Safe.Max != 500 {
		t.Errorf("drains took %v s, %d incomplete; safe = %+v", r.DrainS, r.DrainsIncomplete, r.Safe)
	}
	if r.CommitGap.N != 1 || r.CommitGap.Max != 300 {
		t.Errorf("commit gap = %+v, want one of 300 ms", r.CommitGap)
	}
	if r.Messages.Retransmitted != 2 || r.Messages.RetransmittedAfterMove != 1 || r.ViaRouterShare != 0.005 {
		t.Errorf("messages = %+v, share through routers = %v", r.Messages, r.ViaRouterShare)
	}
}

func TestSummary(t *testing.T) {
	w := newWorld(t, "", "")
	w.plan.Traffic.Streams[0].Name = "a\x1b[2J\nb"
	w.move(1, 2, 5*sec, 0)
	w.traffic(current, held(5*sec, w.due(5*sec, 6*sec)[0]+40*ms))
	w.mark(3, 6*sec, history.Garbled, 3, 0)
	var out strings.Builder
	if err := w.judge().WriteSummary(&out); err != nil {
		t.Fatal(err)
	}
	t.Log(out.String())
	for _, want := range []string{"PROMISES BROKEN: misdelivered 1\n", "left host 1 for 2 at 5.000 s", "frozen +1.00, restored +2.00, resumed +3.00"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the summary lacks %q", want)
		}
	}
	if strings.Contains(out.String(), "\x1b") || !strings.HasSuffix(out.String(), "\n"+`p99 stall of the worst group ("a\x1b[2J\nb"): 41.00 ms`+"\n") {
		t.Error("the summary must end with the headline, and quote the name")
	}
}

func TestPercentilesRoundUp(t *testing.T) {
	for n, want := range map[int]Distribution{0: {}, 1: {1, 1, 1, 1, 1}, 99: {99, 50, 99, 99, 99}, 1001: {1001, 501, 991, 1000, 1001}} {
		var samples []time.Duration
		for i := n; i > 0; i-- {
			samples = append(samples, time.Duration(i)*ms)
		}
		if got := Distribute(samples); got != want {
			t.Errorf("of 1 to %d: %+v, want %+v", n, got, want)
		}
	}
}

func TestPool(t *testing.T) {
	report := func(name string, largeP99 float64, small ...float64) *Report {
		return &Report{
			Scenario:     name,
			StallByGroup: map[string]Distribution{"large": {N: 500, P99: largeP99}, "small": summarize(small)},
			StallSamples: map[string][]float64{"small": small},
		}
	}
	got, err := Pool([]*Report{report("a", 7, 1, 9), report("a", 8, 2), report("a", 6)})
	if err != nil || got["large"].P99 != 8 || got["small"] != (Distribution{3, 2, 9, 9, 9}) {
		t.Errorf("pooled %+v, %v", got, err)
	}
	if _, err := Pool([]*Report{report("a", 1), report("b", 1)}); err == nil {
		t.Error("pooled different scenarios")
	}
}
