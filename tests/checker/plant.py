#!/usr/bin/env python3
"""plant.py FOLDER proves the checker: it plants one wrong thing at a time in a record, and each must break the named promise."""
import ipaddress, json, multiprocessing, os, sys
from check import judge, load
from history import S, broken, ident, num, outcome

def middle(xs): xs = list(xs); return xs[len(xs) // 2]
def calls(R, m, how=None): return [c for c in R["call"] if c["m"] == m and c["res"] and c["via"] == "raw" and (not how or outcome(c["res"]) == how)]
def line(J, test): return middle((J[run], i) for run in sorted(J) for i, f in enumerate(J[run]) if test(f))

def stale_read(R, J):
    old = next(c for c in calls(R, "GetTask") if c["req"]["address"].endswith("::1"))
    middle(c for c in calls(R, "GetTask") if c["req"] == old["req"])["res"] = old["res"]
def refused_but_done(R, J):
    drained = {num(x["e"].get("moveStarted"), "moveId") for r in R["drain"] for x in r["events"] or []}  # these could pass for the drain's own
    id = middle(c for c in calls(R, "Move", "committed") if num(c["res"], "moveId") not in drained)["req"]["requestId"]
    for c in R["call"]:
        if c["req"].get("requestId") == id: c["res"] = {"result": {"outcome": "OUTCOME_REFUSED", "reason": "REASON_NO_MAJORITY"}}
def second_answer(R, J):
    c = middle(calls(R, "CreateTasks", "committed")); again = json.loads(json.dumps(c))
    again["res"]["firstId"] = str(num(c["res"], "firstId") + 1); R["call"].append(again)
def aborted_called_committed(R, J):
    id = middle(calls(R, "Move", "aborted"))["req"]["requestId"]
    for c in R["call"]:
        if c["req"].get("requestId") == id and outcome(c["res"]) == "aborted": c["res"]["result"]["outcome"] = "OUTCOME_COMMITTED"
def watch_gap(R, J): middle(r for r in R["watch"] if r["w"] == "b" and r["res"].get("events"))["res"]["events"].pop()
def list_omits(R, J): middle(c for c in calls(R, "ListTasks") if c["res"].get("tasks"))["res"]["tasks"].pop()
def cordon_forgotten(R, J):
    for c in calls(R, "ListHosts"):
        for h in c["res"].get("hosts", []): h["state"] = h["state"].replace("CORDONED", "ACTIVE")
def drain_repeats(R, J):
    es = middle(r for r in R["drain"] if len(r["events"] or []) > 4)["events"]; es.insert(2, es[1])
def safe_too_soon(R, J):
    for r in R["drain"]:
        for x in r["events"] or []:
            if "hostSafe" in x["e"]: x["t"] -= 2 * 10**9
def message_twice(R, J): j, i = line(J, lambda f: f[1] == "RECV"); j.insert(i, j[i])
def message_lost(R, J):
    j, i = line(J, lambda f: f[1] == "RECV" and f[7] == "2")
    lost = [j[i][5], j[i][6], "1"]
    for x in J.values(): x[:] = [f for f in x if f[1] != "RECV" or f[5:8] != lost]
def wrong_task(R, J): j, i = line(J, lambda f: f[1] == "RECV"); j[i][11] = "99999"
def version_back(R, J): j, i = line(J, lambda f: f[1] == "I" and int(f[3]) > 500); j.insert(i + 1, j[i][:3] + ["20"] + j[i][4:])
def two_copies(R, J):
    for j in J.values():
        for f in j:
            if f[1] == "CHECKPOINT": f[0] = str(int(f[0]) + 10**9)
def old_state(R, J): j, i = line(J, lambda f: f[1] == "RESUME" and int(f[5]) > 50); j[i][5] = "3"
def stream_broken(R, J):
    for j in J.values():
        for f in j:
            if f[1] == "END" and f[7] == "nil": f[7] = "reset"
def stall(R, J):
    late = {f[5] for j in J.values() for f in j if f[1] == "DIAL" and int(f[5]) % 50 == 0}
    for j in J.values():
        for f in j:
            if f[1] in ("DIAL", "SEND") and f[5] in late: f[0] = str(int(f[0]) - 3 * 10**9)

def stall_beside(what):
    """A stall during faults that suspend nothing."""
    def plant(R, J):
        t0, t1 = R["start"][0]["t"], R["end"][0]["t"]
        for h in {r["node"] for r in R["start"] if r["role"] == "host"}:
            R["fault"].append({"what": what, "nodes": [h], "t0": t0, "t1": t1}); R["cut"].append({"node": h, "other": "bystander", "t": t0})
        stall(R, J)
    plant.__name__ = "stall_beside_" + what
    return plant
def stall_without_the_store(R, J):
    """No router hears the store, which then loses power. Neither excuses a sender that has an entry, of a task that runs."""
    t0, t1 = R["start"][0]["t"], R["end"][0]["t"]
    R["fault"] += [{"what": "all-cut-store", "nodes": ["r0"], "t0": t0, "t1": t1}, {"what": "power", "nodes": ["s0"], "t0": t0, "t1": t1}]
    stall(R, J)
def stall_with_no_entry(R, J):
    """No sender has an entry, but the routers are whole, and the store commits throughout a power cut's span."""
    R["fault"].append({"what": "power", "nodes": ["s0"], "t0": R["start"][0]["t"], "t1": R["end"][0]["t"]})
    for j in J.values(): j[:] = [f for f in j if f[1] != "I"]
    stall(R, J)
def taken_while_stopping(R, J):
    next(f for f in max(J.values(), key=lambda j: sum(f[1] == "RESTORE" for f in j)) if f[1] == "STOP")[5] = "closed"

def stale_name(by):
    def plant(R, J):
        r = [r for r in R["holder"] if (r["by"] == "store") == (by == "store")][-1]
        r["id"] = 99999
    plant.__name__ = "wrong_holder_from_" + by
    return plant
def term_repeats(R, J): R["term"][-1]["term"] = R["term"][-2]["term"]
def old_term_taken(R, J): middle(r for r in R["under"] if r["term"] != r["latest"])["res"] = {"result": {"outcome": "OUTCOME_COMMITTED"}}
def plan_ignored(R, J):
    for r in R["drain"]:
        for step in r["req"].get("plan", []): step["to"] = "h15"
def group_overrun(R, J):
    for r in R["drain"]:
        if "groupLimits" in r["req"]: r["req"]["groupLimits"]["group"] = 0
def safe_in_service(R, J): next(h for h in middle(c for c in calls(R, "ListHosts") if not c["req"])["res"]["hosts"] if "ACTIVE" in h["state"] and h.get("tasks"))["safe"] = True
def unannounced_change(R, J): calls(R, "ListHosts")[-1]["res"]["hosts"][0]["rack"] = "other"
def never_fenced(R, J):
    off = next(c for c in calls(R, "SwitchOff", "committed"))
    R["fault"].append({"what": "wrongly-off", "nodes": [off["req"]["host"]], "t0": off["t0"] - 1, "t1": off["t"]})
    for r in R["exit"]: r["t"] += 60 * S
def cancelled_but_moved(R, J):
    c = middle(calls(R, "Move", "committed"))
    R["call"].append({**c, "m": "CancelMove", "req": {"requestId": "planted", "address": "fd70:6572:6368::ffff"}, "res": {"result": c["res"]["result"]}})
def updates(R): return [c for c in calls(R, "UpdateDrain", "committed")]
def pause_ignored(R, J):
    for c in updates(R): c["req"]["paused"] = True
def update_in_part(R, J): middle(c for c in calls(R, "GetDrain") if c["res"]["drain"]["state"].endswith(("RUNNING", "PAUSED")))["res"]["drain"]["groupLimits"]["other"] = 9
def lowered_limit_ignored(R, J):
    for c in updates(R): c["req"]["groupLimits"] = {"group": 0, "other": 0}
def held_after_the_end(R, J):
    ends = {r["req"]["requestId"]: num(x["e"]["done"]["result"], "revision") for r in R["drain"] for x in r["events"] or [] if outcome(x["e"].get("done")) == "committed"}
    racks, rack = {r["node"]: r["rack"] for r in R["start"] if r["role"] == "host"}, {r["req"]["requestId"]: r["req"].get("rack") for r in R["drain"]}
    running = [c for c in calls(R, "GetTask") if c["res"]["task"]["state"].endswith("RUNNING")]
    seen, began = {c["req"]["address"]: c["t"] for c in reversed(running)}, {u["req"]["id"]: u["t0"] for u in reversed(updates(R))}
    u, c = next((u, c) for u in updates(R) if u["req"]["id"] in ends for c in running if num(c["res"], "revision") > ends[u["req"]["id"]]
                and seen[c["req"]["address"]] < began[u["req"]["id"]] and racks[c["res"]["task"]["host"]] == rack[u["req"]["id"]])
    for x in updates(R):
        if x["req"]["id"] == u["req"]["id"]: x["req"] |= {"groupLimits": {"planted": 0}, "plan": [{"address": c["req"]["address"], "group": "planted"}]}
    R["call"].append({**c, "m": "Move", "req": {"requestId": "planted", "address": c["req"]["address"]},
                      "res": {"result": {"outcome": "OUTCOME_REFUSED", "reason": "REASON_WRONG_STATE", "revision": c["res"]["revision"]}}})
def drill_answers(R, J): R["apart"].append({**calls(R, "GetTask")[0], "what": "a drill"})

def last_list(R): return [c for c in calls(R, "ListTasks") if c["req"] == {"pageSize": 10000}][-1]["res"]["tasks"]
def end(R, what, test=lambda f: True): return line(R["ends"][0], lambda f: f[1] == what and test(f))
def old_revision(R, J): calls(R, "GetTask")[-1]["res"]["revision"] = "1"
def task_forgotten(R, J): R["fault"].clear(); last_list(R).pop(next(i for i, t in enumerate(last_list(R)) if t["kind"] == "echo"))
def deleted_returns(R, J):
    R["fault"].clear()
    id = int(middle(c for c in calls(R, "DeleteTasks", "committed") if "ids" in c["req"])["req"]["ids"][0])
    last_list(R).append({"address": str(ipaddress.IPv6Address("fd70:6572:6368::") + id), "state": "TASK_STATE_LOST", "kind": "unknown", "version": "1", "epoch": 1})
def address_twice(R, J): c = middle(calls(R, "CreateTasks", "committed")); R["call"].append({**c, "req": {**c["req"], "requestId": "planted"}})
def epoch_back(R, J): R["fault"].clear(); t = last_list(R)[0]; t["epoch"], t["version"] = 0, str(num(t, "version") + 1)
def two_mappings(R, J): last_list(R)[0]["locator"] = "198.18.99.2:7420"
def listed_elsewhere(R, J): last_list(R)[0]["host"] = "h99"
def stopped_for_nothing(R, J): R["call"][:] = [c for c in R["call"] if c["m"] != "DeleteTasks"]
def fenced_for_nothing(R, J):
    R["call"][:] = [c for c in R["call"] if c["m"] != "SwitchOff"]; R["gaveup"].clear()
    for j in J.values(): j.append([str(R["end"][0]["t"]), "DOWN", "true", "false"])
def lost_in_a_move(R, J):
    for j in J.values():
        for f in j:
            if f[1:3] == ["RESUME", "1"] and int(f[0]) > R["start"][0]["t"] + 8 * S: f[1] = "STOP"; f[5] = "abandoned"
def safe_rack_runs(R, J): R["fault"].clear(); R["safe"].append({"rack": "rack0", "t0": R["start"][0]["t"], "t": R["end"][0]["t"]})
def container_lost(R, J): last_list(R)[:] = [t for t in last_list(R) if ident(t["address"]) != R["container"][0]["id"]]
def tcp_wrong_byte(R, J): j, i = end(R, "OVER"); j[i][5] = "0"
def tcp_reset(R, J): j, i = end(R, "OVER"); j[i][6] = "connection_reset_by_peer"
def tcp_tail_lost(R, J): j, i = end(R, "OVER", lambda f: f[6] == "EOF"); j[i][3] += "0"
def tcp_hangs(R, J): j, i = end(R, "OVER"); del j[i]
def tcp_stalls(R, J):
    R["fault"].clear()
    j, i = end(R, "WRITE", lambda f: f[3] == "0"); j[i][0] = str(int(j[i][0]) - 3 * S)
def tcp_waits(what):
    """Another host is down meanwhile."""
    def plant(R, J):
        R["start"].append({**next(r for r in R["start"] if r.get("rack") == "boxes"), "node": "bystander", "run": "bystander.1", "at": "198.18.99.2:7420"})
        j, i = line({k: j for k, j in R["ends"][0].items() if k != "client-out"}, lambda f: f[1] == "CONNECT" and f[3].startswith("fd70"))
        t = int(j[i][0]); j.insert(i + 1, [str(t + 3 * S), "WAITED", j[i][2], str(t), what])
        R["fault"][:] = [{"what": "kill", "nodes": ["bystander"], "t0": t, "t1": t + 3 * S}]
    plant.__name__ = f"tcp_{what}_waits"
    return plant
def datagram_twice(R, J): j, i = end(R, "DATAGRAM"); j.insert(i, j[i])
def datagram_astray(R, J): j, i = end(R, "DATAGRAM"); j[i][5] = "1"
def listener_misses_one(R, J): j, i = end(R, "HEARD", lambda f: f[3] == "2"); j[i][3] = "3"
def listener_ends_early(R, J): j, i = end(R, "ANSWERED", lambda f: f[5] == "EOF"); j[i][3] = "0"
def eof_too_soon(R, J): j, i = end(R, "HUNGUP", lambda f: f[5] == "EOF"); j[i][3:5] = "0", "0"
def call_reset(R, J):
    for j in R["ends"][0].values():
        for f in j:
            if f[1] == "HUNGUP": f[5] = "reset"
def dated_twice(R, J): j, i = line(J, lambda f: f[1] == "NEW" and len(f) > 6); j.insert(i, [*j[i][:2], "99999", "1", "0", *j[i][5:]])
def safe_too_early(R, J): middle(c for c in calls(R, "GetDrain") if c["res"]["drain"].get("tasks"))["res"]["drain"]["state"] = "DRAIN_STATE_SAFE"
def added(R): return [p for p in R["pod"] if p["id"]]
def pod_leaks(R, J): R["fault"].clear(); middle(added(R))["id"] = 1
def pods_share(R, J): added(R)[0]["id"] = added(R)[1]["id"]
def check_fails(R, J): middle(c for c in R["cni"] if c["command"] == "CHECK")["ok"] = False
def wrong_holder_in_a_task(R, J): j, i = end(R, "HOLDER"); j[i][4] = "99999"
def gateway_task_lost(R, J): next(t for t in last_list(R) if t["kind"].endswith("/gateway") and "host" in t)["state"] = "TASK_STATE_LOST"
def outside_stalls(R, J):
    R["fault"].clear()
    f = next(f for f in R["ends"][0]["client-out"] if f[1] == "WRITE"); f[0] = str(int(f[0]) - 3 * S)
def closed_for_nothing(R, J):
    R["fault"].clear()
    j, f = max(((j, f) for j in J.values() for f in j if f[1:3] == ["RESUME", "1"]), key=lambda x: int(x[1][0]))
    j.append([j[-1][0], "STOP", *f[2:5], "closed"])

BOTH = {message_twice: "B2", message_lost: "B2", wrong_task: "B4", version_back: "B5", two_copies: "M2", old_state: "F9", stream_broken: "F8", stall: "B3",
        stale_name("store"): "Names", stale_name("router"): "DNS", term_repeats: "Terms", old_term_taken: "Terms", drill_answers: "Apart",
        stall_beside("cut-store"): "B3", stall_beside("cut-pair"): "B3", stall_without_the_store: "B3", stall_with_no_entry: "B3", taken_while_stopping: "M6"}
EXACT = {stale_read: "S6", refused_but_done: "S7", second_answer: "S8", aborted_called_committed: "M1", watch_gap: "S12", list_omits: "S13", cordon_forgotten: "E8",
         drain_repeats: "M14", safe_too_soon: "M13", plan_ignored: "Plans", group_overrun: "Plans", safe_in_service: "Safe", cancelled_but_moved: "Cancel",
         unannounced_change: "Mirror", never_fenced: "Fence", pause_ignored: "Updates", update_in_part: "Updates", lowered_limit_ignored: "Plans",
         held_after_the_end: "S10"}
FLEET = {old_revision: "R5", task_forgotten: "B11", deleted_returns: "R7", address_twice: "S9", epoch_back: "R8", two_mappings: "F3", listed_elsewhere: "M10",
         stopped_for_nothing: "M2", fenced_for_nothing: "G8", lost_in_a_move: "M7", safe_rack_runs: "Safe", container_lost: "N8", tcp_wrong_byte: "N1", tcp_reset: "N1",
         tcp_tail_lost: "N1", tcp_hangs: "N1", tcp_stalls: "B3", datagram_twice: "Once", datagram_astray: "N3", listener_misses_one: "G10", listener_ends_early: "F7",
         eof_too_soon: "G11", call_reset: "R4", dated_twice: "Dates", pod_leaks: "CNI", pods_share: "CNI", check_fails: "CNI", wrong_holder_in_a_task: "DNS",
         gateway_task_lost: "Gateways", outside_stalls: "B3", closed_for_nothing: "M2", safe_too_early: "Rivals", safe_in_service: "Rivals",
         tcp_waits("dial"): "B3", tcp_waits("read"): "B3"}

R, J = load(sys.argv[1])
plants = BOTH | (EXACT if R["round"][0]["exact"] else FLEET)
judge(R, J); before = {k: len(v) for k, v in broken.items()}

def caught(i):
    plant, id = list(plants.items())[i]
    plant(R, J); judge(R, J)
    seen = [what for (ids, what), v in broken.items() if id in ids.split() and len(v) > before.get((ids, what), 0)]
    print("planted", plant.__name__, "->", id, seen[0] if seen else "MISSED", flush=True)
    return bool(seen)

with multiprocessing.get_context("fork").Pool(min(4, len(os.sched_getaffinity(0))), maxtasksperchild=1) as pool:  # each plant gets a fresh copy
    sys.exit(not all(pool.map(caught, range(len(plants)), chunksize=1)))
