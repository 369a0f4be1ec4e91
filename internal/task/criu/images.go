package criu

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// A state is a tar archive of CRIU's images. Its manifest comes last, so a state that was cut short has none.
const (
	manifestName = "manifest.json"
	maxManifest  = 64 << 10
	copyBuffer   = 256 << 10
)

// sendImages writes the files of a dump, and then the manifest.
func sendImages(state io.Writer, dir scratch, manifest any) error {
	entries, err := os.ReadDir(string(dir))
	if err != nil {
		return err
	}
	archive, buf := tar.NewWriter(state), make([]byte, copyBuffer)
	for _, e := range entries {
		// CRIU may still be writing its log and statistics.
		if e.Type().IsRegular() && e.Name() != logName && !strings.HasPrefix(e.Name(), "stats-") {
			if err := sendImage(archive, dir, e.Name(), buf); err != nil {
				return err
			}
		}
	}
	text, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: manifestName, Size: int64(len(text))}); err != nil {
		return err
	}
	_, err = archive.Write(text)
	return errors.Join(err, archive.Close())
}

func sendImage(archive *tar.Writer, dir scratch, name string, buf []byte) error {
	f, err := os.Open(dir.path(name))
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: name, Size: info.Size()}); err != nil {
		return err
	}
	_, err = io.CopyBuffer(archive, struct{ io.Reader }{f}, buf)
	return err
}

// receiveImages saves what sendImages wrote.
func receiveImages(state io.Reader, dir scratch, manifest any) error {
	archive, buf := tar.NewReader(state), make([]byte, copyBuffer)
	for {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			return errors.New("the state was cut short")
		case err != nil:
			return fmt.Errorf("read the state: %w", err)
		case header.Name == manifestName:
			return json.NewDecoder(io.LimitReader(archive, maxManifest)).Decode(manifest)
		case header.Typeflag != tar.TypeReg || strings.Contains(header.Name, "/"):
			return fmt.Errorf("the state holds %.100q, which is no image", header.Name)
		}
		f, err := os.OpenFile(dir.path(header.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.CopyBuffer(struct{ io.Writer }{f}, archive, buf)
		if err := errors.Join(err, f.Close()); err != nil {
			return fmt.Errorf("save %s: %w", header.Name, err)
		}
	}
}
