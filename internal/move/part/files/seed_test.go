package files

import _ "perch.example/perch/internal/testkit/seeded"
