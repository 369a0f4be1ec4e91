package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/timens"
	"golang.org/x/sys/unix"
)

// CRIU restores a task's monotonic clocks as they were at the dump, which would stretch every lease that it holds by the
// freeze. Here they count the freeze, as they do SIGSTOP. The machines' own clocks need not agree for that.

// An instant is a reading of one supervisor's CLOCK_BOOTTIME.
type instant time.Duration

func now() instant { return instant(readClock(unix.CLOCK_BOOTTIME)) }

func after(d time.Duration) instant { return now() + instant(min(d, forever)) }

// forever is longer than any wait, and can still be added to.
const forever = 200 * 365 * 24 * time.Hour

func readClock(id int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(id, &t) // which fails only for a clock that does not exist
	return time.Duration(t.Nano())
}

// A sourceClock tells the time at the source, from readings that it has sent. The one that came soonest counts, so the
// clock is behind by that one's journey, and never ahead.
type sourceClock struct {
	behind instant
	heard  bool
}

func (c *sourceClock) hear(theirs, ours instant) {
	if !c.heard || ours-theirs < c.behind {
		c.behind, c.heard = ours-theirs, true
	}
}

// until returns the time that is left before an instant of the source's.
func (c sourceClock) until(i instant) time.Duration { return time.Duration(i + c.behind - now()) }

// clocks are a task's two, which have no fixed start.
type clocks struct{ Monotonic, Boottime time.Duration }

// clockOffsets returns how far a process's time namespace is ahead of the machine's first.
func clockOffsets(pid int) (c clocks, err error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/timens_offsets", pid))
	if err != nil {
		return c, err
	}
	var monotonic, boottime unix.Timespec
	_, err = fmt.Sscan(string(text), new(string), &monotonic.Sec, &monotonic.Nsec, new(string), &boottime.Sec, &boottime.Nsec)
	return clocks{time.Duration(monotonic.Nano()), time.Duration(boottime.Nano())}, err
}

// A clockReading is what a task's clocks showed at an instant.
type clockReading struct {
	clocks
	At instant
}

func readClocks(pid int) (*clockReading, error) {
	theirs, err := clockOffsets(pid)
	ours, ourErr := clockOffsets(os.Getpid())
	at, monotonic := now(), readClock(unix.CLOCK_MONOTONIC)
	return &clockReading{clocks{monotonic - ours.Monotonic + theirs.Monotonic, time.Duration(at) - ours.Boottime + theirs.Boottime}, at}, errors.Join(err, ourErr)
}

// asRestored returns the source's clock as a restored process has it. That is a little further behind, since CRIU takes
// time to set it. Timers and sleeps go by it, so none ends before the process's own clock says so.
func (r clockReading) asRestored(pid int) (sourceClock, error) {
	here, err := readClocks(pid)
	return sourceClock{behind: here.At - r.At - instant(here.Boottime-r.Boottime)}, err
}

func (r clockReading) entry(source sourceClock) *timens.TimensEntry {
	passed := max(0, -source.until(r.At))
	encode := func(d time.Duration) *timens.Timespec {
		return &timens.Timespec{TvSec: new(uint64(d / time.Second)), TvNsec: new(uint64(d % time.Second))}
	}
	return &timens.TimensEntry{Monotonic: encode(r.Monotonic + passed), Boottime: encode(r.Boottime + passed)}
}

// during gives a restore the clocks' values at the moment when it asks for them: their image becomes a named pipe.
func (r clockReading) during(restore func() error, images Images, source sourceClock) error {
	found, err := filepath.Glob(images.path("timens-*.img"))
	if err != nil || len(found) != 1 {
		return errors.Join(err, fmt.Errorf("the task has %d time namespaces, and only one can be carried", len(found)))
	}
	path := found[0]
	magic, err := readImage(path, new(timens.TimensEntry))
	if err := errors.Join(err, os.Remove(path), unix.Mkfifo(path, 0o600)); err != nil {
		return err
	}
	served := make(chan struct{})
	go func() {
		defer close(served)
		pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return
		}
		images.early.Wait()
		// CRIU fails if the image is not whole.
		image, _ := encodeImage(magic, r.entry(source))
		_, _ = pipe.Write(image)
		_ = pipe.Close()
	}()
	err = restore()
	if reader, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil { // in case CRIU never asked
		<-served
		_ = reader.Close()
	}
	return err
}

func (i instant) append(b []byte) []byte { return binary.BigEndian.AppendUint64(b, uint64(i)) }
