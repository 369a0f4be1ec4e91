package files

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/tests/known"
)

// mountShare shows a directory as a network file system would, with its own device and caches.
func mountShare(t *testing.T, dir, point, options string) {
	t.Helper()
	shell(t, "/", "bindfs -o negative_timeout=60"+options+" "+dir+" "+fill(t, point))
	t.Cleanup(func() { _ = unix.Unmount(point, unix.MNT_DETACH) })
}

// asRelease6 takes from a stream's proofs what that release did not send.
func asRelease6(t *testing.T, m *move) {
	var rewritten []message
	for in := newDecoder(bytes.NewReader(m.stream)); len(rewritten) == 0 || rewritten[len(rewritten)-1].op != opEnd; {
		next, err := in.next()
		must(t, err)
		next.data = bytes.Clone(next.data)
		if next.op == opRegion {
			var p proof
			must(t, json.Unmarshal(next.data, &p))
			next.data, _ = json.Marshal(proof{Boot: p.Boot, Dev: p.Dev, Ino: p.Ino, Bell: p.Bell, Probe: p.Probe, Handle: p.Handle})
		}
		rewritten = append(rewritten, next)
	}
	m.stream = encode(rewritten...)
}

// asClone leaves the target with the source's boot id and inodes, and without its kernel.
func asClone(t *testing.T, m *move) { must(t, m.sender.kernel.close()) }

// showProbeLate hides the source's probe until the target has looked for it in vain.
func showProbeLate(t *testing.T, m *move) {
	probes, err := filepath.Glob(m.from.dir + "/" + movePrefix + "*")
	must(t, err, os.Remove(probes[0]))
	late := time.AfterFunc(4*askEvery, func() { _ = os.WriteFile(probes[0], nil, 0o600) })
	t.Cleanup(func() { late.Stop() })
}

// In each case the task's files are in "data" on a disk, beside an empty directory and an equal copy. Each side mounts a
// directory of that disk, locally or as a share.
func TestStorageIsSharedOrChangedOnlyByProof(t *testing.T) {
	needs(t, "bindfs")
	bind, readOnly, volume := Tree{Kind: Bind}, Tree{Kind: Bind, ReadOnly: true}, Tree{Kind: Volume}
	claim := Tree{Kind: Shared}
	for name, c := range map[string]struct {
		tree           Tree
		source, target string
		meddle         func(*testing.T, *move) // between the first round's sending and its arrival
		refusal        string
	}{
		"one kernel":                      {bind, "local data", "local data", nil, ""},
		"one kernel, from 0.6":            {bind, "local data", "local data", asRelease6, ""},
		"both mount it":                   {bind, "share data", "share data", nil, ""},
		"both mount it, from 0.6":         {bind, "share data", "share data", asRelease6, ""},
		"the probe shows late":            {bind, "share data", "share data", showProbeLate, ""},
		"the target serves it":            {bind, "share data", "local data", nil, ""},
		"the source serves it":            {bind, "local data", "share data", nil, ""},
		"the source serves it, from 0.6":  {bind, "local data", "share data", asRelease6, "cannot prove"},
		"the source has another share":    {bind, "share data", "local empty", nil, "cannot prove"},
		"the target has another share":    {bind, "local data", "share empty", nil, "cannot prove"},
		"the target's share has a copy":   {bind, "local data", "share copy", nil, "cannot prove"},
		"a share of a subdirectory":       {bind, "local data", "share data/sub", nil, "cannot prove"},
		"a share of the parent":           {bind, "local data", "share .", nil, "cannot prove"},
		"one kernel, a subdirectory":      {bind, "local data", "local data/sub", nil, "inside the other's"},
		"one kernel, the parent":          {bind, "local data", "local .", nil, "inside the other's"},
		"a subdirectory, a dead source":   {bind, "local data", "local data/sub", asClone, "inside the other's"},
		"the parent, a dead source":       {bind, "local data", "local .", asClone, "inside the other's"},
		"a read-only share":               {bind, "local data", "read-only data", nil, "cannot prove"},
		"only the target's is read-only":  {bind, "share data", "read-only data", nil, "has it read-only"},
		"a reader of a read-only share":   {readOnly, "local data", "read-only data", nil, ""},
		"a reader of a copy on a share":   {readOnly, "local data", "share copy", nil, ""},
		"a reader of an empty share":      {readOnly, "local data", "share empty", nil, "the target lacks"},
		"clones":                          {bind, "local data", "local data", asClone, "clones"},
		"a reader between clones":         {readOnly, "local data", "local data", asClone, ""},
		"a volume on one share":           {volume, "share data", "share data", nil, "on fuse"},
		"a volume that the target serves": {volume, "share data", "local data", nil, "on fuse"},
		"a volume that the source serves": {volume, "local data", "share data", nil, "on fuse"},
		"a volume under one kernel":       {volume, "local data", "local data", nil, "both hosts keep"},
		"a claim on one share":            {claim, "share data", "share data", nil, ""},
		"a claim under one kernel":        {claim, "local data", "local data", nil, ""},
		"a claim that the source serves":  {claim, "local data", "share data", nil, ""},
		"a claim on two shares":           {claim, "share data", "share copy", nil, "the same storage"},
		"a claim on two disks":            {claim, "local data", "local empty", nil, "the same storage"},
		"a store that the source serves":  {Tree{Kind: Own}, "local data", "share data", asRelease6, "on fuse"},
	} {
		t.Run(name, func(t *testing.T) {
			if !isolated(t) {
				return
			}
			disk := fill(t, t.TempDir(), "data/db", "rows", "data/journal", "", "data/sub/", "", "empty/", "")
			shell(t, disk, "cp -a data copy")
			a, b := pair(t, c.tree)
			for s, mounts := range map[*site]string{a: c.source, b: c.target} {
				switch how, dir, _ := strings.Cut(mounts, " "); how {
				case "local":
					mount(t, filepath.Join(disk, dir), s.dir, "", unix.MS_BIND, "")
				case "share":
					mountShare(t, filepath.Join(disk, dir), s.dir, "")
				case "read-only":
					mountShare(t, filepath.Join(disk, dir), s.dir, ",ro")
				}
			}
			want := contents(t, disk)
			journal, err := lstat(disk + "/data/journal")
			must(t, err)

			m := begin(a, b)
			if err = m.send(false); err == nil {
				if c.meddle != nil {
					c.meddle(t, m)
				}
				err = m.receiver.Receive(t.Context(), bytes.NewReader(m.stream), false)
			}
			if c.refusal == "" {
				must(t, err, m.step(true))
				m.commit(t)
			} else {
				refused(t, err, c.refusal)
				m.abort(t)
			}

			alike(t, want, contents(t, disk))
			if now, _ := lstat(disk + "/data/journal"); now.id() != journal.id() || now.ctime != journal.ctime {
				t.Error("the task's file was replaced or changed")
			}
			if record, err := a.task.Ledger.read(); err != nil || len(record.left) > 0 {
				t.Errorf("the source takes the task's files for a stale copy: %v (%v)", record.left, err)
			}
		})
	}
}

func TestWhatTheSourceHasCachedReachesASharesServer(t *testing.T) {
	needs(t, "bindfs")
	if !isolated(t) {
		return
	}
	server := fill(t, t.TempDir(), "db", "old")
	a, b := pair(t, Tree{Kind: Bind})
	mountShare(t, server, a.dir, "")
	mountShare(t, server, b.dir, "")
	db, err := os.OpenFile(a.dir+"/db", os.O_RDWR, 0)
	must(t, err)
	defer db.Close()
	mapped, err := unix.Mmap(int(db.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer func() { _ = unix.Munmap(mapped) }()

	m := begin(a, b)
	must(t, m.step(false))
	copy(mapped, "new")
	must(t, m.step(true))
	if seen, err := os.ReadFile(b.dir + "/db"); string(seen) != "new" {
		t.Errorf("the target reads %q (%v)", seen, err)
	}
	m.commit(t)
}

func TestATargetForgetsWhatItHasCachedOfAShare(t *testing.T) {
	for _, others := range []int{0, mostNames} {
		t.Run(fmt.Sprint(others, " other names"), func(t *testing.T) { forgetsCached(t, others) })
	}
}

// forgetsCached has the target look for some more names during the copy.
func forgetsCached(t *testing.T, others int) {
	needs(t, "bindfs")
	if !isolated(t) {
		return
	}
	server := fill(t, t.TempDir(), "log", "1", "old", "")
	a, b := pair(t, Tree{Kind: Bind})
	mountShare(t, server, a.dir, "")
	mountShare(t, server, b.dir, ",attr_timeout=600,entry_timeout=600")
	look := func() string {
		log, err := os.Stat(b.dir + "/log")
		must(t, err)
		_, old := os.Stat(b.dir + "/old")
		_, renamed := os.Stat(b.dir + "/new")
		return fmt.Sprint(log.Size(), old == nil, renamed == nil)
	}
	m := begin(a, b)
	must(t, m.step(false))
	look()
	for n := range others {
		_, _ = os.Stat(fmt.Sprint(b.dir, "/absent-", n))
	}
	shell(t, a.dir, "printf 2345 >>log; mv old new")
	must(t, m.step(true))
	if seen := look(); seen != "5 false true" {
		t.Errorf("the size, the old name and the new name are %s at the target", seen)
	}
	m.commit(t)
}

func TestATargetForgetsTheSizeOfASharesFileThatIsOpenThere(t *testing.T) {
	needs(t, "bindfs")
	if !isolated(t) {
		return
	}
	const name = "logs/a-name-that-is-too-long-to-lie-within-its-entry-of-the-cache"
	server := fill(t, t.TempDir(), name, "1")
	a, b := pair(t, Tree{Kind: Bind})
	mountShare(t, server, a.dir, "")
	mountShare(t, server, b.dir, ",attr_timeout=600,entry_timeout=600")
	m := begin(a, b)
	must(t, m.step(false))
	held, err := os.Open(filepath.Join(b.dir, name))
	must(t, err)
	defer held.Close()
	_, err = held.Stat()
	must(t, err)
	shell(t, a.dir, "printf 2345 >>"+name)
	must(t, m.step(true))
	seen, err := os.Stat(filepath.Join(b.dir, name))
	must(t, err)
	if seen.Size() != 5 {
		t.Errorf("its size is %d at the target", seen.Size())
	}
	m.commit(t)
}

// disturbNeighbour moves a task whose target looks for some names in its directory during the copy. It returns an error if the
// freeze has dropped all that is cached of the share, which waits for whatever a neighbour has written.
func disturbNeighbour(t *testing.T, names int) error {
	server := fill(t, t.TempDir(), "task/log", "1", "neighbour/db", "1")
	a, b := pair(t, Tree{Kind: Bind})
	share := t.TempDir()
	mountShare(t, server+"/task", a.dir, "")
	mountShare(t, server, share, ",attr_timeout=600,entry_timeout=600")
	mount(t, share+"/task", b.dir, "", unix.MS_BIND, "")
	m := begin(a, b)
	must(t, m.step(false))
	for n := range names {
		_, _ = os.Stat(fmt.Sprint(b.dir, "/absent-", n))
	}
	_, err := os.Stat(share + "/neighbour/db")
	must(t, err, os.Remove(server+"/neighbour/db"), m.step(true))
	m.commit(t)
	if _, err := os.Stat(share + "/neighbour/db"); err != nil {
		return fmt.Errorf("the whole share's cache was dropped: %w", err)
	}
	return nil
}

func TestAFreezeLeavesANeighboursPartOfAShareAlone(t *testing.T) {
	needs(t, "bindfs")
	if isolated(t) {
		must(t, disturbNeighbour(t, 0))
	}
}

func TestAFreezeLeavesANeighbourAloneAfterManyLookups(t *testing.T) {
	needs(t, "bindfs")
	if isolated(t) {
		known.Fails(t, "freeze-outlasts-its-forecast", disturbNeighbour(t, 2*mostNames))
	}
}

func TestAShareInsideAnArrivingTreeIsLeftAlone(t *testing.T) {
	needs(t, "bindfs")
	if !isolated(t) {
		return
	}
	a, b := pair(t, Tree{Kind: Own})
	fill(t, a.dir, "photos/", "")
	share := fill(t, t.TempDir(), "wedding", "1")
	mountShare(t, share, b.dir+"/photos", "")
	want := picture(t, share)
	refused(t, carry(t, a, b), "only the target has a file system mounted")
	alike(t, want, picture(t, share))
}

func TestAnUndoSparesAShareThatWasMountedSince(t *testing.T) {
	if !isolated(t) {
		return
	}
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "db", "rows")
	fill(t, b.dir)
	m := begin(a, b)
	must(t, m.step(false), m.sender.Stayed())
	m.crash(t)
	share := fill(t, mount(t, "tmpfs", b.dir, "tmpfs", 0, "mode=700"), "db", "rows")
	want := picture(t, share)
	must(t, b.task.Ledger.Recover(true))
	alike(t, want, picture(t, share))
}

func TestADryRunRefusesARuntimesFilesOnAShare(t *testing.T) {
	needs(t, "bindfs")
	if !isolated(t) {
		return
	}
	a, _ := pair(t, Tree{Kind: Own})
	mountShare(t, t.TempDir(), a.dir, "")
	a.enter()
	if survey, err := Look(t.Context(), a.task, 512); err != nil || len(survey.Obstacles) != 1 {
		t.Errorf("the survey is %+v (%v)", survey, err)
	}
}
