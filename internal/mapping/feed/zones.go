package feed

import (
	"errors"
	"maps"
	"slices"
	"unique"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/wire"
)

// zones has the zone of each host and router that has named one.
type zones map[addr.Locator]unique.Handle[string]

// Zone returns that of a host or a router, or "".
func (s *State) Zone(node addr.Locator) string {
	if name, ok := s.zones[node]; ok {
		return name.Value()
	}
	return ""
}

func (z *zones) set(node addr.Locator, name string) error {
	if name == "" {
		return errors.New("the zone has no name")
	}
	if err := wire.CheckZone(name); err != nil {
		return err
	}
	if *z == nil {
		*z = zones{}
	}
	(*z)[node] = unique.Make(name)
	return nil
}

func (z *zones) append(b []byte) []byte {
	members := map[string]locatorSet{}
	for node, name := range *z {
		members[name.Value()] = append(members[name.Value()], node)
	}
	b = packed.AppendUints(b, uint64(len(members)))
	for _, name := range slices.Sorted(maps.Keys(members)) {
		nodes := members[name]
		slices.Sort(nodes)
		b = nodes.append(packed.AppendBlob(b, []byte(name)))
	}
	return b
}

func (z *zones) decode(r *packed.Reader) {
	for range r.Count(2) {
		name := string(r.Blob())
		for _, node := range decodeLocators(r) {
			if err := z.set(node, name); err != nil {
				r.Failf("%v", err)
				return
			}
		}
	}
}
