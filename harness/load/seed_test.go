package load

import _ "perch.example/perch/internal/testkit/seeded"
