package transport_test

import _ "perch.example/perch/internal/testkit/seeded"
