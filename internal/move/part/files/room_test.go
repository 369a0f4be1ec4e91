package files

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestArrivalsReserveRoomOnTheirOwnFileSystem(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Own})
	if fill(t, a.dir, "table", noise(0, 2*minRoomClaim)); inMemory(fill(t, b.dir)) {
		t.Skip("this needs a disk")
	}
	const tooMuch = 1 << 60
	m := begin(a, b)
	must(t, m.send(false))
	sent, err := readAll(bytes.NewReader(m.stream))
	asks := slices.IndexFunc(sent, func(m message) bool { return m.op == opExpect && m.size >= 2*minRoomClaim })
	if err != nil || asks < 0 {
		t.Fatal("the source asked for no room:", err)
	}
	sent[asks].size = tooMuch
	refused(t, m.receiver.Receive(t.Context(), bytes.NewReader(encode(sent...)), false), "make room there")
	m.abort(t)

	mounts, err := readMounts()
	disk, statErr := stat(b.dir)
	claim, claimErr := b.another().task.Ledger.addClaim([]message{{op: opExpect, offset: mounts.systemOf(disk), attrs: attrs{size: tooMuch}}})
	must(t, err, statErr, claimErr)
	m = begin(a, b)
	refused(t, m.step(true), "may take the room") // an earlier round would wait
	m.abort(t)

	m = begin(a, b)
	must(t, unclaim(&[]*os.File{claim}), m.step(false))
	if left, err := b.another().task.Ledger.othersClaims(); err != nil || len(left) > 0 {
		t.Error("room that has been taken is still claimed:", left, err)
	}
	m.abort(t)
}

func TestASurveyTellsWhereTheFilesAre(t *testing.T) {
	if !isolated(t) {
		return
	}
	a, _ := pair(t, Tree{Kind: Bind})
	if a.enter(); inMemory(fill(t, a.dir, "table", noise(0, 2*minRoomClaim))) {
		return
	}
	trees, _ := a.task.Trees(NewMounts())
	for _, apart := range []bool{false, true} {
		if apart {
			mount(t, "tmpfs", a.task.Ledger.dir(), "tmpfs", 0, "")
		}
		survey, err := Look(context.Background(), a.task, 512)
		if err != nil || (survey.OtherDisk == survey.Disk) != apart || !slices.Equal(survey.Paths, []string{trees[0].Path}) {
			t.Errorf("with the ledger apart %v, the survey is %+v (%v)", apart, survey, err)
		}
	}
}

func TestEveryPageThatArrivesInATmpfsIsAllocatedByItsTree(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Own})
	mount(t, "tmpfs", b.dir, "tmpfs", 0, "")
	var allocated uint64
	b.task.Trees = func(Mounts) ([]Tree, error) {
		return []Tree{{Key: "data", Path: b.dir, Kind: Own, Allocate: func(f *os.File, start, length int64) error {
			before, _ := fstat(f)
			err := Allocate(f, start, length)
			after, _ := fstat(f)
			if allocated += after.stored - before.stored; after.stored == before.stored {
				t.Errorf("%d bytes at %d had their pages already", length, start)
			}
			return err
		}}}, nil
	}
	fill(t, mount(t, "tmpfs", a.dir, "tmpfs", 0, ""), "db", noise(0, blockSize+1))
	shell(t, a.dir, "truncate -s 1M db")
	m := begin(a, b)
	must(t, m.step(false))
	shell(t, a.dir, "echo 1<>db; echo | dd of=db bs=1 seek=500000 conv=notrunc; seq 9999 >>db")
	must(t, m.step(true))
	m.commit(t)
	if has, _ := stat(b.dir + "/db"); has.stored != allocated {
		t.Errorf("the tree allocated %d bytes of %d", allocated, has.stored)
	}
}

func TestASurveyCountsTheJournal(t *testing.T) {
	watchSyncs(t)
	for _, kind := range []Kind{Volume, Bind} {
		a, b := pair(t, Tree{Kind: kind})
		shell(t, fill(t, a.dir+strings.Repeat("/"+strings.Repeat("d", 200), 5)), "touch $(seq 200)")
		fill(t, b.dir)
		a.enter()
		survey, err := Look(t.Context(), a.task, 512)
		m := begin(a, b)
		must(t, err, m.step(false))
		journal, err := stat(string(b.task.Ledger) + journalSuffix)
		if size := uint64(journal.size); err != nil || survey.Disk < size || survey.Disk > size*5/4 {
			t.Errorf("the survey has %d bytes, and the journal %d (%v)", survey.Disk, size, err)
		}
		m.abort(t)
	}
}
