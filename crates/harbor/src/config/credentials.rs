//! Who a cluster is, and who may talk to it.

use ring::{hmac, rand::SecureRandom};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::path::PathBuf;

/// Drawn at random when a cluster is first configured. In a file, 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 8]);

impl ClusterId {
    pub fn random() -> ClusterId {
        ClusterId(random_bytes())
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// Known to all nodes of a cluster, and never printed. In a file, 32 hexadecimal digits.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(#[serde(with = "hex")] [u8; 16]);

impl Secret {
    pub fn random() -> Secret {
        Secret(random_bytes())
    }

    /// A key for one purpose, which tells nothing about the secret or about keys for other purposes.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), purpose.as_bytes());
        tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    /// Shows, to anyone else who has the secret, that `message` comes from one who has it too.
    pub fn sign(&self, purpose: &str, message: &[u8]) -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.derive(purpose)), message);
        tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    /// Checks what [`Secret::sign`] made, in constant time.
    pub fn signed(&self, purpose: &str, message: &[u8], signature: &[u8]) -> bool {
        hmac::verify(&hmac::Key::new(hmac::HMAC_SHA256, &self.derive(purpose)), message, signature).is_ok()
    }

    /// Safe to show, and enough to notice that two secrets differ.
    pub(crate) fn fingerprint(&self) -> [u8; 8] {
        *self.derive("fingerprint").first_chunk().expect("8 bytes of 32")
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// PEM files, as [`crate::tls::generate`] makes them. In a path, `{id}` stands for the node's id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The cluster's certificate authority.
    pub ca: PathBuf,
    /// The node's certificate.
    pub cert: PathBuf,
    /// The node's private key.
    pub key: PathBuf,
    /// Whether clients must use TLS too. Nodes always do.
    #[serde(default = "yes")]
    pub clients: bool,
}

fn yes() -> bool {
    true
}

/// One who may use the guest port, the Redis port or the admin port.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub name: String,
    /// `SALT:HMAC`, both hexadecimal: HMAC-SHA-256 of the password, keyed by the salt. It is quick to check,
    /// as every connection must, and so also quick to guess at: use long, random passwords.
    pub password_hash: String,
    pub role: Role,
}

/// Each role may do all that those before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    ReadOnly,
    ReadWrite,
    Admin,
}

impl User {
    /// Hashes the password, with a fresh salt.
    pub fn new(name: &str, password: &str, role: Role) -> User {
        let salt: [u8; 16] = random_bytes();
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &salt), password.as_bytes());
        User { name: name.into(), password_hash: format!("{}:{}", hex::encode(salt), hex::encode(tag)), role }
    }

    /// A password of 128 random bits.
    pub fn random_password() -> String {
        hex::encode(random_bytes::<16>())
    }

    pub(crate) fn find<'a>(users: &'a [User], name: &str, password: &[u8]) -> Option<&'a User> {
        users.iter().find(|user| user.name == name && user.accepts(password))
    }

    fn accepts(&self, password: &[u8]) -> bool {
        self.salt_and_tag().is_some_and(|(salt, tag)| {
            hmac::verify(&hmac::Key::new(hmac::HMAC_SHA256, &salt), password, &tag).is_ok()
        })
    }

    pub(super) fn problem(&self) -> Result<(), String> {
        let parsed = self.salt_and_tag().map(drop);
        parsed
            .ok_or_else(|| format!("user {:?}: `password_hash` must be SALT:HMAC, in hexadecimal", self.name))
    }

    fn salt_and_tag(&self) -> Option<(Vec<u8>, Vec<u8>)> {
        let (salt, tag) = self.password_hash.split_once(':')?;
        Some((hex::decode(salt).ok()?, hex::decode(tag).ok()?))
    }
}

impl fmt::Debug for User {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("User").field("name", &self.name).field("role", &self.role).finish_non_exhaustive()
    }
}

/// From the operating system, and so fit for keys and challenges.
pub fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    ring::rand::SystemRandom::new().fill(&mut bytes).expect("the operating system gives random bytes");
    bytes
}
