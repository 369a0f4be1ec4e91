package criu

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/sqlite"
	"perch.example/perch/mover"
)

// SQLite knows a process's open databases by their device and inode numbers, which no copy keeps. It would refuse every write,
// or take a second connection for another process's and delete the log under the first. So the source finds its records of
// those numbers, and the target changes them before the copy runs. See journal/file-identity.md.

// databases is what the target needs for that.
type databases struct {
	// Records are by the id of each process in the tree's own PID namespace.
	Records map[int][]sqlite.Record
}

// translate takes the caller's id for each process of the restored tree.
func (d databases) translate(ids map[int]int) error {
	for process, records := range d.Records {
		if err := sqlite.Translate(ids[process], records, func(number int) (sqlite.ID, error) {
			var file unix.Stat_t
			err := borrow(ids[process], number, func(fd int) error { return os.NewSyscallError("fstat", unix.Fstat(fd, &file)) })
			return sqlite.ID{Dev: file.Dev, Ino: file.Ino}, err
		}); err != nil {
			return fmt.Errorf("tell SQLite in process %d of its databases' copies: %w", process, err)
		}
	}
	return nil
}

// A databaseSurvey follows a tree's connections through a move, so that the freeze need not search for those that have lasted.
type databaseSurvey struct {
	processes map[int]*sqlite.Survey
	found     databases
}

// update is exact for a tree that is stopped. For one that runs, it only finds where to look then.
func (s *databaseSurvey) update(tree Tree, stopped bool) error {
	if s.found = (databases{}); s.processes == nil {
		s.processes = map[int]*sqlite.Survey{}
	}
	lists, err := listAllSuspects(tree)
	if err != nil {
		return err
	}
	return tree.eachProcess(func(pid int, state status) error {
		suspects, files := lists[pid].suspects, lists[pid].files
		if len(suspects) == 0 {
			return nil
		}
		survey := cmp.Or(s.processes[pid], new(sqlite.Survey))
		if s.processes[pid] = survey; !stopped {
			_ = survey.Update(pid, files, nil) // or the freeze meets that failure
			return nil
		}
		threads, err := stoppedThreads(pid)
		if err == nil {
			err = survey.Update(pid, files, threads)
		}
		if err != nil {
			return fmt.Errorf("process %q: %w", state.name, err)
		}
		return s.found.add(state.ownID, suspects, survey)
	})
}

func (d *databases) add(process int, suspects []suspect, survey *sqlite.Survey) error {
	mistaken := survey.Mistaken()
	for _, s := range suspects {
		known := survey.Knows(s.number)
		if s.needsConnection() && !known || s.changeable && (mistaken[s.number] || known && !trace.Supported) {
			return s.obstacle()
		}
	}
	if records := survey.Records(); records != nil && d.Records == nil {
		d.Records = map[int][]sqlite.Record{process: records}
	} else if records != nil {
		d.Records[process] = records
	}
	return nil
}

func (s suspect) obstacle() error {
	return mover.Obstacle{
		Reason: fmt.Sprintf("process %q has the SQLite database %s open in an unknown way, and might not know the copy for the same file", s.process.name, s.name),
		Remedy: "close the database",
	}
}

func stoppedThreads(pid int) ([]sqlite.Thread, error) {
	tids, err := threadsOf(pid)
	if err != nil {
		return nil, err
	}
	return spread(tids, func(share []int) (all []sqlite.Thread, _ error) {
		for _, tid := range share {
			call, err := callOf(tid)
			if err != nil {
				return nil, err
			} else if call == "" {
				continue
			}
			var t sqlite.Thread
			number, rest, _ := strings.Cut(call, " ")
			if t.Call, err = strconv.ParseInt(number, 10, 64); err == nil && t.Call < 0 {
				_, err = fmt.Sscan(rest, &t.Stack, &t.PC)
			} else if err == nil {
				_, err = fmt.Sscan(rest, &t.Args[0], &t.Args[1], &t.Args[2], &t.Args[3], &t.Args[4], &t.Args[5], &t.Stack, &t.PC)
			}
			if err != nil {
				return nil, fmt.Errorf("read the call of thread %d: %w", tid, err)
			}
			all = append(all, t)
		}
		return all, nil
	})
}

// findDatabases comes before the freeze, and spares that of a tree without SQLite a look at its descriptors.
func (t *Tree) findDatabases() {
	var has bool
	_ = t.eachProcess(func(pid int, _ status) error { // or readDatabases meets that failure
		code, _ := sqlite.FindCode(pid)
		has = has || code.Exists()
		return nil
	})
	if t.databases = nil; has {
		t.databases = new(databaseSurvey)
		_ = t.databases.update(*t, false)
	}
}

// stopWhenMovable lets a tree run on for a moment whenever the stop has caught a JVM with a child, an io_uring in use or in two processes,
// SQLite with a file's numbers in hand or with a descriptor that has no connection yet, or a handler over a reading of a clock.
func (b *brake) stopWhenMovable(tree Tree) ([]zombie, error) {
	const fewest, patience, longest = 50, 500 * time.Millisecond, 5 * time.Second
	for tries, began := 1, time.Now(); ; tries++ {
		tree.ranAt = new(time.Now())
		told, err := b.stopBetweenEvents(tree)
		if err != nil {
			return told, err
		} else if err = checkNoJavaChild(0)(tree); err == nil && tree.hasRings {
			err = checkStoppedRings(tree)
		}
		if err == nil && tree.databases != nil {
			err = tree.databases.update(tree, true)
			stamp.At("source: databases surveyed")
		}
		if err == nil {
			err = leaveClockCode(tree, *tree.ranAt)
		}
		if _, unknown := errors.AsType[mover.Obstacle](err); !unknown && !errors.Is(err, sqlite.ErrBusy) {
			return told, err
		} else if unhidden := b.hideStops(tree, told); unhidden != nil {
			return nil, unhidden
		} else if spent := time.Since(began); spent > longest || spent > patience && tries >= fewest {
			return nil, withRemedy(err, "try again")
		} else if err := b.lift(tree); err != nil {
			return nil, err
		}
		time.Sleep(time.Duration(tries) * 200 * time.Microsecond)
	}
}

// readDatabases is for a tree that has been dumped. It may have loaded SQLite since its move began.
func readDatabases(tree Tree) (databases, error) {
	if tree.databases != nil {
		return tree.databases.found, nil
	}
	var s databaseSurvey
	err := s.update(tree, true)
	return s.found, err
}

// checkDatabases finds, in a running tree, a database that stays open without a connection.
func checkDatabases(tree Tree) error {
	return tree.eachProcess(func(pid int, state status) error {
		suspects, files, err := listSuspects(process{pid: pid, status: state})
		var survey sqlite.Survey
		for _, s := range slices.DeleteFunc(suspects, func(s suspect) bool { return !s.needsConnection() }) {
			if !trace.Supported {
				return s.obstacle()
			} else if err == nil && !survey.Knows(s.number) {
				err = s.blame(s.borrow(func(fd int) error { return s.checkConnected(fd, files, &survey) }))
			}
		}
		return err
	})
}

// checkConnected takes a copy of the descriptor, which shows whether that has stayed open.
func (s suspect) checkConnected(fd int, files map[int]sqlite.File, survey *sqlite.Survey) error {
	const looks, patience = 3, time.Second                                         // for a thread that is kept from finishing its connection
	if is, err := s.examine(fd); !is || err != nil || s.id != files[s.number].ID { // the number is another file's by now
		return err
	}
	for n, began := 0, time.Now(); n < looks || time.Since(began) < patience; n++ {
		time.Sleep(min(time.Since(began), patience/4))
		err := survey.Update(s.pid, files, nil)
		if errors.Is(err, sqlite.ErrBusy) || survey.Knows(s.number) || !s.isTwin(descriptor{pid: os.Getpid(), number: fd, name: s.name}) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return s.obstacle()
}
