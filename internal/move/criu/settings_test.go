package criu

import "testing"

// The source sends some whether or not the task has changed them, and the target's kernel may lack one.
func TestOnlyASettingThatTheTaskChoseMustExist(t *testing.T) {
	defer func(was []string) { alwaysSent = was }(alwaysSent)
	alwaysSent = []string{"absent/usual"}
	if err := (Settings{"absent/usual": "0\n"}).Apply(); err != nil {
		t.Error(err)
	}
	if (Settings{"absent/chosen": "0\n"}).Apply() == nil {
		t.Error("a setting was dropped in silence")
	}
}
