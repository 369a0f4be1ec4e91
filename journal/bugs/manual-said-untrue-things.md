# Small things that the manual said and the product did not do

**Found by** an independent test of the operator's tools, which tried the manual's sentences.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--plan` refused the API's `groupLimits`, and JSON with `\/` | The file had its own spelling, and was read as YAML. | Both spellings are taken, and JSON's strings are rewritten first. | `TestAPlanMayBeTheAPIsJSON` |
| `host off` of a retired host exited 0 | The record that is kept for ten minutes was found, and is off. | The leader refuses it, so old logs replay as they ran. | `TestARetiredHostCannotBeStatedOff` |
| `rack: ""` passed `--check`, and no rack's drain covered the host | Only flags were checked for blanks. | It exits 2. A namespace agent that has run so since the boot still starts, since a new rack would lose its tasks. | `TestAHostNeedsARackThatIsNotEmpty` |
| `replica add` of one that had just died hung, and blocked other changes | Its last report still counted as fresh. | The leader waits for a report from after the order, as for a removal. That costs a beat or two. | `TestAdditionJustAfterACrashIsRefused` |
| The package lacked the limits and known issues | It had no README. | It has, and the links between it and the pages work. | `packaging/check` |

Two were mended only in the text. The API's page did not say, as the guarantees do, that a drain is not about a gateway.
The census's list left out that a rack's later cordon is missing after a restore: routers keep only hosts' cordons.

**One stays.** A comment in `host.yaml` says that two hosts with one name replace each other, where the second is refused. Any change to that file makes dpkg stop the upgrade with a question.
That is worse than the comment: the second host's error says to give it a name of its own or switch the first off, and the manual is right. Editing the file from `postinst` was not tried, since a package must leave its users' settings alone.
`TestThePackagedHostFileSaysWhatASharedNameDoes` is expected to fail.
