package host_test

import (
	"os/exec"
	"regexp"
	"testing"
)

func TestAnEmbedderLinksNeitherStoreNorRouter(t *testing.T) {
	packages, err := exec.Command("go", "list", "-deps", "./...").Output()
	if err != nil || len(packages) == 0 {
		t.Fatalf("go list: %v", err)
	}
	if found := regexp.MustCompile(`(?m)^.*(etcd.io/raft|perch/internal/(store|router|replica)).*$`).FindAll(packages, -1); found != nil {
		t.Errorf("package host imports %s", found)
	}
}
