//! Who may ask what.
//!
//! People and scrapers give a user's name and password (HTTP Basic), and may only look: so no page that a
//! browser visits can make it change anything. The `harbor` command and other nodes look with a token, derived from
//! the cluster's secret. Without TLS either can be overheard, so neither is enough for a change. That must be
//! signed, over the whole request and a challenge that the node uses once: with the secret, and also with the operator's
//! key if the node's own file names one.

use crate::config::random_bytes;
use crate::users::Roster;
use crate::{Config, Format, NodeId};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::header::{AUTHORIZATION, HOST};
use hyper::{HeaderMap, Request};
use std::net::IpAddr;
use subtle::ConstantTimeEq;

pub(crate) const CHALLENGE_PATH: &str = "/api/challenge";
/// Hooks need no signature, and so no round trip: a paused node must find its orders when it wakes.
pub(crate) const HOOKS_PATH: &str = "/api/test/";
/// Names the sender's format. A release that sends none speaks 28 or less.
pub(crate) const FORMAT_HEADER: &str = "harbor-format";
const PURPOSE: &str = "operator's request";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    Stranger,
    Reader,
    /// May also call the hooks of a test cluster.
    TokenHolder,
    /// May post the body that has this digest.
    Operator([u8; 32]),
}

/// One for each node, so that whoever takes over a dead node's port learns nothing that opens another.
pub(crate) fn token_for(config: &Config, node: NodeId) -> String {
    hex::encode(config.secret.derive(&format!("admin channel of node {node}")))
}

#[derive(Debug, thiserror::Error)]
#[error(
    "only one of the command and the node speaks format {}; use the `harbor` command of the node's release",
    Format::NEWEST
)]
pub(crate) struct OtherFormat;

/// The operator's key is missing, or is not the node's. To try again is of no use.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NoAuthority(pub(crate) String);

/// A change, or an answer, means something only within one format. A change is sent only after its challenge has passed this.
pub(crate) fn check_format(headers: &HeaderMap) -> anyhow::Result<()> {
    anyhow::ensure!(
        headers.get(FORMAT_HEADER).is_some_and(|format| *format == Format::NEWEST.to_string()),
        OtherFormat
    );
    Ok(())
}

pub(crate) fn new_challenge() -> String {
    hex::encode(random_bytes::<16>())
}

/// The `Authorization` of a change. It names the body's digest, so that no stranger's body need be read.
pub(crate) fn signature_for(
    config: &Config,
    node: NodeId,
    challenge: &str,
    path: &str,
    body: &[u8],
) -> crate::Result<String> {
    let digest = hex::encode(digest_of(body));
    let text = signed_text(node, challenge, path, &digest);
    let by_secret = config.secret.sign(PURPOSE, text.as_bytes());
    // That names the cluster and the purpose too.
    let by_key = config.sign_as_operator(&by_secret)?;
    Ok(format!("Signed {digest}:{}{}", hex::encode(by_secret), hex::encode(by_key)))
}

pub(crate) fn digest_of(body: &[u8]) -> [u8; 32] {
    ring::digest::digest(&ring::digest::SHA256, body).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn signed_text(node: NodeId, challenge: &str, path: &str, digest: &str) -> String {
    format!("{node} {path} {digest} {challenge}")
}

/// `challenge` is the one that this connection was last given, if it is still unused.
pub(crate) fn access_of<B>(
    request: &Request<B>,
    config: &Config,
    roster: &Roster,
    node: NodeId,
    challenge: Option<String>,
) -> Access {
    let header = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
    let granted = |allowed: bool, access| if allowed { access } else { Access::Stranger };
    let operator = |proof: &str| {
        let (digest, signature) = proof.split_once(':')?;
        let text = signed_text(node, &challenge?, request.uri().path(), digest);
        let signature = hex::decode(signature).ok()?;
        let (by_secret, by_key) = signature.split_first_chunk::<32>()?;
        let is_signed = config.secret.signed(PURPOSE, text.as_bytes(), by_secret)
            && roster.operator().is_none_or(|operator| operator.signed(by_secret, by_key));
        Some(granted(is_signed, Access::Operator(hex::decode(digest).ok()?.try_into().ok()?)))
    };
    match header(AUTHORIZATION).and_then(|value| value.split_once(' ')) {
        Some(("Signed", proof)) => operator(proof).unwrap_or(Access::Stranger),
        Some(("Bearer", token)) => {
            granted(token.as_bytes().ct_eq(token_for(config, node).as_bytes()).into(), Access::TokenHolder)
        }
        _ if config.users.is_empty() => {
            granted(config.insecure || header(HOST).is_none_or(is_direct), Access::Reader)
        }
        Some(("Basic", encoded)) => granted(is_user(roster, encoded).unwrap_or(false), Access::Reader),
        _ => Access::Stranger,
    }
}

fn is_user(roster: &Roster, encoded: &str) -> Option<bool> {
    let credentials = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
    let (name, password) = credentials.split_once(':')?;
    Some(roster.log_in(name, password.as_bytes()).is_some())
}

/// With no passwords, loopback is the only guard, and a web site can point a name of its own at loopback.
fn is_direct(host: &str) -> bool {
    let name = host.rsplit_once(':').filter(|_| !host.ends_with(']')).map_or(host, |(name, _)| name);
    name == "localhost" || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeConfig;
    use crate::config::{Role, User};

    fn check(config: &Config, header: hyper::header::HeaderName, value: &str, expected: Access) {
        let request = Request::post("/path").header(header, value).body(()).unwrap();
        let roster = Roster::new(config);
        assert_eq!(
            access_of(&request, config, &roster, NodeId(0), Some("fresh".into())),
            expected,
            "{value}"
        );
    }

    #[test]
    fn passwords_and_this_nodes_token_let_one_look() {
        let mut config = Config::new(vec![NodeConfig::new(NodeId(0), "unused")]);
        config.users.push(User::new("ada", "right", Role::Admin));
        let basic = |credentials| format!("Basic {}", BASE64_STANDARD.encode(credentials));
        let bearer = |node| format!("Bearer {}", token_for(&config, NodeId(node)));

        check(&config, HOST, "127.0.0.1:9000", Access::Stranger);
        check(&config, AUTHORIZATION, &basic("ada:wrong"), Access::Stranger);
        check(&config, AUTHORIZATION, "Basic ???", Access::Stranger);
        check(&config, AUTHORIZATION, &basic("ada:right"), Access::Reader);
        check(&config, AUTHORIZATION, &bearer(1), Access::Stranger);
        check(&config, AUTHORIZATION, &bearer(0), Access::TokenHolder);
    }

    #[test]
    fn a_signature_is_good_for_one_node_challenge_path_and_body() {
        let config = Config::new(vec![NodeConfig::new(NodeId(0), "unused")]);
        let signed =
            |node, challenge, path| signature_for(&config, NodeId(node), challenge, path, b"body").unwrap();
        let right = signed(0, "fresh", "/path");
        check(&config, AUTHORIZATION, &right, Access::Operator(digest_of(b"body")));
        let other_body = right.replace(&hex::encode(digest_of(b"body")), &hex::encode(digest_of(b"other")));
        for wrong in
            [signed(1, "fresh", "/path"), signed(0, "old", "/path"), signed(0, "fresh", "/"), other_body]
        {
            check(&config, AUTHORIZATION, &wrong, Access::Stranger);
        }
    }

    #[test]
    fn a_node_that_knows_the_operators_key_obeys_no_other() {
        let plain = Config::new(vec![NodeConfig::new(NodeId(0), "unused")]);
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [own, other] = dirs.each_ref().map(|dir| {
            let (mut config, file) = (plain.clone(), dir.path().join("cluster.toml"));
            config.make_operator_key(dir.path()).and_then(|()| config.save(&file)).unwrap();
            Config::load(file).unwrap()
        });
        let signed = |config| signature_for(config, NodeId(0), "fresh", "/path", b"body").unwrap();
        check(&own, AUTHORIZATION, &signed(&own), Access::Operator(digest_of(b"body")));
        check(&own, AUTHORIZATION, &signed(&other), Access::Stranger);
        check(&own, AUTHORIZATION, &signed(&plain), Access::Stranger);
    }

    #[test]
    fn a_cluster_without_users_is_open_to_look_at_but_not_through_a_strangers_name() {
        let config = Config::new(vec![NodeConfig::new(NodeId(0), "unused")]);
        for host in ["127.0.0.1:9000", "localhost:9000", "[::1]:9000", "[::1]"] {
            check(&config, HOST, host, Access::Reader);
        }
        check(&config, HOST, "rebound.example:9000", Access::Stranger);
    }
}
