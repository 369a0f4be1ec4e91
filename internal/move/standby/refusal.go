package standby

import "fmt"

// A Refusal says that a standby cannot carry a process as it is, and that CRIU should. The process is unharmed.
type Refusal struct {
	// Kind names the kind of state, and What the thing that is in the way.
	Kind, What string
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("a standby cannot carry the task's %s: %s", r.Kind, r.What)
}

// refuse leaves the kind's name for the round to fill in.
func refuse(format string, args ...any) error { return &Refusal{What: fmt.Sprintf(format, args...)} }
