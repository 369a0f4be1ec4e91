package wal

import _ "perch.example/perch/internal/testkit/seeded"
