//go:build amd64

package standby

import (
	"encoding/gob"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// A fileRecord is a descriptor and its open file. Each of its last parts means something for only one type of file.
type fileRecord struct {
	FD      uint64 `kernel:"(descriptor)"`
	Address uint64 `kernel:"(address)"`
	Flags   uint64 `kernel:"f_flags"`
	Offset  uint64 `kernel:"f_pos"`
	Inode   uint64 `kernel:"f_inode"`
	Mode    uint64 `kernel:"f_inode.i_mode"`
	User    uint64 `kernel:"f_inode.i_uid"`
	Group   uint64 `kernel:"f_inode.i_gid"`
	Device  uint64 `kernel:"f_inode.i_rdev"`
	Magic   uint64 `kernel:"f_inode.i_sb.s_magic"`
	Locks   uint64 `kernel:"f_inode.i_flctx"`
	// Name is the start of the name of an anonymous file, such as "[eventfd]".
	Name [2]uint64 `kernel:"f_path.dentry.d_name.name>list_head:next"`

	Opener opener

	EventFlags uint64 `kernel:"private_data>eventfd_ctx:flags"`
	TimerClock uint64 `kernel:"private_data>timerfd_ctx:clockid"`
	Pipe       pipeRecord
	Socket     socketRecord
}

func (r *fileRecord) fd() int { return int(r.FD) }

func (r *fileRecord) isAnonymous(name string) bool {
	return r.Magic == unix.ANON_INODE_FS_MAGIC && unix.ByteSliceToString(bytesOf(&r.Name)) == name
}

// An openFile is the state of one type of file. Each type has a source file, and a row in fileTypes.
type openFile interface {
	// read fills it in from the frozen source. It returns a Refusal for what it does not carry.
	read(s *Source, r *fileRecord) error
	// open adds the calls that make the file, and returns the descriptor that they will give.
	open(table *descriptorTable, d *descriptor) int
	// fill gives the file its state, once every descriptor is in place. The calls that it adds are made after every fill.
	fill(t *Standby, d *descriptor) error
}

// fileTypes has every type that is carried. A descriptor that none claims is refused.
var fileTypes = []struct {
	name   string
	claims func(*fileRecord) bool
	empty  func() openFile
}{
	{"path", claimsPath, func() openFile { return new(pathFile) }},
	{"pipe", claimsPipe, func() openFile { return new(pipeEnd) }},
	{"eventfd", claimsEventCounter, func() openFile { return new(eventCounter) }},
	{"timerfd", claimsTimer, func() openFile { return new(timerFile) }},
	{"epoll", claimsEpoll, func() openFile { return new(epollSet) }},
	{"tcp", claimsTCP, func() openFile { return new(tcpSocket) }},
	{"orphaned unix", claimsOrphanedSocket, func() openFile { return new(orphanedSocket) }},
}

func init() {
	gob.RegisterName("standby given", new(givenStream))
	for _, t := range fileTypes {
		gob.RegisterName("standby "+t.name, t.empty())
	}
}

// A descriptor has a File, or else is a duplicate of an earlier one.
type descriptor struct {
	FD, Original int
	Flags        uint64
	CloseOnExec  bool
	File         openFile
	// Owner is the user and group of a socket or a pipe, which would otherwise be root's. Firewalls match a socket's.
	Owner  [2]uint64
	Opener opener
}

// descriptorKind carries descriptors. The rounds only check their types and make room for them. They are made in the
// freeze, when the task's files have arrived and its packets are held.
type descriptorKind struct{ tableSize uint64 }

type descriptorMessage struct {
	TableSize   uint64
	Descriptors []descriptor
}

func (*descriptorKind) send(s *Source) error {
	if o := s.observation; o != nil {
		<-o.done // To read a descriptor may change it for a moment.
	}
	records, err := peek.OfProcess[fileRecord](s.engine.files, s.pid)
	if err != nil {
		return err
	}
	m := descriptorMessage{TableSize: s.process.TableSize}
	originals := make(map[uint64]int, len(records))
	closeOnExec, err := s.readCloseOnExec(records)
	if err != nil {
		return err
	}
	for i := range records {
		r := &records[i]
		file := s.claim(r)
		if file == nil || r.Flags&unix.O_ASYNC != 0 {
			name, _ := os.Readlink(procPath(s.pid, "fd/%d", r.FD)) // The name is only for people.
			return refuse("descriptor %d is %s, of a type or with a setting that is not carried", r.FD, name)
		}
		if !s.frozen {
			continue
		}
		d := descriptor{FD: r.fd(), Flags: r.Flags, Opener: r.Opener, CloseOnExec: closeOnExec[r.FD/64]>>(r.FD%64)&1 != 0}
		original, isDuplicate := originals[r.Address]
		if isDuplicate {
			d.Original = original
		} else {
			if err := file.read(s, r); err != nil {
				return err
			}
			originals[r.Address], d.File = d.FD, file
			if r.Magic == unix.SOCKFS_MAGIC || r.Magic == unix.PIPEFS_MAGIC && !s.isGiven(r) {
				d.Owner = [2]uint64{r.User, r.Group}
			}
		}
		m.Descriptors = append(m.Descriptors, d)
	}
	if s.frozen {
		if err := checkPipes(s, records); err != nil {
			return err
		}
	}
	return s.putNow(m)
}

func (s *Source) claim(r *fileRecord) openFile {
	if s.isGiven(r) {
		return new(givenStream)
	}
	for _, t := range fileTypes {
		if t.claims(r) {
			return t.empty()
		}
	}
	return nil
}

// readCloseOnExec returns a bit for each descriptor of a frozen process.
func (s *Source) readCloseOnExec(records []fileRecord) (bits []uint64, err error) {
	if !s.frozen || len(records) == 0 {
		return nil, nil
	}
	bits = make([]uint64, records[len(records)-1].FD/64+1)
	for i := range bits {
		if bits[i], err = s.engine.word(s.process.CloseOnExec+8*uint64(i), 8); err != nil {
			return nil, err
		}
	}
	return bits, nil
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

func (k *descriptorKind) receive(t *Standby) error {
	var m descriptorMessage
	if err := t.get(&m); err != nil {
		return err
	}
	if err := k.growTable(t, m.TableSize); err != nil {
		return err
	}
	table := newDescriptorTable(t.stub)
	table.expect(m.Descriptors)
	caller := t.pid
	for i := range m.Descriptors {
		d := &m.Descriptors[i]
		if next := t.threadLike(d.Opener); next != caller {
			if err := t.stub.run(caller); err != nil {
				return err
			}
			caller = next
		}
		table.add(d)
	}
	if t.frozen {
		closeLackingStreams(t.stub, m.Descriptors)
	}
	if err := t.stub.run(caller); err != nil {
		return err
	}
	// A listener cannot bind a port that a connection has, so connections are last.
	for _, connections := range []bool{false, true} {
		for i := range m.Descriptors {
			d := &m.Descriptors[i]
			if socket, ok := d.File.(*tcpSocket); d.File == nil || connections != (ok && socket.Connection != nil) {
				continue
			}
			if err := d.File.fill(t, d); err != nil {
				return err
			}
		}
	}
	return t.stub.run(t.pid)
}

// growTable makes room ahead, since a table that grows under several threads waits for RCU.
func (k *descriptorKind) growTable(t *Standby, size uint64) error {
	if size <= k.tableSize {
		return nil
	}
	k.tableSize = size
	limit := &t.limits[unix.RLIMIT_NOFILE]
	limit[0] = limit[1]
	t.stub.add(unix.SYS_SETRLIMIT, unix.RLIMIT_NOFILE, t.stub.place(bytesOf(limit)))
	t.stub.add(unix.SYS_DUP3, 0, min(size, limit[1])-1, 0)
	t.stub.add(unix.SYS_CLOSE, min(size, limit[1])-1)
	return t.stub.run(t.pid)
}
