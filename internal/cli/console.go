package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"zephra.example/zephra/internal/center/web"
)

func newConsoleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "console",
		Short: "Serve the web console on loopback, with the profile's rights, until Ctrl-C",
		Args:  cobra.NoArgs,
	}
	port := command.Flags().Uint16("port", 0, "TCP port on 127.0.0.1; a free one by default")
	return bindClient(command, func(ctx context.Context, call invocation) error {
		if _, err := call.api.GetClusterStatus(ctx); err != nil {
			return err
		}
		server, err := web.StartLocalServer(*port, call.api, nil)
		if err != nil {
			return err
		}
		defer server.Close()
		if err := writeResult(call, writeConsoleURL, server, nil); err != nil {
			return err
		}
		<-ctx.Done()
		return nil
	})
}

func writeConsoleURL(output io.Writer, server *web.LocalServer) {
	fmt.Fprintln(output, "Open the console:", server.URL)
}
