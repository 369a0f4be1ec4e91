package criu

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// Limits on disks name them by their numbers, as a configuration's do. runc fails on a target that has no such disk, and that
// aborts the move before its freeze.

// A diskLimit is one kind of limit on a disk: its key among a configuration's blockIO, its file in version 1 of cgroups, and its
// key in version 2's io.max.
type diskLimit struct{ key, v1, v2 string }

var diskLimits = []diskLimit{
	{"throttleReadBpsDevice", "blkio.throttle.read_bps_device", "rbps"},
	{"throttleWriteBpsDevice", "blkio.throttle.write_bps_device", "wbps"},
	{"throttleReadIOPSDevice", "blkio.throttle.read_iops_device", "riops"},
	{"throttleWriteIOPSDevice", "blkio.throttle.write_iops_device", "wiops"},
}

type diskRate struct {
	Major int64  `json:"major"`
	Minor int64  `json:"minor"`
	Rate  uint64 `json:"rate"`
}

// copyDiskLimitsTo replaces those that the container was started with.
func (c cgroups) copyDiskLimitsTo(resources map[string]any) error {
	for _, t := range diskLimits {
		rates, err := t.read(c)
		if errors.Is(err, fs.ErrNotExist) { // The container has no such controller.
			return nil
		}
		if err != nil {
			return err
		}
		if len(rates) > 0 {
			object(resources, "blockIO")[t.key] = rates
			continue
		}
		section, _ := resources["blockIO"].(map[string]any)
		delete(section, t.key)
	}
	unified, _ := resources["unified"].(map[string]any)
	delete(unified, "io.max") // runc would write it last, and it may be out of date.
	return nil
}

// read takes lines such as "8:0 1000" in version 1, and "8:0 rbps=1000 wbps=max" in version 2.
func (t diskLimit) read(c cgroups) (all []diskRate, _ error) {
	dir, file, prefix := c[""], "io.max", t.v2+"="
	if old, isOld := c["blkio"]; isOld {
		dir, file, prefix = old, t.v1, ""
	}
	text, _, err := setting{file: file}.read(dir)
	if err != nil {
		return nil, err
	}
	for _, line := range slices.Sorted(strings.Lines(text)) {
		disk, values, _ := strings.Cut(line, " ")
		for value := range strings.FieldsSeq(values) {
			number, isThis := strings.CutPrefix(value, prefix)
			if !isThis || number == "max" {
				continue
			}
			var r diskRate
			if _, err := fmt.Sscanf(disk+" "+number, "%d:%d %d", &r.Major, &r.Minor, &r.Rate); err != nil {
				return nil, fmt.Errorf("%s has the line %q: %w", file, line, err)
			}
			all = append(all, r)
		}
	}
	return all, nil
}
