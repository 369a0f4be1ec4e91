package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"perch.example/perch/internal/store/backup"
)

// A file is named STORE-TIMELINE.bak. One that is set aside gains asideMark and the time.
const suffix, asideMark = ".bak", ".aside-"

var fileName = regexp.MustCompile(`^(\d+)-(\d+)` + regexp.QuoteMeta(suffix) + `(` + regexp.QuoteMeta(asideMark) + `.+)?$`)

// A file is one of an archive's.
type file struct {
	path            string
	store, timeline uint64
	aside           bool
}

// list returns an archive's files, by timeline. It leaves out saved backups, whatever they are called.
func list(dir string) (files []file, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		parts := fileName.FindStringSubmatch(e.Name())
		if parts == nil || e.IsDir() {
			continue
		}
		store, badStore := strconv.ParseUint(parts[1], 10, 64)
		timeline, badTimeline := strconv.ParseUint(parts[2], 10, 64)
		f := file{filepath.Join(dir, e.Name()), store, timeline, parts[3] != ""}
		if saved, err := isSaved(f.path); err != nil {
			return nil, err
		} else if !saved && badStore == nil && badTimeline == nil {
			files = append(files, f)
		}
	}
	slices.SortStableFunc(files, func(a, b file) int { return cmp.Compare(a.timeline, b.timeline) })
	return files, nil
}

func isSaved(path string) (bool, error) {
	f, err := os.Open(path)
	if err != nil {
		return false, err
	}
	saved, err := backup.IsSaved(f)
	return saved, errors.Join(err, f.Close())
}

func lastDigest(path string) (uint64, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return backup.LastDigest(content), nil
}

// lastWritten returns the digest to ask the store about. If it is the wrong one, or zero, a file is only set aside needlessly.
func lastWritten(dir string) uint64 {
	files, _ := list(dir)
	var path string
	var latest time.Time
	for _, f := range files {
		if info, err := os.Stat(f.path); err == nil && !f.aside && !info.ModTime().Before(latest) {
			path, latest = f.path, info.ModTime()
		}
	}
	digest, _ := lastDigest(path)
	return digest
}

// Latest returns the file of an archive's latest timeline, and those of that timeline which were set aside. It does not
// choose between stores.
func Latest(dir string) (path string, aside []string, err error) {
	files, err := list(dir)
	if err != nil {
		return "", nil, err
	}
	if slices.ContainsFunc(files, func(f file) bool { return f.store != 0 }) { // a store has no id until its first entry
		files = slices.DeleteFunc(files, func(f file) bool { return f.store == 0 })
	}
	for _, f := range files {
		switch last := files[len(files)-1]; {
		case f.store != last.store:
			return "", nil, fmt.Errorf("%s and %s are backups of different stores; name the file that you want", f.path, last.path)
		case f.timeline != last.timeline:
		case f.aside:
			aside = append(aside, f.path)
		default:
			path = f.path
		}
	}
	switch {
	case path != "":
		return path, aside, refuseNested(dir)
	case len(aside) > 0:
		return "", nil, fmt.Errorf("the latest backups were all set aside, such as %s; name the file that you want", aside[len(aside)-1])
	}
	return "", nil, fmt.Errorf("%s is a directory, and holds no continuous backup", dir)
}

// refuseNested fails if a directory has backups one level down too. `cp -r` puts a later copy there if an earlier one exists,
// and restoring the earlier would lose all that lies between.
func refuseNested(dir string) error {
	nested, err := fs.Glob(os.DirFS(dir), "*/*"+suffix)
	for _, path := range nested {
		if fileName.MatchString(filepath.Base(path)) {
			return fmt.Errorf("%s has backups of its own, and so has %s; name the file that you want", dir, filepath.Join(dir, filepath.Dir(path)))
		}
	}
	return err
}
