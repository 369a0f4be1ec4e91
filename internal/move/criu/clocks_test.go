package criu

import (
	"encoding/binary"
	"os"
	"testing"
	"time"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/timens"
	"golang.org/x/sys/unix"

	"google.golang.org/protobuf/encoding/prototext"
	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/trace"
)

func TestTheSourcesClockGoesByItsQuickestReading(t *testing.T) {
	var c sourceClock
	for _, journey := range []instant{40, 3, 900} {
		c.hear(5000, 1000+journey)
	}
	if c.behind != -4000+3 {
		t.Errorf("it is %d behind", c.behind)
	}
}

func TestARestoresClocksCountTheFreeze(t *testing.T) {
	images, dumped := newImages(t), clockReading{clocks{time.Minute, 2 * time.Minute}, now()}
	path := images.path("timens-0.img")
	must(0, os.WriteFile(path, must(encodeImage(make([]byte, magicSize), dumped.entry(sourceClock{}))), 0o600))
	var got timens.TimensEntry
	must(0, dumped.during(func() error {
		_, err := readImage(path, &got)
		return err
	}, images, sourceClock{behind: instant(-24 * time.Hour)}))
	monotonic, boottime := got.Monotonic.GetTvSec(), got.Boottime.GetTvSec()
	if monotonic/3600 != 24 || boottime != monotonic+60 {
		t.Errorf("after a day the clocks show %d s and %d s", monotonic, boottime)
	}
}

func TestATimerCountsTheTicksOfTheFreeze(t *testing.T) {
	for _, c := range []struct {
		timer
		left, next time.Duration
		ticks      uint64
	}{
		{timer: timer{Ticks: 2, Period: 10}, left: -99, ticks: 2},
		{timer: timer{Next: 1, Ticks: 2, Period: 10}, left: 4, ticks: 2, next: 4},
		{timer: timer{Next: 1}, left: -4, ticks: 1},
		{timer: timer{Next: 1, Period: 10}, left: 0, ticks: 1, next: 10},
		{timer: timer{Next: 1, Ticks: 2, Period: 10}, left: -24, ticks: 5, next: 6},
	} {
		if ticks, next := c.advance(c.left); ticks != c.ticks || next != c.next {
			t.Errorf("%+v gave %d ticks, and the next in %d", c, ticks, next)
		}
	}
}

func TestAPeriodicTimerIsSetAgainADayLater(t *testing.T) {
	fd := must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK))
	defer func() { _ = unix.Close(fd) }()
	hourly := unix.ItimerSpec{Interval: unix.Timespec{Sec: 3600}, Value: unix.NsecToTimespec(int64(readClock(unix.CLOCK_MONOTONIC)))}
	must(0, unix.TimerfdSettime(fd, unix.TFD_TIMER_ABSTIME, &hourly, nil))
	await(fd, unix.POLLIN)
	var carried timer
	must(0, carried.read(fd, hidden.File{}))
	must(0, carried.set(fd, sourceClock{behind: instant(-24*time.Hour - 30*time.Minute)}))
	var ticks [8]byte
	must(unix.Read(fd, ticks[:]))
	must(0, unix.TimerfdGettime(fd, &hourly))
	if got := binary.NativeEndian.Uint64(ticks[:]); got != 25 || hourly.Value.Nano() == 0 {
		t.Errorf("it has %d ticks, and is set to %+v", got, hourly)
	}
}

func TestAnAlarmCountsTheFreeze(t *testing.T) {
	const alarm = "{isec: 0 iusec: 0 vsec: 10 vusec: 0}"
	notDue := [2]uint64{} // The process sets that one itself.
	if !trace.Supported {
		notDue = [2]uint64{8, 500_000}
	}
	for passed, want := range map[time.Duration][2]uint64{1500 * time.Millisecond: notDue, time.Minute: {0, 1}} {
		var entry core.CoreEntry
		must(0, prototext.Unmarshal([]byte(`mtype: X86_64 tc {task_state: 1 exit_code: 0 personality: 0 flags: 0 blk_sigset: 0 comm: "c"
			timers {real `+alarm+` virt `+alarm+` prof `+alarm+`}}`), &entry))
		images := newImages(t)
		must(0, os.WriteFile(images.core(7), must(encodeImage(make([]byte, magicSize), &entry)), 0o600))
		late := must(shortenAlarms(images, 7, clockReading{}, passed))
		must(readImage(images.core(7), &entry))
		if timers := entry.Tc.Timers; [2]uint64{*timers.Real.Vsec, *timers.Real.Vusec} != want || *timers.Prof.Vsec != 10 {
			t.Errorf("after %v the timers are %v", passed, timers)
		}
		if isStopped := want == [2]uint64{}; isStopped != (late != nil) || isStopped && *late[0].real != (stoppedTimer{left: 10 * time.Second}) {
			t.Errorf("after %v the process is to set %+v", passed, late)
		}
	}
}
