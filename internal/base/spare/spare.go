// Package spare runs code that leaves its thread unfit for any other, as by changing its namespaces or credentials.
package spare

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Thread runs f on a thread that then ends. That is never the first, which cannot end, and which others take for the process.
func Thread(f func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			result <- f()
			return
		}
		defer runtime.UnlockOSThread()
		result <- Thread(f)
	}()
	return <-result
}

// InNamespace runs f on a spare thread that has entered the namespace at path. kind is the namespace's CLONE_NEW flag.
func InNamespace(path string, kind int, f func() error) error {
	namespace, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = namespace.Close() }()
	return Thread(func() error {
		if kind == unix.CLONE_NEWNS { // Linux refuses a thread that shares its root and directory with others.
			if err := unix.Unshare(unix.CLONE_FS); err != nil {
				return os.NewSyscallError("unshare", err)
			}
		}
		if err := unix.Setns(int(namespace.Fd()), kind); err != nil {
			return os.NewSyscallError("setns", err)
		}
		return f()
	})
}
