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
	// InUserNamespace lets f make calls in a child that shares the process's memory and descriptors, and has a user namespace
	// which the process's user owns. The child runs nothing else, and its parent never hears of it. Both are killed if the visitor
	// is, so this is not for a task's only copy. It does nothing if the machine or the process's limits allow no such child.
	InUserNamespace(f func(Guest)) error
}

// A Copy is a [Guest] that can make many calls without stopping at each.
type Copy interface {
	Guest
	// CallAll makes some calls in order, until one fails. data is as for CallWith, or nil.
	CallAll(data any, calls []Call) error
	// ReceiveAll is Receive for as many of some descriptors as fit, from the first on. That is at least one.
	ReceiveAll(ours []int) (theirs []uint64, err error)
}

// Data stands for the address of that copy. An offset may be added.
const Data = 1 << 62

// DataSize is the most that such a copy may have.
const DataSize = 4 << 10

// ErrUnfit says that a process can never be made to make calls.
var ErrUnfit = errors.New("it is not a 64-bit x86 program with a vDSO")

// ErrInHandler says that a thread must run on before it can move. That usually takes microseconds.
var ErrInHandler = errors.New("a signal's handler has interrupted a reading of the clock, which would be wrong on another host")
