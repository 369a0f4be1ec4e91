package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/google/go-cmp/cmp"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
)

func plan(tasks uint32) *perchv1.DrainEvent {
	return &perchv1.DrainEvent{Event: &perchv1.DrainEvent_Plan{Plan: &perchv1.DrainPlan{Tasks: tasks}}}
}

func moved(sequence uint64) *perchv1.DrainEvent {
	ended := &perchv1.MoveEnded{Address: addr.ID(sequence).String(), Result: committed}
	return &perchv1.DrainEvent{Sequence: sequence, Event: &perchv1.DrainEvent_MoveEnded{MoveEnded: ended}}
}

func done(result *perchv1.Result, moved uint32) *perchv1.DrainEvent {
	return &perchv1.DrainEvent{Event: &perchv1.DrainEvent_Done{Done: &perchv1.DrainDone{Result: result, Moved: moved}}}
}

func TestDrainResumesOnNewLeader(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.drain = func(ctx context.Context, attempt int, r *perchv1.DrainRequest, send func(...*perchv1.DrainEvent)) error {
		if attempt == 0 {
			send(plan(3), moved(1), moved(2))
			<-ctx.Done()
			return nil
		}
		if r.AfterSequence != 2 {
			t.Errorf("resumed after %d", r.AfterSequence)
		}
		send(plan(1), moved(2), moved(3), done(committed, 3))
		return nil
	}
	var events []DrainEvent
	drained, err := f.client("", patient).Drain(t.Context(), DrainRequest{Rack: "r"}, func(e DrainEvent) {
		if events = append(events, e); len(events) == 3 {
			f.failOver(1)
		}
	})
	if err != nil || drained.Moved != 3 {
		t.Fatal(drained, err)
	}
	wanted := []DrainEvent{DrainPlan{Hosts: []Host{}, Tasks: 3}}
	for id := range addr.ID(3) {
		wanted = append(wanted, MoveEnded{Mapping: addr.Mapping{ID: id + 1}, Outcome: Committed})
	}
	if diff := cmp.Diff(wanted, events); diff != "" {
		t.Error(diff)
	}
	if ids := slices.Compact(f.attempts()); len(ids) != 1 {
		t.Errorf("the attempts had the ids %q", ids)
	}
}

func TestDrainThatBeganIsNotRefused(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.drain = func(_ context.Context, attempt int, _ *perchv1.DrainRequest, send func(...*perchv1.DrainEvent)) error {
		if attempt == 0 {
			send(plan(2), moved(1))
		}
		send(done(refusal(perchv1.Reason_REASON_NO_MAJORITY), 0))
		return nil
	}
	drained, err := f.acquainted(impatient).Drain(t.Context(), DrainRequest{Rack: "r"}, nil)
	want(t, err, Unknown, NoMajority)
	if drained.Moved != 1 {
		t.Errorf("got %+v, want the one move so far", drained)
	}
}

func TestWatchResumesWhereItWas(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	f.watch = func(ctx context.Context, attempt int, r *perchv1.WatchRequest, send func(*perchv1.WatchResponse)) error {
		switch attempt {
		case 0: // only the starting revision, which the client must keep
			if r.AfterRevision != nil {
				t.Error("the watch did not start at the current revision")
			}
			send(&perchv1.WatchResponse{Revision: 10})
		case 1, 2:
			next := r.GetAfterRevision() + 1
			send(&perchv1.WatchResponse{Revision: next + 5, Events: []*perchv1.WatchEvent{{Revision: next}}})
			if attempt == 1 {
				<-ctx.Done()
			}
		default:
			return connect.NewError(connect.CodeOutOfRange, errors.New("too old"))
		}
		return nil
	}
	var revisions []addr.Revision
	for event, err := range f.client("", patient).Watch(t.Context(), WatchRequest{}) {
		if err != nil {
			want(t, err, Refused, OutOfRange)
		} else if revisions = append(revisions, event.Revision); len(revisions) == 1 {
			f.failOver(1)
		}
	}
	if !slices.Equal(revisions, []addr.Revision{11, 17}) {
		t.Fatalf("got the revisions %v", revisions)
	}
}

func TestLeavingAWatchEndsItsStream(t *testing.T) {
	t.Parallel()
	f := newFakeStore(t)
	ended := make(chan struct{})
	f.watch = func(ctx context.Context, _ int, _ *perchv1.WatchRequest, send func(*perchv1.WatchResponse)) error {
		send(&perchv1.WatchResponse{Events: []*perchv1.WatchEvent{{}, {}}})
		<-ctx.Done()
		close(ended)
		return nil
	}
	for _, err := range f.client("", patient).Watch(t.Context(), WatchRequest{}) {
		want(t, err, Committed, "")
		break
	}
	<-ended
}

func TestCreatedTasksFollowGroupsAndPlacements(t *testing.T) {
	created := Created{
		First: 7, FirstVersion: 20, Count: 3,
		groups:     []TaskGroup{{Kind: "a"}, {Kind: "b", Count: 2}},
		placements: []*perchv1.Placement{{Host: "x", Count: 2}, {Host: "y", Count: 1}},
	}
	task := func(id addr.ID, version addr.Revision, host, kind string) Task {
		return Task{Mapping: addr.Mapping{ID: id, Version: version, Epoch: 1}, State: TaskRunning, Host: host, Kind: kind}
	}
	if diff := cmp.Diff([]Task{task(7, 20, "x", "a"), task(8, 21, "x", "b"), task(9, 22, "y", "b")}, slices.Collect(created.Tasks())); diff != "" {
		t.Error(diff)
	}
}

// The names are derived from the protobuf enums, so the constants must agree with those.
func TestConstantsMatchTheAPI(t *testing.T) {
	sameNames[perchv1.Reason](t, "REASON_", len(perchv1.Reason_name), NoMajority, Overloaded, NotFound, VersionMismatch, Moving, NoTarget, WrongState, Conflict, Forgotten, StaleTerm)
	sameNames[perchv1.TaskState](t, "TASK_STATE_", len(perchv1.TaskState_name), TaskRunning, TaskMoving, TaskLost, TaskDeleted, TaskUnknown, TaskStuck)
	sameNames[perchv1.HostState](t, "HOST_STATE_", len(perchv1.HostState_name), HostActive, HostCordoned, HostOff, HostRetired)
	sameNames[perchv1.ReplicaRole](t, "REPLICA_ROLE_", len(perchv1.ReplicaRole_name), Leader, Follower, Candidate, Learner, Unproven, Failed)
	sameNames[perchv1.EventType](t, "EVENT_TYPE_", len(perchv1.EventType_name), EventTaskCreated, EventTaskMoved, EventTaskLost, EventTaskRestarted,
		EventTaskDeleted, EventMoveBegun, EventMoveAborted, EventHostRegistered, EventHostOff, EventRouterAdded, EventRouterRemoved,
		EventHostCordoned, EventHostUncordoned, EventHostUnreachable, EventHostReachable, EventHostRetired, EventHostChanged, EventTaskNamed, EventNoticeGiven, EventNoticeWithdrawn, EventTaskUnknown, EventStoreReopened, EventPeeringsChanged, EventZoneSet, EventCheckpointEnded)
}

func sameNames[Enum interface {
	~int32
	String() string
}, Name ~string](t *testing.T, prefix string, values int, constants ...Name) {
	var names []Name
	for value := 1; value < values; value++ {
		names = append(names, nameOf[Name](Enum(value), prefix))
	}
	if !slices.Equal(names, constants) {
		t.Errorf("the API has %q, the package %q", names, constants)
	}
}
