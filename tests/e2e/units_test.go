package e2e

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/testkit/testnet"
)

// A unit is the settings of a packaged service, each as a list of words.
type unit map[string][]string

func readUnit(role string) unit {
	u := unit{}
	for line := range strings.Lines(string(must(os.ReadFile("../../packaging/systemd/perch-" + role + ".service")))) {
		if key, value, ok := strings.Cut(line, "="); ok && !strings.HasPrefix(line, "#") {
			u[key] = append(u[key], strings.Fields(value)...)
		}
	}
	return u
}

// restarts follows systemd.service(5), for an end that systemd did not ask for.
func (u unit) restarts(end syscall.WaitStatus) bool {
	name, clean := fmt.Sprint(end.ExitStatus()), end.ExitStatus() == 0
	if end.Signaled() {
		name = unix.SignalName(end.Signal())
		clean = slices.Contains([]string{"SIGHUP", "SIGINT", "SIGTERM", "SIGPIPE"}, name)
	}
	policy := u["Restart"][0]
	return !slices.Contains(u["RestartPreventExitStatus"], name) && (policy == "always" || policy == "on-failure" && !clean)
}

func TestUnitsRestartAfterCrashesButNotAfterBadSettings(t *testing.T) {
	s := newShell(t)
	at, dir := testnet.Locators(2), t.TempDir()+"/cluster"
	s.run("keygen", dir, "--replicas", at[0].String())
	for _, role := range []string{"gateway", "host", "router", "store"} {
		u := readUnit(role)
		under := &shell{t, append(u["Environment"], s.env...), s.binary}

		bad := under.command(role, "--cluster", dir, "--listen", "nowhere")
		_ = bad.Run()
		if end := bad.ProcessState; end.Success() || u.restarts(end.Sys().(syscall.WaitStatus)) {
			t.Errorf("a %s with bad settings is restarted after %v", role, end)
		}

		// Go ends the same way in every role, and for this signal as for a panic or a lack of memory.
		router := under.command("router", "--cluster", dir, "--listen", at[1].String())
		router.Dir = t.TempDir()
		log := must(router.StderrPipe())
		must(0, router.Start())
		must(0, unix.Prlimit(router.Process.Pid, unix.RLIMIT_CORE, new(unix.Rlimit), nil))
		must(log.Read(make([]byte, 1)))
		must(0, router.Process.Signal(syscall.SIGSEGV))
		must(io.Copy(io.Discard, log)) // the goroutines' stacks may fill the pipe
		_ = router.Wait()
		if end := router.ProcessState; !u.restarts(end.Sys().(syscall.WaitStatus)) {
			t.Errorf("a %s that crashes is not restarted after %v", role, end)
		}
	}
}

// By systemd.exec(5), each of these gives a service a mount namespace from which no mount propagates.
func TestAnAgentWithNamespacesHasTheMachinesMounts(t *testing.T) {
	private := strings.Fields(`ProtectSystem ProtectHome ProtectProc ProtectKernelTunables ProtectKernelModules ProtectKernelLogs ProtectControlGroups
		PrivateTmp PrivateDevices PrivateMounts ReadWritePaths ReadOnlyPaths InaccessiblePaths ExecPaths NoExecPaths BindPaths BindReadOnlyPaths TemporaryFileSystem`)
	settings := map[string]string{}
	for _, file := range []string{"perch-host.service", "namespaces.conf"} {
		for line := range strings.Lines(string(must(os.ReadFile("../../packaging/systemd/" + file)))) {
			key, value, _ := strings.Cut(strings.TrimSpace(line), "=")
			settings[key] = value
		}
	}
	for _, key := range private {
		if value := settings[key]; value != "" && value != "no" {
			t.Errorf("the drop-in leaves %s=%s", key, value)
		}
	}
}

// Without CAP_SYS_RESOURCE, the agent's hard limit is the highest that an arriving task can have.
func TestAnAgentWithNamespacesMayGiveAnyLimitOnCores(t *testing.T) {
	if text := string(must(os.ReadFile("../../packaging/systemd/namespaces.conf"))); !strings.Contains(text, "\nLimitCORE=0:infinity\n") {
		t.Error("the drop-in leaves the unit's hard limit on cores, or lifts its soft one")
	}
}
