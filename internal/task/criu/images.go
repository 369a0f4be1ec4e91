package criu

import (
	"encoding/json"
	"errors"
	"io"
	"os"
)

// These are CRIU's settings for which runc has no flag.
const (
	dumpSettings    = "skip-in-flight\nnetwork-lock skip\n"
	restoreSettings = dumpSettings + "leave-stopped\n"
)

// Images is the place of one tree's dump, on either machine. Its paths are the supervisor's, whose mounts are private.
type Images struct{ dir scratch }

// Dir is CRIU's directory of images.
func (i Images) Dir() string { return i.dir.path("images") }

// WorkDir is for CRIU's log, and all else that does not travel.
func (i Images) WorkDir() string { return string(i.dir) }

// Config is a file of settings that CRIU must be given.
func (i Images) Config() string { return i.dir.path("criu.conf") }

func (i Images) path(name string) string { return scratch(i.Dir()).path(name) }

func (i Images) create(settings string) error {
	return errors.Join(os.Mkdir(i.WorkDir(), 0o700), os.Mkdir(i.Dir(), 0o700), os.WriteFile(i.Config(), []byte(settings), 0o600))
}

func (i Images) writeJSON(name string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(i.path(name), text, 0o600)
}

func (i Images) readJSON(name string, v any) error {
	text, err := os.ReadFile(i.path(name))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}

// send writes the files in the directory.
func (i Images) send(out *sender, tree Tree) error {
	entries, err := os.ReadDir(i.Dir())
	for _, e := range entries {
		if !e.Type().IsRegular() {
			continue
		}
		if err := out.stream(imagePrefix(tree)+e.Name(), func(to io.Writer) error {
			f, err := os.Open(i.path(e.Name()))
			if err != nil {
				return err
			}
			_, err = io.Copy(to, struct{ io.Reader }{f})
			return errors.Join(err, f.Close())
		}); err != nil {
			return err
		}
	}
	return err
}
