package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
)

const ownAddress, hostAddress = "127.0.0.1:7400", "127.0.0.1:7420" // nothing here listens on them

func writeCluster(t *testing.T) string {
	at, _ := addr.ParseLocator(ownAddress)
	c, err := cluster.Generate([]addr.Locator{at})
	dir := t.TempDir()
	if err != nil || c.Write(dir) != nil {
		t.Fatal(err)
	}
	t.Setenv("PERCH_CLUSTER", dir)
	return dir
}

// withFile runs a command line with a configuration file, and returns all that it printed, with single spaces.
func withFile(t *testing.T, text, line string) (code int, output string) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	a, stdout, stderr := newApp("")
	code = a.run(t.Context(), append(strings.Fields(line), "--config", path))
	return code, strings.ReplaceAll(strings.Join(strings.Fields(stdout.String()+stderr.String()), " "), path, "FILE")
}

func TestFlagsBeatTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	writeCluster(t)
	t.Setenv("PERCH_HOST_NAME", "from-env")
	t.Setenv("PERCH_HOST_CACHE_ENTRIES", "2")
	t.Setenv("PERCH_HOST_RAK", "typo")
	t.Setenv("PERCH_ROUTER_LOG_LEVEL", "debug")
	code, out := withFile(t, "\ufeff# mine\r\nlisten: "+hostAddress+"\r\nrack: 010\r\nname: x\r\ncache-entries: 1\r\n", "host --check --cache-entries 3")
	for _, want := range []string{
		"cache-entries 3 flag", "name from-env $PERCH_HOST_NAME", "rack 010 FILE:3", "log-level INFO default", "is valid", "$PERCH_HOST_RAK is no setting",
	} {
		if code != exitOK || !strings.Contains(out, want) {
			t.Errorf("exit %d, and %q is not in: %s", code, want, out)
		}
	}
}

func TestNumbersHaveTheirPlainMeaning(t *testing.T) {
	writeCluster(t)
	for text, want := range map[string]string{
		"010": "cache-entries 10 FILE", "16_384": "cache-entries 16384 FILE",
		"0x10": "in digits alone", "1.9": "in digits alone", "99999999999999999999": "out of range",
	} {
		if _, out := withFile(t, "listen: "+hostAddress+"\nrack: r\ncache-entries: "+text, "host --check"); !strings.Contains(out, want) {
			t.Errorf("%s: %q is not in: %s", text, want, out)
		}
	}
	if _, out := withFile(t, "listen: "+hostAddress+"\nrack: r", "host --check --cache-entries 010"); !strings.Contains(out, "cache-entries 10 flag") {
		t.Errorf("as a flag: %s", out)
	}
}

func TestABadFileIsNamedByLine(t *testing.T) {
	writeCluster(t)
	for text, want := range map[string]string{
		"rack: a\nlog_level: debug":  `line 2: there is no setting "log_level"`,
		"rack: a\nrack: b":           "line 2: rack was already set on line 1",
		"rack:":                      "line 1: rack needs one value",
		"rack: [a, b]":               "line 1: rack needs one value",
		"rack=a":                     "line 1: want lines of",
		"rack: a\n---\nname: b":      "more than one document",
		"rack: a\n\tname: b":         "line 2: indent with spaces",
		"```\nrack: a\n```":          "line 1: remove the Markdown fence",
		"check: true":                "no setting",
		"\nlisten: host:80":          "FILE:2: listen cannot be",
		"log-level: info.":           "want debug, info, warn or error",
		"json: yes":                  "want true or false",
		"cache-entries: 65,536":      "want a whole number",
		"metrics-listen: 7401":       "want IP:PORT",
		"listen: " + ownAddress:      "rack is not set: give --rack, $PERCH_HOST_RACK",
		strings.Repeat("#\n", 1<<16): "larger than 64 KiB",
	} {
		if code, out := withFile(t, text, "host --check"); code != exitUsage || !strings.Contains(out, want) {
			t.Errorf("%.40q: exit %d, %s", text, code, out)
		}
	}
}

func TestCheckFindsWhatWouldStopANodeAndChangesNothing(t *testing.T) {
	dir := writeCluster(t)
	data := filepath.Join(dir, "not", "yet")
	good := "listen: " + ownAddress + "\nmetrics-listen: :7401\ndata-dir: " + data
	if code, out := withFile(t, good, "store --check"); code != exitOK {
		t.Fatal(out)
	}
	if _, err := os.Stat(data); err == nil {
		t.Error("the check made the data directory")
	}
	if code, out := withFile(t, good, "store init --runtime-dir "+dir); code != exitOK || !strings.Contains(out, data) {
		t.Errorf("init from the replica's file: %s", out)
	}
	if err := os.Remove(filepath.Join(dir, "host.pem")); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ role, text, want string }{
		{"store", "listen: " + ownAddress + "\ndata-dir: " + filepath.Join(dir, "ca.crt"), "is not a directory"},
		{"store", good + "\nruntime-dir: " + filepath.Join(dir, "ca.crt", "run"), "runtime-dir:"},
		{"router", "listen: 127.0.0.1:7410\nmetrics-listen: 192.0.2.1:7411", "metrics-listen: 192.0.2.1 is not an address"},
		{"router", "listen: 127.0.0.1:7410\ndns: 192.0.2.1", "dns: 192.0.2.1 is not an address"},
		{"host", "listen: " + ownAddress + "\nrack: r", "a replica's address"},
		{"gateway", "listen: 127.0.0.1:7430\nprefix: 2001:db8::/32\nnetns: /no/such/namespace", "netns:"},
		{"gateway", "listen: 127.0.0.1:7430\nprefix: 2001:db8::/32\nnetns: " + filepath.Join(dir, "ca.crt"), "is not a namespace"},
		{"router", "listen: 192.0.2.1:7410", "not an address of this machine"},
		{"router", "listen: 127.0.0.1:7410\nshards: 1000", "shards must be"},
		{"host", "listen: 127.0.0.1:7420\nrack: r", "no host.pem"},
		{"host", "listen: 127.0.0.1:7420\nrack: \"\\e[2J\"", "printable"},
		{"host", "listen: 127.0.0.1:7420\nrack: r\nmove-program: x", "need --namespaces"},
		{"host", "listen: 127.0.0.1:7420\nrack: r\nnamespaces: true\nmove-program: /no/such/program", "/no/such/program\": stat"},
	} {
		if code, out := withFile(t, c.text, c.role+" --check"); code == exitOK || !strings.Contains(out, c.want) || strings.Contains(out, "is valid") {
			t.Errorf("%s with %q: exit %d, %s", c.role, c.text, code, out)
		}
	}
}

// The units restart a node after any other exit.
func TestSettingsThatCanNeverWorkExitTwo(t *testing.T) {
	data, link := filepath.Join(writeCluster(t), "data"), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(filepath.Dir(data), link); err != nil {
		t.Fatal(err)
	}
	store, other := "store --listen "+ownAddress+" --data-dir "+data, " --listen 127.0.0.1:7410 "
	for line, want := range map[string]string{
		"router" + other + "--shards 1000":                                         "shards must be",
		"router" + other + "--bulletin-lap 2h":                                     "bulletin lap",
		"router" + other + "--dns 127.0.0.1:7410":                                  "dns and listen cannot share",
		"host" + other + "--rack \x1b[2J":                                          "printable",
		"gateway" + other + "--prefix 2001:db8::/32 --cache-entries -1":            "cannot be -1",
		"gateway" + other + "--prefix 2001:db8::/32 --device much-too-long-a-name": "at most 15",
		"gateway" + other + "--prefix 2001:db8::/32 --device gw:0":                 "cannot name a device",
		store + " --metrics-listen :7400":                                          "listen and metrics-listen cannot share",
		store + " --runtime-dir " + data:                                           "outside the data directory",
		store + " --runtime-dir " + link + "/data/run":                             "outside the data directory",
	} {
		for _, line := range []string{line + " --check", line} {
			if code, out := withFile(t, "", line); code != exitUsage || !strings.Contains(out, want) {
				t.Fatalf("%s: exit %d, %s", line, code, out)
			}
		}
	}
}

func TestAReplicaWhoseDiskIsNotThereYetIsRestarted(t *testing.T) {
	line := "store --listen 127.0.0.1:7410 --data-dir " + filepath.Join(writeCluster(t), "unmounted") + " --runtime-dir " + t.TempDir()
	for _, line := range []string{line + " --check", line} {
		if code, out := withFile(t, "", line); code != exitFailed || !strings.Contains(out, "not one of the cluster's replicas") {
			t.Errorf("%s: exit %d, %s", line, code, out)
		}
	}
}

func TestAnAgentWhoseMoveProgramIsNotThereYetIsRestarted(t *testing.T) {
	line := "host --check --listen 127.0.0.1:7420 --rack r --namespaces --move-program " + filepath.Join(writeCluster(t), "unmounted")
	if code, out := withFile(t, "", line); code != exitFailed || !strings.Contains(out, "the move program") {
		t.Errorf("exit %d, %s", code, out)
	}
}

func TestANodeRefusesARepeatedFlag(t *testing.T) {
	writeCluster(t)
	if code, out := withFile(t, "", "host --check --listen 127.0.0.1:7420 --rack a --rack b"); code != exitUsage || !strings.Contains(out, `both "a" and "b"`) {
		t.Errorf("exit %d, %s", code, out)
	}
}

func TestPackagedFilesWorkWithEveryExampleSwitchedOn(t *testing.T) {
	writeCluster(t)
	for role, flags := range map[string]string{
		"store": "--listen " + ownAddress + " --data-dir " + t.TempDir(), "router": "--listen 127.0.0.1:7410 --data-dir " + t.TempDir(), "host": "--listen 127.0.0.1:7420",
	} {
		text, err := os.ReadFile("../../packaging/etc/" + role + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		text = regexp.MustCompile(`(?m)^#(\w)`).ReplaceAll(text, []byte("$1"))
		text = regexp.MustCompile(`192\.0\.2\.\d+:`).ReplaceAll(text, []byte("127.0.0.1:"))
		if code, out := withFile(t, string(text), role+" --check "+flags); code != exitOK {
			t.Errorf("%s: %s", role, out)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add([]byte("rack: &a r1 # x\nname: *a\n---\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		settings, _ := parseConfig(text, []string{"name", "rack"})
		for name, s := range settings {
			if name != "name" && name != "rack" || s.line < 1 {
				t.Fatalf("took %+v", s)
			}
		}
	})
}

// Every installation adds to the settings, so dpkg would stop an upgrade with a question if the package changed them.
func TestThePackageOwnsNoSettings(t *testing.T) {
	text, err := os.ReadFile("../../packaging/nfpm.yaml")
	if err != nil || regexp.MustCompile(`dst:\s*["']?/etc\b`).Match(text) {
		t.Errorf("the package has a file under /etc, or cannot be read: %v", err)
	}
	script, err := os.ReadFile("../../packaging/debian/postinst")
	copies := regexp.MustCompile(`.*/usr/share/perch/etc/.*`).FindAllString(string(script), -1)
	if err != nil || len(copies) != 1 || !strings.Contains(copies[0], "[ -e /etc/perch/$role.yaml ] ||") {
		t.Errorf("postinst must copy only the settings that are missing, and has %q: %v", copies, err)
	}
}

// The second host is refused.
func TestThePackagedHostFileSaysWhatASharedNameDoes(t *testing.T) {
	text, err := os.ReadFile("../../packaging/etc/host.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if strings.Contains(string(text), "replace each other") {
		t.Error("it says that two hosts with one name replace each other")
	}
}

func TestAHostNeedsARackThatIsNotEmpty(t *testing.T) {
	writeCluster(t)
	for _, command := range []string{"host --check", "host"} {
		if code, out := withFile(t, "listen: "+hostAddress+"\nrack: \"\"", command); code != 2 || !strings.Contains(out, "rack cannot be empty") {
			t.Fatalf("%s exited %d: %s", command, code, out)
		}
	}
}
