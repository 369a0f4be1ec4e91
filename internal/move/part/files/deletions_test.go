package files

import (
	"bytes"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A stalledLink calls stall once it has been given some bytes.
type stalledLink struct {
	bytes.Buffer
	after int
	stall func()
}

func (l *stalledLink) Write(b []byte) (int, error) {
	if l.Len() >= l.after {
		l.stall()
	}
	return l.Buffer.Write(b)
}

func TestAFileThatIsDeletedFromATmpfsFreesItsRoomAtOnce(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	const size = 8 << 20
	for _, moment := range []string{"between rounds", "as it is sent"} {
		a, b := pair(t, Tree{Kind: Own})
		fill(t, b.dir)
		fill(t, mount(t, "tmpfs", a.dir, "tmpfs", 0, ""), "cache", noise(0, size), "kept", "kept")
		deleteAndWait := func() {
			must(t, os.Remove(a.dir+"/cache"))
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
				var s unix.Statfs_t
				must(t, unix.Statfs(a.dir, &s))
				if (s.Blocks-s.Bfree)*uint64(s.Bsize) < size {
					return
				}
				if time.Now().After(deadline) {
					t.Errorf("a file that was deleted %s keeps its room", moment)
					return
				}
			}
		}
		m := begin(a, b)
		if moment == "between rounds" {
			must(t, m.step(false))
			shell(t, a.dir, "echo 1<>cache")
			must(t, m.step(false))
			deleteAndWait()
		} else {
			link := &stalledLink{after: size / 4, stall: sync.OnceFunc(deleteAndWait)}
			a.enter()
			must(t, m.sender.SendAhead(t.Context(), link))
			b.enter()
			must(t, m.receiver.Receive(t.Context(), link, false))
		}
		must(t, m.step(true))
		m.commit(t)
		alike(t, picture(t, a.dir), picture(t, b.dir))
		if _, err := os.Stat(a.dir + "/cache"); err == nil {
			t.Error("the file was not deleted", moment)
		}
	}
}
