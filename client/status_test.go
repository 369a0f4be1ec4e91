package client

import (
	"testing"

	"perch.example/perch/api/perchv1"
)

func TestAReplicaThatGivesNoCertificatesEndHasNone(t *testing.T) {
	if end := replicaStatusFrom(new(perchv1.ReplicaStatus)).CertificateEnd; !end.IsZero() {
		t.Errorf("it ends at %v", end)
	}
}
