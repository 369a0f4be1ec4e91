//go:build amd64

package standby

import "encoding/gob"

// A fileType is one type of open file. The dry run, both ends of a move and the table in docs/reference/engines.md all go by fileTypes.
type fileType struct {
	// name is sent to the target, and is the manual's too.
	name   string
	claims func(*Source, *fileRecord) bool
	empty  func() openFile
	// unless tells the manual when such a file is left to CRIU.
	unless string
}

// fileTypes has every type that is carried. The first that claims a descriptor has it, and one that none claims is refused.
var fileTypes = []fileType{
	{"The runtime's standard streams", (*Source).isGiven, empty[givenStream], ""},
	{"`/dev/stdout` or `/dev/stderr`, opened again", (*Source).isReopened, empty[reopenedStream], "The task no longer has that stream."},
	{"A memfd, or a deleted file", by(claimsNameless), empty[namelessFile], "Another file has its name, it has over 4 MiB and is not mapped, or it is mapped and is on a disk, private or sealed against writes."},
	{"A file, a directory, or `/dev/null` and its like", by(claimsPath), empty[pathFile], "It is on a file server or has a lease, or the directory has been read."},
	{"A pipe", by(claimsPipe), empty[pipeEnd], "An end is outside the task."},
	{"A FIFO", by(claimsNamedPipe), empty[namedPipe], "An end is outside the task."},
	{"An eventfd", by(claimsEventCounter), empty[eventCounter], ""},
	{"A timerfd", by(claimsTimer), empty[timerFile], "It would wake its machine."},
	{"A signalfd", by(claimsSignalFile), empty[signalFile], ""},
	{"An epoll set", by(claimsEpoll), empty[epollSet], "It watches a file under a number that the file no longer has, or a one-shot watch has fired on a file that is ready for nothing, other than a TCP listener."},
	{"An io_uring", by(claimsRing), empty[ringFile], "It does more than read, write and sync files and change epoll sets, is never without a request, or has served over 268 million requests."},
	{"inotify", by(claimsFileWatcher), empty[fileWatcher], "It has unread events, or watches for opens or reads."},
	{"A pidfd", by(claimsProcessFile), empty[processFile], "Its process has ended, or is not the task's."},
	{"A TCP listener", by(claimsPort), empty[tcpPort], "It has a filter or an unusual option."},
	{"A TCP connection", by(claimsConnection), empty[connection], "It has urgent data or kernel TLS, or is to the task itself and is opening, closing or full."},
	{"A UDP socket", by(claimsUDP), empty[udpSocket], "It has joined a group, or has an unread error or several large unread datagrams."},
	{"A Unix socket", by(claimsUnix), empty[unixSocket], "Its peer is outside the container or reached it from another process through a listener, a connection or a descriptor waits in it, or the hosts share its file."},
	{"A netlink socket", by(claimsNetlink), empty[netlinkSocket], "It has unread messages, or is not for routes, devices or sockets."},
}

// by is for a type that its record alone shows.
func by(claims func(*fileRecord) bool) func(*Source, *fileRecord) bool {
	return func(_ *Source, r *fileRecord) bool { return claims(r) }
}

func empty[T any, P interface {
	*T
	openFile
}]() openFile {
	return P(new(T))
}

func init() {
	for _, t := range fileTypes {
		gob.RegisterName(t.name, t.empty())
	}
}

func (s *Source) claim(r *fileRecord) openFile {
	for _, t := range fileTypes {
		if t.claims(s, r) {
			return t.empty()
		}
	}
	return nil
}
