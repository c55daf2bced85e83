package deployment

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
)

// probeTimeout bounds one handshake of CheckOriginalRoot.
const probeTimeout = 2 * time.Second

// prepareReplacement creates the next authority in advance, and adds it to profile. The run's clients then outlast the
// replacement.
func (d *Deployment) prepareReplacement(profile *client.Config) error {
	issuer, err := config.OpenNodeIssuer(d.cluster.Directory)
	if err != nil {
		return err
	}
	defer issuer.Close()
	if d.successor, err = issuer.GetAuthority().CreateSuccessor(); err != nil {
		return err
	}
	d.originalRoot = profile.CACertificate
	profile.CACertificate = slices.Concat(d.originalRoot, d.successor.Certificate)
	return nil
}

// getSiteCAFile returns a file that, like the ca_file of a real site, keeps the original root through a replacement.
func (d *Deployment) getSiteCAFile() string {
	if d.successor == nil {
		return config.GetCAFile(d.cluster.Directory)
	}
	return config.GetCAFile(filepath.Dir(config.GetNodeFile(d.cluster.Directory, units.NodeID(1))))
}

// SaveSuccessor makes StartSwitch use the authority that the run's clients trust.
func (d *Deployment) SaveSuccessor() error {
	issuer, err := config.OpenNodeIssuer(d.cluster.Directory)
	if err != nil {
		return err
	}
	return errors.Join(issuer.SaveAuthority(d.successor), issuer.Close())
}

// StartSwitch runs `zephra authority replace` once.
func (d *Deployment) StartSwitch(ctx context.Context) error {
	var ids []string
	for index := range d.Nodes {
		ids = append(ids, strconv.Itoa(index+1))
	}
	return d.runAuthorityCommand(ctx, "replace", "--nodes", strings.Join(ids, ","))
}

// FinishReplacement runs `zephra authority finish` once.
func (d *Deployment) FinishReplacement(ctx context.Context) error {
	return d.runAuthorityCommand(ctx, "finish")
}

func (d *Deployment) runAuthorityCommand(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, d.options.Executable, "authority")
	command.Args = append(command.Args, arguments...)
	command.Args = append(command.Args, "--cluster", d.cluster.Directory, "--profile", d.GetProfilePath())
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("authority %s: %w: %s", arguments[0], err, strings.TrimSpace(string(output)))
	}
	return nil
}

// CheckOriginalRoot returns an error if a node presents a certificate that is valid under the original root.
func (d *Deployment) CheckOriginalRoot(ctx context.Context) error {
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: x509.NewCertPool(), ServerName: auth.NodeServerName}}
	dialer.Config.RootCAs.AppendCertsFromPEM(d.originalRoot)
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return ForEach(d.Nodes, func(node *Node) error {
		if connection, err := dialer.DialContext(ctx, "tcp", node.addresses.API); err == nil {
			_ = connection.Close()
			return fmt.Errorf("the node at %s still presents the original authority", node.addresses.API)
		}
		return nil
	})
}
