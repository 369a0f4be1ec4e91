package settings

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"perch.example/perch/kubernetes/api"
)

// mount lays a ConfigMap out as kubelet does.
func mount(t *testing.T, data map[string]string) string {
	dir := t.TempDir()
	const version = "..2027_01_10_00_00_00.1"
	err := errors.Join(os.Mkdir(filepath.Join(dir, version), 0o755), os.Symlink(version, filepath.Join(dir, "..data")))
	for key, value := range data {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, version, key), []byte(value), 0o644), os.Symlink("..data/"+key, filepath.Join(dir, key)))
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestSettingsAreReadAsPeopleWriteThem(t *testing.T) {
	want := Settings{
		Default: api.Prefer, RuntimeClass: "movable", Parallel: 10, ScheduleTimeout: time.Minute, StartTimeout: 90 * time.Second,
		Outside: []netip.Prefix{netip.MustParsePrefix("fd00:18::1/128"), netip.MustParsePrefix("64:ff9b::/96")},
	}
	for _, before := range []string{"", " ", "\n", "\ufeff"} {
		for _, after := range []string{"", "\n", "\r\n", " \t\n\n"} {
			for _, between := range []string{",", ", ", " ", "\n", "\r\n", ",\n  "} {
				data := map[string]string{
					"default": "prefer", "runtime-class": "movable", "parallel": "010", "schedule-timeout": "1m", "start-timeout": "1m30s",
					"outside": "fd00:18::1/128" + between + "64:ff9b::/96",
				}
				for key, value := range data {
					data[key] = before + value + after
				}
				if got, err := Read(mount(t, data)); err != nil || !reflect.DeepEqual(got, want) {
					t.Errorf("%q gives %+v: %v", data, got, err)
				}
			}
		}
	}
}

func TestAClusterWithNoConfigMapHasTheDefaults(t *testing.T) {
	if got, err := Read(mount(t, nil)); err != nil || !reflect.DeepEqual(got, Defaults()) {
		t.Errorf("got %+v: %v", got, err)
	}
	if _, err := Read(filepath.Join(t.TempDir(), "none")); err == nil {
		t.Error("a manifest that mounts no settings is taken for one with none")
	}
}

func TestASettingThatIsNotUnderstoodIsNamed(t *testing.T) {
	for _, c := range [][2]string{
		{"runtime_class", "perch"}, {"runtimeClass", "perch"}, {"Default", "always"}, {"perch.yaml", "default: always\n"}, {".default", "always"},
		{"runtime-class", `"perch"`}, {"runtime-class", "perch\nother"}, {"runtime-class", "perch # ours"}, {"runtime-class", "\xff\xfep\x00"},
		{"default", ""}, {"default", "true"}, {"parallel", "0"}, {"parallel", "two"},
		{"schedule-timeout", "30"}, {"schedule-timeout", "0"}, {"start-timeout", "-1m"}, {"start-timeout", "10ms"},
		{"outside", "fd00:18::1/128\nfd00:18::2"},
	} {
		dir := mount(t, map[string]string{c[0]: c[1]})
		if _, err := Read(dir); err == nil || !strings.Contains(err.Error(), `"`+c[0]+`"`) {
			t.Errorf("%q: %v", c, err)
		}
		if _, err := ReadOutside(dir); (err != nil) != (c[0] == "outside") {
			t.Errorf("for the nodes' Services, %q gives %v", c, err)
		}
	}
}
