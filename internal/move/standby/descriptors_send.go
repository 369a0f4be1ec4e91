//go:build amd64

package standby

import (
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/peek"
)

// A sentDescriptor is what the source knows of one of the standby's.
type sentDescriptor struct {
	isOpen   bool
	original int
	// isEarly says that the rounds make it, and isKept that the standby had it before this round.
	isEarly, isKept bool
	isConnection    bool
	// isRing says that its use does not call for a new copy, since ringKind follows that.
	isRing        bool
	isEpoll       bool
	isListener    bool
	backlog       uint32
	hasSameEvents bool
	// isTaken says that another process of the tree makes its file.
	isTaken bool
	// version is what the source's was just before it was read. isExact says that the copy has all of that.
	version kernelstate.Version
	isExact bool
	// settings stands for what the copy has been made from. A running source may have changed that just after its snapshot, and
	// back again before the next, which version does not show.
	settings uint64
	// members stands for the bytes that a connection's settings came from.
	members uint64
}

// hasSettingsOf spares most connections the listing of their options, which takes a microsecond of the freeze for each.
func (d *sentDescriptor) hasSettingsOf(r *fileRecord, tick time.Duration) bool {
	if d.isConnection && claimsConnection(r) && d.members == r.Socket.members() {
		return true
	}
	return d.settings == r.settings(tick)
}

// members returns a hash of a connection's ends and options, some of which the kernel changes by itself.
func (r *socketRecord) members() uint64 {
	all := struct {
		endsRecord
		optionRecord
	}{r.Ends, r.Options}
	all.Processor = 0 // Any packet may change it.
	return xxhash.Sum64(bytesOf(&all))
}

// A descriptorSender is the source's half of descriptorKind.
type descriptorSender struct {
	hasSentSamples bool
	// sent has a place for each descriptor.
	sent    []sentDescriptor
	watches []kernelstate.EpollWatch

	// The rest is this round's. records are a running source's, in order, and pipes those of a frozen source's pipes.
	message        descriptorMessage
	records, pipes []fileRecord
}

func (k *descriptorSender) at(fd int) *sentDescriptor {
	if fd < 0 || fd >= len(k.sent) {
		return new(sentDescriptor)
	}
	return &k.sent[fd]
}

// hasFile reports whether a descriptor leads to the file that has some original.
func (k *descriptorSender) hasFile(fd, original int) bool {
	return k.at(fd).isOpen && k.at(fd).original == original
}

func (k *descriptorSender) send(s *Source) error {
	k.message = descriptorMessage{TableSize: s.process.TableSize, IsObserved: s.observation != nil}
	if !k.hasSentSamples {
		k.hasSentSamples = true
		for _, t := range fileTypes {
			k.message.Samples = append(k.message.Samples, t.empty())
		}
	}
	if s.observation != nil {
		if err := k.addChanges(s); err != nil {
			return err
		}
	}
	s.streamed = listStreamed(k.message.Descriptors)
	k.message.Streamed = s.streamed
	return s.putNow(&k.message)
}

func (k *descriptorSender) addChanges(s *Source) (err error) {
	// Whatever is read after the snapshot is at least as new, so a later change will show in the next one.
	snapshot, unfit := s.observation.await()
	if !s.frozen {
		if err := k.readRunning(s); err != nil {
			return err
		}
	}
	if unfit != nil {
		return unfit
	}
	if s.packetClock, err = readPacketClock(); err != nil {
		return err
	}
	files := snapshot.Files()
	if len(files) > 0 && files[len(files)-1].FD >= len(k.sent) {
		k.sent = append(k.sent, make([]sentDescriptor, files[len(files)-1].FD+1-len(k.sent))...)
	}
	for fd := range k.sent {
		if len(files) == 0 || files[0].FD != fd {
			k.close(fd)
			continue
		}
		if err := k.add(s, &files[0], snapshot.VersionOf(&files[0])); err != nil {
			return err
		}
		files = files[1:]
	}
	if err := k.addGuests(s); err != nil {
		return err
	}
	if err := checkPipes(s, k.pipes); err != nil {
		return err
	}
	plan := watchPlan{descriptors: k, frozen: s.frozen, had: k.watches, has: make([]kernelstate.EpollWatch, 0, len(snapshot.Watches()))}
	err = plan.addAll(snapshot.Watches())
	k.records, k.watches, k.message.Watches = nil, plan.has, bytesOfAll(plan.calls)
	return err
}

// readRunning reads the records of a running source, and checks their types. Only an iterator holds such a process's files.
func (k *descriptorSender) readRunning(s *Source) (err error) {
	if k.records, err = peek.OfProcess[fileRecord](s.engine.files, s.pid); err != nil {
		return err
	}
	for i := range k.records {
		if _, err := s.claimOrRefuse(&k.records[i]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Source) claimOrRefuse(r *fileRecord) (openFile, error) {
	file := s.claim(r)
	if file == nil || r.Flags&unix.O_ASYNC != 0 && !r.mayBeAsync() {
		name, _ := os.Readlink(procPath(s.pid, "fd/%d", r.FD)) // The name is only for people.
		return nil, refuse("descriptor %d is %s, of a type or with a setting that is not carried", r.FD, name)
	}
	return file, nil
}

// recordOf takes descriptors in rising order. It returns nil for one that a running source has closed since its snapshot.
func (k *descriptorSender) recordOf(s *Source, f *kernelstate.File) (*fileRecord, error) {
	if s.frozen {
		r := &fileRecord{FD: uint64(f.FD), Address: f.Address}
		return r, peek.Call(s.engine.oneFile, r)
	}
	for len(k.records) > 0 && k.records[0].fd() < f.FD {
		k.records = k.records[1:]
	}
	if len(k.records) == 0 || !k.records[0].isOf(f) {
		return nil, nil
	}
	return &k.records[0], nil
}

// isOf goes by more than the address, since the kernel gives that of a closed file to the next one that is opened.
func (r *fileRecord) isOf(f *kernelstate.File) bool {
	return r.fd() == f.FD && r.Address == f.Address && r.Operations == f.Operations && r.Inode == f.Inode
}

// settings returns a hash of what an early socket is given only as it is made. It is zero for any other file.
func (r *fileRecord) settings(tick time.Duration) uint64 {
	var sum xxhash.Digest
	var options optionList
	sum.Reset()
	add := func(b []byte) { _, _ = sum.Write(b) } // It never fails.
	switch socket := &r.Socket; {
	case claimsConnection(r):
		options = socket.lastingOptions(tick)
	case claimsPort(r):
		options = socket.portOptions(tick)
		add(bytesOf(&[...]uint64{socket.State, socket.Backlog}))
		add([]byte(socket.Options.congestion()))
	default:
		return 0
	}
	add(bytesOf(&r.Socket.Ends))
	for _, o := range options {
		add(bytesOf(&[...]int{o.Level, o.Name}))
		add(o.Value)
	}
	return sum.Sum64()
}

func (k *descriptorSender) close(fd int) {
	if k.sent[fd].isEarly {
		k.message.Closed = append(k.message.Closed, fd)
	}
	k.sent[fd] = sentDescriptor{}
}

// add brings one descriptor up to date.
func (k *descriptorSender) add(s *Source, f *kernelstate.File, version kernelstate.Version) error {
	sent := &k.sent[f.FD]
	if made, isOthers := s.othersFile(f); isOthers {
		k.take(s, f, made)
		return nil
	}
	sent.isKept = sent.isEarly
	isUnchanged := sent.isExact && sent.version == version || sent.isRing && sent.version.Settings == version.Settings
	if isUnchanged && sent.isConnection && s.frozen { // Idle connections are many, so only the rounds check their settings.
		return nil
	}
	r, err := k.recordOf(s, f)
	if err != nil {
		return err
	}
	if r != nil && sent.isEarly && sent.version.Settings == version.Settings && sent.hasSettingsOf(r, s.engine.tick) {
		if isUnchanged {
			return nil
		}
		if sent.isConnection {
			return k.renew(s, r, version)
		}
	}
	k.close(f.FD)
	unmade := sentDescriptor{isOpen: true, original: f.Original, version: version}
	*sent = unmade
	if r == nil {
		return nil
	}
	err = k.create(s, f, r)
	if !s.frozen && hasVanished(err) { // It has been closed since its record was read.
		*sent = unmade
		return nil
	}
	return err
}

// renew leaves a busy connection for the freeze, since it will have moved on again by then.
func (k *descriptorSender) renew(s *Source, r *fileRecord, version kernelstate.Version) error {
	sent := &k.sent[r.FD]
	sent.version, sent.isExact = version, r.Socket.isQuiet()
	if !s.frozen && !sent.isExact {
		return nil
	}
	next := renewal{FD: r.fd()}
	err := next.Connection.readState(s, r)
	sent.hasSameEvents, k.message.Renewals = next.Connection.hasSameEvents(), append(k.message.Renewals, next)
	return err
}

func (k *descriptorSender) create(s *Source, f *kernelstate.File, r *fileRecord) error {
	file, err := s.claimOrRefuse(r)
	if err != nil {
		return err
	}
	sent := &k.sent[f.FD]
	if !s.frozen {
		if foreseen, can := file.(foreseenFile); can {
			if err := foreseen.foresee(s, r); err != nil {
				return err
			}
		}
		early, mayBeEarly := file.(earlyFile)
		sent.isEarly = mayBeEarly && early.canBeEarly(r) && f.FD >= streamCount && f.Original == f.FD && r.Signals.Identity == 0
		if !sent.isEarly {
			return nil
		}
		_, sent.isConnection = file.(*connection)
		_, sent.isRing = file.(*ringFile)
		_, sent.isEpoll = file.(*epollSet)
		sent.settings, sent.members = r.settings(s.engine.tick), r.Socket.members()
		sent.isExact = !sent.isConnection || r.Socket.isQuiet()
	}
	if s.frozen && r.isPipe() {
		k.pipes = append(k.pipes, *r)
	}
	d := descriptor{FD: f.FD, Original: f.Original, Flags: f.Flags, Opener: r.Opener, CloseOnExec: f.CloseOnExec}
	if f.Original == f.FD {
		if err := file.read(s, r); err != nil {
			return err
		}
		d.File, d.Owner, d.SignalOwner = file, r.owner(file), s.signalOwnerOf(r)
		d.Maker = s.makerOf(r)
		if port, isPort := file.(*tcpPort); isPort {
			sent.isListener, sent.backlog = port.Listening, uint32(port.Backlog)
		}
		pollable, isPollable := file.(pollableFile)
		sent.hasSameEvents = isPollable && pollable.hasSameEvents()
	}
	k.message.Descriptors = append(k.message.Descriptors, d)
	return nil
}
