package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/enrollment"
	"zephra.example/zephra/internal/platform/atomicfile"
)

const defaultEnrollmentLifetime = 7 * 24 * time.Hour

// secretSuffixLength is the number of hexadecimal digits that bind a secret to the idempotency key of its change.
const secretSuffixLength = 8

func appendKeySuffix(ctx context.Context, secret string) string {
	key, _ := ctx.Value(changeKeyContextKey{}).(string)
	return secret + auth.HashSecret(secret + key)[:secretSuffixLength]
}

func generateChangeSecret(ctx context.Context) string {
	return appendKeySuffix(ctx, auth.GenerateSecret())
}

// checkChangeSecret refuses a secret from the file at path unless it was generated under the same idempotency key.
// Saving the secret of another change would make it valid again after its use or revocation.
func checkChangeSecret(ctx context.Context, path, secret string) error {
	if appendKeySuffix(ctx, secret[:max(len(secret)-secretSuffixLength, 0)]) != secret {
		return fmt.Errorf("--output %s exists, and was not written under this --%s; name a new file", path, keyFlagName)
	}
	return nil
}

// bindSecretChange makes command save the secrets from generate in the new file at *path, and then call submit, which
// reads that file. A repetition with --idempotency-key reuses the file, and so sends the same change.
func bindSecretChange(
	command *cobra.Command,
	path *string,
	generate action[[]byte],
	submit action[client.Change],
) *cobra.Command {
	requireFlags(command, "output")
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			switch _, err := os.Lstat(*path); {
			case err == nil && command.Flags().Changed(keyFlagName):
				return submit(ctx, api, arguments)
			case err == nil:
				return client.Change{}, fmt.Errorf("--output %s exists; name a new file", *path)
			case !errors.Is(err, fs.ErrNotExist):
				return client.Change{}, err
			}
			secrets, err := generate(ctx, api, arguments)
			if err == nil {
				err = atomicfile.Replace(*path, secrets)
			}
			if err != nil {
				return client.Change{}, err
			}
			change, err := submit(ctx, api, arguments)
			if client.GetOutcome(err) == client.OutcomeRefused {
				err = errors.Join(err, os.Remove(*path))
			}
			return change, err
		},
	)
}

func newTokensCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List API tokens", Args: cobra.NoArgs}
	bindQuery(list, writeTokens, func(ctx context.Context, api *client.Client, _ []string) (client.TokenList, error) {
		return api.ListTokens(ctx)
	})
	revoke := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke an API token on every node, permanently",
		Args:  cobra.ExactArgs(1),
	}
	bindChange(revoke, func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
		return api.RevokeToken(ctx, arguments[0])
	})
	return newGroup("tokens", "Create, list and revoke API tokens", newCreateTokenCommand(), list, revoke)
}

func writeTokens(output io.Writer, list client.TokenList) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("NAME", "ROLE", "REVOKED", "SITES", "EXPIRES", "SCOPE", "MAX POWER")
	for _, token := range list.Tokens {
		var expiry any = "never"
		if !token.ExpiresAt.IsZero() {
			expiry = token.ExpiresAt
		}
		table.addRow(token.Name, token.Role, token.IsRevoked, token.SiteIDs, expiry,
			formatOptional(token.Scope), omitZero(token.MaxPower))
	}
}

func newCreateTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME", Short: "Create an API token and write a profile that holds it", Args: cobra.ExactArgs(1),
		Example: "  zephra tokens create alice --role operator --output alice.yaml\n" +
			"  zephra tokens create clinics --role client --sites clinic-7,clinic-8 --output clinics.yaml",
	}
	role := command.Flags().String("role", string(config.RoleReadOnly), "operator, read-only, trader or client")
	siteIDs := command.Flags().StringSlice("sites", nil, "the `IDs` of the sites that role client may read")
	lifetime := command.Flags().Duration("valid-for", 0, "lifetime of the token; by default it never expires")
	var limits client.TokenLimits
	addPathFlags(command, &limits.Scope, "the region or `group` in which role trader may trade")
	addFlag(command, &limits.MaxPower, parsePower, "max-power", "the most `power` that role trader may trade at a time")
	path := command.Flags().String("output", "", "new profile `file`")
	generate := func(ctx context.Context, _ *client.Client, _ []string) ([]byte, error) {
		if command.Flags().Changed("valid-for") && *lifetime < time.Second {
			return nil, fmt.Errorf("--valid-for is %v, expected at least 1s", *lifetime)
		}
		if command.Flags().Changed("max-power") && limits.MaxPower <= 0 {
			return nil, fmt.Errorf("--max-power is %s, expected more than 0", formatValue(limits.MaxPower))
		}
		return config.DeriveProfile(command.Flag("profile").Value.String(), *path, generateChangeSecret(ctx))
	}
	return bindSecretChange(
		command,
		path,
		generate,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			profile, err := config.LoadProfile(*path)
			if err == nil {
				err = checkChangeSecret(ctx, *path, profile.Token)
			}
			if err != nil {
				return client.Change{}, err
			}
			return api.CreateToken(ctx, client.TokenRequest{
				Name: arguments[0], Role: *role, SHA256: auth.HashSecret(profile.Token), SiteIDs: *siteIDs,
				LifetimeMS: lifetime.Milliseconds(), TokenLimits: limits,
			})
		},
	)
}

func newEnrollmentTokensCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create-tokens [SITE...]",
		Short: "Create one-time enrollment tokens, which replace those sites' earlier tokens",
		Example: "  zephra sites create-tokens clinic-7 --output clinic-7.token\n" +
			"  zephra sites create-tokens --new --output tokens.txt",
	}
	selectsNew := command.Flags().Bool(
		"new",
		false,
		"all sites that have never enrolled or connected, and have no valid token",
	)
	lifetime := command.Flags().Duration(
		"valid-for",
		defaultEnrollmentLifetime,
		"lifetime of the tokens, at most 2160h",
	)
	path := command.Flags().String("output", "", "new `file` for the tokens, one on each line")
	generate := func(ctx context.Context, api *client.Client, siteIDs []string) (_ []byte, err error) {
		if *selectsNew == (len(siteIDs) > 0) {
			return nil, errors.New("expected either site IDs or --new")
		}
		if *selectsNew {
			siteIDs, err = listNewSites(ctx, api)
		}
		tokens := make([]enrollment.Token, len(siteIDs))
		for index, siteID := range siteIDs {
			tokens[index] = enrollment.Token{SiteID: siteID, Secret: generateChangeSecret(ctx)}
		}
		return enrollment.FormatTokens(tokens), err
	}
	return bindSecretChange(
		command,
		path,
		generate,
		func(ctx context.Context, api *client.Client, siteIDs []string) (client.Change, error) {
			hashes, err := hashTokenFile(ctx, *path)
			isForSite := func(token client.EnrollmentToken, siteID string) bool { return token.SiteID == siteID }
			if err == nil && !*selectsNew && !slices.EqualFunc(hashes, siteIDs, isForSite) {
				err = fmt.Errorf("--output %s exists, and holds the tokens of other sites; name a new file", *path)
			}
			if err != nil {
				return client.Change{}, err
			}
			return api.CreateEnrollmentTokens(ctx, hashes, *lifetime)
		},
	)
}

func listNewSites(ctx context.Context, api *client.Client) ([]string, error) {
	sites, err := api.SelectSites(ctx, "", true)
	if err == nil && len(sites.SiteIDs) == 0 {
		err = errors.New("--new matches no site; name a site to replace its token")
	}
	return sites.SiteIDs, err
}

func hashTokenFile(ctx context.Context, path string) (hashes []client.EnrollmentToken, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	tokens, err := enrollment.ReadTokens(file)
	for _, token := range tokens {
		if err := checkChangeSecret(ctx, path, token.Secret); err != nil {
			return nil, err
		}
		hashes = append(hashes, client.EnrollmentToken{SiteID: token.SiteID, SHA256: auth.HashSecret(token.Secret)})
	}
	return hashes, err
}

func newRevokeCertificateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke-certificate SITE",
		Short: "Disconnect a site until it enrolls with a new token",
		Args:  cobra.ExactArgs(1),
	}
	return bindChange(
		command,
		recordKeyChange(command, func(ctx context.Context, api *client.Client, sites []string) (client.Change, error) {
			return api.RevokeCertificate(ctx, sites[0])
		}),
	)
}
