package netguest

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// tun is one descriptor of a TUN device.
type tun struct {
	fd       int
	joinsUDP bool // the kernel is 6.2 or later
}

// newTUN turns the offloads on, and blocking off.
func newTUN(fd int) (tun, error) {
	const tcp, udp = unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_TSO6, unix.TUN_F_USO4 | unix.TUN_F_USO6
	t := tun{fd, unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, tcp|udp) == nil}
	err := unix.SetNonblock(fd, true)
	if err == nil && !t.joinsUDP {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, tcp)
	}
	return t, err
}

// transfer reads or writes one frame. That never blocks, so Go's scheduler need not be told.
func (t *tun) transfer(trap uintptr, frame []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall(trap, uintptr(t.fd), uintptr(unsafe.Pointer(unsafe.SliceData(frame))), uintptr(len(frame)))
	return int(n), errno
}

// read returns the next packet, which is in f. It fails with EAGAIN if there is none, and with EBADFD once the
// device has been deleted. Any other error costs one packet.
func (t *tun) read(f *frame) ([]byte, unix.Errno) {
	n, errno := t.transfer(unix.SYS_READ, f.bytes(maxPacket))
	if errno != 0 {
		return nil, errno
	}
	return f.packet[:min(max(n-offloadSize, 0), maxPacket)], 0
}
