package wrapper

import (
	"strings"
	"testing"

	"perch.example/perch/internal/runtime/transit"
)

func TestTheContainerOfACallIsFound(t *testing.T) {
	for line, want := range map[string]string{
		"--root /run/create --log l --log-format json create --bundle start --pid-file p web": "create web",
		"--systemd-cgroup --root=/r kill --all web 9":                                         "kill web",
		"exec --pid-file p -e A=1 -t web sh --root x":                                         "exec web",
		"ps -f json web":                           "ps web",
		"delete -f -- delete":                      "delete delete",
		"restore --image-path i --detach -b b web": "restore web",
		"update --resources - web":                 "update web",
		"checkpoint --help":                        "checkpoint ",
		"--root":                                   " ",
	} {
		if c := parse(strings.Fields(line)); c.verb+" "+c.operand(0) != want || c.flags["root"] == "x" {
			t.Errorf("%s: got %+v, want %q", line, c, want)
		}
	}
}

func TestOnlyACopyThatStaysMayStart(t *testing.T) {
	const starts, waits, refused = "starts", "waits", "is refused"
	pause, web := transit.Ref{Engine: transit.Podman, ID: "pause"}, transit.Ref{Engine: transit.Podman, ID: "web"}
	for stage, want := range map[transit.Stage][3]string{ // the pause container, the other, and that after a reboot
		transit.Leaving:    {refused, refused, refused},
		transit.Arriving:   {starts, waits, refused},
		transit.Restarting: {starts, starts, refused},
		transit.Staying:    {starts, starts, starts},
		transit.Resident:   {starts, starts, starts},
		transit.Gone:       {refused, refused, refused},
		transit.Doubtful:   {refused, refused, refused},
	} {
		notes := transit.Notes{Disk: t.TempDir(), Memory: t.TempDir()}
		n := &transit.Note{Token: "t", Task: 1, Stage: stage, Current: true, Containers: []transit.Container{{Ref: pause, Pause: true}, {Ref: web}}}
		if err := notes.Save(n); err != nil {
			t.Fatal(err)
		}
		fate := func(notes transit.Notes, ref transit.Ref) string {
			if awaited, err := admit(notes, ref); err != nil {
				return refused
			} else if awaited {
				return waits
			}
			return starts
		}
		rebooted := transit.Notes{Disk: notes.Disk, Memory: t.TempDir()}
		if got := [3]string{fate(notes, pause), fate(notes, web), fate(rebooted, web)}; got != want {
			t.Errorf("%s: got %q, want %q", stage, got, want)
		}
		if got := fate(notes, transit.Ref{Engine: transit.Containerd, ID: "web"}); got != starts {
			t.Errorf("%s: another runtime's container %s", stage, got)
		}
		if err := notes.Stay(n); err != nil || fate(notes, web) != starts {
			t.Errorf("%s: once it stays it %s: %v", stage, fate(notes, web), err)
		}
	}
}
