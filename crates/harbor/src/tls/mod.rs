//! TLS: a cluster's certificates, and `rustls` configurations that use them.
//!
//! A cluster has an authority of its own. Node 7's certificate carries the name `node-7.harbor`, and a peer
//! that claims to be node 7 must show it. It also carries the node's hosts, which is what clients check,
//! and `cluster.harbor`, for guests that come by way of a load balancer.
//! A packet that comes by way of a third node must bear its sender's signature, and that certificate.

mod handshakes;
mod signatures;
mod verifier;

pub(crate) use handshakes::{Acceptor, awaits_hello};
#[doc(hidden)]
pub use handshakes::{HandshakeThreads, has_left};
pub use rustls;
pub(crate) use signatures::Signatures;

use crate::config::{Config, NodeConfig, Tls, host_of};
use crate::error::{Error, Result};
use crate::os::write_private;
use harbor_core::NodeId;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::client::{WantsClientCert, WebPkiServerVerifier};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier, crypto::CryptoProvider,
};
use std::collections::BTreeSet;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use verifier::Verifier;

/// Makes, in `dir`, a certificate and key for each node that has none, and first an authority if need be.
/// Returns the `[tls]` section that names them. No node needs `ca.key`: keep it elsewhere, for adding nodes.
pub fn generate(config: &Config, dir: &Path) -> Result<Tls> {
    make_files(config, dir).map_err(|error| unusable(dir, error))?;
    Ok(Tls {
        ca: dir.join("ca.pem"),
        cert: dir.join("node-{id}.pem"),
        key: dir.join("node-{id}.key"),
        clients: true,
    })
}

/// For the listeners that a node opens to clients. `None` if they are to speak in the clear.
pub fn acceptor(config: &Config, id: NodeId) -> Result<Option<Arc<ServerConfig>>> {
    let Some(tls) = config.tls.as_ref().filter(|tls| tls.clients) else { return Ok(None) };
    let (chain, key) = identity(tls, id)?;
    let server = server_builder().with_no_client_auth().with_single_cert(chain, key);
    Ok(Some(Arc::new(server.map_err(|error| unusable(&tls.cert, error))?)))
}

/// For connecting to those listeners, with [`server_name`].
pub fn connector(config: &Config) -> Result<Option<Arc<ClientConfig>>> {
    let Some(tls) = config.tls.as_ref().filter(|tls| tls.clients) else { return Ok(None) };
    connector_trusting(&tls.ca).map(Some)
}

/// The same, for one who has only the authority's certificate.
pub(crate) fn connector_trusting(ca: &Path) -> Result<Arc<ClientConfig>> {
    Ok(Arc::new(client_builder(ca)?.with_no_client_auth()))
}

/// The name in a node's certificate, by which a client checks it.
pub fn server_name(id: NodeId) -> ServerName<'static> {
    ServerName::try_from(format!("node-{id}.harbor")).expect("it is a valid host name")
}

/// Both ends of links between nodes.
pub(crate) struct Mutual {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Mutual {
    pub fn load(tls: &Tls, id: NodeId) -> Result<Mutual> {
        let (roots, (chain, key)) = (authority(&tls.ca)?, identity(tls, id)?);
        if !belongs_to(&chain, id) {
            return Err(unusable(&tls.cert, format!("the certificate is not for node-{id}.harbor")));
        }
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider()).build();
        let verifier = verifier.map_err(|error| unusable(&tls.ca, error))?;
        let server = server_builder().with_client_cert_verifier(Arc::new(Verifier(verifier)));
        let server = server.with_single_cert(chain.clone(), key.clone_key());
        let mut server = server.map_err(|error| unusable(&tls.cert, error))?;
        let client = client_builder(&tls.ca)?.with_client_auth_cert(chain, key);
        let mut client = client.map_err(|error| unusable(&tls.cert, error))?;
        // Links last, so resuming them is not worth a cache in each of a thousand processes.
        client.resumption = rustls::client::Resumption::disabled();
        server.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(Mutual { client: Arc::new(client), server: Arc::new(server) })
    }

    #[cfg(test)]
    pub fn log_keys_to(&mut self, log: Arc<dyn rustls::KeyLog>) {
        Arc::make_mut(&mut self.client).key_log = log.clone();
        Arc::make_mut(&mut self.server).key_log = log;
    }

    /// As the caller of the given node, or else as the one who is called.
    pub fn session(&self, calling: Option<NodeId>) -> Result<rustls::Connection, rustls::Error> {
        Ok(match calling {
            Some(peer) => rustls::ClientConnection::new(self.client.clone(), server_name(peer))?.into(),
            None => rustls::ServerConnection::new(self.server.clone())?.into(),
        })
    }
}

/// Only checks the name: the handshake has checked the signatures.
pub(crate) fn belongs_to(chain: &[CertificateDer], id: NodeId) -> bool {
    let own = chain.first().and_then(|certificate| ParsedCertificate::try_from(certificate).ok());
    own.is_some_and(|own| rustls::client::verify_server_name(&own, &server_name(id)).is_ok())
}

/// `rustls` frowns on `ring` for lacking post-quantum key exchange, but its alternative is a far larger build.
#[allow(deprecated)]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn server_builder() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("ring has them")
}

fn client_builder(ca: &Path) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    let verifier = WebPkiServerVerifier::builder_with_provider(authority(ca)?, provider()).build();
    let verifier = Verifier(verifier.map_err(|error| unusable(ca, error))?);
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    Ok(builder.expect("ring has them").dangerous().with_custom_certificate_verifier(Arc::new(verifier)))
}

fn authority(ca: &Path) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(ca)? {
        roots.add(certificate).map_err(|error| unusable(ca, error))?;
    }
    Ok(Arc::new(roots))
}

impl Tls {
    /// Where that node's certificate is.
    #[doc(hidden)]
    pub fn cert_of(&self, id: NodeId) -> PathBuf {
        path_of(&self.cert, id)
    }
}

fn path_of(pattern: &Path, id: NodeId) -> PathBuf {
    pattern.to_string_lossy().replace("{id}", &id.to_string()).into()
}

fn identity(tls: &Tls, id: NodeId) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    let (cert, key) = (&tls.cert_of(id), &path_of(&tls.key, id));
    Ok((certificates(cert)?, PrivateKeyDer::from_pem_file(key).map_err(|error| unusable(key, error))?))
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(|error| unusable(path, error))
}

fn unusable(path: &Path, problem: impl std::fmt::Display) -> Error {
    Error::Config(format!("TLS: {}: {problem}", path.display()))
}

fn authority_name(config: &Config) -> String {
    format!("Harbor cluster {}", config.cluster)
}

/// Whether [`generate`] has made that authority, for this cluster. It can sign for no other, even with the key.
#[doc(hidden)]
pub fn has_generated_authority(config: &Config, tls: &Tls) -> bool {
    let name = authority_name(config);
    let mut roots = certificates(&tls.ca).into_iter().flatten();
    roots.any(|root| root.windows(name.len()).any(|bytes| bytes == name.as_bytes()))
}

fn make_files(config: &Config, dir: &Path) -> Result<(), Box<dyn std::error::Error>> {
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let mut authority = timeless(Vec::new())?;
    authority.distinguished_name.push(DnType::CommonName, authority_name(config));
    authority.is_ca = IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    if !dir.join("ca.pem").exists() {
        let key = KeyPair::generate()?;
        write_private(&dir.join("ca.key"), key.serialize_pem().as_bytes())?;
        write_private(&dir.join("ca.pem"), authority.self_signed(&key)?.pem().as_bytes())?;
    }
    let key = std::fs::read_to_string(dir.join("ca.key")).map_err(|error| format!("ca.key: {error}"))?;
    let issuer = Issuer::new(authority, KeyPair::from_pem(&key)?);
    for node in &config.nodes {
        let file = |kind| dir.join(format!("node-{}.{kind}", node.id));
        if !file("pem").exists() {
            let key = KeyPair::generate()?;
            write_private(&file("key"), key.serialize_pem().as_bytes())?;
            write_private(&file("pem"), describe(node)?.signed_by(&key, &issuer)?.pem().as_bytes())?;
        }
    }
    Ok(())
}

/// Valid by any clock, for clients that check with a library of their own.
fn timeless(names: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    Ok(params)
}

fn describe(node: &NodeConfig) -> Result<CertificateParams, rcgen::Error> {
    let name = server_name(node.id).to_str().into_owned();
    let hosts = node.addresses().filter_map(|(_, address)| host_of(address));
    let names: BTreeSet<&str> = hosts.chain([&name, "cluster.harbor", "localhost", "127.0.0.1"]).collect();
    let mut params = timeless(names.into_iter().map(String::from).collect())?;
    params.distinguished_name.push(DnType::CommonName, name);
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}
