package zone

import (
	"slices"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/names"
)

// An Asker is a task or an outside client. Its plain names are those of Tenant.
type Asker struct {
	Tenant addr.Tenant
	// Outside clients also see the names of the Published tenants. A task is told of any, and its host, which has the
	// peerings, withholds those that it may not reach.
	Outside   bool
	Published []addr.Tenant
}

func (a Asker) sees(tenant addr.Tenant) bool {
	return !a.Outside || tenant == a.Tenant || slices.Contains(a.Published, tenant)
}

// cutTenant reads labels that end in a tenant's and addr.TenantLabel. The name is empty if no more come before.
func cutTenant(labels string) (name string, tenant addr.Tenant, ok bool) {
	rest, ok := strings.CutSuffix(labels, "."+addr.TenantLabel)
	if !ok {
		return "", "", false
	}
	dot := strings.LastIndexByte(rest, '.')
	tenant, err := addr.ParseTenant(rest[dot+1:])
	return rest[:max(dot, 0)], tenant, err == nil
}

// find returns the task that some labels name, and whose name that is or would be. With no task, it says whether
// names may lie below.
func (a Asker) find(all *names.Index, labels string) (id addr.ID, owner addr.Tenant, exists bool) {
	name, owner, spelt := cutTenant(labels)
	switch {
	case strings.Contains(labels, "@"): // that is the stored form, which would pass for a plain name
		return 0, a.Tenant, false
	case !spelt, !a.sees(owner), (!a.Outside || name == "") && all.Find(a.Tenant.Qualify(labels)) != 0:
		name, owner = labels, a.Tenant
	case name == "":
		return 0, owner, true
	}
	stored := owner.Qualify(name)
	id = all.Find(stored)
	return id, owner, id != 0 || all.IsParent(stored) || labels == addr.TenantLabel
}

// spell undoes find.
func (a Asker) spell(stored string) (labels string, owner addr.Tenant) {
	name, owner := addr.SplitName(stored)
	if owner == a.Tenant {
		return name, owner
	}
	return name + "." + owner.String() + "." + addr.TenantLabel, owner
}
