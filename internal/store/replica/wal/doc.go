// Package wal owns what a replica keeps in files: the log and the snapshot that it
// follows, in the data directory, and the mark, in the runtime directory. Every
// function here blocks on the disk.
//
// # Formats
//
// Numbers are unsigned varints unless a size is given. A frame is the payload's length, its CRC-32C and a CRC-32C of
// those eight bytes (4 bytes each, little-endian), and then the payload. Each file's first frame starts with "perch
// log", "perch snapshot" or "perch mark", and a version byte.
//
//   - log: A frame with the snapshot's id and index, and from version 2 the cluster's id. Then a frame for each sync: serial, member id, term, vote,
//     commit index, promised era, two flags, and entries (index, term, type, data), which replace any at or after
//     their index.
//   - snapshot-ID: A frame with era, index, term, digest, members, the entries that a founder took over uncommitted,
//     and from version 2 the last changes of members, the index of the latest, and any pin. Then the state machine's
//     bytes, and a CRC-32C of the whole file.
//   - mark: One frame: boot id, member id, last serial synced, last serial issued.
//   - uptimes: One frame, "perch uptimes": boot id, and the replica's note.
//
// A bad frame with no good one after it is a write that was cut off. Any other is damage. A log of over 16 KiB ends
// in up to 256 KiB of zeros, so that most syncs leave its size alone.
package wal
