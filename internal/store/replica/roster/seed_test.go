package roster

import _ "perch.example/perch/internal/testkit/seeded"
