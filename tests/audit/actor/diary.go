package actor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"
)

// keepDiary counts in memory, in a file that it keeps open, and in one that it keeps renaming. They are in /run, which is
// each machine's own. It returns only if they disagree.
func keepDiary() error {
	dir, err := os.MkdirTemp("/run", "perch-probe-")
	if err != nil {
		return err
	}
	log, err := os.Create(dir + "/log")
	if err := errors.Join(err, os.WriteFile(dir+"/0", nil, 0o600)); err != nil {
		return err
	}
	for want := []byte{1}; ; want = append(want, byte(len(want)%251)) {
		_, err := log.Write(want[len(want)-1:])
		renamed := os.Rename(dir+"/"+strconv.Itoa(len(want)-1), dir+"/"+strconv.Itoa(len(want)))
		got, unread := os.ReadFile(log.Name())
		names, unlisted := os.ReadDir(dir)
		if err := errors.Join(err, renamed, unread, unlisted); err != nil {
			return err
		} else if !bytes.Equal(got, want) {
			return fmt.Errorf("%s differs from the %d bytes written, and has %d", log.Name(), len(want), len(got))
		}
		for _, name := range names {
			if name.Name() != "log" && name.Name() != strconv.Itoa(len(want)) {
				return fmt.Errorf("%s/%s has come back", dir, name.Name())
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
}
