package tcprepair

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/tcp.h.
const (
	noQueue, receiveQueue, sendQueue = 0, 1, 2

	optionMSS                                       = 2
	optionWindowScale, optionSACK, optionTimestamps = 3, 4, 8
	hasTimestamps, hasSACK, hasWindowScale          = 1, 2, 4
	hasMicroseconds                                 = 64
)

var keepAliveOptions = [3]int{unix.TCP_KEEPIDLE, unix.TCP_KEEPINTVL, unix.TCP_KEEPCNT}

// calls makes system calls on a socket until one fails.
type calls struct {
	fd  int
	err error
}

func (c *calls) do(name string, f func() error) {
	if c.err == nil {
		c.err = os.NewSyscallError(name, f())
	}
}

// The calls for options never block, so they spare the scheduler.

func (c *calls) setBytes(level, option int, value unsafe.Pointer, size uintptr) {
	if c.err == nil {
		if _, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(c.fd), uintptr(level), uintptr(option), uintptr(value), size, 0); errno != 0 {
			c.err = fmt.Errorf("set option %d at level %d: %w", option, level, errno)
		}
	}
}

func (c *calls) getBytes(level, option int, value unsafe.Pointer, size uint32) {
	if c.err == nil {
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(c.fd), uintptr(level), uintptr(option), uintptr(value), uintptr(unsafe.Pointer(&size)), 0)
		if errno != 0 {
			c.err = fmt.Errorf("get option %d at level %d: %w", option, level, errno)
		}
	}
}

func (c *calls) set(level, option, value int) {
	v := int32(value)
	c.setBytes(level, option, unsafe.Pointer(&v), 4)
}

func (c *calls) get(level, option int) int {
	var v int32
	c.getBytes(level, option, unsafe.Pointer(&v), 4)
	return int(v)
}

func (c *calls) length(request uint) (n uint32) {
	c.do("ioctl", func() (err error) {
		n, err = unix.IoctlGetUint32(c.fd, request)
		return err
	})
	return n
}

func (c *calls) choose(queue int) { c.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, queue) }

func (c *calls) write(data []byte) { c.writeWith(data, 0) }

func (c *calls) writeWith(data []byte, flags int) {
	for len(data) > 0 && c.err == nil {
		c.do("write", func() error {
			n, err := unix.SendmsgN(c.fd, data[:min(len(data), 64<<10)], nil, nil, flags|unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT)
			data = data[max(n, 0):]
			return err
		})
	}
}

func number(b bool) int {
	if b {
		return 1
	}
	return 0
}
