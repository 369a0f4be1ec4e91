package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/wire"
)

const maxStallUsage = "the longest `duration` for which a live move may freeze a task, or none (default: refuse a forecast of over 2s)"

func maxStallFlag(cmd *cobra.Command, limit *time.Duration, usage string) {
	cmd.Flags().Func("max-stall", usage, func(text string) (err error) {
		*limit, err = wire.ParseMaxStall(text)
		return err
	})
}

// stallText is empty for zero.
func stallText(d time.Duration) string {
	if d == 0 {
		return ""
	}
	return max(wire.RoundStall(d), 100*time.Microsecond).String()
}

type freezesRow struct {
	LongestUs int64   `json:"longest_us"`
	ID        addr.ID `json:"address"`
	Name      string  `json:"name,omitempty"`
	OverLimit int     `json:"over_limit"`
}

// newFreezesRow returns nil if nothing was frozen.
func newFreezesRow(f client.Freezes) *freezesRow {
	if f.ID == 0 {
		return nil
	}
	return &freezesRow{f.Longest.Microseconds(), f.ID, f.Name, f.OverLimit}
}

func (f *freezesRow) String() string {
	text := fmt.Sprintf("The longest freeze was %s, of %s.", stallText(time.Duration(f.LongestUs)*time.Microsecond), cmp.Or(f.Name, f.ID.String()))
	if f.OverLimit > 0 {
		text += fmt.Sprintf(" %s passed the limit.", count(f.OverLimit, "freeze"))
	}
	return text
}
