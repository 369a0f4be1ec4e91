package table

import _ "perch.example/perch/internal/testkit/seeded"
