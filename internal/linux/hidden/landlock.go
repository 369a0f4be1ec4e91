package hidden

import (
	"errors"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/landlock"
)

// findLandlock returns the word of a thread's security data that holds its domain. The kernel chooses that as it
// starts, so a thread enters a domain, and sees which word changes.
func (p *Probe) findLandlock() (word int, err error) {
	var before, after record
	look := func(into *record) error {
		return p.each(func(r *record, _ string) {
			if int(r.ID) == unix.Gettid() {
				*into = *r
			}
		})
	}
	var entered bool
	err = spare.Thread(func() (err error) {
		if err := look(&before); err != nil {
			return err
		}
		if entered, err = landlock.EnterDomain(); !entered {
			return err
		}
		return look(&after)
	})
	if err != nil {
		return 0, err
	}
	if !entered {
		return -1, nil
	}
	for word := range after.Security { // the first, since later ones may be another object's
		if after.Security[word] != before.Security[word] {
			return word, nil
		}
	}
	return 0, errors.New("a new domain changed nothing that can be seen")
}
