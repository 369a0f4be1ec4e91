package containerd

import (
	"strings"
	"testing"

	"github.com/containerd/containerd/v2/core/containers"
)

func TestOnlyTheCtrThatRunsAContainerRemovesIt(t *testing.T) {
	for line, want := range map[string]bool{
		"ctr run --rm --cni box db sleep 9":   true,
		"ctr run box db prog --rm":            false,
		"ctr run --rm box client --host db":   false,
		"ctr run --rm --hostname db box web":  false,
		"ctr run --rm box client echo box db": false,
		"ctr image pull box":                  false,
	} {
		if got := runsAndRemoves(strings.Fields(line), containers.Container{ID: "db", Image: "box"}); got != want {
			t.Errorf("%s: %v", line, got)
		}
	}
}

func TestCtrRemovesAContainerThatHasNoImage(t *testing.T) {
	for line, want := range map[string]bool{
		"ctr run --rm --rootfs /root db sleep 9":      true,
		"ctr run --config=spec.json --rm db":          true,
		"ctr run --hostname db --rm -c spec.json db":  true,
		"ctr run --rootfs --rm --env A=b /root db":    true,
		"ctr -n ns run --rm --rootfs db db sh -c job": true,
		"ctr run --rm --rootfs /root client db":       false,
		"ctr run --rm --rootfs /root client ping db":  false,
		"ctr run --rm box client sh -c job db":        false,
		"ctr run --rootfs /root db prog --rm":         false,
		"ctr run --rm box client --host db":           false,
	} {
		if got := runsAndRemoves(strings.Fields(line), containers.Container{ID: "db"}); got != want {
			t.Errorf("%s: %v", line, got)
		}
	}
}

func TestOnlyACtrThatShowsThingsIsAnOnlooker(t *testing.T) {
	for line, want := range map[string]bool{
		"ctr events":                        true,
		"/usr/bin/ctr --debug -n ns events": true,
		"ctr --address=/run/s task list":    true,
		"ctr -n events run box db":          false,
		"ctr run ls db":                     false,
		"ctr task start events":             false,
		"ctr task attach ls":                false,
		"ctr -n ns":                         false,
		"supervisor events":                 false,
	} {
		if got := onlyLooks(strings.Fields(line)); got != want {
			t.Errorf("%s: %v", line, got)
		}
	}
}
