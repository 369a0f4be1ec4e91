package netns

import "os"

// ForbidMultipath turns Multipath TCP off in the namespace at a path, as [Create] does in a new one.
func ForbidMultipath(path string) error {
	namespace, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = namespace.Close() }()
	return Inside(namespace, func() error {
		_ = setSysctl("mptcp/enabled", "0") // the kernel may lack it
		return nil
	})
}
