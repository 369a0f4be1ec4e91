package criu

import (
	"strings"
	"testing"
	"time"

	"perch.example/perch/mover"
)

func TestAForecastNamesWhatWouldTakeLongest(t *testing.T) {
	for name, c := range map[string]struct{ code, cause string }{
		"a small task":               {"pass", "any task"},
		"a heap":                     {"b = bytearray(b'x') * (128 << 20)", "any task"},
		"threads":                    {"import threading, time; [threading.Thread(target=time.sleep, args=[99], daemon=True).start() for _ in range(500)]", "501 threads"},
		"a deleted file":             {"f = os.open('f', os.O_RDWR | os.O_CREAT); os.write(f, os.urandom(128 << 20)); os.unlink('f')", "128 MiB of shared memory and deleted files"},
		"a writer to its own memory": {"b = bytearray(b'x') * (128 << 20); f = open('/proc/self/mem', 'r+b')", "writes to memory through /proc"},
	} {
		t.Run(name, func(t *testing.T) {
			trees := listed([]Tree{python(t, c.code)})
			stall := must(forecastStall(mover.CRIU, trees, must(new(Pipeline).addSize(new(mover.Report), trees))))
			if !strings.Contains(stall.Cause, c.cause) || stall.Time > time.Second {
				t.Errorf("got %+v, want under a second, for %q", stall, c.cause)
			}
		})
	}
}
