package feed

import _ "perch.example/perch/internal/testkit/seeded"
