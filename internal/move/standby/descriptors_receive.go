//go:build amd64

package standby

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/mover/tcprepair"
)

// A descriptorReceiver is the target's half of descriptorKind.
type descriptorReceiver struct {
	tableSize uint64
	table     *descriptorTable
	// unstarted are the listeners whose ports were taken, by their descriptors.
	unstarted map[int]*tcpPort
	// message is this round's.
	message descriptorMessage
}

func (k *descriptorReceiver) receive(t *Standby) error {
	t.descriptors, k.message = k, descriptorMessage{}
	m := &k.message
	if err := t.get(m); err != nil {
		return err
	}
	if k.table == nil {
		k.table = newDescriptorTable(t.stub)
	}
	if err := k.growTable(t, m.TableSize); err != nil || !m.IsObserved {
		return err
	}
	clear(t.changed)
	t.rewatched = map[int]bool{}
	if err := k.close(t, m.Closed); err != nil {
		return err
	}
	return k.open(t, m.Descriptors)
}

// fill first takes the files that other processes have made, since to close a descriptor drops its file's POSIX locks.
func (k *descriptorReceiver) fill(t *Standby) error {
	m := &k.message
	if err := k.take(t, m.Taken); err != nil {
		return err
	}
	if t.frozen {
		closeLackingStreams(t)
	}
	if err := k.startListeners(t); err != nil {
		return err
	}
	for _, f := range m.Streamed {
		if err := f.receive(t); err != nil {
			return err
		}
	}
	if err := fillFiles(t, m); err != nil {
		return err
	}
	if len(t.tree.all) == 1 { // Its calls can wait for the watches'.
		return nil
	}
	return t.stub.run(t.pid)
}

func (k *descriptorReceiver) watch(t *Standby) error {
	m := &k.message
	if err := giveSignalOwners(t, m.Descriptors); err != nil {
		return err
	}
	if err := turnWritersAway(t, m.Descriptors); err != nil {
		return err
	}
	for _, fd := range m.Guests {
		t.stub.add(unix.SYS_CLOSE, uint64(fd))
	}
	for _, call := range fromBytes[watchCall](m.Watches) {
		call.add(t.stub)
		t.rewatched[int(call.FD)] = true
	}
	return t.stub.run(t.pid)
}

// close leaves its calls for open to make.
func (k *descriptorReceiver) close(t *Standby, all []int) error {
	for _, fd := range all {
		if t.connections[fd] {
			if err := t.silence(fd); err != nil {
				return err
			}
			delete(t.connections, fd)
		}
		delete(k.unstarted, fd)
		t.stub.add(unix.SYS_CLOSE, uint64(fd))
		k.table.mark(fd, false)
	}
	return nil
}

func (k *descriptorReceiver) open(t *Standby, all []descriptor) error {
	k.table.expect(all)
	saveStreams(k.table, all)
	if err := prepareFiles(t, all); err != nil {
		return err
	}
	caller := t.pid
	for i := range all {
		d := &all[i]
		if next := t.openerOf(d); next != caller {
			if err := t.stub.run(caller); err != nil {
				return err
			}
			caller = next
		}
		t.addAsMaker(k.table, d)
		t.changed[d.FD] = true
	}
	return t.stub.run(caller)
}

func prepareFiles(t *Standby, all []descriptor) (err error) {
	forget, err := t.notePassingNames(all)
	if err != nil {
		return err
	}
	defer func() { forget(err != nil) }()
	for i := range all {
		if file, isPrepared := all[i].File.(preparedFile); isPrepared {
			if err := file.prepare(t, &all[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// openNow makes a descriptor ahead of the others, and returns once that has been done.
func (t *Standby) openNow(d *descriptor) error {
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	table := t.descriptors.table
	table.add(d)
	table.twins[d.FD] = true
	return t.stub.run(t.openerOf(d))
}

// giveNow is openNow for a file that the mover has opened.
func (t *Standby) giveNow(d *descriptor, own int) error {
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	fd, err := t.give(own)
	if err != nil {
		return err
	}
	table := t.descriptors.table
	table.move(fd, d.FD)
	table.mark(d.FD, true)
	table.twins[d.FD] = true
	return t.stub.run(t.pid)
}

// openerOf returns the thread that should open a descriptor. A TCP socket that CRIU made under the task's own ids gets the
// task's credentials, so that its next move need not tell the founder's groups from the first thread's.
func (t *Standby) openerOf(d *descriptor) int {
	was, own := d.Opener, t.credentials.opener()
	switch d.File.(type) {
	case *tcpPort, *connection:
		if was.User == own.User && was.Group == own.Group && was.Bounding&^own.Bounding != 0 {
			return t.pid
		}
	}
	// Only the ids of a socket's maker are compared. A server makes some under its user's, while it can still return to root.
	hasOwnIDs := was.User == own.User && was.Group == own.Group && was.User != t.fresh.Credentials.IDs.EffectiveUser
	if hasOwnIDs && isSocket(d.File) {
		return t.pid
	}
	return t.threadLike(was)
}

func isSocket(file openFile) bool {
	switch file.(type) {
	case *tcpPort, *connection, *udpSocket, *unixSocket, *netlinkSocket:
		return true
	}
	return false
}

// fillFiles leaves connections to the last, since another socket might not bind a port that one of them has.
func fillFiles(t *Standby, m *descriptorMessage) error {
	jobs := make([]func() error, 0, len(m.Descriptors)+len(m.Renewals))
	for i := range m.Descriptors {
		d := &m.Descriptors[i]
		switch file := d.File.(type) {
		case nil:
		case *connection:
			t.connections[d.FD] = true
			jobs = append(jobs, func() error { return file.fill(t, d) })
		default:
			if err := file.fill(t, d); err != nil {
				return err
			}
		}
	}
	for i := range m.Renewals {
		r := &m.Renewals[i]
		t.changed[r.FD] = true
		jobs = append(jobs, func() error { return r.Connection.restore(t, r.FD, tcprepair.Vacate) })
	}
	if !t.frozen { // No task waits, and another may need the processors for its freeze.
		return runAll(jobs)
	}
	return spread(jobs)
}

// spread shares jobs of some microseconds each among a few processors.
func spread(jobs []func() error) error {
	const leastShare, mostThreads = 32, 4
	threads := min(len(jobs)/leastShare, runtime.GOMAXPROCS(0), mostThreads)
	if threads < 2 {
		return runAll(jobs)
	}
	var group errgroup.Group
	for share := range slices.Chunk(jobs, (len(jobs)+threads-1)/threads) {
		group.Go(func() error { return runAll(share) })
	}
	return group.Wait()
}

func runAll(jobs []func() error) error {
	for _, job := range jobs {
		if err := job(); err != nil {
			return err
		}
	}
	return nil
}

// growTable makes room ahead, since a table that grows under several threads waits for RCU.
func (k *descriptorReceiver) growTable(t *Standby, size uint64) error {
	if size <= k.tableSize {
		return nil
	}
	k.tableSize = size
	limit := &t.limits[unix.RLIMIT_NOFILE]
	limit[0] = limit[1]
	t.stub.add(unix.SYS_SETRLIMIT, unix.RLIMIT_NOFILE, t.stub.place(bytesOf(limit)))
	if last := min(size, limit[1]) - 1; !k.table.has(int(last)) {
		t.stub.add(unix.SYS_DUP3, 0, last, 0)
		t.stub.add(unix.SYS_CLOSE, last)
	}
	return t.stub.run(t.pid)
}
