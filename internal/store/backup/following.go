package backup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"time"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/store/state"
)

const followMagic = "perchfollow" // as long as magic

// Begin is Take for a file to which a Tail's frames can be added.
func Begin(cluster string, now time.Time, m *state.Machine) func(io.Writer) error {
	save := Take(cluster, now, m)
	return func(w io.Writer) error {
		if _, err := io.WriteString(w, followMagic); err != nil {
			return err
		}
		if err := save(framer{w}); err != nil {
			return err
		}
		_, err := w.Write(frame(nil))
		return err
	}
}

func frame(body []byte) []byte {
	return packed.AppendChecksum(packed.AppendBlob(make([]byte, 0, len(body)+binary.MaxVarintLen32+crc32.Size), body))
}

type framer struct{ to io.Writer }

func (f framer) Write(b []byte) (n int, err error) {
	if len(b) > 0 {
		_, err = f.to.Write(frame(b))
	}
	return len(b), err
}

func cutFrame(frames []byte) (body, rest []byte, ok bool) {
	in := packed.NewReader(frames)
	body = in.Blob()
	if in.Bytes(crc32.Size); in.Err() != nil {
		return nil, frames, false
	}
	end := len(frames) - in.Len()
	if _, ok := packed.CutChecksum(frames[:end]); !ok {
		return nil, frames, false
	}
	return body, frames[end:], true
}

// cutSaved returns the saved file with which the frames begin.
func cutSaved(frames []byte) (saved, rest []byte, ok bool) {
	body, frames, ok := cutFrame(frames)
	for ; len(body) > 0; body, frames, ok = cutFrame(frames) {
		saved = append(saved, body...)
	}
	return saved, frames, ok
}

// LastDigest returns that of the last state in a file that Begin began, without rebuilding any. It is zero if the file
// is of another kind, or damaged.
func LastDigest(file []byte) uint64 {
	frames, following := bytes.CutPrefix(file, []byte(followMagic))
	saved, frames, ok := cutSaved(frames)
	_, digest, _, err := openSaved(saved)
	if !following || !ok || err != nil {
		return 0
	}
	var body []byte
	for body, frames, ok = cutFrame(frames); ok; body, frames, ok = cutFrame(frames) {
		in := packed.NewReader(body)
		_, digest = in.Uint(), in.Uint()
	}
	if hasFrame(frames) {
		return 0
	}
	return digest
}

func readFollowing(frames []byte) (*Backup, error) {
	saved, frames, ok := cutSaved(frames)
	if !ok {
		return nil, errDamaged
	}
	b, err := readSaved(saved)
	var body []byte
	for body, frames, ok = cutFrame(frames); ok && err == nil; body, frames, ok = cutFrame(frames) {
		err = b.replay(body)
	}
	if err != nil {
		return nil, err
	}
	if hasFrame(frames) {
		return nil, fmt.Errorf("the backup is damaged after revision %d, and has later commits; use another, or give those up with `truncate -s -%d` on a copy",
			b.Machine.Revision(), len(frames))
	}
	b.Ignored = len(frames)
	return b, nil
}

// hasFrame tells damage from a torn tail. It looks only for small frames, as most are, to bound the work.
func hasFrame(b []byte) bool {
	for ; len(b) > 0; b = b[1:] {
		if body, _, _ := cutFrame(b[:min(len(b), 4096)]); len(body) > 0 {
			return true
		}
	}
	return false
}

func (b *Backup) replay(body []byte) error {
	in := packed.NewReader(body)
	taken, digest, entry := time.UnixMilli(int64(in.UpTo(math.MaxInt64))).UTC(), in.Uint(), in.Bytes(in.Len())
	err, _ := b.Machine.Apply(0, entry).(error)
	if err = cmp.Or(in.Finish(), err); err != nil {
		return fmt.Errorf("the backup's entry after revision %d: %w", b.Machine.Revision(), err)
	}
	if b.Taken = taken; b.Machine.Digest() != digest {
		return fmt.Errorf("the backup replays to digest %016x at revision %d, where the store had %016x", b.Machine.Digest(), b.Machine.Revision(), digest)
	}
	return nil
}
