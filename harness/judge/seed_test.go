package judge

import _ "perch.example/perch/internal/testkit/seeded"
