// Package containers plays a scenario whose tasks are real programs under containerd. Each node is the perch command
// itself, on a machine of [sandbox] with its own disk and a link of limited rate.
//
// A run has one coordinator, and a site on each real machine. A site holds the nodes that the layout gives it, and a
// switch that joins them. With workers, the switches are joined by VXLAN, and the coordinator's own site has only the
// address from which it calls the store. The coordinator reaches a site only through the operations of part.go, which
// are the same whether the site is in this process or on a worker. The steps are:
//
//  1. Every site takes the scenario, finds its programs and images, and boots its machines (site.go, network.go).
//  2. The replicas, routers and agents start (nodes.go).
//  3. The sources' sites start and fill the containers (container.go), and the clients' sites connect to them.
//  4. The clients' sites send writes and check each answer (traffic.go, stream.go). Meanwhile the coordinator plays the
//     drain and the kills (drain.go, kill.go), and the hosts' sites meter them (meter.go, cpu.go).
//  5. The site on which each container ended reads all its values and files (check.go, volume.go). It works out what
//     they must be from the seed and the number of writes on each connection.
//  6. The coordinator turns the writes' times into the report (measure.go, floor.go).
package containers
