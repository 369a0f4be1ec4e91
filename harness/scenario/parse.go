package scenario

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/yamlfile"
)

// Limits on a scenario's values.
const (
	MaxMessageSize = 1 << 20
	MaxLoops       = 1024
	maxState       = 64 << 20
	maxHosts       = 1_000_000
	maxTasks       = 100_000_000
	maxStreams     = 10_000_000
	maxMessages    = 1_000_000_000
	maxFileSize    = 16 << 20
	maxRouters     = 1000
	maxHops        = 10_000
	maxDuration    = 7 * 24 * time.Hour
	maxZipf        = 10
	minRate        = 1e-6
	maxRate        = 1e6
)

var (
	anyDuration      = duration(0, maxDuration)
	positiveDuration = duration(time.Millisecond, maxDuration)
	rate             = number(minRate, maxRate)
	strike           = oneOf(ThenKeep, ThenKill, ThenReuse)
)

// Load reads and checks a scenario file.
func Load(path string) (*Scenario, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	data, err := io.ReadAll(io.LimitReader(f, maxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("%s: a scenario has at most %d MiB", path, maxFileSize>>20)
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse checks the text of a scenario file. Any mistake in it is an *Error.
func Parse(data []byte) (*Scenario, error) {
	root, err := yamlfile.Parse(data)
	if err != nil {
		return nil, err
	} else if root == nil {
		return nil, &Error{Line: 1, Message: "the file holds no scenario"}
	}
	top := newSection("the scenario", 1, root, &err,
		"name", "seed", "duration", "fleet", "traffic", "moves", "network", "events", "containers").require("duration", "fleet")
	s := &Scenario{
		Name:     get(top, "name", "unnamed", word),
		Seed:     int64(get(top, "seed", 0, integer(math.MinInt, math.MaxInt))),
		Duration: get(top, "duration", 0, positiveDuration),
		Fleet:    readFleet(top),
		Moves:    readMoves(top),
		Network:  readNetwork(top),
	}
	s.readTraffic(top)
	s.readEvents(top)
	if top.has("containers") {
		s.readContainers(top)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

func readFleet(top section) Fleet {
	in := top.section("fleet", "hosts", "processes", "hosts_per_rack", "tasks", "store_replicas", "routers",
		"zones", "cache_entries").require("hosts", "tasks")
	hosts := get(in, "hosts", 1, integer(1, maxHosts))
	return Fleet{
		Hosts:         hosts,
		Processes:     get(in, "processes", hosts, integer(1, hosts)),
		HostsPerRack:  get(in, "hosts_per_rack", 60, integer(1, maxHosts)),
		Tasks:         get(in, "tasks", 1, integer(1, maxTasks)),
		StoreReplicas: get(in, "store_replicas", 3, integer(1, cluster.MaxReplicas)),
		Routers:       get(in, "routers", 2, integer(1, maxRouters)),
		Zones:         get(in, "zones", 1, integer(1, hosts)),
		CacheEntries:  get(in, "cache_entries", 0, integer(1, maxTasks)),
	}
}

func readMoves(top section) Moves {
	in := top.section("moves", "freeze", "state")
	return Moves{
		Freeze: get(in, "freeze", Range[time.Duration]{}, rangeOf(anyDuration)),
		State:  get(in, "state", Range[int]{4096, 4096}, rangeOf(integer(0, maxState))),
	}
}

func readNetwork(top section) Network {
	in := top.section("network", "delay", "zone_delay", "jitter", "loss", "duplicate", "hint_delay")
	return Network{
		Delay:     get(in, "delay", 0, anyDuration),
		ZoneDelay: get(in, "zone_delay", 0, anyDuration),
		Jitter:    get(in, "jitter", 0, anyDuration),
		Loss:      get(in, "loss", 0, number(0, 1)),
		Duplicate: get(in, "duplicate", 0, number(0, 1)),
		HintDelay: get(in, "hint_delay", Range[time.Duration]{}, rangeOf(anyDuration)),
	}
}

func (s *Scenario) tasks(in section, key string) TaskSelector {
	return get(in, key, TaskSelector{Kind: AnyTask}, func(text string) (TaskSelector, error) {
		return parseTaskSelector(text, s.Fleet)
	})
}

func (s *Scenario) nodes(in section, key string) NodeSelector {
	return get(in, key, NodeSelector{}, func(text string) (NodeSelector, error) {
		return parseNodeSelector(text, s.Fleet)
	})
}

func (s *Scenario) readTraffic(top section) {
	in := top.section("traffic", "peers_per_host", "zipf", "transport", "streams")
	s.Traffic.PeersPerHost = get(in, "peers_per_host", 0, integer(0, s.Fleet.Tasks))
	s.Traffic.Zipf = get(in, "zipf", 0, number(0, maxZipf))
	s.Traffic.Transport = get(in, "transport", Streams, oneOf(Streams, TCP))
	streams, messages := 0, 0.0
	for _, item := range in.items("streams") {
		group := newSection("a stream group", item.Line, item, in.err,
			"name", "count", "from", "to", "rate", "size", "active", "lifetime").require("name", "count", "rate")
		g := s.readGroup(group)
		if streams += g.Count; streams > maxStreams {
			group.fail("count", "the groups add up to more than %d streams", maxStreams)
		}
		if messages += float64(g.Count) * g.Rate * s.Duration.Seconds(); messages > maxMessages {
			group.fail("rate", "the groups add up to more than %d messages", maxMessages)
		}
		s.Traffic.Streams = append(s.Traffic.Streams, g)
	}
}

func (s *Scenario) readGroup(in section) Group {
	g := Group{
		Name:     get(in, "name", "", word),
		Count:    get(in, "count", 0, integer(0, maxStreams)),
		From:     s.tasks(in, "from"),
		To:       s.tasks(in, "to"),
		Rate:     get(in, "rate", 1, rate),
		Size:     get(in, "size", Range[int]{200, 200}, rangeOf(integer(1, MaxMessageSize))),
		Lifetime: get(in, "lifetime", 0, positiveDuration),
	}
	if slices.ContainsFunc(s.Traffic.Streams, func(other Group) bool { return other.Name == g.Name }) {
		in.fail("name", "another group is already called %q", g.Name)
	}
	if g.From.size(s.Fleet) == 1 && g.To.size(s.Fleet) == 1 && (g.From == g.To || s.Fleet.Tasks == 1) {
		in.fail("to", "the only sender is also the only receiver")
	}
	for _, item := range in.items("active") {
		span := scalar(in, "active", item, Range[time.Duration]{}, rangeOf(anyDuration))
		if span.Min == span.Max || span.Min >= s.Duration {
			in.failAt(item.Line, "active: want a span such as 0s..3s that starts within the run's %v", s.Duration)
		}
		g.Active = append(g.Active, span)
	}
	if in.has("active") && len(g.Active) == 0 {
		in.fail("active", "want at least one span; leave the key out for a stream that is always active")
	}
	slices.SortFunc(g.Active, func(a, b Range[time.Duration]) int { return cmp.Compare(a.Min, b.Min) })
	for i := 1; i < len(g.Active); i++ {
		if g.Active[i].Min < g.Active[i-1].Max {
			in.fail("active", "the spans overlap at %v", g.Active[i].Min)
		}
	}
	return g
}

func (s *Scenario) readEvents(top section) {
	kinds := []string{"drain", "migrate", "hop", "churn", "kill", "pause", "hog", "cut"}
	for _, item := range top.items("events") {
		in := newSection("an event", item.Line, item, top.err, append([]string{"at"}, kinds...)...).require("at")
		if len(in.keys()) != 2 {
			in.failAt(in.line, "an event needs exactly one of %s", list(kinds))
		}
		s.Events = append(s.Events, s.readEvent(in))
	}
	if top.failed() {
		return
	}
	targets := 0
	for rack := range s.Fleet.Racks() {
		if first, end := s.Fleet.RackHosts(rack); !s.Drains(rack) {
			targets += end - first
		}
	}
	for _, e := range s.Events {
		if e.Drain != nil && targets < 1 || (e.Hop != nil || e.Migrate != nil) && (targets < 1 || s.Fleet.Hosts < 2) {
			top.failAt(e.Line, "no host is left to move tasks to, outside the racks that are drained")
		}
	}
}

func (s *Scenario) readEvent(event section) Event {
	e := Event{At: get(event, "at", 0, duration(0, s.Duration)), Line: event.line}
	rest := s.Duration - e.At
	switch {
	case event.has("drain"):
		in := event.section("drain", "rack", "over", "then", "when").require("rack")
		e.Drain = &Drain{
			Rack: get(in, "rack", 0, integer(0, s.Fleet.Racks()-1)),
			Over: get(in, "over", 0, anyDuration),
			Then: get(in, "then", ThenKeep, strike),
			When: get(in, "when", WhenCommitted, oneOf(WhenCommitted, WhenDrained)),
		}
	case event.has("migrate"):
		in := event.section("migrate", "tasks", "per_second", "for").require("per_second")
		e.Migrate = &Migrate{s.tasks(in, "tasks"), get(in, "per_second", 1, rate), get(in, "for", rest, positiveDuration)}
	case event.has("hop"):
		e.Hop = s.readHop(event.section("hop", "tasks", "count", "hops", "gap", "back", "then"))
	case event.has("churn"):
		in := event.section("churn", "per_second", "for").require("per_second")
		e.Churn = &Churn{get(in, "per_second", 1, rate), get(in, "for", rest, positiveDuration)}
	case event.has("kill"):
		in := event.section("kill", "nodes", "restart_after", "disk", "reboot").require("nodes")
		e.Kill = &Kill{
			Nodes:        s.nodes(in, "nodes"),
			Restart:      in.has("restart_after"),
			RestartAfter: get(in, "restart_after", 0, anyDuration),
			Disk:         get(in, "disk", DiskIntact, oneOf(DiskIntact, DiskEmpty, DiskOld)),
			Reboot:       get(in, "reboot", false, boolean),
		}
	case event.has("pause"):
		in := event.section("pause", "nodes", "for").require("nodes")
		e.Pause = &Pause{s.nodes(in, "nodes"), get(in, "for", 0, positiveDuration)}
	case event.has("hog"):
		in := event.section("hog", "loops", "for").require("loops")
		e.Hog = &Hog{get(in, "loops", 1, integer(1, MaxLoops)), get(in, "for", rest, positiveDuration)}
	case event.has("cut"):
		in := event.section("cut", "nodes", "from", "for", "one_way").require("nodes")
		e.Cut = &Cut{
			Nodes:  s.nodes(in, "nodes"),
			For:    get(in, "for", 0, positiveDuration),
			OneWay: get(in, "one_way", false, boolean),
		}
		if in.has("from") {
			e.Cut.From = new(s.nodes(in, "from"))
		}
	}
	return e
}

func (s *Scenario) readHop(in section) *Hop {
	h := &Hop{Tasks: s.tasks(in, "tasks")}
	h.Count = get(in, "count", 1, integer(1, h.Tasks.size(s.Fleet)))
	h.Hops = get(in, "hops", 1, integer(1, maxHops))
	h.Gap = get(in, "gap", 0, anyDuration)
	h.Back = get(in, "back", false, boolean)
	h.Then = get(in, "then", ThenKeep, strike)
	if h.Back && h.Hops < 2 {
		in.fail("back", "a task needs at least 2 hops to come back")
	}
	if h.Spares() > maxHosts {
		in.fail("then", "this needs %d spare hosts; the limit is %d", h.Spares(), maxHosts)
	}
	return h
}
