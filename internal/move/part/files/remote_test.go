package files

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"testing"
)

// A gobLink passes records as a supervisor's socket does.
type gobLink struct{ *Recorder }

func throughGob(sent UseRecord) (received UseRecord, err error) {
	var wire bytes.Buffer
	if err := gob.NewEncoder(&wire).Encode(sent); err != nil {
		return received, err
	}
	err = gob.NewDecoder(&wire).Decode(&received)
	return received, err
}

func (l gobLink) Import(sent UseRecord) error {
	record, err := throughGob(sent)
	if err != nil {
		return err
	}
	return l.Recorder.Import(record)
}

// remote returns a site as a mover in another process has it.
func remote(t *testing.T, s *site) *site {
	r, err := RemoteRecorder(gobLink{s.task.Recorder})
	must(t, err)
	mover := *s
	mover.task.Recorder = r
	return &mover
}

func TestAMoversOwnBinaryIsNoFileThatTheProgramReads(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "", "bin/perch", "old", "bin/beside", "only a's", "data/perch", "a's")
	fill(t, p.dir("b"), "bin/perch", "new")
	fill(t, p.dir("c"), "bin/perch", "new", "data/perch", "c's")
	ownBinary = func() (string, error) { return p.common + "/bin/perch", nil }
	p.run("cat bin/perch")
	must(t, carry(t, remote(t, p.at), remote(t, p.site("b"))))

	p.at = p.site("a")
	p.run("cat data/perch")
	refused(t, carry(t, remote(t, p.at), remote(t, p.site("c"))), "differs")
}

func TestAMoverInAnotherProcessCarriesWhatTheRecorderHasHeard(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "volume", "volume/unopened", "kept")
	p.run(`printf mine >"$(printf 'not\377text')"`)
	for _, machine := range []string{"b", "c"} { // the second move knows only what the first has brought
		to := p.site(machine)
		must(t, carry(t, remote(t, p.at), remote(t, to)))
		p.at = to
		p.expect(machine, "not\377text", "mine", "volume/unopened", "kept")
	}
}

func TestAnExportInPiecesHasEveryName(t *testing.T) {
	h := history{dirs: map[string]usedDir{}}
	for _, count := range []int{0, 1, namesInAPiece, namesInAPiece + 1, 3 * namesInAPiece} {
		d := usedDir{names: map[string]use{}, common: count%2 == 1}
		for i := range count {
			d.names[fmt.Sprint(count, "-", i)] = read | use(i)&changed
		}
		h.dirs[fmt.Sprint("/", count)] = d
	}
	var export bytes.Buffer
	must(t, h.export(&export))
	record, err := readExport(&export)
	must(t, err)
	if !maps.EqualFunc(h.dirs, record.Dirs, func(sent usedDir, got DirUse) bool {
		return maps.Equal(sent.names, got.Names) && sent.common == got.Common
	}) {
		t.Errorf("it became %v", record.Dirs)
	}
}
