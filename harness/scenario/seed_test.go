package scenario

import _ "perch.example/perch/internal/testkit/seeded"
