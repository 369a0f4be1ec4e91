package cli

import (
	"cmp"
	"time"

	"github.com/dustin/go-humanize"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

type forecastRow struct {
	ID         addr.ID           `json:"address"`
	Name       string            `json:"name,omitempty"`
	From       string            `json:"from"`
	To         string            `json:"to,omitempty"`
	Method     client.MoveMethod `json:"method"`
	Memory     uint64            `json:"memory_bytes"`
	Disk       uint64            `json:"disk_bytes"`
	Obstacle   string            `json:"obstacle,omitempty"`
	Remedy     string            `json:"remedy,omitempty"`
	Engine     client.Engine     `json:"engine,omitempty"`
	NotStandby string            `json:"not_standby,omitempty"`
	StallUs    int64             `json:"stall_us,omitempty"`
	StallCause string            `json:"stall_cause,omitempty"`
}

func (r forecastRow) cells() []any {
	size := func(bytes uint64) string {
		if bytes == 0 {
			return ""
		}
		return humanize.IBytes(bytes)
	}
	return []any{r.ID, r.Name, r.From, r.To, r.Method, size(r.Memory), size(r.Disk), r.Engine, stallText(r.stall())}
}

func (r forecastRow) stall() time.Duration { return time.Duration(r.StallUs) * time.Microsecond }

// explainedStall is the least forecast whose cause is printed. JSON has every cause.
const explainedStall = 100 * time.Millisecond

// showForecast prints a dry run, and fails if the drain could not finish.
func (a *app) showForecast(f client.DrainForecast) error {
	rows := make([]forecastRow, len(f.Tasks))
	for i, t := range f.Tasks {
		rows[i] = forecastRow{
			t.ID, t.Name, t.From, t.To, t.Method, t.Memory, t.Disk, t.Obstacle, t.Remedy, t.Engine, t.NotStandby, t.Stall.Microseconds(), t.StallCause,
		}
	}
	var err error
	if a.json {
		err = a.printJSON(struct {
			CanFinish bool          `json:"can_finish"`
			Tasks     []forecastRow `json:"tasks"`
			Obstacles []string      `json:"obstacles,omitempty"`
		}{f.CanFinish, rows, f.Obstacles})
	} else {
		err = a.sayForecast(f, rows)
	}
	if err == nil && !f.CanFinish {
		return exitStatus(exitFailed)
	}
	return err
}

func (a *app) sayForecast(f client.DrainForecast, rows []forecastRow) error {
	errs := []error{printSlice(a, []string{"ADDRESS", "NAME", "FROM", "TO", "MOVE", "MEMORY", "DISK", "ENGINE", "STALL"}, rows...), a.say("")}
	methods := make(map[client.MoveMethod]int)
	for _, r := range rows {
		if methods[r.Method]++; r.Obstacle != "" {
			errs = append(errs, a.say("%s: %s.", cmp.Or(r.Name, r.ID.String()), r.Obstacle))
		}
		if r.NotStandby != "" {
			errs = append(errs, a.say("%s would move by CRIU: %s.", cmp.Or(r.Name, r.ID.String()), r.NotStandby))
		}
		if r.Method == client.MovesLive && r.stall() >= explainedStall {
			errs = append(errs, a.say("%s would stall for about %s: %s.", cmp.Or(r.Name, r.ID.String()), stallText(r.stall()), r.StallCause))
		}
		if r.Remedy != "" {
			errs = append(errs, a.say("  Remedy: %s.", r.Remedy))
		}
	}
	for _, obstacle := range f.Obstacles {
		errs = append(errs, a.say("The whole drain: %s.", obstacle))
	}
	verdict := "could finish"
	if !f.CanFinish {
		verdict = "could not finish"
	}
	return cmp.Or(append(errs, a.say("The drain %s: %d live, %d cold, %d blocked. Nothing was changed.",
		verdict, methods[client.MovesLive], methods[client.MovesCold], methods[client.MoveBlocked]))...)
}
