package criu

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/mover"
)

// A fileCarrier takes a task's files along.
type fileCarrier struct {
	task     func() (files.Task, error)
	sender   *files.Sender   // of a departure that has not ended
	receiver *files.Receiver // and of an arrival
}

// CarryFiles returns the carrier of a task's files. It calls task for each move, and finds the processes itself.
func CarryFiles(task func() (files.Task, error)) Carrier { return &fileCarrier{task: task} }

func (*fileCarrier) Name() string { return "files" }

func (c *fileCarrier) taskOf(trees []Tree) (files.Task, error) {
	task, err := c.task()
	task.Processes = func() (all []int, err error) {
		for _, t := range trees {
			if err := t.eachProcess(func(pid int, _ status) error {
				all = append(all, pid)
				return nil
			}); err != nil {
				return nil, err
			}
		}
		return all, nil
	}
	task.Strays = func(processes []int) ([]int, error) { return straysBeside(processes, task.Recorder != nil) }
	return task, err
}

// straysBeside returns a live thread of each other process that has the mounts of one of a task's. If the task has all
// of /proc to itself, any mounts will do.
func straysBeside(task []int, hasProc bool) (strays []int, err error) {
	mountsOf := func(pid int) string {
		namespace, _ := os.Readlink(procPath(pid, "ns/mnt")) // or it has ended
		return namespace
	}
	ours := map[string]bool{}
	for _, pid := range task {
		ours[mountsOf(pid)] = true
	}
	all, err := listNumbers("/proc")
	for _, pid := range all {
		mounts := mountsOf(pid)
		if mounts == "" { // its other threads may live on
			threads, unlisted := threadsOf(pid)
			if err = errors.Join(err, unlisted); len(threads) > 1 {
				pid, mounts = threads[1], mountsOf(threads[1])
			}
		}
		isPerchs := pid == os.Getpid() || hasProc && pid == supervisorPID
		if mounts != "" && (hasProc || ours[mounts]) && !isPerchs && !slices.Contains(task, pid) {
			strays = append(strays, pid)
		}
	}
	return strays, err
}

func (c *fileCarrier) Assess(ctx context.Context, trees []Tree, report *mover.Report) error {
	task, err := c.taskOf(trees)
	if err != nil {
		return err
	}
	survey, err := files.Look(ctx, task, mover.MaxNeeds-transit.NeedsRoom-len(report.Needs))
	report.Needs = append(report.Needs, survey.Needs...)
	report.Disk += survey.Disk
	report.OtherDisk += survey.OtherDisk
	report.Paths = append(report.Paths, survey.Paths...)
	report.Memory += survey.Memory
	fileCost.addTo(report, survey.Names)
	for _, o := range survey.Obstacles {
		report.Obstacles = append(report.Obstacles, mover.Obstacle{Reason: o.Reason, Remedy: o.Remedy, EvenCold: o.EvenCold()})
	}
	return err
}

func (c *fileCarrier) SendAhead(ctx context.Context, trees []Tree, to io.Writer) error {
	if c.sender == nil {
		task, err := c.taskOf(trees)
		if err != nil {
			return err
		}
		c.sender = files.NewSender(task)
	}
	return c.sender.SendAhead(ctx, to)
}

// SendAgain implements Repeater.
func (c *fileCarrier) SendAgain(ctx context.Context, _ []Tree, to io.Writer) error {
	return c.sender.SendAhead(ctx, to)
}

// LetGo implements Repeater.
func (c *fileCarrier) LetGo() {
	if c.sender != nil {
		c.sender.LetGo()
	}
}

var errNoFilesAhead = errors.New("the move of the task's files was not prepared")

func (c *fileCarrier) Send(ctx context.Context, trees []Tree, to io.Writer) error {
	if c.sender == nil {
		return errNoFilesAhead
	}
	for _, tree := range trees {
		if tree.awaitLog == nil {
			continue
		}
		if err := tree.awaitLog(ctx); err != nil {
			return err
		}
	}
	return c.sender.Send(ctx, to)
}

func (c *fileCarrier) ReceiveAhead(ctx context.Context, _ []Tree, from io.Reader) error {
	if c.receiver == nil {
		task, err := c.task()
		if err != nil {
			return err
		}
		c.receiver = files.NewReceiver(task)
	}
	return c.receiver.Receive(ctx, from, false)
}

func (c *fileCarrier) Receive(ctx context.Context, _ []Tree, from io.Reader) error {
	if c.receiver == nil {
		return errNoFilesAhead
	}
	return c.receiver.Receive(ctx, from, true)
}

func (c *fileCarrier) Keep() error { return c.end((*files.Sender).Stayed, (*files.Receiver).Keep) }

func (c *fileCarrier) Discard(fate mover.Fate) error {
	return c.end(func(s *files.Sender) error { return s.Left(fate == mover.Moved) }, func(r *files.Receiver) error {
		if fate == mover.Abandoned || fate == mover.Deleted || !r.Complete() {
			return r.Discard()
		}
		return r.Release() // the move may have committed, and its source be switched off
	})
}

func (c *fileCarrier) end(departure func(*files.Sender) error, arrival func(*files.Receiver) error) (err error) {
	if c.receiver != nil {
		err = arrival(c.receiver)
	}
	if c.sender != nil {
		err = errors.Join(err, departure(c.sender))
	}
	c.sender, c.receiver = nil, nil
	return err
}
