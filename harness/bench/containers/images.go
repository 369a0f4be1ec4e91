package containers

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"perch.example/perch/harness/sandbox"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/net/netns"
)

//go:embed servers
var servers embed.FS

var registryAddress = netip.AddrPortFrom(network.Addr(), 5000)

func imageName(p scenario.Program) string { return fmt.Sprintf("%v/server:%s", registryAddress, p) }

// An image is a program's root file system. Machines with the same files make the same one.
type image struct {
	// Executable is the path of the program in it.
	Executable string
	// Layer is a tar archive.
	Layer []byte
}

// findImages takes those of the site's hosts from its pack, or else makes them.
func (s *site) findImages(ctx context.Context) error {
	pack, err := usePack()
	if err != nil || len(s.own(hostRole)) == 0 {
		return err
	}
	s.images = map[scenario.Program]*image{}
	for _, g := range s.plan.Containers.Groups {
		switch {
		case s.images[g.Program] != nil:
		case pack != noPack:
			s.images[g.Program], err = pack.image(g.Program)
		default:
			s.images[g.Program], err = makeImage(ctx, g.Program)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// digests returns those of an inventory. The coordinator's site may run no node, and then has none.
func (s *site) digests() (map[string]string, error) {
	if len(s.Tunnels) == 0 || s.Site == 0 {
		return nil, nil
	}
	binary, err := os.ReadFile(s.perch)
	all := map[string]string{"the nodes' binary": fmt.Sprintf("%x", sha256.Sum256(binary))}
	for name, image := range s.images {
		all["the image of "+string(name)] = fmt.Sprintf("%x", sha256.Sum256(image.Layer))
	}
	return all, err
}

// installImages gives every host the image of each program, as a fleet that runs them has.
func (s *site) installImages(ctx context.Context, _ none) error {
	registry := sandbox.Registry{}
	for name, image := range s.images {
		registry.Add(string(name), image.Layer)
		image.Layer = nil // It is not needed again, and would be the most of this process's heap.
	}
	var listener net.Listener
	if err := netns.InsidePath(s.hub.networkNamespace(), func() (err error) {
		listener, err = net.Listen("tcp4", registryAddress.String())
		return err
	}); err != nil {
		return err
	}
	server := http.Server{Handler: registry}
	go func() { _ = server.Serve(listener) }()
	defer func() { _ = server.Close() }()
	return each(ctx, -1, s.own(hostRole), func(ctx context.Context, m *machine) error {
		for name := range s.images {
			if _, err := m.Run(ctx, "env", "NO_PROXY="+network.Addr().String(), "ctr", "image", "pull", "--plain-http", "--local", imageName(name)); err != nil {
				return err
			}
		}
		return nil
	})
}

// makeImage makes one of this machine's files.
func makeImage(ctx context.Context, name scenario.Program) (_ *image, err error) {
	scratch, err := os.MkdirTemp("", "perch-image")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	if err := os.CopyFS(scratch, servers); err != nil {
		return nil, err
	}
	own := filepath.Join(scratch, "servers")
	files, err := programFiles(ctx, name, own)
	if err != nil {
		return nil, err
	}
	layer, err := makeLayer(files, own)
	return &image{Executable: files[0], Layer: layer}, err
}

// imageTools has the command that must be installed for each program's image to be made.
var imageTools = map[scenario.Program]string{
	scenario.Redis: "redis-server", scenario.DurableRedis: "redis-server", scenario.Memcached: "memcached",
	scenario.JVM: "javac", scenario.NodeJS: "node", scenario.SQLite: "python3",
}

// InstalledProgram returns a server of which this machine can quickly make an image.
func InstalledProgram() (scenario.Program, error) {
	for _, name := range []scenario.Program{scenario.Redis, scenario.Memcached} {
		if _, err := exec.LookPath(imageTools[name]); err == nil {
			return name, nil
		}
	}
	return "", errors.New("PATH has neither redis-server nor memcached")
}

// programFiles returns those that a program needs, with its executable first. own has our own servers, and may get more files.
func programFiles(ctx context.Context, name scenario.Program, own string) ([]string, error) {
	path, err := exec.LookPath(imageTools[name])
	if err != nil {
		return nil, err
	}
	switch name {
	case scenario.NodeJS:
		return []string{path, filepath.Join(own, "store.js")}, nil
	case scenario.JVM:
		return javaFiles(ctx, path, own)
	case scenario.SQLite:
		script := filepath.Join(own, "store.py")
		needs, err := exec.CommandContext(ctx, path, "-ISB", "-Xutf8", script, "list").Output()
		return append(strings.Fields(string(needs)), script), err
	}
	return []string{path}, nil
}

// javaFiles compiles the server, and returns the runtime's files, with its command first.
func javaFiles(ctx context.Context, javac, dir string) ([]string, error) {
	if out, err := exec.CommandContext(ctx, javac, filepath.Join(dir, "Store.java")).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("javac: %w: %s", err, out)
	}
	javac, err := filepath.EvalSymlinks(javac)
	home := filepath.Dir(filepath.Dir(javac))
	files := []string{filepath.Join(home, "bin/java"), filepath.Join(dir, "Store.class")}
	for _, part := range []string{"conf", "lib"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(home, part), func(path string, _ fs.DirEntry, err error) error {
			if info, _ := os.Stat(path); info != nil && !info.IsDir() && !slices.Contains([]string{"src.zip", "ct.sym", "classes_nocoops.jsa"}, info.Name()) {
				files = append(files, path)
			}
			return err
		}))
	}
	return files, err
}

// makeLayer archives some files and their libraries under their own paths, but for those in own, which go to serversDir.
func makeLayer(files []string, own string) ([]byte, error) {
	if _, err := exec.LookPath("ldd"); err != nil {
		return nil, err
	}
	sources := map[string]string{} // by the path in the image
	for _, file := range sandbox.WithLibraries(slices.Clone(files)...) {
		sources[strings.Replace(filepath.Clean(file), own, serversDir, 1)] = filepath.Clean(file)
	}
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	err := archive.WriteHeader(&tar.Header{Name: "tmp/", Typeflag: tar.TypeDir, Mode: 0o1777})
	add := func(path string, content []byte) {
		err = errors.Join(err, archive.WriteHeader(&tar.Header{Name: path[1:], Mode: 0o755, Size: int64(len(content))}))
		_, _ = archive.Write(content) // Close reports a failure
	}
	add("/etc/passwd", []byte("root:x:0:0::/:\n"))
	for _, path := range slices.Sorted(maps.Keys(sources)) {
		content, err := os.ReadFile(sources[path])
		if err != nil {
			return nil, err
		}
		add(path, content)
	}
	err = errors.Join(err, archive.Close())
	return buffer.Bytes(), err
}
