// Package known keeps the bugs that are still open. open.yaml lists them, the README follows that list, and
// each has a test that is expected to fail: a script in testdata, or an exact Go test that calls [Fails].
// Its tests also generate journal/bugs-by-cause.md, from causes.yaml.
// It imports nothing of Perch, so that any package's tests may use it.
package known

import "testing"

// Fails marks a test as expected to fail, for the bug of that name in open.yaml. symptom is what the test saw go wrong,
// or nil if the product behaved. The test passes while the bug shows, and fails once it does not, so that the mark
// cannot outlive the bug. Report a failed set-up in the usual way, and not through symptom.
func Fails(t testing.TB, bug string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Errorf("the open bug %s no longer shows: make this an ordinary test, and take the bug out of tests/known/open.yaml", bug)
		return
	}
	t.Logf("the open bug %s shows, as expected: %v", bug, symptom)
}
