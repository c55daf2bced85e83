package alarming

import (
	"fmt"
	"strings"

	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/round"
)

// subjectMessage describes one trade, raise or event that an alarm affects. message may be empty.
type subjectMessage struct {
	id      any
	message string
}

// joinSubjects returns an alarm's message, and a scope that spreads with each further subject.
func joinSubjects(view *round.View, subjects []subjectMessage) (_ string, scope alarmlog.Scope) {
	var messages []string
	for _, subject := range subjects {
		messages = presenter.AppendText(messages, subject.message)
		addSubjectToScope(&scope, view, subject.id)
	}
	return strings.Join(messages, "; "), scope
}

func addSubjectToScope(scope *alarmlog.Scope, view *round.View, id any) {
	if view.State.SavesAlarmSubjects() {
		scope.Subjects = append(scope.Subjects, fmt.Sprint(id))
	}
}
