package trace

import "errors"

// A Guest is a stopped thread that makes calls for its visitor.
type Guest interface {
	// Call returns a system call's result.
	Call(number uint64, args ...uint64) (uint64, error)
	// CallWith is Call for one that has [Data] among its arguments. The process gets a copy of what data points to, which has a
	// fixed size of at most a page, and that is read back afterwards.
	CallWith(data any, number uint64, args ...uint64) (uint64, error)
	// Receive gives the process a copy of one of the visitor's descriptors. The thread must be its first.
	Receive(ours int) (theirs uint64, err error)
}

// Data stands for the address of that copy. An offset may be added.
const Data = 1 << 62

// ErrUnfit says that a process can never be made to make calls.
var ErrUnfit = errors.New("it is not a 64-bit x86 program with a vDSO")
