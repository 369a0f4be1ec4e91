package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

const bandwidthUsage = "the most that the hosts together copy, such as 2Gbit or 500Mbit"

// bitRate is a flag in bits a second.
type bitRate uint64

func (*bitRate) Type() string { return "rate" }

func (r *bitRate) String() string { return fmt.Sprint(uint64(*r)) }

func (r *bitRate) Set(text string) error {
	number, isBits := strings.CutSuffix(strings.TrimSuffix(strings.ToLower(text), "/s"), "bit")
	bits, err := humanize.ParseBytes(number)
	// The parser drops commas, so a decimal one would multiply the rate.
	if err != nil || strings.Contains(text, ",") || !isBits && text != "0" {
		return errors.New("want bits a second, such as 1.5Gbit or 500Mbit")
	}
	*r = bitRate(bits)
	return nil
}

type progressRow struct {
	BytesCopied uint64    `json:"bytes_copied"`
	BytesLeft   uint64    `json:"bytes_left"`
	TimeLeftMs  int64     `json:"time_left_ms,omitempty"`
	Copies      []copyRow `json:"copies,omitempty"`
}

type copyRow struct {
	ID          addr.ID       `json:"address"`
	Name        string        `json:"name,omitempty"`
	MoveID      addr.Revision `json:"move_id"`
	From        string        `json:"from"`
	BytesCopied uint64        `json:"bytes_copied"`
	BytesLeft   uint64        `json:"bytes_left"`
	Rounds      int           `json:"rounds"`
}

// newProgressRow returns nil if there is nothing to tell.
func newProgressRow(p client.DrainProgress) *progressRow {
	if p.BytesCopied == 0 && p.BytesLeft == 0 {
		return nil
	}
	row := &progressRow{BytesCopied: p.BytesCopied, BytesLeft: p.BytesLeft, TimeLeftMs: p.TimeLeft.Milliseconds()}
	for _, c := range p.Copies {
		row.Copies = append(row.Copies, copyRow(c))
	}
	return row
}

func copiedAndLeft(copied, left uint64) string {
	return humanize.IBytes(copied) + " copied, " + humanize.IBytes(left) + " left"
}

func (p *progressRow) summary() string {
	text := copiedAndLeft(p.BytesCopied, p.BytesLeft)
	if p.TimeLeftMs > 0 {
		text += fmt.Sprint(", about ", time.Duration(p.TimeLeftMs)*time.Millisecond)
	}
	return text
}

// lines has the summary, and one more for each task.
func (p *progressRow) lines() []string {
	if p == nil {
		return nil
	}
	lines := []string{p.summary() + "."}
	for _, c := range p.Copies {
		line := fmt.Sprintf("  %s on %s: %s", cmp.Or(c.Name, c.ID.String()), c.From, copiedAndLeft(c.BytesCopied, c.BytesLeft))
		if c.Rounds > 0 {
			line += fmt.Sprint(" in round ", c.Rounds)
		}
		lines = append(lines, plain(line))
	}
	return lines
}
