//go:build amd64

package standby

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// A fileRecord is a descriptor and its open file. Each of its last parts means something for only one type of file.
type fileRecord struct {
	FD      uint64 `kernel:"(descriptor)"`
	Address uint64 `kernel:"(address)"`
	Flags   uint64 `kernel:"f_flags"`
	Use     uint64 `kernel:"f_mode"`
	Offset  uint64 `kernel:"f_pos"`
	Inode   uint64 `kernel:"f_inode"`
	Mode    uint64 `kernel:"f_inode.i_mode"`
	User    uint64 `kernel:"f_inode.i_uid"`
	Group   uint64 `kernel:"f_inode.i_gid"`
	Device  uint64 `kernel:"f_inode.i_rdev"`
	Links   uint64 `kernel:"f_inode.i_nlink"`
	Magic   uint64 `kernel:"f_inode.i_sb.s_magic"`
	Locks   uint64 `kernel:"f_inode.i_flctx"`
	// Operations differs between the types of anonymous file, which have one inode.
	Operations uint64 `kernel:"f_op"`
	// Name is the start of the name of an anonymous file, such as "[eventfd]".
	Name [2]uint64 `kernel:"f_path.dentry.d_name.name>list_head:next"`

	Opener  opener
	Signals ownerRecord

	EventFlags uint64 `kernel:"private_data>eventfd_ctx:flags"`
	SignalMask uint64 `kernel:"private_data>signalfd_ctx:sigmask"`
	Timer      timerRecord
	Pipe       pipeRecord
	Socket     socketRecord
}

func (r *fileRecord) fd() int { return int(r.FD) }

func (r *fileRecord) isAnonymous(name string) bool {
	return r.Magic == unix.ANON_INODE_FS_MAGIC && unix.ByteSliceToString(bytesOf(&r.Name)) == name
}

// An openFile is the state of one type of file. Each type has a source file, and a row in fileTypes.
type openFile interface {
	// read fills it in from the source, which is frozen unless the file is an earlyFile. It returns a Refusal for what it does not carry.
	read(s *Source, r *fileRecord) error
	// open adds the calls that make the file, and returns the descriptor that they will give.
	open(table *descriptorTable, d *descriptor) int
	// fill gives the file its state, once every descriptor is in place. The calls that it adds are made after every fill.
	fill(t *Standby, d *descriptor) error
}

// An earlyFile is one that may be made in the rounds. Its read and its fill must then do without the task's files, and make no
// noise.
type earlyFile interface{ canBeEarly(r *fileRecord) bool }

// A foreseenFile has a check for the rounds, which spares its task a freeze that would be in vain.
type foreseenFile interface {
	foresee(s *Source, r *fileRecord) error
}

// A preparedFile has work at the target before any other file is opened, and may open itself then by [Standby.openNow].
type preparedFile interface {
	prepare(t *Standby, d *descriptor) error
}

// A pollableFile may say that its copy is ready for just what the source is, and gains no event by itself. Its edges are then
// not reported again.
type pollableFile interface{ hasSameEvents() bool }

// A descriptor has a File, or else is a duplicate of an earlier one.
type descriptor struct {
	FD, Original int
	Flags        uint64
	CloseOnExec  bool
	File         openFile
	// Owner is the user and group of a socket or a pipe, which would otherwise be root's. Firewalls match a socket's.
	Owner       [2]uint64
	Opener      opener
	SignalOwner signalOwner
	// Maker is set for some sockets. A target of 0.7 passes over it.
	Maker *hidden.Maker
}

// owner returns a descriptor's Owner. A file with a name keeps its own, and so does the runtime's stream.
func (r *fileRecord) owner(file openFile) [2]uint64 {
	if _, isPipe := file.(*pipeEnd); isPipe || r.Magic == unix.SOCKFS_MAGIC {
		return [2]uint64{r.User, r.Group}
	}
	return [2]uint64{}
}

// descriptorKind carries descriptors, and the watches of epoll sets.
//
// Listeners, connections and epoll sets are early: they are made in the rounds that have an observation. The freeze passes over
// those for which its own observation shows no change, and renews a connection whose data has moved on, in the same socket.
// All other descriptors are only checked in the rounds. They are made in the freeze, when the task's files have arrived.
type descriptorKind struct {
	sender   descriptorSender
	receiver descriptorReceiver
}

func (k *descriptorKind) send(s *Source) error     { return k.sender.send(s) }
func (k *descriptorKind) receive(t *Standby) error { return k.receiver.receive(t) }

// fillKind and watchKind are the later parts of its work at the target.
type (
	fillKind  struct{}
	watchKind struct{}
)

func (fillKind) send(s *Source) error {
	for _, f := range s.streamed {
		if err := f.send(s); err != nil {
			return err
		}
	}
	return nil
}

func (fillKind) receive(t *Standby) error { return t.descriptors.fill(t) }

func (watchKind) send(*Source) error       { return nil }
func (watchKind) receive(t *Standby) error { return t.descriptors.watch(t) }

// A descriptorMessage is applied in the order of its fields.
type descriptorMessage struct {
	// Samples has an empty file of each type in the first round, since gob takes long over a type that is new to it.
	Samples   []openFile
	TableSize uint64
	// IsObserved is false in a round without an observation, which has nothing more.
	IsObserved  bool
	Closed      []int
	Descriptors []descriptor
	Taken       []takenDescriptor
	Renewals    []renewal
	// Streamed are the files whose contents fillKind sends.
	Streamed []streamedFile
	// Guests are those of Descriptors that are only for other processes to take.
	Guests []int
	// Watches has the bytes of some watchCalls.
	Watches []byte
}

// A renewal is the later state of a connection that the standby has.
type renewal struct {
	FD         int
	Connection connection
}

// hasTargetOf08 reports whether the target makes the descriptors that one of 0.7 would get wrong, or refuse.
func (s *Source) hasTargetOf08() bool { return s.options.StreamsContents }

// fileAt leads to what a record lacks.
func (s *Source) fileAt(r *fileRecord) hidden.File {
	return s.engine.probe.ThreadAt(0).FileAt(r.Address)
}

// infoLines returns the rest of each line that starts with a key, in what /proc says of a descriptor.
func (s *Source) infoLines(fd int, key string) (values []string, err error) {
	text, err := os.ReadFile(procPath(s.pid, "fdinfo/%d", fd))
	for line := range strings.Lines(string(text)) {
		if value, ok := strings.CutPrefix(line, key); ok {
			values = append(values, strings.TrimSpace(value))
		}
	}
	return values, err
}
