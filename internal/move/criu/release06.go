package criu

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	skunix "github.com/checkpoint-restore/go-criu/v8/crit/images/sk-unix"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/inodes"
	"perch.example/perch/internal/linux/trace"
)

// The mover of release 0.6 drops some state that today's carries or refuses. This file makes up for that from outside it:
// at the source, for a program that still has that mover, and at the target. See journal/bugs/first-move-from-0-6.md.

// A ProgramOf06 is a program whose supervisor is of release 0.6, by that supervisor's id. The caller is outside its namespaces.
type ProgramOf06 int

// Check returns a [mover.Obstacle] if the program, which runs, has state that its mover would drop.
func (p ProgramOf06) Check() error {
	return p.check(confirmed(checkSettingsFor06), confirmed(checkKeys), checkOwnAddressSpacesSoon)
}

// CheckDumped is Check for a program that its mover has dumped and left stopped, so nothing is missed.
func (p ProgramOf06) CheckDumped() error {
	return p.check(checkSettingsFor06, checkKeys, checkOwnAddressSpaces, checkNoUrgentSent, p.checkMappingLinks)
}

func (p ProgramOf06) check(checks ...func(Tree) error) error {
	roots, err := childrenOf(int(p))
	if err != nil {
		return err
	}
	for _, root := range roots {
		for _, check := range checks {
			if err := check(Tree{Root: root}); err != nil && !gone(err) {
				return withRemedy(fmt.Errorf("release 0.6 started the program, and %w", err), "move it cold, or start it again with this release")
			}
		}
	}
	return nil
}

// checkSettingsFor06 fails if a thread has asked the kernel for something that 0.6 neither carries nor refuses.
func checkSettingsFor06(tree Tree) error {
	return eachHidden(tree, func(t, first hidden.Thread, process status) error {
		if err := checkSettingsCarried(t, first, process); err != nil {
			return err
		}
		if t.HugePagesIfAdvised {
			return fmt.Errorf("process %q has set PR_THP_DISABLE_EXCEPT_ADVISED, which its move would make a full ban", process.name)
		}
		features, err := t.FrameFeatures()
		if cpu.X86.HasAMXTile && (err != nil || features&trace.TileData != 0) {
			return errors.Join(fmt.Errorf("process %q has used AMX's tiles, which its move would drop from a signal's frame", process.name), err)
		}
		for _, b := range barriers {
			raised, err := b.raisedBy(t)
			if err != nil {
				return err
			}
			if raised != 0 {
				return fmt.Errorf("process %q has asked for a %s, which its move would lift", process.name, b.name)
			}
		}
		return nil
	})
}

func checkNoUrgentSent(tree Tree) error {
	view := &hiddenView{tree: tree}
	return eachDescriptor(tree, func(d descriptor) error {
		if !d.isSocket() {
			return nil
		}
		return d.borrow(func(fd int) error { return checkSendsNoUrgent(view, d, fd) })
	})
}

// proc is the procfs in which the program's mover and CRIU look.
func (p ProgramOf06) proc() string { return procPath(int(p), "root/proc") }

// ForgetMappingLinks has Linux drop the links in map_files that it has cached, each with the mode of whichever mapping was
// first looked up at its addresses. The mover and CRIU go by that mode, so this must come just before the freeze.
func (p ProgramOf06) ForgetMappingLinks() error {
	system, err := unix.Fspick(unix.AT_FDCWD, p.proc(), unix.FSPICK_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fspick", err)
	}
	defer func() { _ = unix.Close(system) }()
	return os.NewSyscallError("fsconfig", unix.FsconfigReconfigure(system)) // which changes nothing else
}

// checkMappingLinks fails if a link has the wrong mode all the same, as when the program has looked at its own.
func (p ProgramOf06) checkMappingLinks(tree Tree) error {
	return tree.eachProcess(func(pid int, s status) error {
		links, err := os.ReadDir(procPath(pid, "map_files"))
		if err != nil {
			return err
		}
		writable, err := inodes.WritableMappings(pid)
		if err != nil {
			return err
		}
		for _, link := range links {
			var start uint64
			if _, err := fmt.Sscanf(link.Name(), "%x-", &start); err != nil {
				return err
			}
			seen, err := os.Lstat(fmt.Sprintf("%s/%d/map_files/%s", p.proc(), s.ownID, link.Name()))
			if err != nil {
				return errors.New(err.Error()) // which must not pass for the end of the process
			}
			if seemsWritable := seen.Mode()&0o200 != 0; seemsWritable != writable[start] {
				return withRemedy(fmt.Errorf("its move has mistaken the mode of a mapping of process %q", s.name), "move it again")
			}
		}
		return nil
	})
}

// addUnixNamesOf06 takes from CRIU's images what a source of 0.6 does not send of its Unix connections.
func (o *omitted) addUnixNamesOf06(images Images) error {
	if !slices.ContainsFunc(o.Peers, func(p unixPeer) bool { return p.Named }) {
		return nil
	}
	if _, err := os.Stat(images.path(footprintName)); !gone(err) { // which any later source sends
		return err
	}
	byID, byInode := map[uint32]*skunix.UnixSkEntry{}, map[uint32]*skunix.UnixSkEntry{}
	accepted, bound := map[string]bool{}, map[string]bool{} // by name
	err := eachEntry(images.path("files.img"), func(e *fdinfo.FileEntry) {
		socket := e.GetUsk()
		if socket == nil {
			return
		}
		byID[socket.GetId()], byInode[socket.GetIno()] = socket, socket
		if isConnectedStream(socket) {
			accepted[string(nameIn(socket))] = true
		} else {
			bound[string(nameIn(socket))] = true
		}
	})
	if err != nil {
		return err
	}
	for i, f := range o.Files {
		o.Files[i].Connected = accepted[f.Path] && !bound[f.Path]
	}
	tables := map[int]map[int]uint32{} // by process
	for i, p := range o.Peers {
		if tables[p.Process] == nil {
			if tables[p.Process], err = readFileIDs(images, p.Process); err != nil {
				return err
			}
		}
		socket := byID[tables[p.Process][p.FD]]
		if !isConnectedStream(socket) {
			continue
		}
		o.Peers[i].Name, o.Peers[i].PeerName = nameIn(socket), nameIn(byInode[socket.GetPeer()])
		if p.Named && len(o.Peers[i].Name) == 0 {
			return fmt.Errorf("the source, of release 0.6, has not kept the name of descriptor %d of process %d", p.FD, p.Process)
		}
	}
	return nil
}

func isConnectedStream(socket *skunix.UnixSkEntry) bool {
	const established = 1 // TCP_ESTABLISHED
	return socket.GetState() == established && socket.GetType() != unix.SOCK_DGRAM
}

// nameIn returns a socket's name as [readName] would.
func nameIn(socket *skunix.UnixSkEntry) rawName {
	name := rawName(socket.GetName())
	if name.isPath() {
		name, _, _ = bytes.Cut(name, []byte{0})
	}
	return name
}

// readFileIDs returns the id that the images have for each descriptor of a process.
func readFileIDs(images Images, process int) (map[int]uint32, error) {
	var objects core.TaskKobjIdsEntry
	if _, err := readImage(images.path(fmt.Sprintf("ids-%d.img", process)), &objects); err != nil {
		return nil, err
	}
	ids := map[int]uint32{}
	err := eachEntry(images.path(fmt.Sprintf("fdinfo-%d.img", objects.GetFilesId())), func(e *fdinfo.FdinfoEntry) {
		ids[int(e.GetFd())] = e.GetId()
	})
	return ids, err
}

// eachEntry decodes all of an image's, which has at least one.
func eachEntry[T any, P interface {
	*T
	proto.Message
}](path string, visit func(P)) error {
	first := P(new(T))
	_, others, err := readEntries(path, first)
	if err != nil {
		return err
	}
	visit(first)
	for _, encoded := range others {
		entry := P(new(T))
		if err := proto.Unmarshal(encoded, entry); err != nil {
			return err
		}
		visit(entry)
	}
	return nil
}
