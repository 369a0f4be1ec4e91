package supervisor

import (
	"bytes"
	"context"
	"io"
	"testing"

	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

func TestAPrefaceIsInFramesOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	const want = "{\"settings\": {}}\n"
	for _, v := range []version.Number{version.V7, version.V8} {
		var pipe bytes.Buffer
		if err := sendPreface(t.Context(), mover.Task{Version: uint8(v)}, &pipe, func(_ context.Context, to io.Writer) error {
			_, err := io.WriteString(to, want)
			return err
		}); err != nil {
			t.Fatal(err)
		}
		if isPlain := pipe.String() == want; isPlain != (v == version.V7) {
			t.Errorf("at version %v the pipe has %q", v, &pipe)
		}
		from, done := receivePreface(t.Context(), &pipe)
		if got, err := io.ReadAll(from); err != nil || string(got) != want {
			t.Errorf("at version %v the target read %q, and then %v", v, got, err)
		}
		done()
	}
}
