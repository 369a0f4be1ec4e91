# Figures along the way

This was the page of figures halfway through the work on real containers and busy hosts. [Today's](../docs/performance.md) replace it.

The number that matters is the p99 stall of the worst stream group while a rack is drained and switched off.
[Scenarios](../docs/reference/benchmark.md#what-is-measured) defines it. The [journal](third-release-figures.md) has the figures of earlier builds.

Most targets below are missed. Every run is given, and every promise held in it unless its row says otherwise.

## Method

```sh
go build -o perch ./cmd/perch
sudo ./perch bench scenarios/real-rack.yaml --seed N
```

Runs used fresh seeds on an otherwise idle virtual machine with 32 AMD EPYC cores and Linux 7.3. Its hypervisor withheld up to 100 s of
CPU in a round of scenarios, mostly more from the new code than from the old. The previous release, 686155f, ran in turn
with the new code on the same seeds, under the same judge and priority. "8 machines" are virtual ones of 8 cores, joined by tunnels at MTU
1,500: one for the store and routers, and seven that share the hosts.

Commit 5b6d77b stopped hosts without namespaces from working in rounds early on a crowded machine. The rows of Go tasks from before it may now be lower.

## The kernel's TCP

| work | target | p99 stall, ms | drain, s | | commit |
|---|---|---|---|---|---|
| **`real-rack.yaml`**: 3,000 tasks, the whole freeze included | 25 ms; 20 s | 406, 285, 172 | 34.5, 32.0, 27.2 | Both missed; no reset | da1117b |
| The same on another such machine, one run | | 101 | 20.8 | Both missed; no reset | 5b50115 |
| The same on 8 machines | 25 ms; 10 s | 66, 125, 83 | 8.3 each | Stall missed; no retransmission | 5291f91 |
| The same, with 50 busy loops on each of the seven | 200 ms; 30 s | 1,550; 4,324 | 25.2; 30.3 | Missed; **both broke the 2 s promise** | 3afaefe; 5291f91 |
| 50 redis servers off one host, by [CRIU](../docs/reference/containers.md#criu) | 100 ms; 2 s | 88, 93, 100 | 1.35, 1.35, 1.32 | Met | 1215f01 |

On one machine the traffic alone takes most of the cores, and one kernel makes and removes every namespace. On several, most of
what is left is the freeze of the few tasks with hundreds of connections. The [journal](real-sockets-bench.md) follows each bottleneck.
The redis row is `PERCH_MEASURE=50 go test ./tests/namespaces -run RedisDrainSpeed -v`, as root.

## Go tasks

| scenario | target | p99 stall, ms | drain, s | 686155f: ms; s | | commit |
|---|---|---|---|---|---|---|
| `rack-drain` | No worse | 6.1, 3.9, 3.4 | 1.35 to 1.38 | 5.3, 4.1, 3.4; 1.53 (other seeds) | Stall the same; hosts' CPU 218 to 242 s against 165 to 174 | 5b6d77b |
| `failover` | No worse | 12.0, 8.8, 9.4 | 3.0 | 5.8, 5.5, 17.1; 2.6 (its own judge) | Missed; CPU 221 to 247 s against 186 to 199 | 5b50115 |
| `quorum-loss` | No worse | 6.6, 8.0, 7.5 | 14.7 | 8.1, 5.1, 7.3; 14.6 | Stall the same; CPU 295 to 322 s against 190 to 195 | da1117b |
| `hogged-rack` | 15 ms; 1 s | 39, 18, 17 | 0.53 to 0.56 | 9, 21, 8; 0.53 to 0.55 | Stall missed | da1117b |
| `busy-rack` | 10 ms; 1 s | 2,218, 1,463, 1,889 | 2.3, 1.8, 1.8 | 21,000 to 28,000; never | Missed; **all three broke the 2 s promise**, as 686155f's did | da1117b |
| `busy-rack` at a fifth of its rate, on 8 machines | | 21, 26, 30 | 0.43 to 0.55 | | One run at the full rate broke the promise and never drained | 5291f91 |
| `bulk-rack`, beyond the freeze | 100 ms; 4 s | 146, 108, 41 | 1.4 to 1.6 | | Stall met in one run of three | da1117b |
| `heavy-rack` | 100 ms; 5 s | 100.3, 114, 97 | 4.5 to 4.9 | | Stall met in one run of three | da1117b |
| `large-state` | | 115, 62, 58 | 7.1, 5.7, 4.5 | 44, 19, 62; 7.2 to 10.2 (an earlier round) | | da1117b |
| `long-freeze`, beyond the freeze | | 68 | 14.0 | | One run | da1117b |
| `ten-racks` | 4 s | 2.8; 6.9 | 4.5; 4.9 | 2.5; 12.3 | Time missed; the two seeds that had failed | 5b6d77b; 5b50115 |
| `kestrel` without `over`, cut to 20 s | 1.5 s | 33 | 1.8 | | Missed; one run | f22d2d3 |
| `evacuate`, cut to 30 s | 30 ms; 20 s | 45 | 30.3 | | Missed; one run | f22d2d3 |
| The same on 12 machines | 10 s | 30 | 23.6 | | Missed; one run | f22d2d3 |

Before a fix to retries in 1215f01, `ten-racks` broke the 2 s promise in two runs of three. So did one run each of `scale/herd-hosts`, and of
`kestrel` on 12 machines, which have not been run since. The [journal](evacuation.md) has the large fleets' runs.

## Beside BGP EVPN and OVN

```sh
cd benchmarks/overlays
sudo ./rig.py perch drain --perch ../../perch >>runs.jsonl   # also: evpn, and ovn --ovn-finish off-first
./table.py runs.jsonl
```

The rig moves the attachments of 50 tasks on the kernel's TCP off one machine namespace of twelve, and cuts it off. A sample is one
request-and-reply connection's longest delay. These are three alternating runs with default settings, on 12 cores of a busy machine.

| system | p99 of each run, ms | connections that waited for TCP's timer |
|---|---|---|
| Perch, 3afaefe | 10.8, 17.2, 8.7 | 0 of 150 |
| Perch, 686155f | 205, 50, 14 | 43 |
| BGP EVPN: FRR 8.4.4 and kernel VXLAN | 216, 213, 212 | 150 |
| OVN 23.03.1, with the source stopped first | 28.0, 13.5, 8.5 | 0 |

The targets were a twentieth of EVPN's stall and half of OVN's. In the median run the first is just missed, and the second is missed.
[Namespaces](namespace-speed.md) has steady traffic beside VXLAN and wireguard-go.
