package state

import "testing"

func TestEveryHostThatLostTasksIsStillFenced(t *testing.T) {
	const hosts = 2*abandonedPage + 1
	w := &world{Machine: Founded(), t: t}
	for i := range hosts {
		w.noteAbandoned(&Host{Locator: locator(i), Incarnation: 1, count: 1})
	}
	fenced := make(map[FencedIncarnation]bool)
	for round := range 2 {
		for _, page := range w.Abandoned(round) {
			if len(page) > abandonedPage {
				t.Errorf("a page has %d", len(page))
			}
			for _, g := range page {
				fenced[g] = true
			}
		}
	}
	if len(fenced) != hosts {
		t.Errorf("two roll calls fence %d of %d", len(fenced), hosts)
	}
}
