package kernelstate

import (
	"fmt"
	"testing"

	"perch.example/perch/internal/linux/peek"
)

// BenchmarkFreeze times each step that a freeze would take. The roofline is the copying alone, of the one structure that
// is the largest for each kind.
func BenchmarkFreeze(b *testing.B) {
	for _, load := range []struct {
		name, statement string
		count           int
	}{
		{"idle", "pass", 1},
		{"threads", "[thread() for _ in range(%d)]", 200},
		{"areas", "[call(9, 0x10000000 + 8192 * i, 4096, 3, 0x100022, -1, 0) for i in range(%d)]", 10000},
		{"connections", "resource.setrlimit(7, (11000, 11000)); l = create_server(('::1', 7000), family=AF_INET6); p = select.epoll(); " +
			"kept += [s for _ in range(%d // 2) for s in (create_connection(('::1', 7000)), l.accept()[0])]; [p.register(s) for s in kept]", 10000},
	} {
		b.Run(load.name, func(b *testing.B) {
			s := startPython(b, b.TempDir())
			if load.count > 1 {
				s.run(fmt.Sprintf(load.statement, load.count))
			}
			s.stop()
			var base, taken Snapshot
			check(b, s.reader.Take(s.pid, &base, Options{}))
			check(b, s.reader.Retake(s.pid, &taken, Options{}, Earlier{Snapshot: &base}))
			whole, changes := base.Encode(nil, nil), taken.Encode(nil, &base)
			received, err := Decode(whole, nil)
			check(b, err)
			foreign := *received
			foreign.schema = &schema{shapes: received.schema.shapes} // It is then compared member by member.
			step := func(name string, do func()) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						do()
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*load.count), "ns/each")
				})
			}
			b.Logf("%d bytes whole, of which the schema has %d; %d without a change", len(whole), len(base.schema.encoded), len(changes))
			step("take", func() { check(b, s.reader.Retake(s.pid, &taken, Options{}, Earlier{Snapshot: &base})) })
			step("encode", func() { taken.Encode(nil, &base) })
			step("decode", func() {
				_, err := Decode(changes, received)
				check(b, err)
			})
			for name, other := range map[string]*Snapshot{"compare": received, "compare-kernels": &foreign} {
				step(name, func() {
					if found := Compare(&taken, other, Frozen); len(found) > 0 {
						b.Fatal(listing(found))
					}
				})
			}
			if addresses, size := largest(s, load.name); size > 0 {
				memory := s.reader.idle[0].memory
				step("roofline", func() {
					for i := 0; i < len(addresses); i += batchSize {
						memory.release()
						memory.prefetch(addresses[i:min(i+batchSize, len(addresses))], size)
					}
				})
			}
		})
	}
}

func largest(s *subject, load string) (addresses []uint64, size int) {
	r := s.reader
	var err error
	switch load {
	case "threads":
		addresses, err = peek.OfProcess[uint64](r.threadLister, s.pid)
		size = r.plan.thread.size
	case "areas":
		addresses, err = peek.OfProcess[uint64](r.areaLister, s.pid)
		size = r.plan.area.size
	case "connections":
		w, p := r.idle[0], r.plan
		files := w.value(w.value(p.task.files.in(w.leader.raw), p.fds.table), p.fds.files)
		for fd := range uint64(10000) {
			const first = 5
			file := w.value(files+8*(first+fd), place{0, 64})
			addresses = append(addresses, w.value(w.value(file, p.file.private), p.file.sock))
		}
		size = p.sockSize
	}
	check(s, err)
	return addresses, size
}
