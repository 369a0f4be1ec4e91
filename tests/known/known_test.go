package known

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestAMarkedTestFailsOnceItsBugIsGone(t *testing.T) {
	for _, symptom := range []error{nil, errors.New("the task is lost")} {
		r := &recorder{TB: t}
		if Fails(r, "example", symptom); r.failed != (symptom == nil) {
			t.Errorf("with the symptom %v, failed is %v", symptom, r.failed)
		}
	}
}
