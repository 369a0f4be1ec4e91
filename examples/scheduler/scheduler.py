#!/usr/bin/env python3
"""Drains a rack by a plan of its own, and states that it is off. It needs only Python's standard library.

Its rules are that a host has at most --capacity tasks and at most one of each service, and that a service
has one task in motion at a time. Starting a second copy takes over from the first, which then exits with 3.
It keeps nothing of its own, so a successor finds all that it needs in the store. See docs/reference/api.md.
"""

import argparse
import collections
import http.client
import json
import ssl
import sys
import time
import uuid


class Refused(Exception):
    """A request that changed nothing and never will."""

    def __init__(self, reason, detail):
        super().__init__(f"{reason}: {detail}")
        self.reason = reason


class Store:
    """Calls the API by plain JSON, and follows the leader by trying each replica in turn."""

    UNDECIDED = ("REASON_NO_MAJORITY", "REASON_OVERLOADED")

    def __init__(self, keys, replicas):
        self.tls = ssl.create_default_context(cafile=f"{keys}/ca.crt")
        self.tls.load_cert_chain(f"{keys}/scheduler.pem")
        self.replicas = collections.deque(replicas)
        self.connection = None
        self.term = None

    def call(self, method, request, settled=lambda answer: True):
        """Repeats a request until a leader gives an answer that settles it."""
        body = json.dumps(request)
        while True:
            try:
                if self.connection is None:
                    self.connection = http.client.HTTPSConnection(self.replicas[0], context=self.tls, timeout=5)
                self.connection.request("POST", f"/perch.v1.StoreService/{method}", body, {"Content-Type": "application/json"})
                response = self.connection.getresponse()
                answer = json.load(response)
                if response.status == 200 and settled(answer):
                    return answer
                if response.status not in (200, 503):
                    raise RuntimeError(f"{method}: {answer['code']}: {answer.get('message')}")
            except (OSError, http.client.HTTPException) as error:
                print(f"{self.replicas[0]}: {error}", file=sys.stderr)
            self.connection.close()
            self.connection = None
            self.replicas.rotate()
            time.sleep(0.05)

    def write(self, method, request):
        """Makes a write take effect once, in this scheduler's term, however long the process is paused."""
        date = self.call("GetLeader", {"date": True}, lambda answer: "requestDate" in answer)["requestDate"]
        request = {**request, "requestId": uuid.uuid4().hex + date}
        if self.term:
            request["term"] = self.term
        answer = self.call(method, request, self.decided)
        result = answer["result"]
        if result["outcome"] == "OUTCOME_UNKNOWN":
            raise RuntimeError(f"{method}: {result['detail']}")
        if result["outcome"] != "OUTCOME_COMMITTED":
            raise Refused(result.get("reason"), result.get("detail"))
        return answer

    def decided(self, answer):
        outcome, reason = answer["result"]["outcome"], answer["result"].get("reason")
        return reason == "REASON_FORGOTTEN" or outcome != "OUTCOME_UNKNOWN" and reason not in self.UNDECIDED

    def list(self, method, field, request):
        while True:
            answer = self.call(method, request)
            yield from answer.get(field, [])
            if "nextPageToken" not in answer:
                return
            request = {**request, "pageToken": answer["nextPageToken"]}


def open_drain(store, rack):
    """Returns the id of the rack's drain, which a predecessor may have begun."""
    for drain in store.list("ListDrains", "drains", {"open": True}):
        if drain.get("rack") == rack:
            return drain["id"]
    return store.write("StartDrain", {"rack": rack, "mode": "DRAIN_MODE_PLANNED", "reason": "maintenance"})["id"]


def next_steps(store, drain, services, capacity, wave):
    """Plans tasks until the drain has `wave` of them ahead of it. The drain must have been read before the call:
    a task that moves meanwhile is then counted at its target either way."""
    leaving = {host["name"] for host in drain["hosts"]}
    targets = {
        host["name"]: set(host.get("kinds", []))
        for host in store.list("ListHosts", "hosts", {"state": "HOST_STATE_ACTIVE"})
        if not host.get("unreachable") and host["name"] not in leaving
    }
    planned = {step["address"]: step["to"] for step in drain.get("plan", []) if step["to"] in targets}
    placed, unplanned = collections.defaultdict(list), []
    for task in store.list("ListTasks", "tasks", {}):
        address, host = task["address"], task.get("host")
        if task["kind"] in ("perch.example/machine", "perch.example/gateway"):  # they stay, and take no room
            continue
        if "move" in task:
            placed[task["move"]["to"]].append(services.get(address))
        elif host not in leaving:
            placed[host].append(services.get(address))
        elif address in planned:
            placed[planned[address]].append(services.get(address))
        else:
            unplanned.append(task)

    steps = []
    for task in unplanned:
        if len(planned) + len(steps) >= wave:
            break
        service = services.get(task["address"])
        fits = [
            name
            for name, kinds in targets.items()
            if task["kind"] in kinds and len(placed[name]) < capacity and (service is None or service not in placed[name])
        ]
        if fits:
            to = min(fits, key=lambda name: (len(placed[name]), name))
            placed[to].append(service)
            steps.append({"address": task["address"], "to": to, "group": service or ""})
    if unplanned and not planned and not steps:
        print(f"no host has room for {unplanned[0]['address']}", file=sys.stderr)
    return steps


def run(store, args, services):
    store.term = store.write("BeginTerm", {"holder": args.name})["term"]
    print(f"{args.name} holds term {store.term}", flush=True)
    store.write("SetPlacement", {"explicit": True})
    drain_id = open_drain(store, args.rack)
    while (drain := store.call("GetDrain", {"id": drain_id})["drain"])["state"] != "DRAIN_STATE_SAFE":
        if drain["state"] == "DRAIN_STATE_ABORTED":
            sys.exit(f"the drain was aborted: {drain['detail']}")
        if steps := next_steps(store, drain, services, args.capacity, args.wave):
            limits = {step["group"]: 1 for step in steps if step["group"]}
            store.write("UpdateDrain", {"id": drain_id, "plan": steps, "groupLimits": limits})
            print(f"planned {len(steps)} tasks", flush=True)
        time.sleep(args.poll)
    store.write("SwitchOff", {"rack": args.rack, "ifEmpty": True})
    print(f"{args.rack} is off: {drain.get('moved', 0)} tasks moved, {drain.get('lost', 0)} lost", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rack")
    parser.add_argument("--keys", required=True, help="the directory with ca.crt and scheduler.pem")
    parser.add_argument("--replicas", required=True, help="their addresses, with commas between")
    parser.add_argument("--services", required=True, help="a JSON file that maps addresses to the names of their services")
    parser.add_argument("--name", default="scheduler")
    parser.add_argument("--capacity", type=int, default=100, help="the most tasks on a host")
    parser.add_argument("--wave", type=int, default=1000, help="how many tasks to plan ahead")
    parser.add_argument("--poll", type=float, default=0.2, help="seconds between looks at the drain")
    args = parser.parse_args()
    with open(args.services) as file:
        services = json.load(file)
    try:
        run(Store(args.keys, args.replicas.split(",")), args, services)
    except Refused as refusal:
        print(refusal, file=sys.stderr)
        sys.exit(3 if refusal.reason == "REASON_STALE_TERM" else 1)


if __name__ == "__main__":
    main()
