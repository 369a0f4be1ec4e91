#!/usr/bin/env python3
"""Pools the lines that rig.py printed, from the files named or from standard input."""
import collections
import fileinput
import json
import math
import statistics

KINDS = ("rr", "stream", "idle")  # of connection: request and reply, pipelined, and silent through the drain
TIMEOUT_MS = 150  # a longer delay has waited for TCP's timer of 200 ms


def rank(values, quantile):
    """Takes the nearest rank above, so the p99 of fewer than 100 values is their maximum."""
    return sorted(values)[math.ceil(quantile * len(values)) - 1]


def longest_delays(samples, kinds, quiet, start):
    """Returns each connection's longest delay in ms since start, by its kind, and as floor that from quiet to start.

    samples holds a connection's index, the time of sending and the delay for each message, in nanoseconds.
    """
    stall, floor = {}, {}
    for conn, sent, delay in zip(samples[::3], samples[1::3], samples[2::3]):
        if sent + delay >= start:
            stall[conn] = max(stall.get(conn, 0), delay)
        elif sent >= quiet:
            floor[conn] = max(floor.get(conn, 0), delay)
    if len(stall) != len(kinds):
        raise ValueError(f"{len(kinds) - len(stall)} connections carried nothing after the drain began")
    groups = {kind: [stall[i] for i in stall if kinds[i] == kind] for kind in KINDS}
    return {name: sorted(round(d / 1e6, 2) for d in delays) for name, delays in dict(groups, floor=floor.values()).items()}


def drain_row(runs):
    pooled = {kind: [delay for run in runs for delay in run[kind]] for kind in (*KINDS, "floor")}
    cells = [f"{kind} {rank(delays, 0.5):.1f}/{rank(delays, 0.99):.1f}" for kind, delays in pooled.items()]
    cells.append(f"rr timeouts {sum(d > TIMEOUT_MS for d in pooled['rr'])}/{len(pooled['rr'])}")
    cells.append(f"rr p99 by run {[round(rank(run['rr'], 0.99), 1) for run in runs]}")
    cells += [
        f"{key} {statistics.median(run[key] for run in runs):.3g}" for key in ("drain_s", "quiet_cores", "client_retrans")
    ]
    cells.append(f"broken {sum(run['broken'] + run['unanswered'] for run in runs)}")
    return ["p50/p99 in ms: " + ", ".join(cells)]


def steady_rows(runs):
    def cell(name, figure):
        values = [run[name][figure] for run in runs]
        return f"{figure} {statistics.median(values):g} ({min(values):g} to {max(values):g})"

    return [
        f"{name:10} " + ", ".join(cell(name, figure) for figure in figures)
        for name, figures in runs[0].items()
        if isinstance(figures, dict)
    ]


def table(runs):
    """Yields lines. Only runs of the same system on the same work are pooled."""
    alike = collections.defaultdict(list)
    for run in runs:
        work = "".join(f", {key} {run[key]:g}" for key in ("mtu", "tasks", "rate", "freeze_ms", "every_ms") if key in run)
        alike[f"{run['test']}{work}: {run['system']} {run.get('version', '')}".strip()].append(run)
    for title, group in sorted(alike.items()):
        yield f"{title}, {len(group)} runs"
        for row in drain_row(group) if group[0]["test"] == "drain" else steady_rows(group):
            yield "  " + row


if __name__ == "__main__":
    print(*table(map(json.loads, fileinput.input())), sep="\n")
