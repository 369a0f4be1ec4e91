package containers

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"

	"perch.example/perch/harness/scenario"
)

// volumePath is where a container's host has what it mounts at /data.
func (c *container) volumePath() string { return "/var/lib/volumes/" + c.Name }

// idleFiles yields the names and contents of those in the volume that its program never opens. Most are small.
func (c *container) idleFiles() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var content []byte
		for n, left := uint64(0), c.Volume; left > 0; n++ {
			content = appendNoise(content[:0], ^c.seed, n, min(left, 1<<(10+scenario.Hash(c.seed, n)%11)))
			if left -= len(content); !yield(fmt.Sprintf("assets/%d/%d", n/64, n), content) {
				return
			}
		}
	}
}

func (c *container) makeVolume(dir string) error {
	err := os.MkdirAll(dir, 0o755)
	for name, content := range c.idleFiles() {
		path := filepath.Join(dir, name)
		if err = errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644)); err != nil {
			break
		}
	}
	return err
}

// checkVolume fails unless it has its idle files, and a log with each answered write once, each unanswered
// write at most once, and nothing else.
func (c *container) checkVolume(dir string, want contents) error {
	for name, content := range c.idleFiles() {
		if got, err := os.ReadFile(filepath.Join(dir, name)); err != nil {
			return err
		} else if !bytes.Equal(got, content) {
			return fmt.Errorf("%s has changed", name)
		}
	}
	if c.log == "" {
		return nil
	}
	f, err := os.Open(filepath.Join(dir, c.log))
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	log, request, sum := bufio.NewReaderSize(f, 1<<20), value{}.in(nil, c.put), uint64(0)
	if c.dialect == resp {
		err = expect(log, []byte("*2\r\n$6\r\nSELECT\r\n$1\r\n0\r\n"))
	}
	optional := maps.Clone(want.mayBeLogged)
	for err == nil {
		if _, err = io.ReadFull(log, request); err != nil {
			break
		}
		if entry := checksum(request); optional[entry] {
			delete(optional, entry)
		} else {
			sum += entry
		}
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", c.log, err)
	} else if sum != want.logged {
		return fmt.Errorf("%s does not have each write once", c.log)
	}
	return nil
}

// checksum is summed over a log's requests, since connections' writes may come in any order. It also tells an
// unanswered write from millions of others, for which 32 bits are too few. It never leaves the process.
func checksum(request []byte) uint64 { return maphash.Bytes(checksumSeed, request) }

var checksumSeed = maphash.MakeSeed()
