package criu

import (
	"strings"
	"testing"
	"time"

	"perch.example/perch/internal/wire"
	"perch.example/perch/mover"
)

func TestAForecastNamesWhatWouldTakeLongest(t *testing.T) {
	for name, c := range map[string]struct{ code, cause string }{
		"a small task":               {"pass", "any task"},
		"a heap":                     {"b = bytearray(b'x') * (128 << 20)", "any task"},
		"threads":                    {"import threading, time; [threading.Thread(target=time.sleep, args=[99], daemon=True).start() for _ in range(500)]", "501 threads"},
		"zombies":                    {"[os.waitid(os.P_PID, os.fork() or os._exit(0), os.WEXITED | os.WNOWAIT) for _ in range(200)]", "200 zombies"},
		"watches":                    {"import ctypes; c = ctypes.CDLL(None); w = c.inotify_init(); [(os.mknod(str(n)), c.inotify_add_watch(w, b'%d' % n, 4)) for n in range(2500)]", "watches 2500 files"},
		"a deleted file":             {"f = os.open('f', os.O_RDWR | os.O_CREAT); os.write(f, os.urandom(128 << 20)); os.unlink('f')", "128 MiB of shared memory and deleted files"},
		"a writer to its own memory": {"b = bytearray(b'x') * (128 << 20); f = open('/proc/self/mem', 'r+b')", "writes to memory through /proc"},
	} {
		t.Run(name, func(t *testing.T) {
			trees := listed([]Tree{python(t, c.code)})
			stall := must(forecastStall(mover.CRIU, trees, must(new(Pipeline).addSize(new(mover.Report), trees)), 0))
			if !strings.Contains(stall.Cause, c.cause) || stall.Time > time.Second {
				t.Errorf("got %+v, want under a second, for %q", stall, c.cause)
			}
		})
	}
}

func TestSmallProcessesAreCheaperThanAnInterpretersWorkers(t *testing.T) {
	small, workers := bulk{processes: 150, threads: 150, mappings: 150 * 30}, bulk{processes: 150, threads: 150, mappings: 150 * pricedMappings}
	if got := small.stall(mover.CRIU); got.Time > wire.DefaultMaxStall {
		t.Errorf("small processes would be refused: %+v", got)
	}
	if got := workers.stall(mover.CRIU); got.Time < wire.DefaultMaxStall {
		t.Errorf("workers would be frozen for longer than the default allows: %+v", got)
	}
}
