package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"zephra.example/zephra/internal/identity/enrollment"
	"zephra.example/zephra/internal/site/siteconfig"
)

// enrollSites enrolls each configured site that has a token in the file at tokenPath, or on standard input for "-".
func enrollSites(configPath, tokenPath string) error {
	config, err := siteconfig.Load(configPath)
	if err != nil {
		return err
	}
	input := os.Stdin
	if tokenPath != "-" {
		input, err = os.Open(tokenPath)
		if err != nil {
			// The message omits tokenPath, which may be a token given by mistake.
			return fmt.Errorf("--enroll: cannot open the token file: %w", errors.Unwrap(err))
		}
		defer input.Close()
	}
	tokens, err := enrollment.ReadTokens(input)
	if err != nil {
		return err
	}
	secrets := map[string]string{}
	for _, token := range tokens {
		secrets[token.SiteID] = token.Secret
	}
	var results []error
	for _, site := range config.Sites {
		if secret, exists := secrets[site.ID]; exists {
			results = append(results, enrollSite(config, site, secret))
		}
	}
	if len(results) == 0 {
		return fmt.Errorf("the token file has no token for a site of %s, such as %q", configPath, config.Sites[0].ID)
	}
	return errors.Join(results...)
}

func enrollSite(config siteconfig.Config, site siteconfig.Site, secret string) error {
	if err := enrollment.EnrollSite(context.Background(), config.GetEnrollmentSettings(site), secret); err != nil {
		return fmt.Errorf("enroll site %q: %w", site.ID, err)
	}
	fmt.Printf("Site %s is enrolled. Its key is in %s.\n", site.ID, site.KeyFile)
	return nil
}
