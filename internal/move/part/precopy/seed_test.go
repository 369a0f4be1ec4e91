package precopy

import _ "perch.example/perch/internal/testkit/seeded"
