package flat

import _ "perch.example/perch/internal/testkit/seeded"
