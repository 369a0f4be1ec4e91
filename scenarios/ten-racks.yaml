# A quarter of the fleet is drained at once and switched off. Then 50,000 idle streams to its tasks wake together.
name: ten-racks
seed: 8
duration: 30s
fleet: {hosts: 2400, processes: 800, hosts_per_rack: 60, tasks: 120000, store_replicas: 5, routers: 8}
traffic:
  peers_per_host: 5000
  zipf: 1.0
  streams:
    - {name: general, count: 4000, from: any, to: any, rate: 5, size: 100..1200}
    - {name: idle-1, count: 5000, from: any, to: "rack:1", rate: 1, size: 200, active: [22s..30s]}
    - {name: idle-2, count: 5000, from: any, to: "rack:2", rate: 1, size: 200, active: [22s..30s]}
    - {name: idle-3, count: 5000, from: any, to: "rack:3", rate: 1, size: 200, active: [22s..30s]}
    - {name: idle-4, count: 5000, from: any, to: "rack:4", rate: 1, size: 200, active: [22s..30s]}
    - {name: idle-5, count: 5000, from: any, to: "rack:5", rate: 1, size: 200, active: [22s..30s]}
    - {name: idle-6, count: 5000, from: any, to: "rack:6", rate: 1, size: 200, active: [22s..30s]}
    - {name: idle-7, count: 5000, from: any, to: "rack:7", rate: 1, size: 200, active: [22s..30s]}
    - {name: idle-8, count: 5000, from: any, to: "rack:8", rate: 1, size: 200, active: [22s..30s]}
    - {name: idle-9, count: 5000, from: any, to: "rack:9", rate: 1, size: 200, active: [22s..30s]}
    - {name: idle-10, count: 5000, from: any, to: "rack:10", rate: 1, size: 200, active: [22s..30s]}
moves: {freeze: 0ms, state: 4096}
events:
  - {at: 3s, drain: {rack: 1, then: kill, when: drained}}
  - {at: 3s, drain: {rack: 2, then: kill, when: drained}}
  - {at: 3s, drain: {rack: 3, then: kill, when: drained}}
  - {at: 3s, drain: {rack: 4, then: kill, when: drained}}
  - {at: 3s, drain: {rack: 5, then: kill, when: drained}}
  - {at: 3s, drain: {rack: 6, then: kill, when: drained}}
  - {at: 3s, drain: {rack: 7, then: kill, when: drained}}
  - {at: 3s, drain: {rack: 8, then: kill, when: drained}}
  - {at: 3s, drain: {rack: 9, then: kill, when: drained}}
  - {at: 3s, drain: {rack: 10, then: kill, when: drained}}
