# A slow clock kept the store down, and three smaller lockouts

**Found by** independent tests of the third release. All four had been mended already. The tests were run again, and the code read; none was played on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With one replica's clock two days behind, the store stayed down after a power cut, for an "expired certificate" | Certificates were checked against a clock from before they were issued | The time is taken as no earlier than the certificates that are loaded | `TestAClockFromBeforeTheCertificatesLocksNobodyOut` |
| 32 idle connections made `/livez` time out | They held every place | An idle one gives way | `TestIdleConnectionsKeepNoHealthCheckOut` |
| `perch backup save` failed on storage without hard links | It linked the file into place | An empty file claims the name, and is renamed over | `TestABackupIsSavedWithoutHardLinksAndReplacesNothing` |
| Clients that check addresses could not reach a new replica until `perch keys renew` | Only the authority could add an address | A replica signs its own | `TestAReplicaThatIsNewerThanItsCertificatePassesACheckOfItsAddress` |

**Left.** A clock that is past the certificates' end cannot be told from their expiry. That replica connects to nobody, and its log says to check the clock.
