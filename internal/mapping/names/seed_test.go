package names

import _ "perch.example/perch/internal/testkit/seeded"
