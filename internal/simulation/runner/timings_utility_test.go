package runner_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
)

// measureUtilityCommands times standby calls and the OpenADR settings.
func measureUtilityCommands(r *timingRun) {
	for index := range timingRepetitionCount {
		r.measureCommand("`standby-calls place`", "standby-calls place --power 10MW --for 1m", savedPattern)
		r.measureCommand("`standby-calls show`", fmt.Sprint("standby-calls show ", index+1), "10.000 MW")
		r.measureCommand("`standby-calls end`", fmt.Sprint("standby-calls end ", index+1), savedPattern)
	}
	r.measureRepeatedly("standby-calls list", "10.000 MW")

	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	r.writeFile("openadr.json", fmt.Sprintf(`{"url": %q, "program_id": "standby", "client_name": "zephra",
		"client_id": "fleet", "client_secret": "secret",
		"mappings": [{"payload_type": "DISPATCH_SETPOINT", "action": "standby_call", "scale": -1000}]}`, server.URL))
	r.measureRepeatedly("openadr set openadr.json", savedPattern)
	r.measureRepeatedly("openadr show", "standby")
	r.measureCommand("`openadr disable`, once", "openadr disable", savedPattern)
}
