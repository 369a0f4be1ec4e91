package containers

import (
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"perch.example/perch/harness/scenario"
)

// A pack is a directory with all that a site needs, so that a worker installs nothing and is sent no program:
//
//	pack-path      where it must be, since its programs name their loader and libraries by absolute paths
//	bin/           perch and the tools
//	lib/TOOL/      each tool's loader and libraries, which need not be of one release
//	images/PROGRAM
//	releases/      other binaries for the nodes
type pack string

const noPack pack = ""

func (p pack) path(names ...string) string { return filepath.Join(string(p), filepath.Join(names...)) }

// usePack returns the one that this program is in, if any, and puts its tools first in PATH.
var usePack = sync.OnceValues(func() (pack, error) {
	self, err := os.Executable()
	if err != nil {
		return noPack, err
	}
	p := pack(filepath.Dir(filepath.Dir(self)))
	home, err := os.ReadFile(p.path("pack-path"))
	if errors.Is(err, fs.ErrNotExist) {
		return noPack, nil
	}
	if err != nil {
		return noPack, err
	}
	if string(home) != string(p) {
		return noPack, fmt.Errorf("the pack at %s works only at %s; move it there, or pack again", p, home)
	}
	return p, os.Setenv("PATH", p.path("bin")+":"+os.Getenv("PATH"))
})

func (p pack) image(name scenario.Program) (*image, error) {
	encoded, err := os.ReadFile(p.path("images", string(name)))
	if err != nil {
		return nil, err
	}
	return decode[*image](encoded)
}

// release returns the path of one that was packed. The name comes from a coordinator.
func (p pack) release(name string) (string, error) {
	path := p.path("releases", name)
	if info, err := os.Stat(path); p == noPack || name != filepath.Base(name) || err != nil || !info.Mode().IsRegular() {
		return "", fmt.Errorf("no binary %q was packed for this worker; give it to perch bench pack --node-binary", name)
	}
	return path, nil
}

// Pack fills a new directory with this program, this machine's tools and servers, and some other binaries for nodes.
func Pack(ctx context.Context, dir string, releases []string) (err error) {
	if dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	home, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	p := pack(home)
	if err := copyProgram(self, p.path("bin", "perch")); err != nil {
		return err
	}
	for _, release := range releases {
		if err := copyProgram(release, p.path("releases", filepath.Base(release))); err != nil {
			return err
		}
	}
	if err := each(ctx, -1, tools, p.addTool); err != nil {
		return err
	}
	if err := each(ctx, -1, scenario.Programs, p.addImage); err != nil {
		return err
	}
	return writeFile(p.path("pack-path"), []byte(home), 0o644)
}

func (p pack) addImage(ctx context.Context, name scenario.Program) error {
	image, err := makeImage(ctx, name)
	if err != nil {
		return err
	}
	encoded, err := encode(image)
	if err != nil {
		return err
	}
	return writeFile(p.path("images", string(name)), encoded, 0o644)
}

// addTool copies one, and makes the copy use a loader and libraries in the pack. A script that ran it through its loader
// would not do, since runc starts /proc/self/exe.
func (p pack) addTool(ctx context.Context, name string) error {
	source, err := exec.LookPath(name)
	if err != nil {
		return err
	}
	packed, libraries := p.path("bin", name), p.path("lib", name)
	if err := copyProgram(source, packed); err != nil {
		return err
	}
	loader, err := loaderOf(source)
	if err != nil || loader == "" {
		return err
	}
	list, err := exec.CommandContext(ctx, loader, "--list", source).Output()
	if err != nil {
		return fmt.Errorf("list the libraries of %s: %w", source, err)
	}
	files := []string{loader}
	for _, match := range listedLibrary.FindAllSubmatch(list, -1) {
		files = append(files, string(match[1]))
	}
	for _, file := range files {
		if err := copyProgram(file, filepath.Join(libraries, filepath.Base(file))); err != nil {
			return err
		}
	}
	patch := exec.CommandContext(ctx, "patchelf", "--set-interpreter", filepath.Join(libraries, filepath.Base(loader)), "--force-rpath", "--set-rpath", libraries, packed)
	if out, err := patch.CombinedOutput(); err != nil {
		return fmt.Errorf("patchelf %s: %w: %s", name, err, out)
	}
	return nil
}

// listedLibrary matches a loader's line for one. Unlike ldd, the tool's own loader never names this machine's in its place.
var listedLibrary = regexp.MustCompile(`=> (/\S+) \(0x`)

// loaderOf returns a program's dynamic loader, or nothing if it is static.
func loaderOf(path string) (string, error) {
	f, err := elf.Open(path)
	if err != nil {
		return "", fmt.Errorf("pack %s: %w", path, err)
	}
	defer f.Close() //nolint:errcheck // It is only read.
	section := f.Section(".interp")
	if section == nil {
		return "", nil
	}
	name, err := section.Data()
	return strings.TrimRight(string(name), "\x00"), err
}

func copyProgram(from, to string) error {
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return writeFile(to, content, 0o755)
}

func writeFile(path string, content []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, content, mode)
}
