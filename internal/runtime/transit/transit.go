// Package transit keeps a note on disk of each task whose containers are between two machines' runtimes.
//
// A runtime's record of a container outlasts a power cut, and the runtime may start it at any time. So a note is synced
// before the source's record is copied, and before the target's is made. While it lasts, perch-runc and the network
// plugins start none of its containers. It goes only once they run here, or have been removed.
package transit

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
)

// Notes are kept in a directory on disk, with one in memory for marks that end with the boot.
type Notes struct{ Disk, Memory string }

// Machine has the machine's notes. It has no setting, since a runtime passes none to runc.
var Machine = Notes{Disk: "/var/lib/perch-runc", Memory: "/run/perch-runc/marks"}

// Drafts has the note that a task would get, while a dry run looks at it. They hold no container back.
var Drafts = Notes{Disk: "/run/perch-runc/drafts", Memory: "/run/perch-runc/drafts"}

// Label has a note's token, on what a runtime keeps under a name that another could take.
const Label = "perch.example/copy"

const suffix, currentMark, stayingMark, stageMark, owedMark = ".json", ".current", ".staying", ".stage", ".owed"

// An Engine is a container runtime that keeps records, and calls runc.
type Engine string

// The engines. A container that runc alone knows has none.
const (
	Podman     Engine = "podman"
	Containerd Engine = "containerd"
	// Kubelet is the engine of a Kubernetes pod's note. Its containers' own is containerd.
	Kubelet Engine = "kubelet"
)

// A Ref names a container on one machine.
type Ref struct {
	Engine    Engine `json:"engine,omitempty"`
	Namespace string `json:"namespace,omitempty"` // containerd's
	ID        string `json:"id"`
}

// A Stage says what is known of this machine's copy.
type Stage string

// The stages. A move's ending turns the first three into one of the next three.
const (
	Leaving    Stage = "leaving"
	Arriving   Stage = "arriving"
	Restarting Stage = "restarting" // after a cold move that aborted
	Staying    Stage = "staying"    // it runs here, and its runtime has yet to be told
	Gone       Stage = "gone"       // it runs elsewhere, and has yet to be removed
	Doubtful   Stage = "doubtful"   // it was stopped in mid-move, and may have the only copy of its files
	Resident   Stage = "resident"   // it is an ordinary container, in a network namespace that is ours to remove
	Barred     Stage = "barred"     // it has ended here, and kubelet would start it again until its pod is deleted
)

// A Container is one of a task's.
type Container struct {
	Ref
	// Pause says that it only holds a pod's namespaces. The target starts its own.
	Pause bool `json:"pause,omitempty"`
	// Spared says that the move has not stopped it. So an abort does not start it, even if it has ended.
	Spared bool `json:"spared,omitempty"`
	// Layer says that its root is the runtime's, and is removed with it.
	Layer bool `json:"layer,omitempty"`
	// Private and Volumes are destinations of mounts: the runtime's own files, and volumes that only this task has.
	Private []string `json:"private,omitempty"`
	Volumes []string `json:"volumes,omitempty"`
	// WritableBinds are the host's paths that a container of Podman's may write through its bind mounts, with the mounts below them.
	WritableBinds []string `json:"writableBinds,omitempty"`
	// WritableDevices are the paths at which Podman has mounted the devices of the volumes that the container may write.
	WritableDevices []string `json:"writableDevices,omitempty"`
	// Log is the file of its output, if it has one. At the target, that is removed with it.
	Log string `json:"log,omitempty"`

	// Name is its name in a Kubernetes pod, and Was the id that it has at the source if it gets another here.
	Name string `json:"name,omitempty"`
	Was  string `json:"was,omitempty"`
	// Provided are destinations of mounts that are not copied as such, since the target's runtime provides them.
	Provided []string `json:"provided,omitempty"`
	// Claims are destinations of writable mounts that it provides too, and that must prove to be the same storage.
	Claims []string `json:"claims,omitempty"`
	// Shared has, by name, directories of its pod's that are copied with it.
	Shared map[string]string `json:"shared,omitempty"`
	// SubPaths has, by destination, which directory of an emptyDir a mount shows.
	SubPaths map[string]string `json:"subPaths,omitempty"`
}

// A Volume is one of the runtime's, which goes with the task.
type Volume struct {
	Name string `json:"name"`
	// Created tells the source's from a later one of that name. The target's has the note's token.
	Created string `json:"created,omitempty"`
	// Dir is what the runtime deletes with it. DirID tells the source's from a later one, and is empty at the target.
	Dir   string `json:"dir,omitempty"`
	DirID string `json:"dirID,omitempty"`
}

// A Note describes one machine's copy of a task.
type Note struct {
	// Token is the copy's. It names the note, and labels what was made for it.
	Token   string  `json:"token"`
	Task    addr.ID `json:"address"`
	Epoch   uint32  `json:"epoch"`
	Machine string  `json:"dir"` // the agents' directory
	Stage   Stage   `json:"stage"`
	// Current says that the note was made in this boot.
	Current bool `json:"-"`
	// Agent is the one that has the copy.
	Agent       addr.Locator  `json:"agent,omitzero"`
	Cold        bool          `json:"cold,omitempty"`
	StopTimeout time.Duration `json:"stopTimeout,omitempty"`
	// MaySeal says that a leaving copy's files may be made read-only.
	MaySeal bool `json:"maySeal,omitempty"`
	// MayGoBack says that Podman's containers may yet meet release 0.7, which makes no files writable again, and knows no nocopy.
	MayGoBack bool `json:"mayGoBack,omitempty"`

	// Containers has the one that the network plugin is called for first.
	Containers []Container `json:"containers"`
	Pod        string      `json:"pod,omitempty"`
	Volumes    []Volume    `json:"volumes,omitempty"`
	// PodUID names a Kubernetes pod, and PodDir is kubelet's directory for it.
	PodUID string `json:"podUID,omitempty"`
	PodDir string `json:"podDir,omitempty"`

	// Network, Attached and Device are the plugin's names for the task's attachment. Allocated says that the task ends with it.
	Network   string `json:"network"`
	Attached  string `json:"attached"`
	Device    string `json:"device"`
	Allocated bool   `json:"allocated,omitempty"`
	// Namespace is the path of the task's network namespace, if no runtime will remove that.
	Namespace string `json:"namespace,omitempty"`
}

// Engine returns the one that keeps the note's containers.
func (n *Note) Engine() Engine {
	if n.PodUID != "" {
		return Kubelet
	}
	return n.Containers[0].Engine
}

// Moving reports whether a move is open, which a reboot ends.
func (n *Note) Moving() bool {
	return slices.Contains([]Stage{Leaving, Arriving, Restarting}, n.Stage) && n.Current
}

// Awaited reports whether the containers are being made for a move that will bring their processes.
func (n *Note) Awaited() bool { return n.Stage == Arriving && n.Moving() }

// Governs reports whether it is for the note to say if a container may start.
func (n *Note) Governs(ref Ref) bool {
	return n.Stage != Resident && slices.ContainsFunc(n.Containers, func(c Container) bool { return c.Ref == ref })
}

// SealablePaths returns the host's paths that may be made read-only as the containers leave.
func (n *Note) SealablePaths() (all []string) {
	for _, v := range n.Volumes {
		all = append(all, filepath.Join(v.Dir, "_data"))
	}
	for _, c := range n.Containers {
		all = slices.Concat(all, c.WritableBinds, c.WritableDevices)
	}
	return all
}

// Container returns the one with an id, which the note must have. It reads no other field of any.
func (n *Note) Container(id string) *Container {
	for i := range n.Containers {
		if n.Containers[i].ID == id {
			return &n.Containers[i]
		}
	}
	panic("transit: the note has no container " + id)
}

// Path returns that of a note's file.
func (d Notes) Path(n *Note) string { return filepath.Join(d.Disk, n.Token+suffix) }

func (d Notes) mark(n *Note, kind string) string { return filepath.Join(d.Memory, n.Token+kind) }

// Admit fails if a container may not start. It returns its note if a move is starting it.
func (d Notes) Admit(ref Ref) (*Note, error) {
	switch n, err := d.Of(ref); {
	case n == nil || n.Stage == Staying:
		return nil, err
	case n.Stage == Gone:
		return nil, fmt.Errorf("the container runs on another machine, as task %v", n.Task)
	case !n.Moving():
		return nil, fmt.Errorf("the container was stopped in mid-move, and may run elsewhere. "+
			"If `perch task history %v` shows that it was lost on this host, delete %s to start it", n.Task, d.Path(n))
	case n.Stage == Leaving:
		unnoted := os.MkdirAll(filepath.Join(d.mark(n, owedMark), ref.ID), 0o700) // since a restart policy tries only once
		return nil, errors.Join(fmt.Errorf("the container is moving, with task %v, and starts when that move ends", n.Task), unnoted)
	default:
		return n, nil
	}
}

// Owed reports whether a container was refused a start while it was leaving.
func (d Notes) Owed(n *Note, c Container) bool {
	_, err := os.Stat(filepath.Join(d.mark(n, owedMark), c.ID))
	return err == nil
}

// ClearOwed forgets those refusals.
func (d Notes) ClearOwed(n *Note) error { return os.RemoveAll(d.mark(n, owedMark)) }

// coversMark is a directory with an entry for each mount that has made one of the host's directories read-only.
const coversMark = ".covers"

// NoteCover remembers such a mount by its id, which outlasts a rename of a directory above it.
func (d Notes) NoteCover(n *Note, mount uint64) error {
	return os.MkdirAll(filepath.Join(d.mark(n, coversMark), fmt.Sprint(mount)), 0o700)
}

// HasCover reports whether NoteCover was given an id.
func (d Notes) HasCover(n *Note, mount int) bool {
	_, err := os.Stat(filepath.Join(d.mark(n, coversMark), fmt.Sprint(mount)))
	return err == nil
}

// ForgetCovers undoes NoteCover.
func (d Notes) ForgetCovers(n *Note) error { return os.RemoveAll(d.mark(n, coversMark)) }

// AdmitPod fails if nothing of a Kubernetes pod may start. It reports whether a move has just left the pod here.
func (d Notes) AdmitPod(uid string) (stays bool, err error) {
	notes, err := d.All()
	for _, n := range notes {
		if uid == "" || n.PodUID != uid {
			continue
		} else if n.Stage != Staying {
			return false, fmt.Errorf("the pod is moving or may run on another node, as task %v", n.Task)
		}
		stays = true
	}
	return stays, err
}

// Save returns once the note is on disk.
func (d Notes) Save(n *Note) error {
	text, err := json.Marshal(n)
	if err != nil {
		return err
	}
	if n.Current {
		if err := os.MkdirAll(d.mark(n, currentMark), 0o700); err != nil {
			return err
		}
	}
	if err := d.makeDir(); err != nil {
		return err
	}
	file, err := os.OpenFile(d.Path(n)+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), d.Path(n)); err != nil {
		return err
	}
	return d.commit(n)
}

func (d Notes) makeDir() error {
	if err := os.Mkdir(d.Disk, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return vfs.Dir(filepath.Dir(d.Disk)).Sync()
}

// Remove returns once the note has left the disk.
func (d Notes) Remove(n *Note) error {
	if err := errors.Join(os.RemoveAll(d.Path(n)), os.RemoveAll(d.Path(n)+".new")); err != nil {
		return err
	}
	return errors.Join(d.commit(n), d.ClearOwed(n), d.ForgetCovers(n), os.RemoveAll(d.mark(n, currentMark)))
}

func (d Notes) commit(n *Note) error {
	if err := vfs.Dir(d.Disk).Sync(); err != nil {
		return err
	}
	return d.unmark(n)
}

func (d Notes) unmark(n *Note) error {
	return errors.Join(os.RemoveAll(d.mark(n, stageMark)), os.RemoveAll(d.mark(n, stayingMark)))
}

// End saves the stage that a move's ending has given a note. Nothing repeats an ending, so if the disk fails, the stage lasts
// until the next Save or boot.
func (d Notes) End(n *Note) error {
	err := d.Save(n)
	if err != nil && d.markStage(n) == nil {
		return nil
	}
	return err
}

// markStage notes a stage in memory, in the place of any earlier mark.
func (d Notes) markStage(n *Note) error {
	if err := d.unmark(n); err != nil {
		return err
	}
	return os.Symlink(string(n.Stage), d.mark(n, stageMark))
}

// CheckRoom fails if the disk has none for a note.
func (d Notes) CheckRoom() error {
	if err := d.makeDir(); err != nil {
		return err
	}
	file, err := os.CreateTemp(d.Disk, "room")
	if err != nil {
		return err
	}
	unlinked := os.Remove(file.Name())
	_, err = file.Write(make([]byte, 4<<10))
	return errors.Join(unlinked, err, file.Close())
}

// Stay makes a note Staying until the next Save or boot. It touches no disk, since packets wait for it.
func (d Notes) Stay(n *Note) error { return os.MkdirAll(d.mark(n, stayingMark), 0o700) }

// All returns the notes that can be read, and an error if any cannot.
func (d Notes) All() (notes []*Note, failed error) {
	entries, failed := os.ReadDir(d.Disk)
	if errors.Is(failed, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if token, ok := strings.CutSuffix(e.Name(), suffix); ok {
			n, err := d.Get(token)
			if failed = errors.Join(failed, err); n != nil {
				notes = append(notes, n)
			}
		}
	}
	return notes, failed
}

// Get returns the note with a token, or nil.
func (d Notes) Get(token string) (*Note, error) {
	n := &Note{Token: token}
	path := d.Path(n)
	marked := func(kind string) bool {
		_, err := os.Stat(d.mark(n, kind))
		return err == nil
	}
	staying := marked(stayingMark) // first, since that mark goes last
	stage, _ := os.Readlink(d.mark(n, stageMark))
	switch text, err := os.ReadFile(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case json.Unmarshal(text, n) != nil || len(n.Containers) == 0 || n.Token != token:
		return nil, fmt.Errorf("%s is corrupt", path)
	case staying:
		n.Stage = Staying
	case stage != "":
		n.Stage = Stage(stage)
	}
	n.Current = marked(currentMark) // last, since that mark comes first
	return n, nil
}

// Of returns the note that governs a container, or nil. A note that cannot be read is an error, since it might be the one.
func (d Notes) Of(ref Ref) (*Note, error) {
	notes, err := d.All()
	for _, n := range notes {
		if n.Governs(ref) {
			return n, nil
		}
	}
	return nil, err
}

// plainName fits the names of containers, namespaces and volumes, and neither a flag nor a path.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]*$`)

// Check fails unless a note that another machine sent is fit to act on.
func (n *Note) Check() error {
	if n == nil || len(n.Containers) == 0 || !slices.Contains([]Engine{Podman, Containerd}, n.Containers[0].Engine) {
		return errors.New("the source named no container of a known runtime")
	}
	var names []string
	for _, c := range n.Containers {
		if c.Engine != n.Containers[0].Engine || c.Namespace != n.Containers[0].Namespace {
			return errors.New("the task's containers belong to several runtimes, or to several of containerd's namespaces")
		}
		names = append(names, c.ID, cmp.Or(c.Namespace, c.ID))
	}
	for _, v := range n.Volumes {
		names = append(names, v.Name)
	}
	for _, name := range names {
		if !plainName.MatchString(name) {
			return fmt.Errorf("%.80q is no name for a container or a volume", name)
		}
	}
	return nil
}
