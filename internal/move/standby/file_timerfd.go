//go:build amd64

package standby

import "golang.org/x/sys/unix"

type timerRecord struct {
	Clock uint64 `kernel:"private_data>timerfd_ctx:clockid"`
	Flags uint64 `kernel:"private_data>timerfd_ctx:settime_flags"`
}

// A timerFile is a timerfd.
type timerFile struct {
	Clock    int32
	Schedule schedule
	// Ticks wait to be read, besides any that the schedule brings.
	Ticks uint64
	// HearsClockSet is TFD_TIMER_CANCEL_ON_SET.
	HearsClockSet bool
}

func claimsTimer(r *fileRecord) bool {
	clock := r.Timer.Clock
	return r.isAnonymous("[timerfd]") && (clock == unix.CLOCK_MONOTONIC || clock == unix.CLOCK_BOOTTIME || clock == unix.CLOCK_REALTIME)
}

func (f *timerFile) read(s *Source, r *fileRecord) error {
	found, ticks, err := s.fileAt(r).Timer()
	if err != nil {
		return err
	}
	f.Clock, f.Ticks, f.HearsClockSet = int32(r.Timer.Clock), ticks, r.Timer.Flags&unix.TFD_TIMER_CANCEL_ON_SET != 0
	if ticks != 0 && found.IsSet || f.HearsClockSet && ticks != 0 {
		return refuse("descriptor %d is a timer with a tick that its clock has not brought", r.FD)
	}
	f.Schedule, err = s.scheduleOf(found)
	return err
}

func (f *timerFile) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_TIMERFD_CREATE, uint64(f.Clock), 0)
}

// fill leaves the calls to the standby, since a deadline is read by its caller's clock.
func (f *timerFile) fill(t *Standby, d *descriptor) error {
	const setTicks = 0x40085400
	flags, setting, err := f.Schedule.setting(t, f.Clock)
	if err != nil {
		return err
	}
	t.stub.add(unix.SYS_TIMERFD_SETTIME, uint64(d.FD), flags|number(f.HearsClockSet)*unix.TFD_TIMER_CANCEL_ON_SET, setting)
	if f.Ticks != 0 {
		t.stub.add(unix.SYS_IOCTL, uint64(d.FD), setTicks, t.stub.placeWords(f.Ticks))
	}
	return nil
}
