package criu

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/mover"
)

// A freeze is the checkpoint of a live move. CRIU's dump is its longest part, so all else runs beside that if it can.
type freeze struct {
	*Pipeline
	task mover.Task
	out  *sender
	jobs errgroup.Group

	holdLoopback func() error // once
	sendRest     func() error // of the carriers
	unchecked    atomic.Int64 // trees whose files nothing may open yet
}

func (p *Pipeline) freeze(ctx context.Context, t mover.Task, out *sender, sendRest func() error) error {
	if len(p.pages) == 0 || p.pages[0].ended {
		return errors.New("the checkpoint was not prepared")
	}
	defer p.urgency.raiseTask()()
	stamp.At("source: pause")
	for i := range p.trees {
		p.trees[i].parking, p.trees[i].aborted = &p.parking, ctx.Done()
	}
	if err := p.workload.Pause(ctx, t, p.trees); err != nil {
		return err
	}
	stamp.At("source: paused")
	if err := p.watchSignals(t); err != nil {
		return err
	}
	if err := p.check(t, p.trees, paused); err != nil {
		return err
	}
	if err := p.hideRobustLists(out); err != nil {
		return err
	}
	f := &freeze{Pipeline: p, task: t, out: out, sendRest: sendRest}
	f.unchecked.Store(int64(len(p.trees)))
	f.holdLoopback = sync.OnceValue(func() error {
		return p.inNetwork(t, func() (err error) {
			p.loopback, err = holdBusyLoopback()
			return err
		})
	})
	found := make([]omitted, len(p.trees))
	var dumps errgroup.Group
	for i := range p.trees {
		dumps.Go(func() error { return f.dump(ctx, i, &found[i]) })
	}
	err := dumps.Wait()
	if err == nil {
		err = p.sendRules(t, out)
	}
	stamp.At("source: checked")
	unsent := f.jobs.Wait() // even after a failure, since the jobs use the stopped task
	return cmp.Or(err, unsent)
}

// dump returns once CRIU has let go of a tree. It leaves jobs to send the images, with what they omit.
func (f *freeze) dump(ctx context.Context, i int, found *omitted) error {
	tree, images := &f.trees[i], f.pages[i].images
	tree.settings = f.network.Settings
	from, err := readClocks(tree.Root)
	if err != nil {
		return err
	}
	found.TimersFrom = from
	h := holding{dumped: make(chan struct{}), reconnect: func() error { return nil }}
	hold := sync.OnceValue(func() error { return f.hold(ctx, i, &h) })
	var early sync.WaitGroup
	early.Go(func() { _ = hold() }) // while CRIU seizes the threads
	var restarts map[int]string
	var modes mappingModes
	var unlisted error
	images.held = func() (err error) {
		restarts, err = tree.brake.seized(*tree)
		unheld := hold() // which CRIU must wait for even if it is to give up
		if err := cmp.Or(err, unheld); err != nil {
			return err
		}
		f.sendConnections(*tree, h.connections)
		early.Go(func() { modes, unlisted = readMappingModes(*tree) }) // beside the dump
		return nil
	}
	var dumped Dumped
	var undumped error
	prefix := imagePrefix(*tree)
	unsent := f.pages[i].during(func() { dumped, undumped = f.workload.Dump(ctx, f.task, *tree, images) },
		func(name string, write func(io.Writer) error) error { return f.out.stream(prefix+name, write) })
	early.Wait()
	close(h.dumped)
	stamp.At("source: dumped")
	unconnected := h.reconnect() // which a task that runs on needs most
	if err := cmp.Or(undumped, unsent, unconnected, unlisted); err != nil {
		return err
	}
	readSleeps := func() (err error) {
		defer stamp.At("source: sleeps read")
		found.Sleeps, err = readSleeps(*tree, restarts)
		return err
	}
	ghosts, err := renameGhosts(*tree, images)
	if err != nil {
		return fmt.Errorf("name the task's deleted files: %w", err)
	}
	found.LinkNews = h.linkNews
	found.Services, found.Ghosts, found.Rings = h.services, ghosts, f.memory[i].rings
	f.jobs.Go(func() error {
		defer stamp.At("source: images sent")
		if err := tree.brake.hide(*tree, images); err != nil {
			return err
		}
		if err := completeAlarms(*tree, images, found.TimersFrom); err != nil {
			return err
		}
		if err := finishConnects(*tree, images); err != nil {
			return err
		}
		if err := f.memory[i].correct(images); err != nil {
			return err
		}
		if err := modes.putIn(images); err != nil {
			return err
		}
		return images.send(f.out, *tree)
	})
	f.jobs.Go(func() error {
		defer stamp.At("source: inspected")
		if err := atOnce(readSleeps, func() error { return found.read(ctx, *tree, dumped) }); err != nil {
			return err
		}
		return f.out.stream(prefix+omittedName, func(to io.Writer) error { return json.NewEncoder(to).Encode(found) })
	})
	return nil
}

// A holding is what is found of a tree before CRIU looks at it.
type holding struct {
	dumped      chan struct{} // closed once CRIU has let go
	connections []taken
	services    []service
	linkNews    []linkNews
	reconnect   func() error
}

// empty takes from a tree's sockets what CRIU would refuse. Whatever its error, reconnect undoes it.
func (h *holding) empty(tree Tree) (err error) {
	var connect, putBack func() error
	h.services, connect, err = disconnectServices(tree)
	h.reconnect = connect
	if err != nil {
		return err
	}
	h.linkNews, putBack, err = takeLinkNews(tree)
	h.reconnect = func() error { return errors.Join(connect(), putBack()) }
	return err
}

// hold does all that must come between a tree's last instruction and its dump.
func (f *freeze) hold(ctx context.Context, i int, h *holding) error {
	defer stamp.At("source: held")
	tree, images, memory := &f.trees[i], f.pages[i].images, f.memory[i]
	defer f.jobs.Go(func() error {
		defer stamp.At("source: memory sent")
		unattended := memory.attend(h.dumped)
		unsent := memory.jobs.Wait()
		return cmp.Or(unattended, unsent)
	})
	if err := atOnce(f.holdLoopback, func() error {
		defer stamp.At("source: memory hidden")
		return memory.hide(ctx, *tree, images, f.out)
	}, func() (err error) {
		if err := tree.settleDescriptors(); err != nil {
			return err
		} else if err := tree.brake.noteDescriptors(*tree); err != nil {
			return err
		}
		stamp.At("source: descriptors listed")
		if h.connections, err = takeConnections(*tree, images, &memory.screen); err != nil {
			return err
		}
		if err := f.check(f.task, []Tree{*tree}, held); err != nil {
			return err
		}
		if err := tree.brake.noteTerminals(*tree); err != nil {
			return err
		}
		if err := tree.brake.noteSockets(*tree); err != nil {
			return err
		}
		return h.empty(*tree)
	}); err != nil {
		return err
	}
	if f.unchecked.Add(-1) == 0 {
		f.jobs.Go(func() error {
			defer stamp.At("source: carried")
			return f.sendRest()
		})
		f.jobs.Go(func() error { return f.check(f.task, f.trees, dumping) })
	}
	return nil
}

func (f *freeze) sendConnections(tree Tree, all []taken) {
	f.jobs.Go(func() error {
		defer stamp.At("source: connections sent")
		return f.out.stream(imagePrefix(tree)+connectionsName, func(to io.Writer) error { return sendConnections(tree, all, to) })
	})
}
