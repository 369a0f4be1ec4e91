package addr

import _ "perch.example/perch/internal/testkit/seeded"
