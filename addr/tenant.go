package addr

import (
	"fmt"
	"strings"
)

// A Tenant names a group of tasks that reach each other, and no others unless they are peered. The zero Tenant is the
// default one.
type Tenant string

const (
	// DefaultTenant has the tasks that name none. People write it as "default".
	DefaultTenant Tenant = ""
	// MaxTenant bounds a tenant's name, which is one DNS label.
	MaxTenant = maxLabel

	defaultTenantText = "default"
	// tenantMark joins a task's name to its tenant's, unless that is the default one.
	tenantMark = "@"
)

// ParseTenant reads a tenant's name. It refuses an empty one, which is more often an unset variable than a choice.
func ParseTenant(s string) (Tenant, error) {
	if s == defaultTenantText {
		return DefaultTenant, nil
	}
	outOfLabel := func(r rune) bool { return r >= rune(len(inLabels)) || !inLabels[r] }
	if s == "" || len(s) > MaxTenant || s[0] == '-' || s[len(s)-1] == '-' || strings.ContainsFunc(s, outOfLabel) {
		return "", fmt.Errorf("%.70q is not a tenant's name: want 1 to %d small letters, digits and inner hyphens, such as acme-2", s, MaxTenant)
	}
	return Tenant(s), nil
}

// Check accepts only what ParseTenant returns.
func (t Tenant) Check() error {
	if t == defaultTenantText {
		return fmt.Errorf("the tenant %q is stored as an empty name", defaultTenantText)
	}
	_, err := ParseTenant(t.String())
	return err
}

func (t Tenant) String() string {
	if t == DefaultTenant {
		return defaultTenantText
	}
	return string(t)
}

// Qualify returns the stored form of one of the tenant's names, such as db@acme. It leaves alone a name that is empty,
// or that has a tenant already.
func (t Tenant) Qualify(name string) string {
	if t == DefaultTenant || name == "" || strings.Contains(name, tenantMark) {
		return name
	}
	return name + tenantMark + string(t)
}

// SplitName undoes Qualify.
func SplitName(stored string) (name string, tenant Tenant) {
	name, rest, _ := strings.Cut(stored, tenantMark)
	return name, Tenant(rest)
}
