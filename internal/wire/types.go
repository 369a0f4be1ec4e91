package wire

// The first types of message. Later ones are declared and registered beside their messages.
const (
	TypeData         Type = 1
	TypeHints        Type = 2
	TypeLookup       Type = 3
	TypePing         Type = 4
	TypeHandoff      Type = 5
	TypeOrders       Type = 6
	TypeReport       Type = 7
	TypeRouterStatus Type = 8
	TypeStoreStatus  Type = 9
	TypeBulletin     Type = 10
	TypeResend       Type = 11
	TypeQuery        Type = 12
	TypeAccount      Type = 13
	TypeProbe        Type = 14
	TypeSighting     Type = 15
	TypeCensus       Type = 16
	TypeHoldings     Type = 17
	TypeKeyCheck     Type = 18
	TypeDetour       Type = 19
	TypeSubscribe    Type = 20
	TypeReceipt      Type = 21
)

var _ = []Type{
	register[Data](),
	register[Hints](),
	register[Lookup](),
	register[Ping](),
	register[Handoff](),
	register[Orders](),
	register[Report](),
	register[RouterStatus](),
	register[StoreStatus](),
	register[Bulletin](),
	register[Resend](),
	register[Query](),
	register[Account](),
	register[Probe](),
	register[Sighting](),
	register[Census](),
	register[Holdings](),
	register[KeyCheck](),
	register[Detour](),
	register[Subscribe](),
	register[Receipt](),
}
