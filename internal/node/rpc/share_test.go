package rpc

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
)

// watch opens a watch, and leaves it open if it is served.
func (f *fixture) watch(api perchv1.StoreServiceClient) error {
	stream, err := api.Watch(f.Context(), connect.NewRequest(&perchv1.WatchRequest{}))
	if err != nil || stream.Receive() {
		return err
	}
	return stream.Err()
}

func TestReadersUseUpOnlyTheirOwnShare(t *testing.T) {
	for name, adjust := range map[string]func(*allowance){
		"watches":     func(a *allowance) { a.watches = 1 },
		"calls":       func(a *allowance) { a.calls = 1 },
		"connections": func(a *allowance) { a.connections = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, cluster.Replica, func(l *limits) {
				adjust(&l.allowances[readerClass])
				adjust(&l.allowances[writerClass])
			})
			first, _ := f.connect(f.cluster, cluster.Reader)
			second, _ := f.connect(f.cluster, cluster.Reader)
			if err := f.watch(first); err != nil {
				t.Fatal(err)
			}
			if f.watch(second) == nil {
				t.Error("a second reader was served")
			}
			if err := f.watch(f.admin()); err != nil {
				t.Errorf("an admin: %v", err)
			}
		})
	}
}

func TestReadersCannotTakeTheLastFiles(t *testing.T) {
	const files = 64
	f := start(t, cluster.Replica, func(l *limits) { l.files = func() uint64 { return files } })
	served := 0
	for range files {
		if reader, _ := f.connect(f.cluster, cluster.Reader); f.watch(reader) == nil {
			served++
		}
	}
	if err := f.watch(f.admin()); err != nil || served != 3 {
		t.Errorf("%d readers were served, and then an admin got %v", served, err)
	}
}

func TestLargeCallsWaitForMemoryAndSmallOnesDoNot(t *testing.T) {
	f := start(t, cluster.Replica, func(l *limits) { l.allowances[writerClass].memory = 1 << 20 })
	api := f.admin()
	release := f.hold(api, 100<<10)
	if err := move(t.Context(), api, "a", 100); err != nil {
		t.Errorf("a small call: %v", err)
	}
	if err := move(t.Context(), api, "a", 100<<10); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a second large call: %v", err)
	}
	release()
	if err := move(t.Context(), api, "a", 100<<10); err != nil {
		t.Errorf("the memory was not returned: %v", err)
	}
}

func TestHugeValueIsRefusedBriefly(t *testing.T) {
	f := start(t, cluster.Replica, nil)
	for role, want := range map[cluster.Role]connect.Code{cluster.Reader: connect.CodeResourceExhausted, cluster.Admin: connect.CodeInvalidArgument} {
		api, _ := f.connect(f.cluster, role)
		_, err := api.GetTask(t.Context(), connect.NewRequest(&perchv1.GetTaskRequest{Address: strings.Repeat("\x01", 8_000_000)}))
		if connect.CodeOf(err) != want || len(err.Error()) > 200 {
			t.Errorf("%s: %.300v", role, err)
		}
	}
}
