// Stalls draws drains of containers as an SVG, with a dot for each move. It reads reports of perch bench.
//
//	go run ./harness/plot/stalls "Release 0.6=old.json" "Today=new.json" >drain.svg
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"math"
	"os"
	"strings"
)

// The layout, in pixels.
const (
	width, height = 720, 360
	left, right   = 64, 704
	top, bottom   = 36, 316
	legendWidth   = 180
)

const secondsPerTick = 10

// palette is Okabe and Ito's, which colour-blind readers can tell apart.
var palette = []string{"#d55e00", "#0072b2", "#009e73", "#cc79a7"}

// A drain is the part of one report that is drawn.
type drain struct {
	label      string
	Containers struct {
		Moves []struct {
			EndS    float64 `json:"end_s"`
			StallMS float64 `json:"stall_ms"`
		} `json:"moves"`
	} `json:"containers"`
}

func main() {
	drains, err := readDrains(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, "stalls:", err)
		os.Exit(1)
	}
	draw(drains)
}

func readDrains(args []string) ([]drain, error) {
	if len(args) == 0 {
		return nil, errors.New("give each report as LABEL=FILE")
	}
	var drains []drain
	for _, arg := range args {
		label, path, found := strings.Cut(arg, "=")
		if !found {
			return nil, fmt.Errorf("%q is not LABEL=FILE", arg)
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		d := drain{label: label}
		if err := json.Unmarshal(text, &d); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if len(d.Containers.Moves) == 0 {
			return nil, fmt.Errorf("%s has no moves of containers; for other scenarios, use perch bench --plot", path)
		}
		drains = append(drains, d)
	}
	return drains, nil
}

// A scale maps times and stalls to pixels. Stalls have a log scale, between whole powers of ten of a millisecond.
type scale struct{ seconds, lowest, highest float64 }

func newScale(drains []drain) scale {
	s := scale{seconds: secondsPerTick, lowest: 1, highest: 2}
	for _, d := range drains {
		for _, m := range d.Containers.Moves {
			s.seconds = max(s.seconds, math.Ceil(m.EndS/secondsPerTick)*secondsPerTick)
			s.lowest = min(s.lowest, math.Floor(powerOf(m.StallMS)))
			s.highest = max(s.highest, math.Ceil(powerOf(m.StallMS)))
		}
	}
	return s
}

// powerOf counts a stall of under a millisecond as one.
func powerOf(ms float64) float64 { return math.Log10(max(ms, 1)) }

func (s scale) x(seconds float64) float64 { return left + (right-left)*seconds/s.seconds }

func (s scale) y(power float64) float64 {
	return bottom - (bottom-top)*(power-s.lowest)/(s.highest-s.lowest)
}

func line(format string, args ...any) { fmt.Printf(format+"\n", args...) }

func draw(drains []drain) {
	s := newScale(drains)
	line(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`, width, height)
	line(`<title>The longest stall of each move</title><rect width="%d" height="%d" fill="#fff"/>`, width, height)
	for power := s.lowest; power <= s.highest; power++ {
		line(`<path d="M%d %.0fH%d" stroke="#ddd"/>`, left, s.y(power), right)
		line(`<text x="%d" y="%.0f" text-anchor="end">%.0f ms</text>`, left-4, s.y(power)+4, math.Pow(10, power))
	}
	for at := 0.0; at <= s.seconds; at += secondsPerTick {
		line(`<text x="%.0f" y="%d" text-anchor="middle">%.0f</text>`, s.x(at), bottom+16, at)
	}
	line(`<text x="%d" y="%d" text-anchor="middle">when the move ended, in seconds</text>`, (left+right)/2, bottom+36)
	for i, d := range drains {
		colour := palette[i%len(palette)]
		line(`<text x="%d" y="20" fill="%s">● %s</text>`, left+i*legendWidth, colour, html.EscapeString(d.label))
		var dots strings.Builder
		for _, m := range d.Containers.Moves {
			fmt.Fprintf(&dots, "M%.0f %.0fh0", s.x(m.EndS), s.y(powerOf(m.StallMS)))
		}
		line(`<path d="%s" stroke="%s" stroke-width="6" stroke-linecap="round"/>`, dots.String(), colour)
	}
	line(`</svg>`)
}
