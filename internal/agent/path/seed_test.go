package path

import _ "perch.example/perch/internal/testkit/seeded"
