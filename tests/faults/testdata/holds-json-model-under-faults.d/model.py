"""model.py PERCH IP SECONDS SEED: sends requests one at a time, logs them in calls.log, and checks each answer."""
import base64, glob, http.client, json, os, random, ssl, struct, subprocess, sys, threading, time, traceback, uuid
from collections import Counter

PERCH, IP = sys.argv[1:3]
random.seed(sys.argv[4])
HOSTS, RACKS, REASONS = [f"h{i}" for i in range(7)], "abc", ["", "", "x", "y"]
TLS = ssl.create_default_context(cafile="cluster/ca.crt"); TLS.load_cert_chain("cluster/scheduler.pem")
log, tried, broken, outcomes, agents = open("calls.log", "w", 1), Counter(), {}, Counter(), {}
replica, conn, events = 0, None, []
withdrawn = set()  # the drains that may count tasks on a host which is back in service
pick, chance = random.choice, lambda n: random.randrange(n) == 0
some = lambda all, most: random.sample(all, min(len(all), random.randint(1, most)))


def want(promise, what, ok, *evidence):
    tried[promise] += 1
    if not ok:
        print("BROKEN", promise, what, json.dumps(evidence), file=log)
        broken.setdefault((promise, what), evidence)


def connect(n): return http.client.HTTPSConnection(f"198.18.{n % 3 + 1}.2", 7400, context=TLS, timeout=4)


def call(method, body={}):
    global replica, conn
    while True:
        try:
            conn = conn or connect(replica)
            conn.request("POST", "/perch.v1.StoreService/" + method, json.dumps(body), {"Content-Type": "application/json"})
            response = conn.getresponse(); answer = json.load(response); result = answer.get("result", {})
            want("S2", "an answer does not list the members", (response.getheader("Perch-Replicas") or "").count(",") == 2 or response.status == 503, answer)  # one that is catching up lists none
            if response.status != 503 and result.get("outcome") != "OUTCOME_UNKNOWN" and result.get("reason") != "REASON_NO_MAJORITY":
                return answer
        except (OSError, http.client.HTTPException): pass
        conn, replica = None, replica + 1; time.sleep(0.02)


def watch(after):
    for n in range(1 << 30):
        try:
            c, body = connect(n), json.dumps({"afterRevision": after}).encode()
            c.request("POST", "/perch.v1.StoreService/Watch", struct.pack(">BI", 0, len(body)) + body, {"Content-Type": "application/connect+json"})
            stream = c.getresponse()
            while not (head := struct.unpack(">BI", stream.read(5)))[0]:
                page = json.loads(stream.read(head[1])); events.extend(page.get("events", [])); after = page["revision"]
        except (OSError, struct.error, ValueError, http.client.HTTPException): pass
        time.sleep(0.02)


def look():
    """The hosts and tasks at one revision."""
    while True:
        hosts, tasks = call("ListHosts"), call("ListTasks")
        if hosts["revision"] == tasks["revision"]: break
    revision, hosts, tasks = int(hosts["revision"]), {h["name"]: h for h in hosts.get("hosts", [])}, {t["address"]: t for t in tasks.get("tasks", [])}
    for name, h in hosts.items():
        want("G22", "a safe host has a task, or no cordon", not h.get("safe") or h.get("cordons") and not any(t.get("host") == name for t in tasks.values()), h)
    return revision, hosts, tasks


def boot(name, rack):
    if name in agents: agents[name].kill(); agents[name].wait()
    old = look()[1].get(name, {}).get("incarnation")
    print("boot", name, rack, file=log)
    agents[name] = subprocess.Popen([PERCH, "host", "--listen", f"{IP}:{7420 + HOSTS.index(name)}", "--name", name, "--rack", rack] + ["--zone", pick("pq")] * chance(3),
                                    stdout=open(name + ".log", "a"), stderr=subprocess.STDOUT)
    while look()[1].get(name, {}).get("incarnation") == old:
        assert agents[name].poll() is None, name + " does not start"
        time.sleep(0.02)


def invent(hosts, tasks):
    drains = [d["id"] for d in call("ListDrains", {"open": True}).get("drains", [])]
    ids, lost = list(tasks), [a for a, t in tasks.items() if t["state"] == "TASK_STATE_LOST"]
    ref = lambda a: tasks[a].get("name", a) if chance(2) else a
    chosen = lambda: {"rack": pick(RACKS)} if chance(3) else {"hosts": some(HOSTS, 2)}
    perhaps = lambda n, **fields: {k: v for k, v in fields.items() if chance(n)}
    limits = {g: pick([0, 1, 1, 2]) for g in "gh"}
    plan = {"plan": [{"address": ref(a), **perhaps(2, group=pick("gh"), order=pick([1, 2])), **perhaps(8, to=pick(HOSTS))} for a in some(ids, 12)], "groupLimits": limits}
    group = lambda: {"kind": "echo", **pick([{"count": pick([1, 3, 5])}, {"name": f"n{random.randrange(20)}"}]), **perhaps(5, host=pick(HOSTS), rack=pick(RACKS), tenant="red")}
    menu = [
        (6 * (len(ids) < 25), "CreateTasks", lambda: {"groups": [group() for _ in range(pick([1, 2]))]}),
        (len(ids) > 8, "DeleteTasks", lambda: {"tasks": [{"address": ref(a), **perhaps(6, expectedVersion=1)} for a in some(ids, 3)]}),
        (5 * bool(lost), "RestartTasks", lambda: {"tasks": [{"address": ref(a), **perhaps(6, host=pick(HOSTS))} for a in some(ids if chance(8) else lost, 6)]}),
        (3 * bool(ids), "Move", lambda: {"address": ref(pick(ids)), **perhaps(3, to=pick(HOSTS), excludeRacks=[pick(RACKS)]), **perhaps(8, cold=True), "checkRacks": False}),
        (bool(ids), "NameTask", lambda: {"address": ref(pick(ids)), "name": pick(["", "n1", "n2", "n3"]), "take": chance(2)}),
        (1, "Cordon", lambda: {**chosen(), "reason": pick(REASONS)}),
        (7, "Uncordon", lambda: {**chosen(), **pick([{"all": True}, {"reason": pick(REASONS)}])}),
        (1, "SwitchOff", lambda: {**chosen(), **perhaps(2, ifEmpty=True, ifSilent=True)}),
        (1, "RetireHosts", chosen),
        (0.5, "SetPlacement", lambda: {"explicit": chance(5)}),
        (7, "StartDrain", lambda: {**chosen(), **pick([{}, plan]), "reason": pick(REASONS), "checkRacks": False, **perhaps(6, targets=some(HOSTS, 3), excludeRacks=[pick(RACKS)],
                                   paused=True, parallel=1, overMs=300, allowCold=True, deadlineMs=pick([1, 500, 60000]), mode=pick(["DRAIN_MODE_PLANNED", "DRAIN_MODE_WAIT"]))}),
        (6 * bool(drains), "UpdateDrain", lambda: {"id": pick(drains), **pick([{}, plan]), **perhaps(3, paused=chance(3), unplan=some(ids, 9), groupLimits=limits, parallel=pick([0, 1]), overMs=pick([0, 300]))}),
        (2 * bool(drains), "CancelDrain", lambda: {"id": pick(drains), "uncordon": chance(2)}),
    ]
    _, method, body = random.choices(menu, [m[0] for m in menu])[0]
    return method, {"requestId": uuid.uuid4().hex[:12], **body()}, not drains


def step(done):
    _, hosts, tasks = look()
    down = [h for h in HOSTS if hosts.get(h, {"state": "HOST_STATE_OFF"})["state"] == "HOST_STATE_OFF"]
    if down and chance(3) or chance(40):
        name = pick(down or HOSTS)
        return boot(name, hosts[name]["rack"] if name in hosts and chance(2) else pick(RACKS))
    method, body, still = invent(hosts, tasks)
    _, hosts, tasks = look()
    still = still and not any("move" in t for t in tasks.values())
    answer = call(method, body); result = answer.get("result", {}); outcome = result.get("outcome", "OUTCOME_ERROR")[8:]
    print(time.strftime("%T"), method, json.dumps(body), json.dumps(answer), file=log); outcomes[method, outcome] += 1
    _, after, left = look()
    if result and result.get("reason") != "REASON_OVERLOADED": done.append((method, body, answer))
    named = [h for h in hosts if h in body.get("hosts", []) or hosts[h]["rack"] == body.get("rack")]
    if method in ("Uncordon", "RetireHosts") and outcome == "COMMITTED":
        withdrawn.update(d["id"] for d in call("ListDrains", {"open": True}).get("drains", []) if any(h["name"] in named for h in call("GetDrain", {"id": d["id"]})["drain"]["hosts"]))
    cordons = lambda all: {n: (h.get("cordons"), h["state"]) for n, h in all.items()}
    if outcome in ("REFUSED", "ERROR"):
        want("S3", "a refusal changes something", cordons(hosts) == cordons(after) and set(tasks) == set(left) and (not still or tasks == left), body, answer)
    elif method in ("Cordon", "StartDrain"):
        want("S18", "a cordon is missing", all(body["reason"] in after[h].get("cordons", []) for h in named), body, after)
    elif method == "Uncordon":
        rest = {h: [r for r in hosts[h].get("cordons", []) if h not in named or "all" not in body and r != body["reason"]] for h in hosts}
        want("S18", "an uncordon lifts other reasons", rest == {h: after[h].get("cordons", []) for h in after} and answer.get("stillCordoned", 0) == sum(bool(rest[h]) for h in named), body, hosts, after)
    elif method == "SwitchOff":
        want("S17", "a guard is passed over", not (body.get("ifEmpty") and answer.get("lostTasks")) and not (body.get("ifSilent") and any(h not in down and not hosts[h].get("unreachable") for h in named)), body, answer)
        want("S17", "the wrong tasks are lost", not still or answer.get("lostTasks", 0) == sum(t.get("host") in named for t in tasks.values()), body, answer)
    elif method == "RestartTasks":
        want("S7", "a bulk restart is partial", len(answer["hosts"]) == len(body["tasks"]) and (not still or sum("host" in left[a] and "host" not in tasks[a] for a in tasks) == len(body["tasks"])), body, answer)
    elif method == "Move" and outcome == "COMMITTED":
        want("S14", "a move goes where it may not", hosts[answer["to"]]["state"] == "HOST_STATE_ACTIVE" and hosts[answer["to"]]["rack"] not in body.get("excludeRacks", []), body, answer)
    if done and chance(3):
        method, body, first = pick(done[-300:]); again = call(method, body)
        plain = lambda a: {**a, "task": {k: v for k, v in a.get("task", {}).items() if k not in ("name", "tenant", "checkpointHost")}}  # which are read anew
        want("S4", "a repeat has another answer: " + method, plain(first) == plain(again), body, first, again)


def settle():
    """Each open drain must end or name an obstacle. Then the watch, and each way to list, must agree with the list."""
    for _ in range(200):
        idle = [d for d in call("ListDrains", {"open": True}).get("drains", []) if all(w["obstacle"] == "OBSTACLE_OVERDUE" for w in d.get("waits", []))
                or d["id"] not in withdrawn and sum(w.get("tasks", 0) for w in d["waits"]) < d.get("tasks", 0)]
        if not idle: break
        time.sleep(0.05)
    want("S24", "a drain stands still, and does not say why", not idle, *(call("GetDrain", {"id": d["id"]}) for d in idle), *([call("ListDrains", {"open": True}), look()] if idle else []))
    for d in idle: call("CancelDrain", {"id": d["id"]})
    revision, hosts, tasks = look()
    while int(events[-1]["revision"]) < revision: time.sleep(0.02)
    seen, mirror = {}, {}
    for e in (e for e in events if int(e["revision"]) <= revision):
        kind, t = e["type"][11:], mirror.get(e.get("address"))
        if "host" in e: seen[e["host"]["name"]] = dict(e["host"])
        elif kind == "ZONE_SET": [h.update(zone=e.get("name")) for h in seen.values() if h["locator"] == e["locator"]]
        elif kind == "TASK_CREATED": t = mirror[e["address"]] = {"name": e.get("name"), "tenant": e.get("tenant")}
        elif kind == "TASK_DELETED": del mirror[e["address"]]
        elif kind == "TASK_NAMED": t["name"] = e.get("name")
        if kind in ("TASK_CREATED", "TASK_MOVED", "TASK_LOST", "TASK_RESTARTED"): t.update(locator=e.get("locator"), version=e["revision"], epoch=e["epoch"])
    want("S12", "the watch gives other tasks", mirror == {a: {k: t.get(k) for k in ("name", "tenant", "locator", "version", "epoch")} for a, t in tasks.items()}, mirror, tasks)
    rack, paged, token = pick(RACKS), [], ""
    while token is not None:
        page = call("ListTasks", {"rack": rack, "pageSize": 3, "pageToken": token})
        paged, token = paged + page.get("tasks", []), page.get("nextPageToken")
    if look()[0] == revision and not any("move" in t for t in tasks.values()):
        plain = lambda all: {n: {k: v for k, v in h.items() if k not in ("tasks", "incoming") and v} for n, h in all.items() if h["state"] != "HOST_STATE_RETIRED"}
        a, b = plain(seen), plain(hosts)
        want("S12", "the watch gives other hosts", a == b, *((a.get(h), b.get(h)) for h in HOSTS if a.get(h) != b.get(h)))
        want("S13", "a rack's pages differ from the list", paged == [t for t in tasks.values() if "host" in t and hosts[t["host"]]["rack"] == rack], paged)


def limits():
    group = lambda **fields: {"groups": [{"kind": "none", **fields}]}
    for method, most, body in [
        ("Cordon", 128, lambda n: {"requestId": "x" * n, "hosts": ["none"]}), ("Cordon", 253, lambda n: {"hosts": ["x" * n]}), ("Cordon", 253, lambda n: {"rack": "x" * n}),
        ("Cordon", 100_000, lambda n: {"hosts": ["x"] * n}), ("CreateTasks", 64, lambda n: group(kind="x" * n)), ("CreateTasks", 100_000, lambda n: group(count=n)),
        ("CreateTasks", 1024, lambda n: group(args=base64.b64encode(bytes(n)).decode())), ("DeleteTasks", 10_000, lambda n: {"tasks": [{"address": "none"}] * n}),
        ("Move", 1024, lambda n: {"address": "none", "excludeRacks": ["x"] * n, "checkRacks": False}), ("StartDrain", 86_400_000, lambda n: {"rack": "none", "overMs": n}),
    ]:
        at, over = call(method, body(most)), call(method, body(most + 1))
        want("S25", f"the limit of {most} in {method} lies elsewhere", "result" in at and over.get("code") == "invalid_argument", at, over)
    want("S3", "an unknown field passes", call("Cordon", {"rack": "a", "colour": 1}).get("code") == "invalid_argument")
    said = [call("Cordon", {"hosts": ["h0"], "reason": str(n)})["result"]["outcome"][8:] for n in range(17)]
    want("S26", "a host takes other than 16 cordons", said == ["COMMITTED"] * 16 + ["REFUSED"], said)
    call("Uncordon", {"hosts": ["h0"], "all": True})


def main():
    threading.Thread(target=watch, args=(look()[0],), daemon=True).start()
    for i, name in enumerate(HOSTS): boot(name, RACKS[i % 3])
    limits()
    done, end = [], time.monotonic() + int(sys.argv[3])
    while time.monotonic() < end:
        for _ in range(random.randint(1, 30)): step(done)
        settle()
    for name in glob.glob("[shr]?.log"):
        want("B8", "a process crashes", not any(line.startswith(("panic:", "fatal error:")) for line in open(name)), name)
    print("checked:", dict(tried), {" ".join(k): n for k, n in sorted(outcomes.items())})
    for (promise, what), evidence in broken.items(): print(f"{promise}: {what}, as in", json.dumps(evidence)[:2500])
    print(f"FAILS: {', '.join(sorted({p for p, _ in broken}))}" if broken else "HOLDS: no promise", "broke in", outcomes.total(), "writes")
    return bool(broken)


try: sys.exit(main())
except Exception as error:
    traceback.print_exc(); print("set-up failed:", repr(error)); sys.exit(2)
