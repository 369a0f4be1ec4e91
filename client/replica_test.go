package client

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
)

func (f *fakeStore) ofItsRelease(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !f.earlier.Load() || r.URL.Path == perchv1.StoreServiceGetLeaderProcedure:
		case r.Header.Get(rpc.WireHeader) != "":
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeFailedPrecondition, errors.New("wire format mismatch")))
			return
		case !strings.Contains(r.Header.Get("Content-Type"), "json"):
			f.tb.Errorf("%s came in a form in which unknown fields are skipped", r.URL.Path)
		}
		handler.ServeHTTP(w, r)
	})
}

func TestAnEarlierReleaseIsCalledSoThatItCanSkipNothing(t *testing.T) {
	f := newFakeStore(t)
	c := f.acquainted(patient)
	for i, earlier := range []bool{false, true, false} {
		f.earlier.Store(earlier)
		if must(c.Move(t.Context(), MoveRequest{ID: 1})); len(f.attempts()) != i+1 {
			t.Fatalf("after %d moves, the store has been sent %q", i+1, f.attempts())
		}
	}
}
