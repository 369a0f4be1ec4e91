package wal

import (
	"cmp"
	"io/fs"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/base/vfs"
)

const uptimesFile, uptimesMagic = "uptimes", "perch uptimes"

// SaveUptimes keeps a replica's note of the others' uptimes beside the mark.
func SaveUptimes(runtime vfs.FS, boot string, note []byte) error {
	f, err := replaceUnsynced(runtime, uptimesFile, appendHead(nil, uptimesMagic, func(b []byte) []byte {
		return packed.AppendBlob(packed.AppendBlob(b, []byte(boot)), note)
	}))
	if err != nil {
		return err
	}
	return f.Close()
}

// LoadUptimes returns that note, or fs.ErrNotExist if this boot has none.
func LoadUptimes(runtime vfs.FS, boot string) ([]byte, error) {
	data, err := vfs.ReadFile(runtime, uptimesFile)
	if err != nil {
		return nil, err
	}
	payload, _, err := cutHead(data, uptimesMagic)
	in := packed.NewReader(payload)
	of, note := string(in.Blob()), in.Blob()
	if err := cmp.Or(err, in.Finish()); err != nil {
		return nil, err
	} else if of != boot {
		return nil, fs.ErrNotExist
	}
	return note, nil
}
