package criu

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/cgroup"
	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/pstree"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/timens"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// These are CRIU's settings for which runc has no flag.
const (
	dumpSettings = "skip-in-flight\nnetwork-lock skip\n"
	// With auto-dedup, CRIU frees the images' pages as it restores them.
	restoreSettings = dumpSettings + "leave-stopped\nauto-dedup\n"
)

// Images is the place of one tree's dump, on either machine. Its paths are the supervisor's, whose mounts are private.
type Images struct {
	dir scratch
	// held is for Dump to call once no thread can run, before CRIU has looked at any. If it fails, so must the dump.
	held func() error
	// early is work that must end before the first process that CRIU restores starts another.
	early *sync.WaitGroup
	// inherits says that the tree is to inherit memory from its restorer. That must then be its parent, pass every notice
	// to notice, and end before the restore does.
	inherits bool
	notice   func(name string)
}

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

func (i Images) core(thread int) string { return i.path(fmt.Sprintf("core-%d.img", thread)) }

func (i Images) pageList(process int) string { return i.path(fmt.Sprintf("pagemap-%d.img", process)) }

func (i Images) objectList(number uint64) string {
	return i.path(fmt.Sprintf("pagemap-shmem-%d.img", number))
}

// commonMagic begins every image, and that of its kind follows.
const commonMagic, signalMagic, pageListMagic = 0x54564319, 0x59255647, 0x56084025

func magicOf(kind uint32) []byte {
	return binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, commonMagic), kind)
}

// An image is two magic numbers, and then entries that each follow their size.
const magicSize, sizeSize = 8, 4

// readEntries decodes an image's first entry, and returns the others as they are.
func readEntries(path string, first proto.Message) (magic []byte, others [][]byte, err error) {
	image, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	rest := image[min(magicSize, len(image)):]
	for len(rest) >= sizeSize && int(binary.NativeEndian.Uint32(rest)) <= len(rest)-sizeSize {
		end := sizeSize + int(binary.NativeEndian.Uint32(rest))
		others, rest = append(others, rest[sizeSize:end]), rest[end:]
	}
	if len(others) == 0 || len(rest) > 0 {
		return nil, nil, fmt.Errorf("CRIU's image %s is cut short", filepath.Base(path))
	} else if err := proto.Unmarshal(others[0], first); err != nil {
		return nil, nil, fmt.Errorf("read CRIU's image %s: %w", filepath.Base(path), err)
	}
	return image[:magicSize:magicSize], others[1:], nil
}

func readAllEntries[T any, P interface {
	*T
	proto.Message
}](path string) ([]P, error) {
	all := []P{new(T)}
	_, others, err := readEntries(path, all[0])
	for i := 0; i < len(others) && err == nil; i++ {
		all = append(all, new(T))
		err = proto.Unmarshal(others[i], all[i+1])
	}
	return all, err
}

// editEntries lets edit change each of an image's.
func editEntries[T any, P interface {
	*T
	proto.Message
}](path string, edit func(P) error) error {
	entry := P(new(T))
	image, others, err := readEntries(path, entry)
	for i := 0; err == nil; i++ {
		if err = edit(entry); err == nil {
			image, err = encodeImage(image, entry)
		}
		if err == nil && i == len(others) {
			return os.WriteFile(path, image, 0o600)
		} else if err == nil {
			err = proto.Unmarshal(others[i], entry)
		}
	}
	return err
}

// readHead decodes the first entry of an image in which data follows.
func readHead(path string, entry proto.Message) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	var head struct{ _, _, Size uint32 }
	if err := binary.Read(file, binary.NativeEndian, &head); err != nil {
		return err
	}
	encoded, err := io.ReadAll(io.LimitReader(file, int64(head.Size)))
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, entry)
}

// loadFormats has package proto build its tables for the images that a restore edits, which would take 2 ms of the freeze.
var loadFormats = sync.OnceFunc(func() {
	seen := map[protoreflect.FullName]bool{}
	var load func(protoreflect.MessageDescriptor)
	load = func(d protoreflect.MessageDescriptor) {
		if d == nil || seen[d.FullName()] {
			return
		}
		seen[d.FullName()] = true
		if kind, err := protoregistry.GlobalTypes.FindMessageByName(d.FullName()); err == nil {
			proto.Size(kind.New().Interface())
		}
		for i := range d.Fields().Len() {
			load(d.Fields().Get(i).Message())
		}
	}
	for _, image := range []proto.Message{
		new(core.CoreEntry), new(mm.MmEntry), new(pstree.PstreeEntry), new(timens.TimensEntry), new(cgroup.CgroupEntry),
	} {
		load(image.ProtoReflect().Descriptor())
	}
})

func readImage(path string, entry proto.Message) (magic []byte, err error) {
	magic, others, err := readEntries(path, entry)
	if len(others) > 0 {
		return nil, fmt.Errorf("CRIU's image %s is not one entry", filepath.Base(path))
	}
	return magic, err
}

func writeImage(path string, magic []byte, entry proto.Message) error {
	image, err := encodeImage(magic, entry)
	return errors.Join(err, os.WriteFile(path, image, 0o600))
}

func encodeImage(magic []byte, entry proto.Message) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(binary.NativeEndian.AppendUint32(magic, uint32(proto.Size(entry))), entry)
}

// send writes the images that are ordinary files.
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
