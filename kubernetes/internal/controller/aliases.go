package controller

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"gomodules.xyz/jsonpatch/v2"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"
)

// A program reads its pod's UID once, and goes on naming that as the owner of what it makes. After a move the garbage
// collector would delete all that at once, so a webhook puts the pod's present record in its place.

const (
	// uidsKey lists those that a pod has had, and those of its withdrawn twins, and ends with its own.
	uidsKey = "perch.example/uids"
	// maxUIDs bounds that list, which always keeps the first.
	maxUIDs = 256
)

func uids(p *corev1.Pod) []string { return strings.Fields(p.Annotations[uidsKey]) }

// noteUID adds a twin to the list that it has inherited.
func noteUID(twin *corev1.Pod, last types.UID) {
	all := uids(twin)
	if slices.Contains(all, string(twin.UID)) {
		return
	} else if !slices.Contains(all, string(last)) { // it has not moved yet, or was copied from a pod that has
		all = []string{string(last)}
	} else if len(all) >= maxUIDs {
		all = slices.Delete(all, 1, 2)
	}
	metav1.SetMetaDataAnnotation(&twin.ObjectMeta, uidsKey, strings.Join(append(all, string(twin.UID)), " "))
}

// successor returns the latest record of a pod that has left the one named, or nil.
func (c *Controller) successor(ctx context.Context, namespace string, named metav1.OwnerReference) (latest *corev1.Pod, err error) {
	if p, err := readPod(ctx, c.api, namespace, named.Name); err != nil || p != nil && p.UID == named.UID && p.Annotations[releasedKey] == "" && !isWithdrawn(p) {
		return nil, err
	}
	var pods corev1.PodList
	err = c.api.List(ctx, &pods, kube.InNamespace(namespace))
	for _, p := range pods.Items {
		if all := uids(&p); slices.Contains(all, string(named.UID)) && slices.Contains(all, string(p.UID)) && (latest == nil || slices.Contains(all, string(latest.UID))) {
			latest = &p
		}
	}
	return latest, err
}

func (c *Controller) renewOwners(ctx context.Context, r admission.Request) admission.Response {
	var object metav1.PartialObjectMetadata
	if err := json.Unmarshal(r.Object.Raw, &object); err != nil {
		return admission.Errored(http.StatusBadRequest, err)
	}
	var changes []jsonpatch.Operation
	for i, owner := range object.OwnerReferences {
		if !isParent(owner) {
			continue
		}
		if p, err := c.successor(ctx, r.Namespace, owner); err != nil {
			return admission.Errored(http.StatusInternalServerError, err)
		} else if path := fmt.Sprintf("/metadata/ownerReferences/%d/", i); p != nil {
			changes = append(changes, jsonpatch.NewOperation("replace", path+"name", p.Name), jsonpatch.NewOperation("replace", path+"uid", p.UID))
		}
	}
	heirs, err := c.heirs(ctx, r, &object)
	if err != nil {
		return admission.Errored(http.StatusInternalServerError, err)
	} else if len(heirs) > 0 && len(object.OwnerReferences) == 0 {
		changes = append(changes, jsonpatch.NewOperation("add", "/metadata/ownerReferences", []any{}))
	}
	for _, heir := range heirs {
		changes = append(changes, jsonpatch.NewOperation("add", "/metadata/ownerReferences/-", heir))
	}
	return admission.Patched("", changes...)
}

// heirPatience is how long an admission rule that refuses the new owner can keep the old record from going.
const heirPatience = 2 * time.Minute

// heirs returns the present records of the pods whose old ones the garbage collector is taking off an object. That is
// how a pod keeps what the controller may not read.
func (c *Controller) heirs(ctx context.Context, r admission.Request, object *metav1.PartialObjectMetadata) (all []metav1.OwnerReference, _ error) {
	var before metav1.PartialObjectMetadata
	if len(r.OldObject.Raw) == 0 || slices.Contains(dependentKinds, object.TypeMeta) {
		return nil, nil
	} else if err := json.Unmarshal(r.OldObject.Raw, &before); err != nil {
		return nil, err
	}
	for _, owner := range before.OwnerReferences {
		if !isParent(owner) || isOwnedBy(object, owner.UID) {
			continue
		}
		if old, err := readPod(ctx, c.api, r.Namespace, owner.Name); err != nil {
			return nil, err
		} else if old == nil || old.UID != owner.UID || alive(old) || time.Since(old.DeletionTimestamp.Time) > heirPatience {
			continue
		}
		if p, err := c.successor(ctx, r.Namespace, owner); err != nil {
			return nil, err
		} else if alive(p) && !isOwnedBy(object, p.UID) {
			owner.Name, owner.UID = p.Name, p.UID
			all = append(all, owner)
		}
	}
	return all, nil
}
