package plot

import (
	"bytes"
	"encoding/xml"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/harness/judge"
)

type picture struct {
	Texts []string `xml:"text"`
	Paths []struct {
		D    string `xml:"d,attr"`
		Fill string `xml:"fill,attr"`
	} `xml:"path"`
}

func draw(t *testing.T, timeline judge.Timeline) (p picture, size int) {
	t.Helper()
	var b bytes.Buffer
	if err := Write(&b, timeline); err != nil {
		t.Fatal(err)
	}
	if err := xml.Unmarshal(b.Bytes(), &p); err != nil {
		t.Fatalf("%v in\n%s", err, &b)
	}
	return p, b.Len()
}

func TestDelayIsOnALogScaleAndSilenceBreaksTheLine(t *testing.T) {
	const ms = time.Millisecond
	p, _ := draw(t, judge.Timeline{
		Duration: 5 * time.Second,
		Series:   []judge.Series{{Name: "g", Longest: []time.Duration{ms, 10 * ms, 100 * ms, -1, ms}}},
	})
	if line := p.Paths[len(p.Paths)-1].D; !strings.HasPrefix(line, "M143 344l0 0 146 -150 146 -150M727 344l0 0M") {
		t.Errorf("the line is %q", line)
	}
	if !slices.Contains(p.Texts, "100ms") || slices.Contains(p.Texts, "1s") {
		t.Errorf("the labels are %q", p.Texts)
	}
}

func TestUsersTextStaysText(t *testing.T) {
	const name = `<b a="%d">&'`
	p, _ := draw(t, judge.Timeline{
		Title:  name + "\x00\xff",
		Series: []judge.Series{{Name: name, Longest: []time.Duration{0}}},
		Marks:  []judge.Mark{{Label: name}},
	})
	if n := strings.Count(strings.Join(p.Texts, "\n"), name); n != 3 {
		t.Errorf("the texts are %q", p.Texts)
	}
}

func TestSevenGroupsFitInTwelveKiB(t *testing.T) {
	timeline := judge.Timeline{Duration: 20 * time.Second}
	for group := range 7 {
		s := judge.Series{Name: "group"}
		for step := range 200 {
			s.Longest = append(s.Longest, time.Duration(1+(step+group)*7919%13)*time.Millisecond)
		}
		timeline.Series = append(timeline.Series, s)
	}
	if _, size := draw(t, timeline); size > 12<<10 {
		t.Errorf("%d bytes", size)
	}
}
