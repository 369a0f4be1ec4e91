package bulletin

import _ "perch.example/perch/internal/testkit/seeded"
