# A line end in a setting made a drain kill every pod

**Found by** an independent test that wrote the ConfigMap as people do (`line-end-in-a-setting-makes-a-drain-kill`).

**How it showed.** `runtime-class` came from `--from-file`, and so ended in a line end. It matched no pod, every pod's policy was `never`, and a drain evicted them all without a word.
In `outside`, all lines but the first were dropped, and ", " stopped `perch-services`. A misspelt key was ignored.

**Cause.** The keys were environment variables that filled flags. Only `default` and `parallel` were checked, and nothing could tell a misspelt key from any other variable.

| Option | Verdict |
|---|---|
| Trim the variables | Mends the script, but not a misspelt key or class. |
| `envFrom` with a prefix | Shows misspelt keys. But a file that is not UTF-8, as PowerShell writes, goes to `binaryData`, which `envFrom` leaves out. |
| Read the ConfigMap from the API | Needs a grant for every node's `perch-services`. |
| Mount it, and parse every file | Chosen. A missing directory is an error too, so an old manifest with a new image does not fall back on the defaults. |

A well-formed value can still be wrong, and two rules cover that. The class must exist. And the manifest's own class, `perch`, counts whatever the setting: `runtime-class: ""` used to turn its pods' moves into evictions.
`perch-services` reads only `outside`, since stopping it for another key's mistake would cost probes and Services.

**Tests.** Those of `kubernetes/internal/settings`, `TestASettingMustNameARuntimeClassThatExists` and `TestNoRuntimeClassSettingEvictsThePodsOfPerchsOwn`.
