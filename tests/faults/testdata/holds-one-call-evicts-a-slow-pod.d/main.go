// Command evictor evicts the pod that it is given with one call of client-go, as the descheduler does.
package main

import (
	"context"
	"log"
	"os"

	policyv1 "k8s.io/api/policy/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	policy "k8s.io/client-go/kubernetes/typed/policy/v1"
	"k8s.io/client-go/tools/clientcmd"
)

func main() {
	config, err := clientcmd.BuildConfigFromFlags("", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	eviction := &policyv1.Eviction{ObjectMeta: metav1.ObjectMeta{Namespace: "default", Name: os.Args[2]}}
	if err := policy.NewForConfigOrDie(config).Evictions(eviction.Namespace).Evict(context.Background(), eviction); err != nil {
		log.Fatal(err)
	}
}
