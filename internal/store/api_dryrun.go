package store

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/store/dryrun"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

var moveMethods = [...]perchv1.MoveMethod{
	dryrun.Blocked: perchv1.MoveMethod_MOVE_METHOD_BLOCKED,
	dryrun.Live:    perchv1.MoveMethod_MOVE_METHOD_LIVE,
	dryrun.Cold:    perchv1.MoveMethod_MOVE_METHOD_COLD,
}

func (s service) CheckDrain(ctx context.Context, call *connect.Request[perchv1.DrainRequest]) (*connect.Response[perchv1.CheckDrainResponse], error) {
	cmd, err := s.drainCommand(ctx, call.Msg)
	if err == nil {
		_, err = s.findUnheardName(ctx, cmd)
	}
	if err != nil {
		return nil, err
	}
	res := new(perchv1.CheckDrainResponse)
	var preview *state.Preview
	var refusal state.Outcome
	err = s.read(ctx, func(now time.Time, m *state.Machine) error {
		preview, refusal = m.Preview(cmd)
		if !s.core.MayMove(now) {
			res.Obstacles = append(res.Obstacles, "no router serves; start one")
		}
		return nil
	})
	if err != nil || preview == nil {
		return respond(&perchv1.CheckDrainResponse{Result: result(refusal)}, err)
	}
	gateways, err := s.checkGateways(ctx, preview.Gateways)
	if err != nil {
		return nil, err
	}
	tasks, err := dryrun.Run(ctx, preview, s.checkHost)
	res.Result, res.Obstacles = result(state.Outcome{Status: state.Committed}), append(res.Obstacles, gateways...)
	res.Obstacles = append(res.Obstacles, preview.Waits...)
	res.CanFinish = len(res.Obstacles) == 0
	for _, f := range tasks {
		res.CanFinish = res.CanFinish && f.Method != dryrun.Blocked
		res.Tasks = append(res.Tasks, &perchv1.TaskForecast{
			Address: f.Task.String(), Name: f.Name, From: f.From.Name, To: f.Target, Method: moveMethods[f.Method],
			MemoryBytes: f.Size.Memory, DiskBytes: f.Size.Disk, Obstacle: f.Obstacle, Remedy: f.Remedy,
			Engine: engines[f.Engine.Name], NotStandby: f.Engine.NotStandby,
			StallUs: uint64(f.Stall.Time.Microseconds()), StallCause: f.Stall.Cause,
		})
	}
	return respond(res, err)
}

func (s service) checkGateways(ctx context.Context, leaving []state.HostID) (obstacles []string, err error) {
	for since, sure := time.Now(), false; ; {
		err = s.await(ctx, func(now time.Time, done func(error)) func() {
			var failed error
			obstacles, sure, failed = s.core.CheckGateways(now, since, leaving)
			done(failed)
			return func() {}
		})
		if err != nil {
			return nil, err
		} else if sure {
			return obstacles, nil
		} else if !wait.For(ctx, 100*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

func (s service) checkHost(ctx context.Context, host state.HostID, question wire.Check) (wire.CheckReply, error) {
	var reply wire.CheckReply
	err := s.await(ctx, func(now time.Time, done func(error)) func() {
		return s.core.Check(now, host, question, func(_ time.Time, r wire.CheckReply, err error) {
			reply = r
			done(err)
		})
	})
	return reply, err
}
