package judge

import (
	"fmt"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
)

// Report is the outcome of a run. Its JSON is a public format: keys may be added, but none changes its meaning.
type Report struct {
	Scenario     string  `json:"scenario"`
	Seed         int64   `json:"seed"`
	OK           bool    `json:"ok"`
	WarmupS      float64 `json:"warmup_s"`
	ClockErrorMS float64 `json:"clock_error_ms"`

	Fleet    FleetCounts   `json:"fleet"`
	Messages MessageCounts `json:"messages"`
	Streams  StreamCounts  `json:"streams"`
	Moves    MoveCounts    `json:"moves"`

	// WorstGroup has the highest p99 stall, which is the headline. It is empty if no stream had a moved end.
	WorstGroup   string                  `json:"worst_group"`
	Stall        Distribution            `json:"stall_ms"`
	Quiet        Distribution            `json:"quiet_ms"`
	Resume       Distribution            `json:"resume_ms"`
	Commit       Distribution            `json:"commit_ms"`
	SingleCommit Distribution            `json:"single_commit_ms"` // of the moves that no drain made
	Freeze       Distribution            `json:"freeze_ms"`        // from a task's suspension until it ran again
	Safe         Distribution            `json:"safe_ms"`          // from a drained host's last commit until it was safe
	CommitGap    Distribution            `json:"commit_gap_ms"`    // one value for each fault on the store
	StallByGroup map[string]Distribution `json:"stall_ms_by_group"`
	QuietByGroup map[string]Distribution `json:"quiet_ms_by_group"`

	DrainS           []float64 `json:"drain_s"`
	DrainsIncomplete int       `json:"drains_incomplete"` // their drain_s runs to the end of the run

	Verdict

	Load           history.Load `json:"load"`
	ViaRouterShare float64      `json:"via_router_share"`
	CPU            history.CPU  `json:"cpu_s"`
	RSS            history.RSS  `json:"rss_mib_max"`

	WorstStalls []Stall `json:"worst_stalls"`
	// StallSamples has every stall, in order of length, of each group too small for a p99 of its own. See Pool.
	StallSamples map[string][]float64 `json:"stall_samples_ms"`

	Timeline Timeline `json:"-"`
}

// FleetCounts gives the size of the cluster.
type FleetCounts struct {
	Hosts               int `json:"hosts"`
	Processes           int `json:"processes"`
	Tasks               int `json:"tasks"`
	CacheEntriesPerHost int `json:"cache_entries_per_host"`
}

// MessageCounts counts messages, and the packets that streams sent again.
type MessageCounts struct {
	Scheduled     int    `json:"scheduled"`
	Sent          int    `json:"sent"`
	Echoed        int    `json:"echoed"`
	Retransmitted uint64 `json:"retransmitted"`
	// RetransmittedAfterMove counts those between two tasks of which one had begun to move, so it is an upper bound on
	// the retransmissions that moves caused.
	RetransmittedAfterMove int `json:"retransmitted_after_move"`
}

// StreamCounts counts streams. Each generation of a group with a lifetime is one.
type StreamCounts struct {
	Opened  int `json:"opened"`
	Excused int `json:"excused"`
}

// MoveCounts counts moves by their answers.
type MoveCounts struct {
	Asked     int `json:"asked"`
	Committed int `json:"committed"`
	Refused   int `json:"refused"`
	Aborted   int `json:"aborted"`
	Lost      int `json:"lost"`
	Unknown   int `json:"unknown"`
}

// Stall tells the story of one stall. Its steps are milliseconds since the move's start, and nil if they never came.
type Stall struct {
	MS         float64 `json:"ms"`
	Group      string  `json:"group"`
	Stream     int     `json:"stream"`
	Generation int     `json:"generation"`
	Message    int     `json:"message"`

	Move     addr.Revision `json:"move"`
	StartS   float64       `json:"start_s"`   // of the move, on the scenario's clock
	MovedEnd string        `json:"moved_end"` // "sender" or "receiver"
	Task     addr.ID       `json:"task"`
	From     int           `json:"from_host"`
	To       int           `json:"to_host"`
	Peer     addr.ID       `json:"peer"`
	PeerHost int           `json:"peer_host"`

	Frozen    *float64 `json:"frozen"`
	Restored  *float64 `json:"restored"`
	Resumed   *float64 `json:"resumed"`
	Committed *float64 `json:"committed"`
	Answered  *float64 `json:"answered"`

	Due       *float64 `json:"due"`
	Sent      *float64 `json:"sent"`
	Delivered *float64 `json:"delivered"`
	Echoed    *float64 `json:"echoed"`
}

// Verdict is what the checkers found.
type Verdict struct {
	Violations Violations `json:"violations"`
	Examples   []string   `json:"examples,omitempty"`  // the first few violations of each kind
	Unchecked  []string   `json:"unchecked,omitempty"` // checks that the history allowed only in part
}

// Violations counts broken promises.
type Violations struct {
	Lost                  int `json:"lost"`
	Duplicated            int `json:"duplicated"`
	Reordered             int `json:"reordered"`
	Misdelivered          int `json:"misdelivered"`
	LateResume            int `json:"late_resume"`
	Stalled               int `json:"stalled"`
	Unfinished            int `json:"unfinished"`
	VersionRegressed      int `json:"version_regressed"`
	CommitLost            int `json:"commit_lost"`
	CommitWithoutMajority int `json:"commit_without_majority"`
	TwoCopies             int `json:"two_copies"`
	TaskLost              int `json:"task_lost"`
	UnaskedTask           int `json:"unasked_task"`
	FalselySafe           int `json:"falsely_safe"`
	Reset                 int `json:"reset"`
	BadState              int `json:"bad_state"`
	MovedWithoutMajority  int `json:"moved_without_majority"`
}

const examplesOfEach = 3

// count adds a violation, and reports whether to explain it too. A broken run can have millions.
func (v *Verdict) count(kind *int) bool {
	*kind++
	return *kind <= examplesOfEach
}

func (v *Verdict) explain(format string, args ...any) {
	v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
}

func (v *Verdict) skip(what string) {
	if !slices.Contains(v.Unchecked, what) {
		v.Unchecked = append(v.Unchecked, what)
	}
}
