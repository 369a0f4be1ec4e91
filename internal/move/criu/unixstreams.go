package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	skpacket "github.com/checkpoint-restore/go-criu/v8/crit/images/sk-packet"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/internal/linux/sockets"
)

// CRIU carries a Unix socket's unread data, but not how its writer stands:
//
//   - Each write takes room until all of it has been read. CRIU joins a stream's writes, so a slow reader would free no room for long.
//   - A socket with O_ASYNC signals its owner only if it has turned a writer away.

// A writtenStream is a Unix stream whose unread data came in several writes.
type writtenStream struct {
	// Inode is its source's, by which CRIU's image knows it.
	Inode  uint64
	Writes []int
}

// addWrites notes a socket's writer and its unread writes, if it is a Unix one. fd is a copy of d.
func (s *descriptors) addWrites(d descriptor, fd int) error {
	if family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN); err != nil || family != unix.AF_UNIX {
		return os.NewSyscallError("getsockopt", err)
	}
	if err := s.addWriter(d, fd); err != nil {
		return err
	}
	writes, err := unreadWrites(s.view, d, fd)
	if err != nil || len(writes) < 2 {
		return err
	}
	var file unix.Stat_t
	if err := unix.Fstat(fd, &file); err != nil {
		return os.NewSyscallError("fstat", err)
	}
	s.Streams = append(s.Streams, writtenStream{file.Ino, writes})
	return nil
}

func (s *descriptors) addWriter(d descriptor, fd int) error {
	if may, err := sockets.MayAwaitSignal(fd); !may {
		return err
	}
	waits, err := s.view.of(d.pid).File(d.number).AwaitsRoom()
	if waits {
		s.Writers = append(s.Writers, heldFD{Process: d.process.ownID, FD: d.number})
	}
	return errors.Join(s.view.err, err)
}

// unreadWrites returns the sizes of those in a Unix stream, and none for a socket of another type. fd is a copy of d.
func unreadWrites(view *hiddenView, d descriptor, fd int) ([]int, error) {
	if unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ); unread <= 1 { // The call fails for a listener.
		return nil, nil
	}
	if kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); err != nil || kind != unix.SOCK_STREAM {
		return nil, os.NewSyscallError("getsockopt", err)
	}
	writes, err := view.of(d.pid).File(d.number).UnixSizes()
	return writes, errors.Join(view.err, err)
}

// cutAsWritten cuts some of a stream's unread data, which more bytes follow. It counts from the end, since the first write may have
// been read in part. Whatever the sizes are, the parts add up to the data.
func cutAsWritten(data []byte, more int, writes []int) (parts [][]byte) {
	start := len(data) + more
	for _, size := range slices.Backward(writes) {
		start -= size
		if start > 0 && start < len(data) {
			data, parts = data[:start], append(parts, data[start:])
		}
	}
	parts = append(parts, data)
	slices.Reverse(parts)
	return parts
}

// queuesName is CRIU's image of Unix sockets' unread data. It exists only if there is some.
const queuesName = "sk-queues.img"

// A queuedPacket is an entry of CRIU's image of queues, with the data that follows it there.
type queuedPacket struct {
	entry *skpacket.SkPacketEntry
	data  []byte
}

var errQueuesCutShort = errors.New("CRIU's image of queues is cut short")

func parseQueues(image []byte) (all []queuedPacket, _ error) {
	if len(image) < magicSize {
		return nil, errQueuesCutShort
	}
	for rest := image[magicSize:]; len(rest) > 0; {
		if len(rest) < sizeSize || int(binary.NativeEndian.Uint32(rest)) > len(rest)-sizeSize {
			return nil, errQueuesCutShort
		}
		entry, dataAt := new(skpacket.SkPacketEntry), sizeSize+int(binary.NativeEndian.Uint32(rest))
		if err := proto.Unmarshal(rest[sizeSize:dataAt], entry); err != nil {
			return nil, fmt.Errorf("read CRIU's image of queues: %w", err)
		}
		end := dataAt + int(entry.GetLength())
		if end > len(rest) {
			return nil, errQueuesCutShort
		}
		all, rest = append(all, queuedPacket{entry, rest[dataAt:end]}), rest[end:]
	}
	return all, nil
}

// readersOfQueues returns CRIU's ids for the sockets that have unread data.
func readersOfQueues(images Images) (map[uint32]bool, error) {
	image, err := os.ReadFile(images.path(queuesName))
	if gone(err) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	packets, err := parseQueues(image)
	readers := map[uint32]bool{}
	for _, p := range packets {
		readers[p.entry.GetIdFor()] = true
	}
	return readers, err
}

// partWrites gives each write an entry of its own in CRIU's image, so that CRIU sends it by itself.
func (s descriptors) partWrites(images Images) error {
	if len(s.Streams) == 0 {
		return nil
	}
	files, err := readAllEntries[fdinfo.FileEntry](images.path("files.img"))
	if err != nil {
		return err
	}
	byInode, byID := map[uint32][]int{}, map[uint32][]int{}
	for _, stream := range s.Streams {
		byInode[uint32(stream.Inode)] = stream.Writes
	}
	for _, file := range files {
		if socket := file.GetUsk(); socket != nil {
			byID[socket.GetId()] = byInode[socket.GetIno()]
		}
	}
	path := images.path(queuesName)
	image, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if image, err = partQueues(image, byID); err != nil {
		return err
	}
	return os.WriteFile(path, image, 0o600)
}

// partQueues takes the sizes of the writes by CRIU's ids for their readers.
func partQueues(image []byte, writes map[uint32][]int) ([]byte, error) {
	packets, err := parseQueues(image)
	if err != nil {
		return nil, err
	}
	left := map[uint32]int{}
	for _, p := range packets {
		left[p.entry.GetIdFor()] += len(p.data)
	}
	parted := slices.Clone(image[:magicSize])
	for _, p := range packets {
		reader, parts := p.entry.GetIdFor(), [][]byte{p.data}
		left[reader] -= len(p.data)
		if len(p.entry.GetScm()) == 0 { // Each part would repeat its descriptors.
			parts = cutAsWritten(p.data, left[reader], writes[reader])
		}
		for _, part := range parts {
			*p.entry.Length = uint32(len(part))
			if parted, err = encodeImage(parted, p.entry); err != nil {
				return nil, err
			}
			parted = append(parted, part...)
		}
	}
	return parted, nil
}
