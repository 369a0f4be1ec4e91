package containers

import (
	"strings"
	"testing"

	"perch.example/perch/addr"
	ports "perch.example/perch/harness/bench/layout"
	worker "perch.example/perch/harness/bench/machine"
)

func TestAWorkerTakesNothingThatCouldBecomeACommand(t *testing.T) {
	own, err := addr.ParseLocator("127.0.0.2:10000")
	must(t, err)
	for want, spoil := range map[string]func(*worker.Request, *setup){
		"no operation":     func(r *worker.Request, _ *setup) { r.Operation = "run" },
		"out of turn":      func(r *worker.Request, _ *setup) { r.Operation = opBoot.name },
		"no scenario":      func(_ *worker.Request, s *setup) { s.Scenario = nil },
		`"db --privileged`: func(_ *worker.Request, s *setup) { s.Scenario.Containers.Groups[0].Name = "db --privileged" },
		`program "sh"`:     func(_ *worker.Request, s *setup) { s.Scenario.Containers.Groups[0].Program = "sh" },
		"not an engine":    func(_ *worker.Request, s *setup) { s.Engine = "criu sh" },
		"the port":         func(_ *worker.Request, s *setup) { s.Tunnels[1]++ },
	} {
		request, given := worker.Request{Operation: opPrepare.name}, setup{Scenario: load(t, "full-host"), Site: 1, Tunnels: []addr.Locator{own, own}}
		spoil(&request, &given)
		request.Argument, err = encode(given)
		must(t, err)
		g := NewGuest(ports.Ports{First: own, Count: 1}, "")
		if _, err := g.Serve(request); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		must(t, g.Close())
	}
}

func TestAWorkerRunsOnlyReleasesThatWerePacked(t *testing.T) {
	p := pack(t.TempDir())
	must(t, writeFile(p.path("releases", "old"), nil, 0o755))
	must(t, writeFile(p.path("bin", "other"), nil, 0o755))
	for name, packed := range map[string]bool{"old": true, "new": false, "..": false, "../bin/other": false} {
		if _, err := p.release(name); (err == nil) != packed {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
