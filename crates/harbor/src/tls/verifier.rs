//! The two ways in which Harbor checks a chain of certificates otherwise than `rustls` does.
//!
//! - A long chain is refused unread. A verifier tries every path through the certificates that the other end sends.
//!   Through a dozen of one name, that takes seconds.
//! - No certificate is too new for a clock that is known to be wrong, as after a boot with a dead battery. Expiry still
//!   counts.

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use std::sync::Arc;

/// Four make at most 64 paths. The authority that [`generate`](super::generate) makes needs none.
const MOST_INTERMEDIATES: usize = 4;
/// The start of 2027, in Unix time. This program did not exist before it.
const EARLIEST_TRUE_TIME: u64 = 1_798_761_600;

#[derive(Debug)]
pub(super) struct Verifier<V: ?Sized>(pub Arc<V>);

fn check<T>(
    intermediates: &[CertificateDer],
    mut now: UnixTime,
    verify_at: impl Fn(UnixTime) -> Result<T, Error>,
) -> Result<T, Error> {
    if intermediates.len() > MOST_INTERMEDIATES {
        return Err(Error::General(format!(
            "a chain has over {MOST_INTERMEDIATES} intermediate certificates"
        )));
    }
    if now.as_secs() >= EARLIEST_TRUE_TIME {
        return verify_at(now);
    }
    // Each round passes the start of one more certificate.
    loop {
        match verify_at(now) {
            Err(Error::InvalidCertificate(CertificateError::NotValidYetContext { not_before, .. }))
                if not_before > now =>
            {
                now = not_before
            }
            verdict => return verdict,
        }
    }
}

impl<V: ClientCertVerifier + ?Sized> ClientCertVerifier for Verifier<V> {
    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        check(intermediates, now, |now| self.0.verify_client_cert(own, intermediates, now))
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

impl<V: ServerCertVerifier + ?Sized> ServerCertVerifier for Verifier<V> {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        check(intermediates, now, |now| {
            self.0.verify_server_cert(own, intermediates, name, ocsp_response, now)
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::provider;
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, date_time_ymd};
    use rustls::{RootCertStore, client::WebPkiServerVerifier, server::WebPkiClientVerifier};
    use std::time::Duration;

    fn authority() -> CertifiedIssuer<'static, KeyPair> {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
    }

    #[test]
    fn only_a_clock_that_cannot_be_right_excuses_an_early_certificate() {
        let (ours, theirs, mut roots) = (authority(), authority(), RootCertStore::empty());
        roots.add(ours.der().clone()).unwrap();
        let of_clients = WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider());
        let of_clients = Verifier(of_clients.build().unwrap());
        let of_servers = WebPkiServerVerifier::builder_with_provider(roots.into(), provider());
        let of_servers = Verifier(of_servers.build().unwrap());
        for (issuer, from, until, clock, is_valid) in [
            (&ours, 1975, 4096, 1970, true),
            (&ours, 2026, 2028, 1970, true),
            (&ours, 2026, 2028, 2030, false),
            (&ours, 2031, 2033, 2030, false),
            (&ours, 2029, 2033, 2030, true),
            (&theirs, 1975, 4096, 1970, false),
        ] {
            let mut params = CertificateParams::new(["quay".into()]).unwrap();
            (params.not_before, params.not_after) = (date_time_ymd(from, 1, 1), date_time_ymd(until, 1, 1));
            let own = params.signed_by(&KeyPair::generate().unwrap(), issuer).unwrap();
            let now = UnixTime::since_unix_epoch(Duration::from_secs((clock - 1970) * 365 * 86_400));
            let as_client = of_clients.verify_client_cert(own.der(), &[], now);
            let as_server =
                of_servers.verify_server_cert(own.der(), &[], &"quay".try_into().unwrap(), &[], now);
            assert_eq!([as_client.is_ok(), as_server.is_ok()], [is_valid; 2], "from {from}, in {clock}");
        }
    }
}
