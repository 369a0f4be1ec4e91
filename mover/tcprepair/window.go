package tcprepair

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// OpenWindow lets a connection send as much as its peer has ever allowed. It is for one whose peer has gone, and will never
// advertise a window again. Nothing else may use the socket meanwhile.
func OpenWindow(fd int) error {
	c := calls{fd: fd}
	options := &Options{ReuseAddress: c.get(unix.SOL_SOCKET, unix.SO_REUSEADDR) != 0}
	var w Window
	c.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	c.getBytes(unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, unsafe.Pointer(&w), uint32(unsafe.Sizeof(w)))
	w.Send = w.MaxSend
	c.setBytes(unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, unsafe.Pointer(&w), unsafe.Sizeof(w))
	c.leaveRepair(unix.TCP_REPAIR_OFF_NO_WP, options)
	return c.err
}
