package containers

import (
	"fmt"
	"strings"

	"perch.example/perch/harness/scenario"
)

const (
	// port is where every server listens.
	port = 7000
	// serversDir is where an image has the servers that are our own.
	serversDir = "/srv"
)

// A program is a server.
type program struct {
	dialect
	// arguments are for one that is to hold so many bytes.
	arguments func(data int) []string
	// log is the file in its volume to which it appends each write, and logsFill says that the first values are there too.
	log      string
	logsFill bool
}

var programs = map[scenario.Program]*program{
	scenario.Redis:        {dialect: resp, arguments: redisArguments("no")},
	scenario.DurableRedis: {dialect: resp, arguments: redisArguments("yes"), log: "appendonlydir/appendonly.aof.1.incr.aof", logsFill: true},
	scenario.Memcached: {dialect: memcache, arguments: func(data int) []string {
		return words("-u root -p %d -c 2048 -M -m %d", port, 64+2*data>>20)
	}},
	scenario.NodeJS: {dialect: plain, log: "log", arguments: func(data int) []string {
		return words("--max-old-space-size=%d %s/store.js", 256+2*data>>20, serversDir)
	}},
	scenario.JVM: {dialect: plain, log: "log", arguments: func(data int) []string {
		return words("-XX:ActiveProcessorCount=2 -XX:+UseG1GC -Xms%[1]dm -Xmx%[1]dm -cp %s Store", 64+3*data>>21, serversDir)
	}},
	scenario.SQLite: {dialect: plain, arguments: func(int) []string { return words("-ISB -Xutf8 %s/store.py", serversDir) }},
}

func redisArguments(durable string) func(int) []string {
	return func(int) []string {
		return append(words("--port %d --protected-mode no --dir /data --appendonly %s --auto-aof-rewrite-percentage 0 --save", port, durable), "")
	}
}

func words(format string, args ...any) []string { return strings.Fields(fmt.Sprintf(format, args...)) }
