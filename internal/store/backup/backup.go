// Package backup owns the backup file: one snapshot of the store's state, perhaps the log's entries since, and what is needed to check them.
//
// With integers as varints, and a blob as its length and its bytes:
//
//	file      = saved | following
//	saved     = "perchbackup" format cluster-id-blob unix-milliseconds digest snapshot sha-256
//	following = "perchfollow" frame...
//	frame     = blob crc-32c
//
// The first frames hold a saved file, and an empty one ends that. Each later one is unix-milliseconds digest entry.
package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/store/state"
)

const (
	magic  = "perchbackup"
	format = 1
)

var errDamaged = errors.New("the backup is damaged or cut short: it fails its checksum")

// IsSaved reports whether a file begins as one that Take wrote.
func IsSaved(r io.Reader) (bool, error) {
	start, err := io.ReadAll(io.LimitReader(r, int64(len(magic))))
	return string(start) == magic, err
}

// A Backup is a file that has been read and checked.
type Backup struct {
	Cluster string
	Taken   time.Time
	Machine *state.Machine
	// Ignored counts the bytes from the first frame that is cut short or damaged, as the last is after a crash.
	Ignored int
}

// Take captures a machine cheaply, on its own thread. The function that it returns writes the file, and
// may run on any other.
func Take(cluster string, now time.Time, m *state.Machine) func(io.Writer) error {
	header := packed.AppendBlob(append([]byte(magic), format), []byte(cluster))
	header = packed.AppendUints(header, uint64(now.UnixMilli()), m.Digest())
	snapshot := m.Snapshot()
	return func(w io.Writer) error {
		sum := sha256.New()
		both := io.MultiWriter(w, sum)
		if _, err := both.Write(header); err != nil {
			return err
		}
		if err := snapshot(both); err != nil {
			return err
		}
		_, err := w.Write(sum.Sum(nil))
		return err
	}
}

// Load is Read for a stream. It looks at the start first, so that a wrong path, such as a disk's, is not read
// into memory.
func Load(r io.Reader) (*Backup, error) {
	var file bytes.Buffer
	_, err := file.ReadFrom(io.LimitReader(r, int64(len(magic))))
	if err == nil && (file.String() == magic || file.String() == followMagic) {
		_, err = file.ReadFrom(r)
	}
	if err != nil {
		return nil, err
	}
	return Read(file.Bytes())
}

// Read checks a file's checksum, rebuilds the state from it as a restore would, and checks that the
// result has the digest that the store had.
func Read(file []byte) (*Backup, error) {
	if frames, ok := bytes.CutPrefix(file, []byte(followMagic)); ok {
		return readFollowing(frames)
	}
	return readSaved(file)
}

// openSaved checks a file, and returns its parts. The Backup has no Machine.
func openSaved(file []byte) (b *Backup, digest uint64, snapshot []byte, err error) {
	end := len(file) - sha256.Size
	if end <= len(magic) || !bytes.HasPrefix(file, []byte(magic)) {
		return nil, 0, nil, errors.New("not a Perch backup")
	}
	if sha256.Sum256(file[:end]) != [sha256.Size]byte(file[end:]) {
		return nil, 0, nil, errDamaged
	}
	in := packed.NewReader(file[len(magic):end])
	if got := in.Byte(); got != format {
		return nil, 0, nil, fmt.Errorf("the backup has format %d, and this build reads %d", got, format)
	}
	b = &Backup{Cluster: string(in.Blob()), Taken: time.UnixMilli(int64(in.UpTo(math.MaxInt64))).UTC()}
	digest, snapshot = in.Uint(), in.Bytes(in.Len())
	if err := in.Finish(); err != nil {
		return nil, 0, nil, fmt.Errorf("the backup's header: %w", err)
	}
	return b, digest, snapshot, nil
}

func readSaved(file []byte) (*Backup, error) {
	b, digest, snapshot, err := openSaved(file)
	if err != nil {
		return nil, err
	}
	b.Machine = state.New(0)
	install, err := b.Machine.Restore(bytes.NewReader(snapshot))
	if err != nil {
		return nil, err
	}
	if install(); b.Machine.Digest() != digest {
		return nil, fmt.Errorf("the backup restores to digest %016x, but was taken at %016x", b.Machine.Digest(), digest)
	}
	return b, nil
}
