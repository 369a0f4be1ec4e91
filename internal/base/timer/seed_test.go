package timer

import _ "perch.example/perch/internal/testkit/seeded"
