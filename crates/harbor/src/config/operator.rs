//! The key that commands are signed with. Nodes hold only its public half, so no node's files can give one.

use super::Config;
use crate::error::{Error, Result};
use crate::os::write_private;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use rustls::pki_types::{PrivatePkcs8KeyDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::path::Path;

/// It lies beside the operator's cluster file.
pub const OPERATOR_KEY_FILE: &str = "operator.key";

/// The public half of an Ed25519 key. In a file, 64 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operator(#[serde(with = "hex")] [u8; 32]);

impl Operator {
    pub(crate) fn signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }
}

impl Config {
    /// Writes a new `operator.key` into `dir`, in place of any other, and sets [`Config::operator`] to its public half.
    pub fn make_operator_key(&mut self, dir: &Path) -> Result<()> {
        let file = dir.join(OPERATOR_KEY_FILE);
        let cannot = |error: &dyn Display| Error::Config(format!("cannot write {}: {error}", file.display()));
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).map_err(|error| cannot(&error))?;
        write_private(&file, key.serialize_pem().as_bytes()).map_err(|error| cannot(&error))?;
        self.operator = Some(Operator(key.public_key_raw().try_into().expect("such a key has 32 bytes")));
        Ok(())
    }

    /// Empty if it names no operator.
    pub(crate) fn sign_as_operator(&self, message: &[u8]) -> Result<Vec<u8>> {
        let Some(operator) = self.operator else { return Ok(Vec::new()) };
        let file = self.source.file().unwrap_or(Path::new("")).with_file_name(OPERATOR_KEY_FILE);
        let unusable = |error: &dyn Display| {
            Error::Config(format!("this command needs the operator's key, {}: {error}", file.display()))
        };
        let der = PrivatePkcs8KeyDer::from_pem_file(&file).map_err(|error| unusable(&error))?;
        let key = Ed25519KeyPair::from_pkcs8_maybe_unchecked(der.secret_pkcs8_der());
        let key = key.map_err(|error| unusable(&error))?;
        if key.public_key().as_ref() != operator.0 {
            return Err(unusable(&"it is not the one that the cluster file names"));
        }
        Ok(key.sign(message).as_ref().into())
    }
}
