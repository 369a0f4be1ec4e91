package containers

import (
	"archive/tar"
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"perch.example/perch/harness/sandbox"
	"perch.example/perch/harness/scenario"
)

// port is where every server listens.
const port = 7000

//go:embed servers
var servers embed.FS

// A program is a server, made of this machine's files.
type program struct {
	dialect
	files []string
	// command runs one that is to hold so many bytes.
	command func(data int) []string
	// log is the file in its volume to which it appends each write, and logsFill says that the first values are there too.
	log      string
	logsFill bool
}

// findProgram may put files in a directory, which has those of servers already.
func findProgram(ctx context.Context, name scenario.Program, dir string) (*program, error) {
	tool := map[scenario.Program]string{
		scenario.Redis: "redis-server", scenario.DurableRedis: "redis-server", scenario.Memcached: "memcached",
		scenario.JVM: "javac", scenario.NodeJS: "node", scenario.SQLite: "python3",
	}[name]
	path, err := exec.LookPath(tool)
	if err != nil {
		return nil, err
	}
	p := &program{dialect: plain, files: []string{path}}
	words := func(format string, args ...any) []string { return strings.Fields(fmt.Sprintf(format, args...)) }
	switch name {
	case scenario.Redis, scenario.DurableRedis:
		p.dialect = resp
		durable := "no"
		if name == scenario.DurableRedis {
			durable, p.log, p.logsFill = "yes", "appendonlydir/appendonly.aof.1.incr.aof", true
		}
		p.command = func(int) []string {
			return append(words("%s --port %d --protected-mode no --dir /data --appendonly %s --auto-aof-rewrite-percentage 0 --save", path, port, durable), "")
		}
	case scenario.Memcached:
		p.dialect = memcache
		p.command = func(data int) []string { return words("%s -u root -p %d -c 2048 -M -m %d", path, port, 64+2*data>>20) }
	case scenario.NodeJS:
		p.log, p.files = "log", append(p.files, filepath.Join(dir, "store.js"))
		p.command = func(data int) []string {
			return words("%s --max-old-space-size=%d %s/store.js", path, 256+2*data>>20, dir)
		}
	case scenario.JVM:
		p.log = "log"
		p.files, err = javaFiles(ctx, path, dir)
		p.command = func(data int) []string {
			return words("%s -XX:ActiveProcessorCount=2 -XX:+UseG1GC -Xms%[2]dm -Xmx%[2]dm -cp %s Store", p.files[0], 64+3*data>>21, dir)
		}
	case scenario.SQLite:
		script := filepath.Join(dir, "store.py")
		var needs []byte
		needs, err = exec.CommandContext(ctx, path, "-ISB", "-Xutf8", script, "list").Output()
		p.files = append(strings.Fields(string(needs)), script)
		p.command = func(int) []string { return words("%s -ISB -Xutf8 %s", p.files[0], script) }
	}
	return p, err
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

// layer returns the program's root file system.
func (p *program) layer() ([]byte, error) {
	files := sandbox.WithLibraries(slices.Clone(p.files)...)
	for i, file := range files {
		files[i] = filepath.Clean(file)
	}
	slices.Sort(files)
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	err := archive.WriteHeader(&tar.Header{Name: "tmp/", Typeflag: tar.TypeDir, Mode: 0o1777})
	add := func(path string, content []byte) {
		err = errors.Join(err, archive.WriteHeader(&tar.Header{Name: path[1:], Mode: 0o755, Size: int64(len(content))}))
		_, _ = archive.Write(content) // Close reports a failure
	}
	add("/etc/passwd", []byte("root:x:0:0::/:\n"))
	for _, file := range slices.Compact(files) {
		content, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		add(file, content)
	}
	err = errors.Join(err, archive.Close())
	return buffer.Bytes(), err
}
