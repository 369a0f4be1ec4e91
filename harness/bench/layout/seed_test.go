package layout

import _ "perch.example/perch/internal/testkit/seeded"
