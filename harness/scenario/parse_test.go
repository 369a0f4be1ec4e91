package scenario

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/google/go-cmp/cmp"
)

const everyKey = `name: example
seed: 7
duration: 30s
fleet: {hosts: 240, processes: 24, hosts_per_rack: 60, tasks: 12_000, store_replicas: 5, routers: 4, zones: 3, cache_entries: 99}
traffic:
  peers_per_host: 5000
  zipf: 1.0
  streams:
    - name: busy
      count: 4000
      from: hottest:9
      to: rack:1
      rate: 20
      size: 64..8000
      active: [20s..30s, 0s..3s]
      lifetime: 2s
moves: {freeze: 1ms..5s, state: 10}
network: {delay: 200us, jitter: 1ms, zone_delay: 2ms, loss: 0.01, duplicate: 0.5, hint_delay: 0ms..400ms}
events:
  - {at: 1s, drain: {rack: 1, over: 2s, then: reuse, when: drained}}
  - {at: 2s, migrate: {tasks: any, per_second: 0.5}}
  - {at: 3s, hop: {tasks: "rack:2", count: 3, hops: 4, gap: 5ms, back: true, then: kill}}
  - {at: 4s, churn: {per_second: 9, for: 1s}}
  - {at: 5s, kill: {nodes: "store:followers:2", restart_after: 0s, disk: old, reboot: true}}
  - {at: 6s, pause: {nodes: "hosts:random:3", for: 1s}}
  - {at: 7s, cut: {nodes: "router:3", from: "store:all", for: 2s, one_way: true}}
`

func mustParse(tb testing.TB, text string) *Scenario {
	tb.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		tb.Fatal(err)
	}
	return s
}

func TestParseReadsEveryKey(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	type durations = Range[time.Duration]
	want := &Scenario{
		Name: "example", Seed: 7, Duration: 30 * s,
		Fleet: Fleet{240, 24, 60, 12000, 5, 4, 3, 99},
		Traffic: Traffic{5000, 1, Streams, []Group{{
			"busy", 4000, TaskSelector{HottestTasks, 9}, TaskSelector{TasksInRack, 1}, 20,
			Range[int]{64, 8000}, []durations{{0, 3 * s}, {20 * s, 30 * s}}, 2 * s,
		}}},
		Moves:   Moves{durations{ms, 5 * s}, Range[int]{10, 10}},
		Network: Network{ms / 5, ms, 2 * ms, 0.01, 0.5, durations{0, 400 * ms}},
		Events: []Event{
			{At: 1 * s, Line: 20, Drain: &Drain{1, 2 * s, ThenReuse, WhenDrained}},
			{At: 2 * s, Line: 21, Migrate: &Migrate{TaskSelector{AnyTask, 0}, 0.5, 28 * s}},
			{At: 3 * s, Line: 22, Hop: &Hop{TaskSelector{TasksInRack, 2}, 3, 4, 5 * ms, true, ThenKill}},
			{At: 4 * s, Line: 23, Churn: &Churn{9, s}},
			{At: 5 * s, Line: 24, Kill: &Kill{NodeSelector{StoreFollowers, 2}, true, 0, DiskOld, true}},
			{At: 6 * s, Line: 25, Pause: &Pause{NodeSelector{RandomHosts, 3}, s}},
			{At: 7 * s, Line: 26, Cut: &Cut{NodeSelector{OneRouter, 3}, &NodeSelector{StoreAll, 0}, 2 * s, true}},
		},
	}
	if diff := cmp.Diff(want, mustParse(t, everyKey)); diff != "" {
		t.Error(diff)
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	wide := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(everyKey)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for name, text := range map[string]string{
		"CRLF":              strings.ReplaceAll(everyKey, "\n", "\r\n"),
		"byte order mark":   "\ufeff" + everyKey,
		"UTF-16":            string(wide),
		"no last newline":   strings.TrimSpace(everyKey),
		"a closing marker":  everyKey + "---\n",
		"spaces in a range": strings.ReplaceAll(everyKey, "..", " .. "),
		"a quoted number":   strings.Replace(everyKey, "4000", `"4000"`, 1),
		"yes for true":      strings.ReplaceAll(everyKey, "true", "yes"),
		"a merge key":       strings.Replace(everyKey, "{freeze: 1ms..5s, state: 10}", "{<<: {freeze: 1ms..5s, state: 3}, state: 10}", 1),
		"a list of merges":  strings.Replace(everyKey, "{freeze: 1ms..5s, state: 10}", "{<<: [{state: 10}, {freeze: 1ms..5s, state: 3}]}", 1),
	} {
		t.Run(name, func(t *testing.T) {
			if diff := cmp.Diff(mustParse(t, everyKey), mustParse(t, text)); diff != "" {
				t.Error(diff)
			}
		})
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for _, c := range []struct {
		old, bad string
		line     int
		says     string
	}{
		{"seed:", "sead:", 2, `unknown key "sead"`},
		{"seed: 7", "name: again", 2, "twice"},
		{"30s\n", "30\n", 3, "such as 200ms"},
		{"duration: 30s", "", 1, `needs the key "duration"`},
		{"processes: 24", "processes: 241", 4, "from 1 to 240"},
		{"12_000", "12,000", 4, `unknown key "000"`},
		{"5000", "12001", 6, "from 0 to 12000"},
		{"zipf: 1.0", "zipf: .nan", 7, "want a number"},
		{"count: 4000", "count:", 10, "whole number"},
		{"count: 4000", "count: [1]", 10, "single value"},
		{"to: rack:1", "to: rack:4", 12, "numbered 0 to 3"},
		{"to: rack:1", "to: \"\\e[2J\"", 12, `"\x1b[2J"`},
		{"rate: 20", "rate: 1e6", 13, "messages"},
		{"64..8000", "8000..64", 14, "ends before"},
		{"64..8000", "2000000", 14, "1048576"},
		{"20s..30s,", "2s..30s,", 15, "overlap"},
		{"20s..30s,", "30s..40s,", 15, "within the run"},
		{"loss: 0.01", "loss: 1%", 18, "from 0 to 1"},
		{"then: reuse", "then: reboot", 20, "keep, kill, reuse"},
		{"at: 2s", "at: 31s", 21, "to 30s"},
		{"hops: 4", "hops: 1", 22, "at least 2"},
		{"churn: {", "pause: {}, churn: {", 23, "exactly one"},
		{"followers:2", "followers:5", 24, "1 to 4"},
		{"reboot: true", "reboot: null", 24, "true or false"},
		{"router:3", "router:4", 26, "0 to 3"},
		{"one_way: true}}\n", "one_way: true}}\n---\nname: b\n", 27, "second"},
		{everyKey, "# nothing\n", 1, "no scenario"},
		{everyKey, "\n- a list\n", 2, "must be a mapping"},

		// Mistakes in the YAML itself.
		{"  zipf", "\tzipf", 7, "spaces, not tabs"},
		{"name: example", "name:\u00a0example", 1, "no-break space"},
		{"name: example", "```yaml", 1, "Markdown"},
		{"name: example", "name: a: b", 1, "not allowed"},
		{"rate: 20", "rate: *fast", 13, "fast"},
		{"name: busy", "name: caf\xe9", 9, "UTF-8"},
		{"state: 10}", "state: 10", 17, "'}'"},
	} {
		_, err := Parse([]byte(strings.Replace(everyKey, c.old, c.bad, 1)))
		if e, ok := errors.AsType[*Error](err); !ok || e.Line != c.line || !strings.Contains(e.Message, c.says) {
			t.Errorf("with %q: got %v, want line %d and %q", c.bad, err, c.line, c.says)
		}
	}
}

func shipped(tb testing.TB) []string {
	tb.Helper()
	paths, err := filepath.Glob("../../scenarios/*.yaml")
	large, _ := filepath.Glob("../../scenarios/scale/*.yaml")
	paths = append(paths, large...)
	if err != nil || len(paths) == 0 {
		tb.Fatal("no scenario files", err)
	}
	return paths
}

func TestShippedScenariosLoad(t *testing.T) {
	for _, path := range shipped(t) {
		if s, err := Load(path); err != nil {
			t.Error(err)
		} else if s.Name+".yaml" != filepath.Base(path) {
			t.Errorf("%s is named %q", path, s.Name)
		}
	}
}

// A file is refused with a line number, or it survives JSON and its plan can answer.
func FuzzParse(f *testing.F) {
	f.Add([]byte(everyKey))
	for _, path := range shipped(f) {
		data, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			if e, ok := errors.AsType[*Error](err); !ok || e.Line < 1 {
				t.Fatalf("no line in %v", err)
			}
			return
		}
		var again Scenario
		if encoded, err := json.Marshal(s); err != nil || json.Unmarshal(encoded, &again) != nil || !cmp.Equal(s, &again) {
			t.Fatalf("JSON changed the scenario: %v %s", err, cmp.Diff(s, &again))
		}
		if s.Fleet.Tasks > 50_000 {
			return
		}
		p := NewPlan(s)
		if got := len(p.Peers(0)); got != s.Traffic.PeersPerHost {
			t.Fatalf("%d peers", got)
		}
		for i := 0; i < p.Slots(); i += p.Slots()/8 + 1 {
			slot := p.Slot(i)
			if m, more := p.Next(slot, Message{}); more && (m.At < 0 || m.At >= s.Duration) || p.Receiver(slot, 0) >= s.Fleet.Tasks {
				t.Fatalf("slot %+v sends at %v to %d", slot, m.At, p.Receiver(slot, 0))
			}
		}
	})
}

func TestTooManyReplicasNamesTheLine(t *testing.T) {
	_, err := Parse([]byte("duration: 1s\nfleet: {hosts: 2, tasks: 4, store_replicas: 10}\n"))
	if err == nil || !strings.HasPrefix(err.Error(), "line 2: store_replicas") {
		t.Errorf("got %v", err)
	}
}

func TestEndlessFileIsRefused(t *testing.T) {
	if _, err := Load("/dev/zero"); err == nil || !strings.Contains(err.Error(), "at most 16 MiB") {
		t.Errorf("got %v", err)
	}
}
