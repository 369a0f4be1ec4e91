package criu

import (
	"errors"
	"fmt"
	"time"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/mover"
)

// leaveClockCode sees to it that no thread of a stopped tree will finish on one host a reading that it began on another.
// It also notes the deadlines of the waits that the stop has ended.
func leaveClockCode(tree Tree, stoppedAt time.Time) error {
	return tree.eachProcessAtOnce(func(pid int, s status) error {
		tids, err := awaitStop(pid, stopPatience)
		if err != nil || len(tids) == 0 {
			return err
		}
		_, err = spread(tids, func(share []int) ([]struct{}, error) { return nil, trace.LeaveVDSO(share, stoppedAt) })
		if _, unstopped := awaitStop(pid, stopPatience); unstopped != nil {
			return unstopped
		}
		if errors.Is(err, trace.ErrInHandler) {
			return mover.Obstacle{Reason: fmt.Sprintf("in process %q, %v", s.name, err), Remedy: "let that return, or move it cold"}
		}
		return err
	})
}
