package state

import _ "perch.example/perch/internal/testkit/seeded"
