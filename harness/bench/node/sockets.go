package node

import (
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sockets are the descriptors of a process's UDP sockets.
type sockets []int

// findSockets is for a replica or router, which is alone in its process and keeps its sockets for life.
func findSockets() (found sockets) {
	entries, _ := os.ReadDir("/proc/self/fd") // without them, the report shows empty queues
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		if protocol, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL); err == nil && protocol == unix.IPPROTO_UDP {
			found = append(found, fd)
		}
	}
	return found
}

// queue returns the bytes that wait to be read, and how many datagrams have found no room.
func (s sockets) queue() (queued int, dropped uint64) {
	for _, fd := range s {
		var info [unix.SK_MEMINFO_VARS]uint32
		size := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		queued += int(info[unix.SK_MEMINFO_RMEM_ALLOC])
		dropped += uint64(info[unix.SK_MEMINFO_DROPS])
	}
	return queued, dropped
}
