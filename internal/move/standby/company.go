//go:build amd64

package standby

import (
	"cmp"
	"sync"

	"perch.example/perch/internal/move/part/udpports"
)

// A Company gathers what the frozen trees of one task, such as a pod's containers, may have between them. Its zero value is
// ready, and it is safe for concurrent use.
type Company struct {
	mu    sync.Mutex
	loops map[loopEnd]loopProgress
	// nameless has the tree that makes each file without a name, by its inode.
	nameless map[uint64]*SourceTree
	ports    udpports.Survey
}

func (tree *SourceTree) company() *Company { return cmp.Or(tree.options.Company, &tree.ownCompany) }

// Check follows the freezes of all the trees. It returns a Refusal if their copies would not fit one another.
func (c *Company) Check() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := checkLoops(c.loops); err != nil {
		return inKind("descriptors", err)
	}
	return nil
}

func (c *Company) addLoop(end loopEnd, progress loopProgress) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.loops == nil {
		c.loops = map[loopEnd]loopProgress{}
	}
	c.loops[end] = progress
}

// addNameless reports whether no other tree has the file, since each would get its own.
func (c *Company) addNameless(inode uint64, tree *SourceTree) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nameless == nil {
		c.nameless = map[uint64]*SourceTree{}
	}
	c.nameless[inode] = cmp.Or(c.nameless[inode], tree)
	return c.nameless[inode] == tree
}
