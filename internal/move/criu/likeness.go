package criu

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"perch.example/perch/internal/move/part/rings"
	"perch.example/perch/mover"
)

// A likeness is something besides its processors that a target must share with the source. Without the check, a restore
// would fail after the freeze, hang there, or leave the task broken.
//
// Its values travel among the processors' features, each after a hash of the likeness's name. Release 0.6 knows none of
// those hashes, and so passes over them.
type likeness struct {
	name string
	// needed returns the values that some trees need. In a dry run, the target's runtime has prepared nothing yet.
	needed func(trees []Tree, isDryRun bool) ([]string, error)
	// offered returns this machine's values, or errUnknown.
	offered func() ([]string, error)
	lack    mover.Obstacle
}

// errUnknown says that a machine cannot tell what it offers, so that only the restore can.
var errUnknown = errors.New("it cannot be read here")

var likenesses = []likeness{
	{"AppArmor profile", neededProfiles, loadedProfiles, mover.Obstacle{
		Reason: "the target has not loaded the task's AppArmor profile", Remedy: "load the one that `ps -Z` shows for the task there",
	}},
	{"layout of an io_uring", neededRingLayout, ringLayout, mover.Obstacle{
		Reason: "the task has an io_uring, which the target's kernel lays out in another way or forbids", Remedy: "choose another target, or move it cold",
	}},
	// Without them a target puts new mappings above a stack that has moved there, and then just below it, where it must grow.
	{"randomized addresses", func([]Tree, bool) ([]string, error) { return randomization() }, randomization, mover.Obstacle{
		Reason: "the target does not randomize addresses, so the task's stack could not grow there", Remedy: "set kernel.randomize_va_space=2 there, or move it cold",
	}},
}

// neededLikenesses returns pairs of hashes.
func neededLikenesses(trees []Tree, isDryRun bool) (all []featureHash, _ error) {
	for _, l := range likenesses {
		values, err := l.needed(trees, isDryRun)
		if err != nil {
			return nil, fmt.Errorf("read the task's %s: %w", l.name, err)
		}
		for _, value := range values {
			all = append(all, hashFeature(l.name), hashFeature(value))
		}
	}
	return all, nil
}

// checkLikenesses takes all of a source's hashes, and returns the obstacle of the first that this machine lacks.
func checkLikenesses(hashes []featureHash) error {
	for _, l := range likenesses {
		for i := 1; i < len(hashes); i++ {
			if hashes[i-1] != hashFeature(l.name) {
				continue
			}
			values, err := l.offered()
			if errors.Is(err, errUnknown) {
				break
			}
			if err != nil {
				return fmt.Errorf("read the target's %s: %w", l.name, err)
			}
			if !slices.ContainsFunc(values, func(value string) bool { return hashFeature(value) == hashes[i] }) {
				return l.lack
			}
		}
	}
	return nil
}

func neededProfiles(trees []Tree, isDryRun bool) (all []string, _ error) {
	if !hasAppArmor() {
		return nil, nil
	}
	for _, tree := range trees {
		err := tree.eachProcess(func(pid int, _ status) error {
			label, err := readProc(procPath(pid, "attr/apparmor/current"))
			if gone(err) {
				return nil
			}
			all = append(all, profilesIn(string(label))...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if isDryRun {
		all = slices.DeleteFunc(all, isRuntimesProfile)
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}

// isRuntimesProfile is true of those that a runtime loads when a container first needs them.
func isRuntimesProfile(name string) bool {
	return strings.HasPrefix(name, "containers-default-") || name == "cri-containerd.apparmor.d"
}

// profilesIn takes lines such as "first//&second (enforce)".
func profilesIn(labels string) (all []string) {
	for line := range strings.Lines(labels) {
		if mode := strings.LastIndex(line, " ("); mode >= 0 { // The label "unconfined" has none.
			all = append(all, strings.Split(line[:mode], "//&")...)
		}
	}
	return slices.DeleteFunc(all, func(name string) bool { return name == "unconfined" })
}

func hasAppArmor() bool {
	enabled, _ := os.ReadFile("/sys/module/apparmor/parameters/enabled") // A kernel that is built without it lacks the file.
	return strings.HasPrefix(string(enabled), "Y")
}

func loadedProfiles() ([]string, error) {
	if !hasAppArmor() {
		return nil, nil
	}
	list, err := os.ReadFile("/sys/kernel/security/apparmor/profiles")
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // as for an agent in a container
		return nil, errUnknown
	}
	return profilesIn(string(list)), err
}

func neededRingLayout(trees []Tree, _ bool) ([]string, error) {
	for _, tree := range trees {
		if !tree.hasRings {
			_ = tree.findWatches() // The checks read the same descriptors, and report a failure.
		}
		if tree.hasRings {
			return ringLayout()
		}
	}
	return nil, nil
}

// ringLayout describes a ring like libuv's. A program keeps the addresses of its parts.
func ringLayout() ([]string, error) {
	setup := rings.Setup{Entries: 256}
	if setup.Complete() != nil { // The kernel forbids rings, or lacks them.
		return nil, nil
	}
	return []string{fmt.Sprint(setup.Submissions, setup.Completions)}, nil
}

func randomization() ([]string, error) {
	level, err := os.ReadFile("/proc/sys/kernel/randomize_va_space")
	if err != nil || strings.HasPrefix(string(level), "0") {
		return nil, err
	}
	return []string{"on"}, nil
}
