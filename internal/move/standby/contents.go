//go:build amd64

package standby

import (
	"errors"
	"io"
	"os"

	"perch.example/perch/internal/move/part/precopy"
)

// The contents of nameless files follow the descriptors' message in pieces. A task may have hundreds of such files, and each end
// holds a message in memory several times over.

// A streamedFile is a nameless file whose contents follow.
type streamedFile struct {
	FD int
	// Extents has the bytes of a list of spans, by their offsets.
	Extents []byte

	// link leads to the source's file.
	link string
}

// listStreamed takes a message's descriptors, and lists each file once.
func listStreamed(all []descriptor) (streamed []streamedFile) {
	listed := map[uint64]bool{}
	for _, d := range all {
		if f, is := d.File.(*namelessFile); is && len(f.unsent) > 0 && !listed[f.Inode] {
			listed[f.Inode] = true
			streamed = append(streamed, streamedFile{d.FD, bytesOfAll(f.unsent), f.link})
		}
	}
	return streamed
}

func (f streamedFile) send(s *Source) error {
	file, err := openAgain(f.link)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return f.eachPiece(func(offset int64, piece []byte) error {
		if _, err := file.ReadAt(piece, offset); err != nil {
			return err
		}
		_, err := s.stream.Write(piece)
		return err
	})
}

func (f streamedFile) receive(t *Standby) error {
	file, err := os.OpenFile(procPath(t.pid, "fd/%d", f.FD), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	err = f.eachPiece(func(offset int64, piece []byte) error {
		if _, err := io.ReadFull(t.stream, piece); err != nil {
			return err
		}
		_, err := file.WriteAt(piece, offset)
		return err
	})
	return errors.Join(err, file.Close())
}

func (f streamedFile) eachPiece(use func(offset int64, room []byte) error) error {
	return eachChunk(fromBytes[precopy.Span](f.Extents), func(spans []precopy.Span, room []byte) error {
		for _, s := range spans {
			if err := use(int64(s.Start), room[:s.Size()]); err != nil {
				return err
			}
		}
		return nil
	})
}
