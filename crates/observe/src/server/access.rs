//! Who may ask what.
//!
//! People and scrapers give a user's name and password (HTTP Basic), and may only look: so no page that a
//! browser visits can make it change anything. Changes need a token, derived from the cluster's secret.

use base64::prelude::{BASE64_STANDARD, Engine};
use harbor::{Config, NodeId};
use hyper::header::{AUTHORIZATION, HOST, HeaderMap};
use std::net::IpAddr;
use subtle::ConstantTimeEq;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Access {
    Stranger,
    Reader,
    Operator,
}

/// One for each node, so that whoever takes over a dead node's port learns nothing that opens another.
pub(crate) fn token_for(config: &Config, node: NodeId) -> String {
    hex::encode(config.secret.derive(&format!("admin channel of node {node}")))
}

pub(super) fn access_of(headers: &HeaderMap, config: &Config, node: NodeId) -> Access {
    let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
    let granted = |allowed: bool, access| if allowed { access } else { Access::Stranger };
    match header(AUTHORIZATION).and_then(|value| value.split_once(' ')) {
        Some(("Bearer", token)) => {
            granted(token.as_bytes().ct_eq(token_for(config, node).as_bytes()).into(), Access::Operator)
        }
        _ if config.users.is_empty() => {
            granted(config.insecure || header(HOST).is_none_or(is_direct), Access::Reader)
        }
        Some(("Basic", encoded)) => granted(is_user(config, encoded).unwrap_or(false), Access::Reader),
        _ => Access::Stranger,
    }
}

fn is_user(config: &Config, encoded: &str) -> Option<bool> {
    let credentials = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
    let (name, password) = credentials.split_once(':')?;
    Some(config.authenticate(name, password.as_bytes()).is_some())
}

/// With no passwords, loopback is the only guard, and a web site can point a name of its own at loopback.
fn is_direct(host: &str) -> bool {
    let name = host.rsplit_once(':').filter(|_| !host.ends_with(']')).map_or(host, |(name, _)| name);
    name == "localhost" || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbor::NodeConfig;
    use harbor::config::{Role, User};

    fn check(config: &Config, header: hyper::header::HeaderName, value: &str, expected: Access) {
        let headers = HeaderMap::from_iter([(header, value.parse().unwrap())]);
        assert_eq!(access_of(&headers, config, NodeId(0)), expected, "{value}");
    }

    #[test]
    fn passwords_let_one_look_and_only_this_nodes_token_lets_one_act() {
        let mut config = Config::new(vec![NodeConfig::new(NodeId(0), "unused")]);
        config.users.push(User::new("ada", "right", Role::Admin));
        let basic = |credentials| format!("Basic {}", BASE64_STANDARD.encode(credentials));
        let bearer = |node| format!("Bearer {}", token_for(&config, NodeId(node)));

        check(&config, HOST, "127.0.0.1:9000", Access::Stranger);
        check(&config, AUTHORIZATION, &basic("ada:wrong"), Access::Stranger);
        check(&config, AUTHORIZATION, "Basic ???", Access::Stranger);
        check(&config, AUTHORIZATION, &basic("ada:right"), Access::Reader);
        check(&config, AUTHORIZATION, &bearer(1), Access::Stranger);
        check(&config, AUTHORIZATION, &bearer(0), Access::Operator);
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
