// Package plot owns the picture of a run: an SVG of each stream group's delay over time, with the events marked.
package plot

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"perch.example/perch/harness/judge"
)

// The layout, in pixels. The events take a row each between the title and the chart.
const (
	width       = 960
	left        = 70
	right       = 800
	titleHeight = 40
	rowHeight   = 16
	chartHeight = 300
	footer      = 44
	legendRunes = 18
)

// palette is Okabe and Ito's, which colour-blind readers can tell apart.
var palette = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000", "#999"}

// chart maps times and delays to pixels. Delay has a log scale, in whole powers of ten of a nanosecond.
type chart struct {
	bytes.Buffer
	duration        time.Duration
	top, bottom     int
	lowest, highest int
}

// Write draws t as a self-contained SVG.
func Write(w io.Writer, t judge.Timeline) error {
	c := newChart(t)
	height := max(c.bottom, c.top+len(t.Series)*rowHeight) + footer
	c.printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`, width, height)
	c.printf(`<title>%s</title><rect width="%d" height="%d" fill="#fff"/>`, escape(t.Title), width, height)
	c.printf(`<text x="%d" y="24" font-size="15">%s: the longest delay in each stream group</text>`, left, escape(t.Title))
	for row, m := range t.Marks {
		c.mark(row, m)
	}
	c.axes()
	for i, s := range t.Series {
		c.series(i, s)
	}
	c.printf(`</svg>`)
	_, err := w.Write(c.Bytes())
	return err
}

func newChart(t judge.Timeline) *chart {
	least, most := time.Millisecond, 10*time.Millisecond
	for _, s := range t.Series {
		for _, d := range s.Longest {
			if d >= 0 {
				least, most = min(least, max(d, 10*time.Microsecond)), max(most, d)
			}
		}
	}
	top := titleHeight + len(t.Marks)*rowHeight + 4
	return &chart{
		duration: max(t.Duration, time.Millisecond),
		top:      top,
		bottom:   top + chartHeight,
		lowest:   int(math.Log10(float64(least + 1))),
		highest:  int(math.Log10(float64(most-1))) + 1,
	}
}

func (c *chart) printf(format string, args ...any) { fmt.Fprintf(&c.Buffer, format+"\n", args...) }

func (c *chart) x(at time.Duration) int {
	return left + int(math.Round((right-left)*float64(at)/float64(c.duration)))
}

func (c *chart) y(delay time.Duration) int {
	share := max(math.Log10(float64(delay))-float64(c.lowest), 0) / float64(c.highest-c.lowest)
	return c.bottom - int(math.Round(share*chartHeight))
}

func (c *chart) mark(row int, m judge.Mark) {
	x, y := c.x(m.At), titleHeight+row*rowHeight
	c.printf(`<rect x="%d" y="%d" width="%d" height="%d" fill="#ddd"/>`, x, y, c.x(m.Until)-x, rowHeight-2)
	c.printf(`<path d="M%d %dV%d" stroke="#777" stroke-dasharray="3"/>`, x, y, c.bottom)
	c.printf(`<text x="%d" y="%d">%s</text>`, x+4, y+rowHeight-5, escape(m.Label))
}

func (c *chart) axes() {
	for power := c.lowest; power <= c.highest; power++ {
		delay := time.Duration(math.Pow10(power))
		y := c.y(delay)
		c.printf(`<path d="M%d %dH%d" stroke="#ddd"/><text x="%d" y="%d" text-anchor="end">%v</text>`,
			left, y, right, left-6, y+4, delay)
	}
	for at, step := time.Duration(0), tick(c.duration); at <= c.duration; at += step {
		c.printf(`<path d="M%d %dv4" stroke="#000"/><text x="%[1]d" y="%[3]d" text-anchor="middle">%g</text>`,
			c.x(at), c.bottom, c.bottom+17, at.Seconds())
	}
	c.printf(`<text x="%d" y="%d" text-anchor="middle">when the message was due, in seconds</text>`, (left+right)/2, c.bottom+35)
}

// tick returns the round step that divides a duration into ten parts at most.
func tick(duration time.Duration) time.Duration {
	for unit := time.Millisecond; ; unit *= 10 {
		for _, step := range []time.Duration{unit, 2 * unit, 5 * unit} {
			if duration <= 10*step {
				return step
			}
		}
	}
}

// series draws a line that breaks wherever the group was silent. Relative steps keep the file small.
func (c *chart) series(index int, s judge.Series) {
	var path strings.Builder
	var lastX, lastY int
	for i, d := range s.Longest {
		if d < 0 {
			continue
		}
		x, y := c.x(c.duration*time.Duration(2*i+1)/time.Duration(2*len(s.Longest))), c.y(d)
		if i == 0 || s.Longest[i-1] < 0 {
			fmt.Fprintf(&path, "M%d %dl0 0", x, y) // a lone step shows as a dot
		} else {
			fmt.Fprintf(&path, " %d %d", x-lastX, y-lastY)
		}
		lastX, lastY = x, y
	}
	legend := c.top + index*rowHeight + 8
	c.printf(`<path d="%sM%d %dh16" fill="none" stroke="%s" stroke-width="1.5" stroke-linecap="round" stroke-linejoin="round"/>`,
		path.String(), right+12, legend, palette[index%len(palette)])
	name := []rune(s.Name)
	if len(name) > legendRunes {
		name = append(name[:legendRunes-1], '…')
	}
	c.printf(`<text x="%d" y="%d">%s</text>`, right+34, legend+4, escape(string(name)))
}

// escape makes a user's text safe in XML, replacing the characters that XML cannot hold.
func escape(text string) string {
	var b strings.Builder
	_ = xml.EscapeText(&b, []byte(text)) // a Builder cannot fail
	return b.String()
}
