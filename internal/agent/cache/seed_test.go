package cache

import _ "perch.example/perch/internal/testkit/seeded"
