package packed

import _ "perch.example/perch/internal/testkit/seeded"
