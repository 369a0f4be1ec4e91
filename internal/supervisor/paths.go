package supervisor

import (
	"os"
	"path/filepath"

	"perch.example/perch/mover"
)

// A copy of a task has up to three sockets in its machine's directory. Their paths are equally long, so all fit if one does.

// socketDir exists once an agent has the CRIU mover.
func socketDir(dir string) string { return filepath.Join(dir, "criu") }

// socketName is only the end of the token, since a socket's path is short.
func socketName(t mover.Task) string {
	const length = 8
	return t.Token[max(0, len(t.Token)-length):]
}

// SocketPath returns where an agent of any release may give a copy's steps. The copy's supervisor listens there if it has
// one, and otherwise its mover does. A supervisor that release 0.4 started goes by its task's address.
func SocketPath(t mover.Task) string {
	path := filepath.Join(socketDir(t.Dir), socketName(t))
	if t.Token == "" || (!exists(path) && goesByAddress(t)) {
		return addressPath(t)
	}
	return path
}

// linkPath is where a supervisor serves its mover.
func linkPath(t mover.Task) string { return filepath.Join(t.Dir, "link", socketName(t)) }

// hasLink reports whether a copy has, or had until it died, a supervisor that leaves moves to a mover. One of release
// 0.6 is its own mover.
func hasLink(t mover.Task) bool { return t.Token != "" && exists(linkPath(t)) }

// supervisedMoverPath is where the mover of such a copy listens.
func supervisedMoverPath(t mover.Task) string { return filepath.Join(t.Dir, "move", socketName(t)) }

// moverPath returns where a copy's mover listens, or would if it had one. A mover that has died leaves its socket there.
func moverPath(t mover.Task) string {
	if hasLink(t) || t.Token != "" && exists(supervisedMoverPath(t)) {
		return supervisedMoverPath(t)
	}
	return SocketPath(t)
}

// containerNote is the file that has the id of a container that was restored here.
func containerNote(t mover.Task) string { return SocketPath(t) + ".container" }

// scratchDir is where a mover has a tmpfs that the machine's other processes do not see.
func scratchDir(t mover.Task) string { return filepath.Join(socketDir(t.Dir), "scratch") }

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
