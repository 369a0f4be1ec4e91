package controller

import (
	"context"
	"crypto/rand"
	"strings"
	"testing"
)

// DateRequestID never gives a date twice, so that one which was not recorded shows as another request.
func (w *world) DateRequestID(_ context.Context, own string) (string, error) {
	return own + "@" + rand.Text(), nil
}

func TestATwinsRequestKeepsOneDate(t *testing.T) {
	atEveryWrite(t, func(w *world) {
		w.aborts = 1
		w.run(30, nil)
		twins := make(map[string]bool)
		for id := range w.requests {
			uid, _, dated := strings.Cut(id, "@")
			if !dated || twins[uid] {
				w.Errorf("the requests are %v", w.requests)
			}
			twins[uid] = true
		}
		if len(twins) < 2 {
			w.Errorf("the requests are only %v", w.requests)
		}
	})
}
