package auth

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"errors"
)

// SecretKey encrypts the credentials for other systems that the control log holds. Every voter has it in a file
// outside its data directory, so no log or backup reveals them.
type SecretKey [sha256.Size]byte

// DeriveSecretKey returns the cluster's SecretKey, which is therefore the same for added and restored voters.
// A successor keeps that of the original authority.
func (a *Authority) DeriveSecretKey() (SecretKey, error) {
	if a.secretKey != nil {
		return SecretKey(a.secretKey), nil
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(a.key)
	return SecretKey(computeMAC(encoded, "zephra secret key")), err
}

func computeMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func (k SecretKey) newCipher() cipher.AEAD {
	block, _ := aes.NewCipher(computeMAC(k[:], "cipher")) // The key has a valid length.
	aead, _ := cipher.NewGCM(block)
	return aead
}

// Encrypt derives its nonce from secret, so that a repeated request is the same change.
func (k SecretKey) Encrypt(secret string) []byte {
	aead := k.newCipher()
	nonce := computeMAC(k[:], "nonce "+secret)[:aead.NonceSize()]
	return append(nonce, aead.Seal(nil, nonce, []byte(secret), nil)...)
}

// Decrypt fails unless encrypted is a result of Encrypt with the same key.
func (k SecretKey) Decrypt(encrypted []byte) (string, error) {
	aead := k.newCipher()
	if len(encrypted) < aead.NonceSize() {
		return "", errors.New("the encrypted secret is shorter than its nonce")
	}
	secret, err := aead.Open(nil, encrypted[:aead.NonceSize()], encrypted[aead.NonceSize():], nil)
	return string(secret), err
}
