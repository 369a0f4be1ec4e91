package criu

// A sleep is a wait that a dump has interrupted. After SIGSTOP the kernel would carry it on, from a note that CRIU can
// neither read nor keep. So on x86 CRIU makes the call fail, in the images and in the thread itself.
type sleep struct {
	Thread int
	Call   uint64
	// Stack and Next are where the thread waits, which show that it has not run since.
	Stack, Next uint64
	// End is zero if the call has no timeout, or an absolute one, and so need only be made again.
	End instant

	tid int // Thread, in the supervisor's PID namespace
}
