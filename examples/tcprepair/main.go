// Tcprepair is an echo server that takes its TCP connections to another machine, and the mover that carries it.
// It shows the least that a runtime must do. On each machine:
//
//	tcprepair mover /run/tcprepair.sock &
//	perch host --namespaces --mover /run/tcprepair.sock ...
//
// and on one of them:
//
//	perch run --user root -- tcprepair serve
//
// It is also a move program, for `perch host --move-program tcprepair`. That is slower, since the new server and its
// namespace are then made while the task is frozen.
//
// To start a server it calls `perch run`, so it needs perch on its PATH and PERCH_CLUSTER set.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"perch.example/perch/addr"
	"perch.example/perch/mover"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "tcprepair:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 1 && (args[0] == "serve" || args[0] == "standby") {
		return serve(args[0] == "serve")
	}
	// A step that is told to stop finishes instead, which takes a moment.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	if len(args) == 2 && args[0] == "mover" {
		l, err := mover.Listen(args[1])
		if err == nil {
			mover.Serve(ctx, l, carrier{})
		}
		return err
	}
	errUsage := errors.New("usage: tcprepair serve | mover SOCKET | checkpoint | restore | resume | discard")
	id, err := addr.ParseID(os.Getenv("PERCH_ADDRESS"))
	if len(args) != 1 || err != nil {
		return errUsage
	}
	t := mover.Task{ID: id, Token: os.Getenv("PERCH_TOKEN"), Dir: os.Getenv("PERCH_NAMESPACE_DIR"), Namespace: os.Getenv("PERCH_NETNS")}
	switch args[0] {
	case "checkpoint":
		return carrier{}.Checkpoint(ctx, t, os.Stdout)
	case "restore":
		if t.Namespace, err = standBy(t); err != nil {
			return err
		}
		return carrier{}.Restore(ctx, t, os.Stdin)
	case "resume":
		return carrier{}.Resume(ctx, t)
	case "discard":
		return carrier{}.Discard(ctx, t)
	}
	return errUsage
}
