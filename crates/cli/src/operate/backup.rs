//! `harbor backup` and `harbor restore`

use super::{Dir, show};
use anyhow::{Context, Result, ensure};
use futures_util::future::{Either, select};
use harbor::backup::{Archive, Contents, Excerpt, Following, FollowingNews, RestoreMode, RestorePoint};
use harbor_admin::backup;
use harbor_admin::feed::{self, FeedOrder};
use harbor_admin::following::SaveProgress;
use harbor_admin::words::{count, parse_key};
use harbor_admin::{Client, following, progress};
use indicatif::HumanBytes;
use std::io::Write;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

/// How long a backup that is told to end tries to tell the cluster.
const LAST_WORD: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct BackupArgs {
    /// Replaced only once the new backup is complete. With --follow, a directory
    #[arg(required_unless_present = "stop_following")]
    file: Option<PathBuf>,
    #[command(flatten)]
    dir: Dir,
    /// Keep running, and save every commit, so that any moment can be restored. Run it again to go on
    // It loses the last moments' commits, and not a day's. It is off because the cluster then logs each write twice. Give it where
    // last night's state is not good enough. See journal/restoring-to-a-moment.md.
    #[arg(long)]
    follow: bool,
    /// Take a full backup so often [default: a day]
    #[arg(long, value_name = "SECONDS", requires = "follow")]
    full_every_s: Option<NonZeroU32>,
    /// Keep so many of those, and all that has come since the oldest [default: all]
    #[arg(long, value_name = "COUNT", requires = "follow")]
    keep: Option<NonZeroUsize>,
    /// Have the cluster keep no more changes for --follow
    #[arg(long, conflicts_with_all = ["file", "follow"])]
    stop_following: bool,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A backup, or the directory of `harbor backup --follow`
    #[arg(required_unless_present = "abort")]
    file: Option<PathBuf>,
    #[command(flatten)]
    dir: Dir,
    /// The state to restore from such a directory: a time such as 2027-01-10T08:30:00Z, Unix milliseconds, or a position
    /// that `harbor changes` has printed [default: latest]
    #[arg(long, value_name = "MOMENT")]
    to: Option<RestorePoint>,
    /// Restore only the keys with this prefix. With --exact, delete only such keys. \xNN is a byte
    #[arg(long)]
    prefix: Option<String>,
    /// Only check that the file is complete and undamaged; this needs no cluster
    #[arg(long)]
    check: bool,
    /// Delete every key, script and token first, so that the cluster holds exactly the backup's state
    // It undoes all since the backup with no second cluster. It is off because it destroys every newer write. Give it to
    // go back in time. See journal/backups.md.
    #[arg(long, conflicts_with_all = ["check", "overwrite"])]
    exact: bool,
    /// Write over whatever the cluster holds. Keys that are not in the backup stay, and are counted
    // It spares emptying the cluster first; no gain was measured. It is off because it destroys newer values, and
    // leaves a mix of two states. Give it to put the saved keys back among others. See journal/backups.md.
    #[arg(long, conflicts_with = "check")]
    overwrite: bool,
    /// Give up an unfinished restore, and let clients in to whatever it has written so far
    #[arg(long, conflicts_with_all = ["file", "check", "exact", "overwrite", "to", "prefix"])]
    abort: bool,
}

pub fn save(args: BackupArgs) -> Result<()> {
    let cluster = super::open(&args.dir)?;
    let Some(file) = &args.file else {
        let order = FeedOrder { keeps_patches: Some(false), ..FeedOrder::default() };
        let policy = cluster.block_on(feed::order(cluster.client(), &order))?;
        cluster.block_on(end_leases(cluster.client(), policy.interrupted_backups))?;
        return show("The cluster keeps no more changes for backups.");
    };
    if args.follow {
        let mut how = Following::default();
        how.full_every = args.full_every_s.map_or(how.full_every, |it| Duration::from_secs(it.get().into()));
        how.keep = args.keep;
        return follow(&args.dir, file, how);
    }
    let bar = progress::bytes("backing up", None);
    let (client, leases) = (cluster.client(), Arc::new(Mutex::new(Vec::new())));
    let show = move |progress: SaveProgress| match progress {
        SaveProgress::Leasing(id) => {
            let mut held = leases.lock().expect("nobody panics with it");
            if held.is_empty() {
                // If that fails, the cluster ends them after a while, as it does after a kill.
                _ = end_leases_at_signal(client.clone(), leases.clone());
            }
            held.push(id);
        }
        SaveProgress::Received(bytes) => bar.inc(bytes),
        SaveProgress::StartingOver(why) => {
            bar.suspend(|| eprintln!("Starting over: {why}."));
            bar.reset();
        }
    };
    let saved = following::save(cluster.client(), file, show);
    let contents = saved.context("no backup was taken, and nothing was replaced")?;
    println!("Saved {} to {}.", describe(contents), file.display());
    Ok(())
}

async fn end_leases(client: &Client, leases: impl IntoIterator<Item = u64>) -> Result<()> {
    for lease in leases {
        feed::order(client, &FeedOrder { leases: (Some(lease), None), ..FeedOrder::default() }).await?;
    }
    Ok(())
}

/// And then the process. Or else the cluster would go on keeping every write for a backup that has gone.
fn end_leases_at_signal(client: Client, leases: Arc<Mutex<Vec<u64>>>) -> Result<()> {
    let runtime = harbor_admin::runtime()?;
    let entered = runtime.enter();
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    drop(entered);
    let ending = async move {
        let code = match select(pin!(interrupt.recv()), pin!(terminate.recv())).await {
            Either::Left(_) => 130,
            Either::Right(_) => 143,
        };
        let leases = leases.lock().expect("nobody panics with it").clone();
        _ = tokio::time::timeout(LAST_WORD, end_leases(&client, leases)).await;
        std::process::exit(code)
    };
    std::thread::spawn(move || runtime.block_on(ending));
    Ok(())
}

/// It ends only with a signal, or with an error that no wait would mend.
fn follow(cluster_dir: &Dir, archive: &Path, how: Following) -> Result<()> {
    let mut last_excuse = None;
    // A backup must go on though nobody reads this.
    let say = |news: String| _ = writeln!(std::io::stdout(), "{news}");
    loop {
        let (cluster, mut is_following) = (super::open(cluster_dir)?, false);
        let mut tell = |progress| {
            match progress {
                FollowingNews::Followed(position) if !is_following => {
                    (is_following, last_excuse) = (true, None);
                    say(format!("Following, at position {position}."))
                }
                FollowingNews::Saved(state, contents) => {
                    say(format!("Saved {} as of {state}.", describe(contents)))
                }
                FollowingNews::Gap(state) => say(format!(
                    "The cluster has dropped the changes after {state}, so no later moment can be restored until the next \
                     full backup, which begins now. `harbor feed --keep-mb` keeps more."
                )),
                FollowingNews::Waiting(why) => {
                    is_following = false;
                    if last_excuse.as_ref() != Some(&why) {
                        say(format!("Trying again: {}.", last_excuse.insert(why)));
                    }
                    // It runs for months, in which all members may be replaced.
                    return super::open(cluster_dir)
                        .ok()
                        .is_none_or(|now| now.client().nodes() == cluster.client().nodes());
                }
                _ => {}
            }
            true
        };
        match following::follow(cluster.client(), archive, how, &mut tell) {
            Err(harbor::Error::BackupInterrupted(why)) => _ = tell(FollowingNews::Waiting(why)),
            ended => ended?,
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}

pub fn restore(args: RestoreArgs) -> Result<()> {
    let Some(file) = &args.file else { return abort(&args.dir) };
    let archive = file.is_dir().then(|| Archive::open(file)).transpose()?;
    let is_latest = args.to.is_none_or(|point| point == RestorePoint::Latest);
    if let Some(full) = archive.as_ref().filter(|_| is_latest).and_then(Archive::may_lack_changes_after) {
        eprintln!(
            "No changes follow the full backup at {full}. The earlier release that took it was stopped just then, or a file is missing."
        );
    }
    if let Some(archive) = &archive
        && args.check
        && args.to.is_none()
        && args.prefix.is_none()
    {
        let spans = archive.verify()?;
        println!("{} is intact, and has every state", file.display());
        return spans
            .iter()
            .try_for_each(|span| show(format_args!("  from {} to {}", span.start(), span.end())));
    }
    // The whole file first: damage at its end must not leave half of it in the cluster.
    let whole = if let Some(archive) = &archive {
        let mut state = Excerpt::of_archive(archive, args.to.unwrap_or(RestorePoint::Latest))?;
        // The archive may have gone on since this command was cut short, and with no flag it can only finish what it has begun.
        if is_latest && !(args.check || args.exact || args.overwrite) {
            let cluster = super::open(&args.dir)?;
            let begun = cluster
                .block_on(backup::unfinished_latest(cluster.client()))
                .context("nothing was written")?;
            state = begun
                .and_then(|it| Excerpt::of_archive(archive, RestorePoint::Position(it)).ok())
                .unwrap_or(state);
        }
        state
    } else {
        ensure!(
            args.to.is_none(),
            "--to needs the directory of `harbor backup --follow`, and {} is none",
            file.display()
        );
        Excerpt::of_file(file)?
    };
    let excerpt = if let Some(prefix) = &args.prefix { whole.only(parse_key(prefix))? } else { whole };
    let contents = excerpt.contents();
    let moment = excerpt.milestone().filter(|_| file.is_dir());
    let described = describe(contents) + &moment.map_or(String::new(), |it| format!(" as of {it}"));
    if args.check {
        println!("{} is intact, and holds {described}.", file.display());
        return Ok(());
    }
    let cluster = super::open(&args.dir)?;
    let bar = progress::bytes("restoring", Some(contents.bytes));
    let show = move |bytes| bar.inc(bytes);
    let mode = match args {
        RestoreArgs { exact: true, .. } => RestoreMode::Exact,
        RestoreArgs { overwrite: true, .. } => RestoreMode::Overwrite,
        _ => RestoreMode::IntoEmpty,
    };
    let restored = cluster.block_on(backup::restore(cluster.client(), &excerpt, mode, show))?;
    println!("Restored {described}.");
    if args.prefix.is_some() {
        println!("No key with another prefix was changed.");
    }
    if restored.kept_keys > 0 {
        println!(
            "Kept {} that the backup lacks, so the cluster now holds a mix of two states: an index may disagree with its \
             records. For exactly the backup's state, restore with --exact, which deletes what was kept.",
            count(restored.kept_keys, "key")
        );
    } else if args.overwrite {
        println!("Kept no other key{}.", if args.prefix.is_some() { " with this prefix" } else { "" });
    }
    Ok(())
}

fn abort(dir: &Dir) -> Result<()> {
    let cluster = super::open(dir)?;
    if cluster.block_on(backup::abort_restore(cluster.client()))? {
        println!(
            "Aborted. Clients now see what was written, which may be only part of the backup, mixed with any older keys that --exact has not deleted. \
             FLUSHALL deletes the keys. Until their time is up, the backup's tokens get an error if their writes may be missing."
        );
    } else {
        println!("No restore is unfinished.");
    }
    Ok(())
}

pub(super) fn describe(contents: Contents) -> String {
    format!("{} ({})", count(contents.keys, "key"), HumanBytes(contents.bytes))
}
