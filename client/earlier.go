package client

import (
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"

	"perch.example/perch/api/perchv1"
)

// lastKnown has, for the messages of writes that have grown since, the last field that the third release reads.
// Its store skips the others in silence, so a write would lose its guards.
var lastKnown = map[protoreflect.Name]protoreflect.FieldNumber{
	"CordonRequest": 3, "CreateTasksRequest": 2, "DeleteTasksRequest": 3, "DrainRequest": 9, "MoveRequest": 6,
	"RestartTaskRequest": 5, "RetireHostsRequest": 3, "SwitchOffRequest": 3, "TaskGroup": 5, "UncordonRequest": 3,
}

// checkForEarlierStore refuses a request that the third release would take for another.
func checkForEarlierStore(m protoreflect.Message) (err error) {
	last, grown := lastKnown[m.Descriptor().Name()]
	if !grown {
		return nil
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Number() > last && value.Interface() != perchv1.DrainMode_DRAIN_MODE_ALL.Number() { // which is what it does anyway
			err = &Error{Outcome: Refused, Reason: WrongState, Detail: fmt.Sprintf("the store runs an earlier release, which would ignore %s; upgrade it first", field.Name())}
		} else if field.IsList() && field.Message() != nil {
			for i := 0; i < value.List().Len() && err == nil; i++ {
				err = checkForEarlierStore(value.List().Get(i).Message())
			}
		}
		return err == nil
	})
	return err
}
