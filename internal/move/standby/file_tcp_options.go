//go:build amd64

package standby

import (
	"bytes"
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socketOption is one that setsockopt takes as getsockopt gives it.
type socketOption struct {
	level, number int
	name          string
}

// socketOptions are carried for every TCP socket. Their places are in the stream. The witness finds any other.
var socketOptions = []socketOption{
	{unix.SOL_IPV6, unix.IPV6_V6ONLY, "IPV6_V6ONLY"},
	{unix.SOL_SOCKET, unix.SO_REUSEADDR, "SO_REUSEADDR"},
	{unix.SOL_SOCKET, unix.SO_REUSEPORT, "SO_REUSEPORT"},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE, "SO_KEEPALIVE"},
	{unix.SOL_SOCKET, unix.SO_LINGER, "SO_LINGER"},
	{unix.SOL_SOCKET, unix.SO_RCVTIMEO, "SO_RCVTIMEO"},
	{unix.SOL_SOCKET, unix.SO_SNDTIMEO, "SO_SNDTIMEO"},
	{unix.SOL_SOCKET, unix.SO_RCVLOWAT, "SO_RCVLOWAT"},
	{unix.SOL_SOCKET, unix.SO_OOBINLINE, "SO_OOBINLINE"},
	{unix.SOL_SOCKET, unix.SO_MARK, "SO_MARK"},
	{unix.SOL_IP, unix.IP_TOS, "IP_TOS"},
	{unix.SOL_IP, unix.IP_FREEBIND, "IP_FREEBIND"},
	{unix.SOL_IPV6, unix.IPV6_TCLASS, "IPV6_TCLASS"},
	{unix.SOL_SOCKET, unix.SO_PRIORITY, "SO_PRIORITY"}, // It follows IP_TOS, which changes it.
	{unix.SOL_TCP, unix.TCP_NODELAY, "TCP_NODELAY"},
	{unix.SOL_TCP, unix.TCP_CORK, "TCP_CORK"},
	{unix.SOL_TCP, unix.TCP_KEEPIDLE, "TCP_KEEPIDLE"},
	{unix.SOL_TCP, unix.TCP_KEEPINTVL, "TCP_KEEPINTVL"},
	{unix.SOL_TCP, unix.TCP_KEEPCNT, "TCP_KEEPCNT"},
	{unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, "TCP_DEFER_ACCEPT"},
	{unix.SOL_TCP, unix.TCP_USER_TIMEOUT, "TCP_USER_TIMEOUT"},
	{unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, "TCP_NOTSENT_LOWAT"},
	{unix.SOL_TCP, unix.TCP_CONGESTION, "TCP_CONGESTION"},
}

// An optionValue is empty if the socket's family lacks the option.
type optionValue []byte

func (o socketOption) get(fd, family int) (optionValue, error) {
	const largest = 16
	if o.level == unix.SOL_IPV6 && family != unix.AF_INET6 {
		return nil, nil
	}
	value, size := make(optionValue, largest), uint32(largest)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), uintptr(o.level), uintptr(o.number), uintptr(unsafe.Pointer(&value[0])), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("getsockopt "+o.name, errno)
	}
	return value[:size], nil
}

// set leaves an option that already has the value, so that a default stays one. It reads any other back.
func (o socketOption) set(fd, family int, wanted optionValue) error {
	value, err := o.get(fd, family)
	if err != nil || bytes.Equal(value, wanted) {
		return err
	}
	if err := unix.SetsockoptString(fd, o.level, o.number, string(wanted)); err != nil {
		return refuse("the standby's socket does not take %s: %v", o.name, err)
	}
	value, err = o.get(fd, family)
	if err == nil && !bytes.Equal(value, wanted) {
		return refuse("the standby's socket has another %s", o.name)
	}
	return err
}

func readOptions(fd, family int) (values []optionValue, err error) {
	values = make([]optionValue, len(socketOptions))
	for i, o := range socketOptions {
		if values[i], err = o.get(fd, family); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// setOptions passes over IPV6_V6ONLY for a connection, whose bind has decided it.
func setOptions(fd, family int, values []optionValue, connected bool) error {
	if len(values) != len(socketOptions) {
		return errors.New("the stream has another list of sockets' options")
	}
	for i, o := range socketOptions {
		if connected && o.level == unix.SOL_IPV6 && o.number == unix.IPV6_V6ONLY {
			continue
		}
		if err := o.set(fd, family, values[i]); err != nil {
			return err
		}
	}
	return nil
}
