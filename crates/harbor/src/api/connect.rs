//! Starting a guest.

use super::handle::Harbor;
use super::local_node::{GuestTerms, LocalNode};
use crate::body::nesting;
use crate::config::{Config, random_bytes};
use crate::encoding::keys::Hasher;
use crate::error::Result;
use crate::lines::{Dialer, Url};
use crate::runtime::{self, Dialling, Footing};
use harbor_core::NodeId;
use std::sync::Arc;

impl Harbor {
    /// Connects to a cluster as a *guest*, and returns once it can run transactions. A guest has no disk, no id and no
    /// vote, so it may come and go as it likes. Its bodies run here, as a member's do.
    ///
    /// The URL is `harbor://[user:password@]host:port[,host:port...]`, with the `guest` addresses of some members, or that
    /// of a load balancer. For TLS write `harbors://`, and end it with `?ca=PATH`, or set `HARBOR_CA`.
    ///
    /// ```no_run
    /// let harbor = harbor::Harbor::connect("harbor://127.0.0.1:8379")?;
    /// let visits = harbor::Object::<u64>::new("visits");
    /// harbor.atomically(move |tx| {
    ///     let count = tx.get_for_update(&visits)?.unwrap_or(0);
    ///     tx.set(&visits, &(count + 1))
    /// })?;
    /// # Ok::<(), harbor::Error>(())
    /// ```
    ///
    /// It fails if no address answers. Later it finds another member by itself. A forked child cannot use its parent's
    /// handle ([`Error::Forked`](crate::Error::Forked)), and must connect afresh.
    pub fn connect(url: &str) -> Result<Harbor> {
        let dialer = Dialer::new(Url::parse(url)?, u16::from_le_bytes(random_bytes()).into())?;
        Harbor::connect_with(dialer, Config::new(Vec::new()), NodeId::FIRST_SEAT)
    }

    /// For one of a test cluster's `test_guests`. It keeps its id and its file, and tries the nearest members first.
    #[doc(hidden)]
    pub fn connect_as(config: &Config, id: NodeId) -> Result<Harbor> {
        let me = config.node(id)?;
        let mut members =
            Vec::from_iter(config.nodes.iter().filter(|node| !config.test_guests.contains(&node.id)));
        members
            .sort_by_key(|node| (node.site != me.site, node.rack != me.rack, id.0.wrapping_sub(node.id.0)));
        let addresses = Vec::from_iter(members.iter().filter_map(|node| node.guest.as_deref()));
        let dialer = Dialer::new(Url::parse(&format!("harbor://{}", addresses.join(",")))?, 0)?;
        Harbor::connect_with(dialer, config.clone(), id)
    }

    fn connect_with(mut dialer: Dialer, config: Config, id: NodeId) -> Result<Harbor> {
        nesting::may_block()?;
        let (first, welcome) = dialer.dial_first()?;
        let config = Config { cluster: welcome.cluster, settings: welcome.settings, ..config };
        let terms = GuestTerms { may_write: dialer.may_write.clone() };
        let (mut settings, hasher) = (config.settings_for_guest(id)?, Hasher::with_keys(welcome.hash_keys));
        settings.appraiser = crate::body::appraisal::appraiser(&hasher);
        let runtime = runtime::start(config, settings, Footing::Guest(Dialling::new(dialer, first), hasher))?;
        let patience = runtime.timing.give_up_after;
        let harbor = Harbor::owning(Arc::new(LocalNode {
            guest: Some(terms),
            ..LocalNode::new(runtime, Harbor::begin_in_lull)
        }));
        harbor.wait_until_serving(patience)?;
        Ok(harbor)
    }
}
