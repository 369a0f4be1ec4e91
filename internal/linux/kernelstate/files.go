package kernelstate

// A snapshot has read every descriptor and watch, so it also tells the maker of a copy what those are, and which have
// changed. That part of it stays on its host.

// A File is one of a process's descriptors.
type File struct {
	FD int
	// Original is the first descriptor of the same open file.
	Original int
	// Address is that of the open file, in this kernel.
	Address     uint64
	CloseOnExec bool
	// Flags are those that its version has, which a running process may since have changed and changed back.
	Flags uint64
	// Operations and Inode are the kernel's addresses, as of that version too. They tell the file from another that has had
	// its Address since.
	Operations, Inode uint64

	entry          int
	isGiven, isTCP bool
	// use changes with what a TCP socket has that is not compared, such as its windows.
	use uint64
	// fingerprint is zero unless it is a plain connection. before is the same one in the earlier snapshot, while this is taken.
	fingerprint uint64
	before      *File
	// isUnchanged says that the caller has vouched for it.
	isUnchanged bool
}

// IsTCP reports whether the file is such a socket.
func (f *File) IsTCP() bool { return f.isTCP }

// Files returns the descriptors, in rising order. A snapshot that has been decoded has none.
func (s *Snapshot) Files() []File { return s.files }

// A Version tells whether a descriptor has changed in a series of snapshots, each of which was taken with the one before.
type Version struct {
	// Settings stands for all that is compared while the process runs, which includes a connection's ends.
	Settings uint32
	// The rest is for what changes as it runs.
	progress uint32
	use      uint64
}

// VersionOf takes one of the snapshot's own files.
func (s *Snapshot) VersionOf(f *File) Version {
	versions := s.entries[f.entry].versions
	return Version{versions[settledStream], versions[liveStream], f.use}
}

// An EpollWatch is a member of an epoll set.
type EpollWatch struct {
	// Set is the first descriptor of the set, and FD is the number under which the file was added.
	Set, FD int
	// Original is the first descriptor of the watched file, or NoDescriptor.
	Original int
	Events   uint32
	Data     uint64
	// Ready says that the set's next wait would look at the file.
	Ready bool
}

// NoDescriptor is the Original of a watch whose file only another process has.
const NoDescriptor = -1

// Watches returns them in the order of their sets, and then of their numbers. A snapshot that has been decoded has none.
func (s *Snapshot) Watches() []EpollWatch { return s.watches }
