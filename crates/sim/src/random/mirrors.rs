//! Mirrors that follow the feed, stop, and go on from their positions on other nodes.
//!
//! Each record's notes say what it found in the objects that it held, and what it left there. A mirror must hold just what
//! each commit found, so none is missing, repeated, out of order, or from a record that was lost. In the end it must equal a
//! snapshot at that snapshot's position, and the history's checker vouches for snapshots.
//!
//! In half the runs one mirror is a backup that follows: it has the values themselves, and applies the hubs' patches to them.
//! In a quarter nothing is watched, and the only reader is a [subscriber](super::subscribers).

use super::dice::Dice;
use super::subscribers::Heard;
use crate::clients::{Clients, Job};
use crate::{Setup, World};
use fastrand::Rng;
use harbor_core::client::Objects;
use harbor_core::feed::{
    FeedPage, FeedPolicy, FeedPosition, FeedRefusal, FeedTopic, NoteSubject, NotedCommit, Notes, Prefixes,
};
use harbor_core::patch::Patch;
use harbor_core::scan::{Page, Scan, ScanId};
use harbor_core::views::Command;
use harbor_core::{NodeId, ObjectId, Time, Value};
use std::collections::BTreeMap;
use std::hash::BuildHasher;

/// The most objects that a record only reads, and has notes on. And what a note takes.
const MOST_READS: usize = 32;
const NOTE_BYTES: usize = 28;
const PREFIXES: [&[u8]; 3] = [b"", b"a", b"b"];

pub(super) struct Mirrors {
    rng: Rng,
    mirrors: Vec<Mirror>,
    /// Whether the operator keeps little, or stops watching now and then. Otherwise no reader may be refused.
    is_fickle: bool,
    keeps_patches: bool,
    /// Each is to take a snapshot, and to come to its position.
    is_ending: bool,
    commits: u64,
}

struct Mirror {
    topic: FeedTopic,
    heard: Option<Heard>,
    copy: Option<Copy>,
    /// A snapshot that it is reading, and the next page of that.
    loading: Option<(Option<Copy>, Scan)>,
    /// The snapshot that it must come to.
    goal: Option<Copy>,
    asked: Option<Asked>,
    rests_until: Time,
    has_ended: bool,
}

/// The digest of each object that exists.
#[derive(Debug, PartialEq)]
struct Copy {
    position: FeedPosition,
    digests: BTreeMap<Vec<u8>, u64>,
    /// In place of those, for a reader of patches.
    values: BTreeMap<ObjectId, Vec<u8>>,
}

struct Asked {
    node: NodeId,
    /// When the node's process began.
    process: Time,
    id: ScanId,
}

impl Mirrors {
    pub fn new(setup: &mut Setup) -> Mirrors {
        setup.settings.appraiser.describe = describe;
        setup.notes_bytes = |writes| (writes + MOST_READS) * NOTE_BYTES;
        let mut rng = Rng::with_seed(crate::object_id(setup.seed.rotate_left(8)).0);
        let mirror = |topic| Mirror {
            topic,
            heard: None,
            copy: None,
            loading: None,
            goal: None,
            asked: None,
            rests_until: Time::NEVER,
            has_ended: false,
        };
        let prefixes = [PREFIXES[0], rng.pick(&PREFIXES), rng.pick(&PREFIXES)];
        let topics = prefixes.into_iter().map(|prefix| FeedTopic::Names(prefix.into()));
        let keeps_patches = setup.seed % 2 == 1;
        setup.copies_of_writes = 1 + usize::from(keeps_patches);
        let mirrors = match setup.seed % 4 {
            2 => vec![mirror(FeedTopic::Channels(Value::ABSENT))],
            _ => topics.chain(keeps_patches.then_some(FeedTopic::Patches)).map(mirror).collect(),
        };
        Mirrors { is_fickle: rng.one_in(3), keeps_patches, rng, mirrors, is_ending: false, commits: 0 }
    }

    pub fn have_subscriber(&self) -> bool {
        matches!(self.mirrors[0].topic, FeedTopic::Channels(_))
    }

    pub fn check_messages(&self, clients: &Clients) {
        self.mirrors.iter().flat_map(|mirror| &mirror.heard).for_each(|heard| heard.check(clients));
    }

    /// Has the operator watch everything, unless that is so already. Returns whether it is.
    pub fn watch(&mut self, world: &mut World<Job>, nodes: &[NodeId]) -> bool {
        let is_watched = self.have_subscriber()
            || world.view().is_some_and(|view| view.feed.policy.prefixes.contains(&b""[..]));
        if !is_watched {
            self.order(world, nodes, |policy, _| _ = policy.prefixes.insert(Vec::new()));
        }
        is_watched
    }

    /// Perhaps the operator changes the policy.
    pub fn stir(&mut self, world: &mut World<Job>, nodes: &[NodeId]) {
        let is_fickle = self.is_fickle;
        if self.rng.one_in(if is_fickle { 2 } else { 6 }) && !self.have_subscriber() {
            self.order(world, nodes, |policy, rng| {
                let prefix = rng.pick(&PREFIXES[usize::from(!is_fickle)..]);
                if is_fickle && rng.one_in(4) {
                    policy.prefixes.clear();
                } else if !policy.prefixes.remove(prefix) {
                    policy.prefixes.insert(prefix.into());
                }
            });
        }
    }

    fn order(
        &mut self,
        world: &mut World<Job>,
        nodes: &[NodeId],
        change: impl FnOnce(&mut FeedPolicy, &mut Rng),
    ) {
        let Some(mut feed) = world.view().map(|view| view.feed.clone()) else { return };
        change(&mut feed.policy, &mut self.rng);
        feed.policy.keeps_patches = self.keeps_patches && feed.policy.prefixes.contains(&b""[..]);
        if self.is_fickle {
            feed.policy.keep_bytes = self.rng.scale(1 << 10..=1 << 18);
        }
        let node = self.rng.pick(nodes);
        if world.is_awake(node) {
            world.command(node, Command::Feed(feed.revision + 1, feed.policy));
        }
    }

    pub fn begin(&mut self) {
        self.mirrors.iter_mut().for_each(|mirror| mirror.rests_until = Time(0));
    }

    pub fn end(&mut self) {
        self.is_ending = true;
    }

    pub fn have_ended(&self) -> bool {
        self.mirrors.iter().all(|mirror| mirror.has_ended)
    }

    /// How many commits they have taken.
    pub fn commits(&self) -> u64 {
        self.commits
    }

    pub fn tend(&mut self, world: &mut World<Job>, nodes: &[NodeId]) {
        let mut mirrors = std::mem::take(&mut self.mirrors);
        for mirror in mirrors.iter_mut().filter(|mirror| !mirror.has_ended) {
            if let Some(Asked { node, process, id }) = mirror.asked {
                let is_alive = world.is_up(node) && world.started_at(node) == process;
                match world.is_awake(node).then(|| world.take_page(node, id)).flatten().filter(|_| is_alive) {
                    None if is_alive && nodes.contains(&node) => continue,
                    Some(Ok(page)) => self.take(mirror, page, world.now()),
                    None | Some(Err(_)) => mirror.loading = None,
                }
            }
            let stays = mirror.loading.is_some() || !self.rng.one_in(8);
            let node =
                mirror.asked.take().filter(|_| stays).map_or_else(|| self.rng.pick(nodes), |it| it.node);
            if world.is_awake(node)
                && !mirror.has_ended
                && (mirror.rests_until <= world.now() || self.is_ending)
            {
                let (scan, most) = self.next_question(mirror);
                mirror.asked =
                    Some(Asked { node, process: world.started_at(node), id: world.scan(node, scan, most) });
            }
        }
        self.mirrors = mirrors;
    }

    fn next_question(&mut self, mirror: &mut Mirror) -> (Scan, usize) {
        match &mirror.copy {
            Some(copy) if mirror.loading.is_none() && (mirror.goal.is_some() || !self.is_ending) => {
                let most = if self.is_ending { 1000 } else { self.rng.scale(1..=1000) as usize };
                (Scan::Changes { topic: mirror.topic.clone(), after: Some(copy.position) }, most)
            }
            _ => (mirror.loading.get_or_insert((None, Scan::Snapshot)).1.clone(), usize::MAX),
        }
    }

    fn take(&mut self, mirror: &mut Mirror, page: Page, now: Time) {
        match *page.feed.expect("the page has a position") {
            FeedPage::Commits { next, .. } if mirror.loading.is_some() => {
                mirror.load(&page.objects, page.cursor, next);
                if matches!(mirror.topic, FeedTopic::Channels(_)) {
                    mirror.heard.get_or_insert_with(|| Heard::new(now));
                }
            }
            FeedPage::Commits { commits, next, .. } => {
                self.commits += commits.len() as u64;
                mirror.follow(&commits, next);
                if self.rng.one_in(30) {
                    mirror.rests_until = now + self.rng.span(crate::ms(1)..=crate::ms(3000));
                }
            }
            FeedPage::Refused(why) => {
                assert!(
                    self.is_fickle && why != FeedRefusal::Foreign,
                    "a mirror is refused with no excuse: {why:?}"
                );
                (mirror.copy, mirror.goal, mirror.rests_until) = (None, None, now + crate::ms(200));
            }
        }
    }
}

impl Mirror {
    fn load(&mut self, objects: &Objects, cursor: Option<u64>, position: FeedPosition) {
        let (copy, _) = self.loading.take().expect("it is loading");
        let mut copy = copy.unwrap_or(Copy { position, digests: BTreeMap::new(), values: BTreeMap::new() });
        assert_eq!(copy.position, position, "the pages of a snapshot have different positions");
        if let FeedTopic::Names(prefix) = &self.topic {
            let named = objects.iter().map(|(object, value)| (name_of(*object), digest(value)));
            copy.digests.extend(named.filter(|(name, _)| name.starts_with(prefix)));
        } else if self.topic == FeedTopic::Patches {
            copy.values.extend(objects.iter().map(|(object, value)| (*object, value.to_vec())));
        }
        match cursor {
            Some(cursor) => self.loading = Some((Some(copy), Scan::SnapshotFrom { cursor })),
            None if self.copy.is_none() => self.copy = Some(copy),
            None => self.goal = Some(copy),
        }
    }

    fn follow(&mut self, commits: &[NotedCommit], next: FeedPosition) {
        let copy = self.copy.as_mut().expect("it has asked from its copy's position");
        let end = self.goal.as_ref().map_or(next, |goal| goal.position.min(next));
        for commit in commits.iter().filter(|commit| commit.position <= end) {
            assert!(commit.position > copy.position, "the feed goes back to {}", commit.position);
            for (subject, body) in Notes::read(&commit.notes) {
                if (subject, &self.topic) == (NoteSubject::Patches, &FeedTopic::Patches) {
                    Patch::read(body).for_each(|patch| copy.patch(&patch.expect("the hub has made it")));
                    continue;
                }
                if let (NoteSubject::Channel(_), Some(heard)) = (subject, &mut self.heard) {
                    heard.take(body);
                    continue;
                }
                let (NoteSubject::Name(name), &[found, left]) = (subject, body.as_chunks().0) else {
                    panic!("the feed has a note that nobody made");
                };
                assert!(name.starts_with(self.topic.prefix()), "the feed has a note of another prefix");
                let (has, left) = (copy.digests.remove(name).unwrap_or(0), u64::from_le_bytes(left));
                assert!(
                    has == u64::from_le_bytes(found),
                    "a mirror is wrong: it does not hold what the commit at {} found in {name:x?}",
                    commit.position
                );
                copy.digests.extend((left != 0).then(|| (name.to_vec(), left)));
            }
            copy.position = commit.position;
        }
        assert!(end >= copy.position, "the feed goes back to {end}");
        copy.position = end;
        if let Some(goal) = self.goal.as_ref().filter(|goal| goal.position == end) {
            assert!(goal == copy, "a mirror is wrong: it differs from the snapshot at {end}");
            self.has_ended = true;
        }
    }
}

impl Copy {
    fn patch(&mut self, patch: &Patch) {
        let new = patch.apply(&self.values.remove(&patch.object).unwrap_or_default());
        let new = new.expect("a mirror is wrong: it does not hold the value that a patch was made for");
        self.values.extend((!new.is_empty()).then_some((patch.object, new)));
    }
}

fn describe(watched: &Prefixes, held: &Objects, writes: &[(ObjectId, Value)], notes: &mut Notes) {
    let (written, mut reads) = (BTreeMap::from_iter(writes.iter().map(|(object, value)| (object, value))), 0);
    for (object, found) in held {
        let (name, left) = (name_of(*object), written.get(object).copied());
        reads += usize::from(left.is_none());
        if watched.cover(&name) && (left.is_some() || reads <= MOST_READS) {
            let digests = [found, left.unwrap_or(found)].map(|value| digest(value).to_le_bytes());
            notes.add(NoteSubject::Name(&name), digests.as_flattened());
        }
    }
}

fn name_of(object: ObjectId) -> Vec<u8> {
    [PREFIXES[1 + (object.0 >> 8) as usize % 2], &object.0.to_be_bytes()].concat()
}

fn digest(value: &[u8]) -> u64 {
    if value.is_empty() { 0 } else { rustc_hash::FxBuildHasher.hash_one(value) | 1 }
}
