package bench

import _ "perch.example/perch/internal/testkit/seeded"
