package files

import (
	"cmp"
	"path/filepath"

	"perch.example/perch/internal/base/packed"
)

// An outline is as much of a region as a dry run's target needs for a [Receiver]'s own checks of its place.
type outline struct {
	flags flags
	// mounts are below it, used are the directories that a program has used there, and expected must be there already.
	mounts, used, expected []string
}

// outlineNames bounds two of an outline's lists, since a report has little room.
const outlineNames = 2

// outline returns nothing for a region that any target would take.
func (p *pass) outline(r *region, names []*name) []byte {
	o := outline{flags: r.flags}
	for _, n := range names {
		if n.compared {
			o.expected = append(o.expected, n.rel)
		}
	}
	if o.expected = append(o.expected, r.others...); !r.flags.has(flagPartial) {
		o.mounts, o.used = p.mounts.under(r.path), r.used
	} else if len(o.expected) == 0 {
		return nil
	}
	encoded := packed.AppendUints(nil, uint64(o.flags))
	for _, list := range [][]string{o.mounts, o.used[:min(len(o.used), outlineNames)], o.expected[:min(len(o.expected), outlineNames)]} {
		for _, path := range list {
			encoded = appendString(encoded, filepath.Clean(path))
		}
		encoded = appendString(encoded, "")
	}
	return encoded
}

// foresee changes nothing. The path has no links.
func (r *Receiver) foresee(path string, encoded []byte) error {
	in := packed.NewReader(encoded)
	o := outline{flags: flags(in.Uint())}
	for _, list := range []*[]string{&o.mounts, &o.used, &o.expected} {
		for next := in.Blob(); len(next) > 0; next = in.Blob() {
			*list = append(*list, string(next))
		}
	}
	p := &place{root: root{path: path}, flags: o.flags}
	if err := cmp.Or(in.Err(), p.expect(o.expected)); err != nil || o.flags.has(flagPartial) {
		return err
	}
	for _, dir := range append(o.used, "") {
		if err := r.checkMounts(p, message{other: dir, names: o.mounts}); err != nil {
			return err
		}
	}
	r.places, r.claimed = []*place{p}, 1
	return r.checkAlone()
}
