package addr

import (
	"fmt"
	"strings"
)

const (
	// Zone is the DNS domain under which tasks' names resolve.
	Zone = "perch.internal"
	// In the zone, NAME.ipv4 has a task's IPv4 alias, and NAME.TENANT.tenant is a task of any tenant.
	AliasLabel, TenantLabel = "ipv4", "tenant"
	// Resolver is where every task finds DNS, on UDP port 53. The store never issues it.
	Resolver ID = 0xffff_0000_0000_0053

	// MaxName and MaxLabels bound a name.
	MaxName   = 200
	MaxLabels = 8
	maxLabel  = 63
)

// ParseName returns the stored form of a task's name, which is in lower case and lacks the zone. Outside the
// default tenant it has the form db@acme.
func ParseName(s string) (string, error) {
	name := strings.Map(func(r rune) rune { // not ToLower, which makes ASCII of some other letters
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, s)
	if short, ok := strings.CutSuffix(strings.TrimSuffix(name, "."), "."+Zone); ok {
		name = short
	}
	if short, tenant := SplitName(name); tenant == defaultTenantText {
		name = short
	}
	if err := CheckName(name); err != nil {
		return "", err
	}
	return name, nil
}

// CheckName accepts only the stored form of a name. Stored data is held to it, so it may never get stricter.
func CheckName(name string) error {
	if problem := nameProblem(name); problem != "" {
		return fmt.Errorf("%.210q is not a task's name: %s", name, problem)
	}
	return nil
}

// CheckUnreserved refuses a new name that DNS would read as another task's.
func CheckUnreserved(name string) error {
	short, _ := SplitName(name)
	if strings.HasSuffix(short, "."+AliasLabel) || strings.HasSuffix(short, "."+TenantLabel) && strings.Count(short, ".") > 1 {
		return fmt.Errorf("the name %.210q is reserved: NAME.%s and NAME.TENANT.%s lead to other tasks", name, AliasLabel, TenantLabel)
	}
	return nil
}

// inLabels is a table because a router checks millions of names as it starts.
var inLabels = func() (set [256]bool) {
	for _, c := range "abcdefghijklmnopqrstuvwxyz0123456789-" {
		set[c] = true
	}
	return set
}()

func nameProblem(name string) string {
	if len(name) > MaxName || strings.Count(name, ".") >= MaxLabels {
		return fmt.Sprintf("the limits are %d bytes and %d labels", MaxName, MaxLabels)
	}
	name, tenant, qualified := strings.Cut(name, tenantMark)
	if qualified && (tenant == "" || Tenant(tenant).Check() != nil) {
		return "want a tenant's name after the " + tenantMark
	}
	var last string
	for start, end := 0, 0; end <= len(name); end++ {
		if end < len(name) && inLabels[name[end]] {
			continue
		}
		if end < len(name) && name[end] != '.' {
			return "want letters, digits, hyphens and dots, such as web-1 or db.prod"
		}
		if last, start = name[start:end], end+1; last == "" || len(last) > maxLabel || last[0] == '-' || last[len(last)-1] == '-' {
			return "a label has 1 to 63 characters, and no hyphen at either end"
		}
	}
	digits := "0123456789"
	if hex, ok := strings.CutPrefix(last, "0x"); ok {
		last, digits = hex, "0123456789abcdef"
	}
	switch {
	case !strings.ContainsFunc(last, func(r rune) bool { return !strings.ContainsRune(digits, r) }):
		return "it ends in a number, so programs would read it as an IPv4 address"
	case name == Zone || strings.HasSuffix(name, "."+Zone):
		return "it ends in the zone"
	}
	return ""
}

// ParseTask reads a task's address or else its name, and returns the one that it found. Only addresses have colons.
func ParseTask(s string) (id ID, name string, err error) {
	if strings.Contains(s, ":") {
		id, err = ParseID(s)
	} else if name, err = ParseName(s); err != nil {
		err = fmt.Errorf("%.210q is not a task address, such as %v, and %w", s, ID(42), err)
	}
	return id, name, err
}
