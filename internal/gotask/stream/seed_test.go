package stream

import _ "perch.example/perch/internal/testkit/seeded"
